package dev.daybreak.plan.table;

import dev.daybreak.plan.Literal;
import org.jspecify.annotations.Nullable;

/**
 * Estimates that guide plans and never decide an answer.
 *
 * @param distinct the number of distinct values, or 0 if unknown
 * @param averageBytes a value's size in memory
 */
public record ColumnStats(
    @Nullable Literal min, @Nullable Literal max, long distinct, double averageBytes) {}
