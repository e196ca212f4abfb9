/**
 * The real leader, scheduler and worker logic under simulated faults, with the promises checked.
 */
@NullMarked
package dev.daybreak.sim.faults;

import org.jspecify.annotations.NullMarked;
