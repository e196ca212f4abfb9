/** The results that clients fetch from the pool. */
@NullMarked
package dev.daybreak.coordinator.results;

import org.jspecify.annotations.NullMarked;
