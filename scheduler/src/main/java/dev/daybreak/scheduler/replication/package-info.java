/**
 * Policy: second copies of runs.
 *
 * <ul>
 *   <li>{@code ReplicationPolicy}: which runs are copied, and which stages are a {@code
 *       Checkpoint}.
 *   <li>{@code LossRates}: how often each class of machine is lost.
 *   <li>{@code Replicator}: to which worker, by rack and class.
 *   <li>{@code Rebalancing}: which runs of a shared exchange go to workers that join.
 *   <li>{@code RunCollector}: when the stages that have been read are deleted.
 * </ul>
 */
@NullMarked
package dev.daybreak.scheduler.replication;

import org.jspecify.annotations.NullMarked;
