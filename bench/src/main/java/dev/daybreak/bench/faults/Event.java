package dev.daybreak.bench.faults;

import java.time.Instant;

/** A fact that was true at some moment between a request and its reply. */
record Event(Instant from, Instant to, Fact fact) {
  /** Whether this certainly came later: overlapping requests may take effect in either order. */
  boolean follows(Event other) {
    return from.isAfter(other.to);
  }
}
