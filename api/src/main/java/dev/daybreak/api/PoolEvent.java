package dev.daybreak.api;

import java.time.Instant;

/** Something that happened to a node. */
public record PoolEvent(Instant at, Kind kind, String node) {
  /** What happened. */
  public enum Kind {
    WORKER_LOST,
    LEADER_ELECTED
  }
}
