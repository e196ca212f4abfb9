package dev.daybreak.plan.table;

import dev.daybreak.plan.Type;

/**
 * What an inferred column would have to be declared as, to keep all that its files have written.
 *
 * @param type with nanoseconds, or with text in place of each nested time that would be spelt anew.
 *     Its fields are in the files' order
 * @param offsets whether any of those nested times has an offset other than Z
 */
public record WrittenForm(Type type, boolean offsets) {}
