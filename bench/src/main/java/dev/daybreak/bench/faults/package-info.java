/** Runs nights under faults, records what clients and readers see, and checks the promises. */
@NullMarked
package dev.daybreak.bench.faults;

import org.jspecify.annotations.NullMarked;
