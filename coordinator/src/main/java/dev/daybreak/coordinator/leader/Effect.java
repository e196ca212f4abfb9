package dev.daybreak.coordinator.leader;

import dev.daybreak.coordinator.log.Batch;
import dev.daybreak.coordinator.log.Verdict;
import dev.daybreak.protocol.ToWorker;
import java.util.List;

/** What the leader asks of its host. */
public sealed interface Effect {
  record Send(String worker, List<ToWorker> messages) implements Effect {}

  /** See {@link dev.daybreak.scheduler.Command.PollLinks}. */
  record PollLinks() implements Effect {}

  /** Replicate this. Only one is under way at a time, and what comes up meanwhile is the next. */
  record Append(Batch batch) implements Effect {}

  /** Something waits for the witness to hold all that has been appended. */
  record Testify() implements Effect {}

  /** Pass this to {@link BlockingCalls}, on any thread, and report back exactly once. */
  record Run(BlockingCall call) implements Effect {}

  record Answer(long request, Verdict verdict) implements Effect {}

  /** The job's end can no longer be undone, and its status shows it. */
  record Finished(String job) implements Effect {}

  /** Let another coordinator lead, if one reaches more workers than these. */
  record HandOver(String reason, int workers, boolean useless) implements Effect {}

  /** A line for the node's log. */
  record Note(String text) implements Effect {}
}
