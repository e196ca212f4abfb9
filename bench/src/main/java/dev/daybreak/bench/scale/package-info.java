/** Benchmarks with full-size counts of workers, jobs and splits, and few bytes. */
@NullMarked
package dev.daybreak.bench.scale;

import org.jspecify.annotations.NullMarked;
