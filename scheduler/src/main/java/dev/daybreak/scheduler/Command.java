package dev.daybreak.scheduler;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.stage.StageSummary;
import dev.daybreak.protocol.ToWorker;
import java.util.List;

/** What the scheduler asks of its host. */
public sealed interface Command {
  /** Send these in order on the worker's current link, or drop them if it has none. */
  record Send(String worker, List<ToWorker> messages) implements Command {}

  /**
   * Answer with {@link Event.LinksPolled} once all that was sent before has been written as far as
   * the links take it, and what had arrived by then has been passed on.
   */
  record PollLinks() implements Command {}

  /** A wanted stage is complete, and this describes one exact cover of it. */
  record StageComplete(String job, int stage, StageSummary summary) implements Command {}

  /**
   * The job cannot go on through this stage, which is no longer wanted. The host either ends the
   * job or, as for an upload that has gone, adds a stage in its place.
   */
  record StageFailed(String job, int stage, ErrorCode code, String message) implements Command {}

  /**
   * The disks have no room for the job's shared stages, or the store holds them up. It should do
   * without them.
   */
  record StopSharing(String job) implements Command {}

  /**
   * Workers are out of reach, or of no use: a coordinator that has more than these should lead.
   *
   * @param useless whether any other worker might do better than all of these
   */
  record HandOver(String reason, int workers, boolean useless) implements Command {}

  /** Something for the pool's timeline, such as a lost worker and what it cost. */
  record Notice(Kind kind, String worker, String text, List<Cost> costs) implements Command {
    /** A job's tasks that were lost, and the slot time of those and of its needed runs. */
    public record Cost(String job, int tasks, long micros) {}

    public List<String> jobs() {
      return costs.stream().map(Cost::job).toList();
    }

    /** What happened to the worker. */
    public enum Kind {
      JOINED,
      LOST,
      RETURNED,
      QUARANTINED,
      DRAINED,
      /** It has gone after a drain, and nothing with it. */
      STOPPED
    }
  }
}
