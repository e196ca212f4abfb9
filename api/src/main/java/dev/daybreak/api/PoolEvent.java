package dev.daybreak.api;

import java.time.Instant;

/** Something that happened to a node, and a sentence on what it cost. */
public record PoolEvent(Instant at, Kind kind, String node, String text) {
  /** What happened. */
  public enum Kind {
    WORKER_LOST,
    /** The worker is left without work for a while, because of its faults. */
    WORKER_BENCHED,
    WORKER_DRAINED,
    LEADER_ELECTED
  }
}
