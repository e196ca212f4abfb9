/** The nights that Daybreak is measured on: their jobs and their data. */
@NullMarked
package dev.daybreak.bench.workload;

import org.jspecify.annotations.NullMarked;
