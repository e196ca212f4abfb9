/** Runs one task: a stage's program over a range of its splits, from local blocks and the store. */
@NullMarked
package dev.daybreak.task;

import org.jspecify.annotations.NullMarked;
