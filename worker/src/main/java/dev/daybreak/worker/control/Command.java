package dev.daybreak.worker.control;

import dev.daybreak.plan.stage.PackedSummary;
import dev.daybreak.plan.stage.Program;
import dev.daybreak.plan.stage.Split;
import dev.daybreak.protocol.Peer;
import dev.daybreak.protocol.Range;
import dev.daybreak.protocol.RunId;
import dev.daybreak.protocol.StageId;
import dev.daybreak.protocol.TaskKind;
import dev.daybreak.protocol.ToLeader;
import dev.daybreak.protocol.ToWorker;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Something for the worker's host to do. Commands are begun in order, and none is waited for.
 *
 * <p>A <em>file</em> is a number that names stored blocks: a run, or what one fetch brought. No
 * file is deleted while a task or a summary reads it.
 */
public sealed interface Command {
  record Send(long link, ToLeader message) implements Command {}

  /**
   * Ask a peer for its {@link WorkerControl#heldRuns} of a stage. Answered by {@link Event.Listed}
   * or {@link Event.ListFailed}.
   *
   * @param along blocks to send with the list, if any. Should they come, {@link Event.Fetched} or
   *     {@link Event.StoreFailed} says so before the answer
   */
  record ListRuns(long request, Peer peer, StageId stage, int priority, @Nullable Along along)
      implements Command {
    public ListRuns(long request, Peer peer, StageId stage, int priority) {
      this(request, peer, stage, priority, null);
    }
  }

  /**
   * Some buckets of a peer's {@link WorkerControl#soleRuns} among these splits, and the file for
   * them. The peer sends none if they are more than {@code mostBytes}.
   *
   * @param had the runs that it has sent before, and leaves out
   */
  record Along(
      long file,
      int fromBucket,
      int toBucket,
      Range splits,
      long expectedBytes,
      int mostBytes,
      List<Range> had) {}

  /**
   * Fetch some buckets of a peer's runs into a file. Answered by {@link Event.Fetched}, {@link
   * Event.FetchFailed} or {@link Event.StoreFailed}.
   *
   * @param priority that of the task which waits for it
   * @param expectedBytes an estimate of what will come
   */
  record Fetch(
      long file,
      Peer peer,
      StageId stage,
      int fromBucket,
      int toBucket,
      List<Range> ranges,
      Purpose purpose,
      int priority,
      long expectedBytes)
      implements Command {}

  /** Why blocks are fetched. */
  enum Purpose {
    /** A task waits for them. */
    TASK,
    /** A task waits for them, and every worker that runs its stage wants the same. */
    BROADCAST
  }

  /** Copy a whole run with its summary into a file. Answered like {@link Fetch}. */
  record Copy(long file, Peer peer, RunId run) implements Command {}

  /** As the leader's order of that name. Answered by {@link Event.Probed}. */
  record Probe(ToWorker.Probe order) implements Command {}

  /** Give up the requests to this peer. Their answers may still come, or not. */
  record Disconnect(String peer) implements Command {}

  /** The task is queued, so its input may be read from the store ahead of time. No answer. */
  record Prefetch(Work work) implements Command {}

  /**
   * Run a task in a free slot, or in that of a task which it displaces, and write its run to the
   * file. Answered by {@link Event.TaskSealed} or {@link Event.TaskStopped}.
   *
   * @param inputs all of its slices. Those of one stage and range of splits share no bucket
   */
  record Start(Work work, int priority, long file, List<Input> inputs) implements Command {}

  /**
   * Combine the rows of some runs, bucket by bucket, into a file that stands for them all. It waits
   * for a slot like a task that has started. Answered by {@link Event.Folded} or {@link
   * Event.FoldFailed}.
   *
   * @param task below zero, for {@link SetPriority} and {@link Cancel}
   * @param sources disjoint, and in order
   */
  record Fold(
      long task,
      int priority,
      long file,
      StageId stage,
      Program program,
      int fromBucket,
      int toBucket,
      List<Source> sources)
      implements Command {}

  /** A task that has started now has this priority. No answer. */
  record SetPriority(long task, int priority) implements Command {}

  /** As the leader's order of that name. No answer. */
  record YieldStore(StageId stage) implements Command {}

  /** Stop a running task soon. Its {@link Start} is still answered. */
  record Cancel(long task) implements Command {}

  /**
   * Merge the summaries of these runs. Answered by {@link Event.Summarized} or {@link
   * Event.SummaryFailed}.
   */
  record Summarize(long request, List<Long> files, int samples) implements Command {}

  /**
   * Answer with {@link Event.Summarized}, or {@link Event.SummaryRefused} if the peer gives none.
   */
  record AskSummary(long request, StageId stage, ToWorker.Summarize.Share share)
      implements Command {}

  /** Answer with {@link Event.Summarized}, from a thread that may take its time. */
  record MergeSummaries(long request, List<PackedSummary> parts, int samples) implements Command {
    public Event.Summarized answer() {
      return new Event.Summarized(request, PackedSummary.of(PackedSummary.merge(parts), samples));
    }
  }

  record Delete(long file) implements Command {}

  /** No task of the job runs here any more: free what its tasks shared. */
  record ReleaseJob(String job) implements Command {}

  /** What a task computes. */
  record Work(long task, RunId run, Program program, List<Split> splits, TaskKind kind) {}

  /**
   * Where some buckets of a range of an earlier stage's splits are.
   *
   * @param sources in order. Their ranges are an exact cover of the splits
   */
  record Input(int stage, int fromBucket, int toBucket, Range splits, List<Source> sources) {
    public Input {
      // Invariant: every split counts exactly once. This is the last check before rows are merged.
      int next = splits.start();
      for (Source source : sources) {
        next = source.range.start() == next ? source.range.end() : -1;
      }
      if (next != splits.end()) {
        throw new IllegalStateException(sources + " are no exact cover of splits " + splits);
      }
    }
  }

  /** One run's blocks in a file. */
  record Source(long file, Range range) {}

  /** Nothing here is needed any more, so the process may end. */
  record Stop() implements Command {}
}
