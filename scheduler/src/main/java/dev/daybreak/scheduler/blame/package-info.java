/**
 * Safety: whose fault a failure is.
 *
 * <ul>
 *   <li>{@code Blame}: whether a failed task is tried again, or fails its job.
 *   <li>{@code Crashes}: whether a split killed its worker. {@code Suspects} has the splits that
 *       must run alone.
 *   <li>{@code StoreBlame}: whether the store refuses a worker or a job. {@code StoreAccess} has a
 *       job's evidence.
 *   <li>{@code GreyFailures}: which worker is up but far too slow. {@code PeerWaits} and {@code
 *       SlowTasks} find its symptoms.
 *   <li>{@code Partitions}: which of two workers that cannot reach each other stands aside.
 *   <li>{@code Quarantine}: how long a faulty worker gets no work. {@code Probes} try its disk and
 *       link.
 * </ul>
 */
@NullMarked
package dev.daybreak.scheduler.blame;

import org.jspecify.annotations.NullMarked;
