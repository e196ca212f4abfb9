/** Simulated time, which the fault simulator and the scale simulator share. */
@NullMarked
package dev.daybreak.sim;

import org.jspecify.annotations.NullMarked;
