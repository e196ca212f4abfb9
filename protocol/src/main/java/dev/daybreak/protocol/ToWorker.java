package dev.daybreak.protocol;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.daybreak.plan.stage.Program;
import dev.daybreak.plan.stage.Samples;
import dev.daybreak.plan.stage.Split;
import dev.daybreak.plan.table.PinnedFile;
import java.util.List;
import java.util.Map;

/**
 * What the leader tells a worker.
 *
 * <p>A link delivers in order and loses nothing until it breaks. A <em>session</em> starts with
 * {@link Lead} and lasts until the next one, or until its link breaks. A worker obeys only the link
 * of its current session. Its tasks and runs outlive sessions: with no leader it carries on, and
 * drops what it would have reported, because the next {@link ToLeader.Register} says it all.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface ToWorker {
  /**
   * This long after a task was cancelled or its job dropped, its part is no longer on its way to
   * the store. The worker has either heard, or stopped because it hears nothing.
   */
  long PARTS_STOP_MICROS = 2_000_000;

  /**
   * Starts a session, unless the worker has seen a higher term. The worker answers at once with
   * {@link ToLeader.Register}; the leader sends nothing more until then. It comes again in the same
   * term when the leader has given the worker up as silent.
   */
  record Lead(long term) implements ToWorker {}

  /**
   * Asks for a {@link ToLeader.Heartbeat} at once. Only answered pings count as signs of life, so a
   * cut in either direction is noticed.
   *
   * @param poolSize how many workers are registered; the next leader is told, and waits for them
   */
  record Ping(long number, int poolSize) implements ToWorker {}

  /**
   * Comes before the stage's first task, unless the worker has said that it has the program. It
   * keeps it until the job ends.
   *
   * @param inputs the stages that its slices name, by number. Shared ones belong to other jobs
   */
  record DefineStage(StageId stage, Program program, Map<Integer, StageId> inputs)
      implements ToWorker {}

  /**
   * These workers, which may include the receiver, hold runs of the stage. They are <em>added</em>
   * to the holders that it knows, and each is to be asked, or asked <em>again</em>, by every task
   * that still lacks some of the stage. All holders come before the session's first task that reads
   * the stage. Later messages answer {@link ToLeader.InputsMissing}, or announce repairs.
   */
  record Holders(StageId stage, List<Peer> holders) implements ToWorker {}

  /**
   * These workers are gone or silent. Requests to them fail now, and they are forgotten as holders
   * of every stage until a {@link Holders} names them again.
   */
  record PeersLost(List<String> workers) implements ToWorker {}

  /** The pool's workers, which may include the receiver. It connects to them ahead of need. */
  record Peers(List<Peer> workers) implements ToWorker {}

  /**
   * Gather the splits' slices, then take a slot and make the run. Every task gets exactly one last
   * message: {@link ToLeader.TaskFinished}, {@link ToLeader.TaskFailed} or {@link
   * ToLeader.TaskReturned}. The worker may already hold the run, or be making it for another task.
   *
   * @param task never used twice, even by another leader
   * @param splits those of the run's range, in order
   * @param priority of the tasks that have their inputs, the lowest starts first, then the oldest.
   *     See also {@link Priorities}
   * @param alone once it has its inputs no other task starts, and it starts when none is running
   */
  record RunTask(
      long task, RunId run, List<Split> splits, int priority, boolean alone, TaskKind kind)
      implements ToWorker {
    public RunTask(long task, RunId run, List<Split> splits, int priority, boolean alone) {
      this(task, run, splits, priority, alone, TaskKind.ORDINARY);
    }
  }

  /** Give the task another priority, whether it waits or runs. If it is unknown, do nothing. */
  record SetPriority(long task, int priority) implements ToWorker {}

  /**
   * For the next second or so, be slow to repeat this stage's calls that the store turns away.
   * Stalled tasks of other jobs go first.
   */
  record YieldStore(StageId stage) implements ToWorker {}

  /** Return the task if it has not taken a slot yet. Otherwise, or if it is unknown, do nothing. */
  record TakeBack(long task) implements ToWorker {}

  /** Return the task, stopping it first if it is running. If it is unknown, do nothing. */
  record CancelTask(long task) implements ToWorker {}

  /**
   * Asks for the merged summary of disjoint runs. The answer is {@link ToLeader.Summarized}, or
   * {@link ToLeader.RunsLost} naming those of its own ranges that the worker does not have.
   *
   * @param samples the most that may stand for its own ranges
   * @param others the worker asks these peers, and merges what they say with its own
   */
  record Summarize(long request, StageId stage, List<Range> ranges, int samples, List<Share> others)
      implements ToWorker {
    /** One holder's runs, and the most samples that may stand for them. */
    public record Share(Peer holder, List<Range> ranges, int samples) {}

    public Summarize(long request, StageId stage, List<Range> ranges) {
      this(request, stage, ranges, Samples.MAX_COUNT, List.of());
    }
  }

  /**
   * Fetch these whole runs, with their summaries, and hold them like one's own. Takes no slot. The
   * answer is one {@link ToLeader.RunsCopied}.
   */
  record CopyRuns(long request, Peer from, List<RunId> runs) implements ToWorker {}

  /**
   * Have the peer read {@link #BYTES} from its disk and send them. The answer is one {@link
   * ToLeader.Probed}.
   */
  record Probe(long request, Peer from) implements ToWorker {
    public static final int BYTES = 4 << 20;
  }

  /**
   * The worker is this one of the {@link dev.daybreak.plan.stage.Owners} of a stage that it has the
   * program of. What it takes in only spares later tasks their fetching, so it may drop that at any
   * time. It says {@link ToLeader.Owning} in each later session.
   *
   * @param splits how many the stage has
   */
  record Own(StageId stage, int owner, int splits) implements ToWorker {}

  /** An owner may now take in its buckets of the runs that these workers have made. No answer. */
  record TakeIn(StageId stage, int priority, List<Offer> offers) implements ToWorker {
    /** A holder, and the size of all its runs of the stage. */
    public record Offer(Peer holder, long bytes) {}
  }

  /** Delete what was taken in as this owner. Has no answer. */
  record Disown(StageId stage, int owner) implements ToWorker {}

  /** The answer to {@link ToLeader.Leaving}: waiting longer would save no work. */
  record MayStop() implements ToWorker {}

  /** Delete these runs. Has no answer. */
  record DropRuns(List<RunId> runs) implements ToWorker {}

  /**
   * The job has ended: stop its tasks, and delete everything of it, including runs that are sealed
   * or copied later. Its tasks and requests need no answer, and any that comes is ignored.
   */
  record DropJob(String job) implements ToWorker {}

  /**
   * Fetch the footers of these Parquet files. It needs no session and takes no slot. The answer is
   * one {@link ToLeader.FootersRead}, on the same link, and ends before the footer that would take
   * it past {@code mostBytes}.
   */
  record ReadFooters(long request, List<PinnedFile> files, int mostBytes) implements ToWorker {}

  /** On this link, these numbers stand for these peers from now on. It needs no session. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record KnownPeers(int[] numbers, List<Peer> peers) implements ToWorker {}

  /**
   * How a message with a list of peers crosses a link: see {@link PeerLists}.
   *
   * @param bare the message, with an empty list
   * @param bytes of each peer, if the list has them
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record Numbered(ToWorker bare, int[] peers, long[] bytes) implements ToWorker {}

  /** Only for another coordinator, which has asked: the workers that have links to this one. */
  record Linked(List<String> workers) implements ToWorker {}
}
