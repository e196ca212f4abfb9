package dev.daybreak.api;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Something that happened to a node, and a sentence on what it cost.
 *
 * @param jobs those that lost work by it, the costliest first. The list may be cut short
 * @param jobsTouched how many did
 */
public record PoolEvent(
    Instant at,
    Kind kind,
    String node,
    String text,
    @JsonSetter(nulls = Nulls.AS_EMPTY) List<Cost> jobs,
    @JsonSetter(nulls = Nulls.AS_EMPTY) int jobsTouched) {

  /** An event that cost no job anything. */
  public static PoolEvent of(Instant at, Kind kind, String node, String text) {
    return new PoolEvent(at, kind, node, text, List.of(), 0);
  }

  /** The same, naming at most so many jobs. */
  public PoolEvent naming(int most) {
    return new PoolEvent(at, kind, node, text, jobs.stream().limit(most).toList(), jobsTouched);
  }

  /** A worker's faults are quoted from its tasks' failures, which can name any team's files. */
  PoolEvent forTeams() {
    return kind == Kind.WORKER_BENCHED
        ? of(at, kind, node, node + " is set aside. Only operators can see why.")
        : this;
  }

  /**
   * What one job lost.
   *
   * @param slotS that its tasks had used there, and that its runs will take to make again
   */
  public record Cost(String job, @Nullable String name, int tasks, double slotS) {}

  /** What happened. */
  public enum Kind {
    WORKER_LOST,
    /** One that was given up has answered again, and says whether it had stalled. */
    WORKER_RETURNED,
    /** The worker is left without work for a while, because of its faults. */
    WORKER_BENCHED,
    WORKER_DRAINED,
    /** It has gone after it was drained, so nothing is lost. */
    WORKER_STOPPED,
    LEADER_ELECTED
  }
}
