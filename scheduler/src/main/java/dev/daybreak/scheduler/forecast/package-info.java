/**
 * Policy: how long work will take.
 *
 * <ul>
 *   <li>{@code Forecast}: each job's {@code Estimate}.
 *   <li>{@code Pace}: how real time compares with the planner's cost. {@code Slowness} is the same
 *       for one worker.
 *   <li>{@code CpuPace} and {@code CoreSpeed}: those two by CPU time, which load does not change.
 *   <li>{@code FetchCost}: the time that fetching has been measured to take.
 *   <li>{@code Lateness}: how late a task is.
 * </ul>
 */
@NullMarked
package dev.daybreak.scheduler.forecast;

import org.jspecify.annotations.NullMarked;
