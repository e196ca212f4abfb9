/**
 * Policy: which job goes first.
 *
 * <ul>
 *   <li>{@code Ranking}: each job's {@code Tier} and its {@code Standing}.
 *   <li>{@code FairOrder}: the order that keeps each team's share, and who may not be passed.
 *   <li>{@code Shares}: what each {@code Team} is owed, and may borrow.
 *   <li>{@code Deadlines}: which are at risk.
 *   <li>{@code Hogging}: which teams fill the pool with endless tasks.
 *   <li>{@code Preemption}: the priority of each task that is out, by which workers pause it.
 *   <li>{@code LatencyBudget}: how long urgent jobs can wait for a slot.
 * </ul>
 */
@NullMarked
package dev.daybreak.scheduler.sharing;

import org.jspecify.annotations.NullMarked;
