/** One generation's Raft group, on Apache Ratis. */
@NullMarked
package dev.daybreak.coordinator.raft;

import org.jspecify.annotations.NullMarked;
