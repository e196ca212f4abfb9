/**
 * Safety: which workers are in the pool.
 *
 * <ul>
 *   <li>{@code Pool} has a {@code Member} for each name, and a {@code Worker} for each session.
 *   <li>{@code Liveness}: when a worker is given up, and when the leader hands over.
 *   <li>{@code Laggards}: when one on a slow link is worked round.
 *   <li>{@code Newcomers}: when one that has just started gets its first task.
 *   <li>{@code Sessions}: what is forgotten when one goes.
 *   <li>{@code Adoption}: what a registering worker brings, and how long a new leader waits.
 *   <li>{@code Introductions}: when idle workers are told of their peers.
 *   <li>{@code Draining}: emptying one that is to be stopped.
 * </ul>
 */
@NullMarked
package dev.daybreak.scheduler.membership;

import org.jspecify.annotations.NullMarked;
