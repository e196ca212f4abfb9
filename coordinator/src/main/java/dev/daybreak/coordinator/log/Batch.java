package dev.daybreak.coordinator.log;

import java.util.List;

/**
 * One entry of the Raft log.
 *
 * @param epoch of the leader that decided on these changes, and may alone append them
 */
public record Batch(long epoch, List<Change> changes) {}
