/** The run file: one task's output in checksummed blocks, indexed by bucket. */
@NullMarked
package dev.daybreak.task.run;

import org.jspecify.annotations.NullMarked;
