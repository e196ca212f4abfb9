/** Writes a stage's rows to the buckets of a run, and reads them back. */
@NullMarked
package dev.daybreak.engine.exchange;

import org.jspecify.annotations.NullMarked;
