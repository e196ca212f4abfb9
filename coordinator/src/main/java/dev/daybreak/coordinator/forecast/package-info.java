/**
 * Plays the unfinished jobs forward on a pool of any size. It has no clock, and knows nothing of
 * the leader.
 *
 * <ul>
 *   <li>{@code Demand}: what one job has left to do.
 *   <li>{@code Playback}: when each job ends, if they all share some number of slots.
 *   <li>{@code PoolSizing}: the fewest workers on which they meet their deadlines.
 *   <li>{@code PastNight}: how long the rest took in an earlier night that tonight repeats, from
 *       its {@code Timeline} and tonight's {@code NightProgress}.
 *   <li>{@code ExpectedSlots}: the size of pool to count on.
 * </ul>
 */
@NullMarked
package dev.daybreak.coordinator.forecast;

import org.jspecify.annotations.NullMarked;
