/** Finds out which work crashes coordinators, so that it is not begun again. */
@NullMarked
package dev.daybreak.coordinator.crashes;

import org.jspecify.annotations.NullMarked;
