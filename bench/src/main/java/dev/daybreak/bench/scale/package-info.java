/** Loads real coordinators with full-size counts of workers, jobs and splits, and no bytes. */
@NullMarked
package dev.daybreak.bench.scale;

import org.jspecify.annotations.NullMarked;
