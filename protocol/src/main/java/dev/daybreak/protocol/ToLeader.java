package dev.daybreak.protocol;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Use;
import dev.daybreak.plan.stage.KeySketch;
import dev.daybreak.plan.stage.PackedSummary;
import dev.daybreak.plan.stage.Samples;
import dev.daybreak.plan.stage.StageSummary;
import java.util.List;
import java.util.Map;

/** What a worker tells the leader, in the sessions that {@link ToWorker} describes. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface ToLeader {
  /**
   * The first message of a session: all that the worker has. Requests of earlier sessions are void.
   * Tasks that are waiting for lost inputs send {@link InputsMissing} again after it.
   *
   * @param incarnation differs each time that the process starts
   * @param memoryBytes the size of its memory pool
   * @param poolSize from the last {@link ToWorker.Ping} of any leader, or 0
   * @param jobs every job of which it keeps anything, so that those which ended can be dropped
   * @param tasks those that have not had their last message
   * @param programs the stages that it need not be sent again
   */
  record Register(
      Peer peer,
      long incarnation,
      int slots,
      long memoryBytes,
      Disk disk,
      int poolSize,
      List<String> jobs,
      List<HeldRuns> runs,
      List<HeldTask> tasks,
      List<StageId> programs)
      implements ToLeader {}

  /**
   * The answer to a ping.
   *
   * @param movedBytes of blocks fetched and runs copied from peers since the last heartbeat
   * @param cpuMicros of the whole process since then
   */
  record Heartbeat(long ping, Disk disk, long movedBytes, long cpuMicros, List<Charge> charges)
      implements ToLeader {
    public Heartbeat(long ping, Disk disk, long movedBytes) {
      this(ping, disk, movedBytes, 0, List.of());
    }

    public Heartbeat(long ping, Disk disk) {
      this(ping, disk, 0);
    }
  }

  /**
   * What a worker has used for a stage since its last heartbeat or finished task.
   *
   * @param forReader whether it was used to bring the stage's runs to the tasks that read them
   */
  record Charge(String job, int stage, boolean forReader, Use use) {}

  /**
   * Follows {@link Register}: what the worker has measured since its process started. It covers the
   * reports that no leader heard, or that one heard and did not log.
   *
   * @param slotMicros of the tasks that have ended
   */
  record Metered(long upMicros, long slotMicros, long waitMicros) implements ToLeader {}

  /**
   * Comes in place of {@link Register}: the worker's process is ending through a fault inside it.
   * One that is killed from outside cannot say this, so only this, or an end while it is {@link
   * OverMemory}, is held against its tasks.
   */
  record Crashed(String cause) implements ToLeader {}

  /**
   * The process takes well over the memory that it may, so the kernel may kill it, which leaves no
   * time for {@link Crashed}. It says so again in each session.
   *
   * @param excessBytes zero once it is back within bounds
   */
  record OverMemory(long excessBytes) implements ToLeader {}

  /** The answer to a {@link ToWorker.Lead} of a lower term than this, which it has obeyed. */
  record Outranked(long term) implements ToLeader {}

  /**
   * The answer to {@link ToWorker.ReadFooters}.
   *
   * @param tails each file from the start of its footer on, or no bytes if that was not read
   */
  record FootersRead(long request, List<byte[]> tails) implements ToLeader {}

  /**
   * The task has its inputs and has taken a slot.
   *
   * @param inputMicros how long it waited for those inputs
   */
  record TaskStarted(long task, long inputMicros) implements ToLeader {
    public TaskStarted(long task) {
      this(task, 0);
    }
  }

  /**
   * A started task is waiting for a slot, as after giving way to a more urgent one, or has one
   * again. Brief waits are not reported. One that lasts is reported anew in each session.
   */
  record TaskPaused(long task, boolean paused) implements ToLeader {}

  /**
   * A started task has long waited for one read. It says so twice a second or more while it does.
   */
  record TaskStalled(long task) implements ToLeader {}

  /** The rows that a {@linkplain TaskKind#PROBE probe} wrote. */
  record KeysSeen(long task, KeySketch sketch) implements ToLeader {}

  /**
   * The task's run is sealed, and can be fetched.
   *
   * @param slotMicros how long it held its slot
   * @param waitMicros the part of that in which it was blocked, such as on the store
   * @param bytes the size of the run
   */
  record TaskFinished(long task, long slotMicros, long waitMicros, long bytes, List<Charge> charges)
      implements ToLeader {
    public TaskFinished(long task, long slotMicros, long waitMicros, long bytes) {
      this(task, slotMicros, waitMicros, bytes, List.of());
    }
  }

  /** The task left no run. The code's fault decides whether it is tried again, and where. */
  record TaskFailed(long task, ErrorCode code, String message, long slotMicros)
      implements ToLeader {}

  /** The task was taken back or cancelled, and left no run. */
  record TaskReturned(long task, long slotMicros) implements ToLeader {}

  /**
   * Every known holder has answered or failed, and the task still lacks some of a stage. It keeps
   * what it has and waits, with no slot, for {@link ToWorker.Holders}. If it lacks anything after
   * asking those, it says so again.
   *
   * @param ranges splits that no run it found covers; they need not be aligned. Only the first
   *     {@link #MOST_RANGES} are named, since thousands of tasks may each lack thousands
   * @param unreachable the holders that failed to answer
   */
  record InputsMissing(long task, StageId stage, List<Range> ranges, List<String> unreachable)
      implements ToLeader {
    public static final int MOST_RANGES = 8;
  }

  /**
   * Runs are missing or fail their checksums. The holder says so when it finds out, as does a
   * worker that fetched bad bytes from it, before any {@link InputsMissing} that results.
   */
  record RunsLost(String holder, List<RunId> runs) implements ToLeader {}

  /**
   * The disk has refused a write, and a {@link TaskFailed} may follow.
   *
   * @param bytesByJob of runs, sealed or not, fetched blocks and spills, with the refused write
   */
  record DiskFull(Map<String, Long> bytesByJob) implements ToLeader {}

  /**
   * Sent each second while tasks are writing, and once more when none is.
   *
   * @param bytesByJob of unsealed runs and spills
   */
  record Writing(Map<String, Long> bytesByJob) implements ToLeader {}

  /**
   * The process has been asked to end, and wants to be drained. It says so again in each session.
   * The answer is {@link ToWorker.MayStop}.
   */
  record Leaving() implements ToLeader {}

  /**
   * More of a long message has crossed the link, in either direction, or an order is taking long.
   * So the worker lives, though pings or heartbeats queue behind that.
   */
  record Crossing() implements ToLeader {}

  /** Follows a {@link Heartbeat}, if a busy store has turned a call away since the last. */
  record Throttled() implements ToLeader {}

  /**
   * Follows a {@link Heartbeat}, if tasks have waited for peers since the one before.
   *
   * @param tasks how many have, up to the worker's slots
   * @param holders all that the oldest of them still waits for, or none if they are over {@link
   *     #MOST_HOLDERS}
   */
  record Awaiting(int tasks, List<String> holders) implements ToLeader {
    public static final int MOST_HOLDERS = 3;
  }

  /**
   * Follows a {@link Heartbeat}, if anything has passed between the worker and its peers in the
   * last {@code micros}.
   *
   * @param diskBytes the part of what was sent that its disk had to read, past the page cache
   * @param diskMicros for how long any such read was under way
   */
  record Transferred(
      long micros, long sentBytes, long receivedBytes, long diskBytes, long diskMicros)
      implements ToLeader {}

  /**
   * Follows a {@link Heartbeat}, if its machine has kept the process from running for so long since
   * the one before. Its own collector's pauses do not count.
   */
  record Stopped(long micros) implements ToLeader {}

  /**
   * Answers {@link ToWorker.Probe}, in bytes a second. Both are zero if the peer was not reached.
   */
  record Probed(long request, long diskSpeed, long linkSpeed) implements ToLeader {}

  /** Its disk is slow, but it is getting on with the summaries that it was asked for. */
  record Summarizing() implements ToLeader {}

  /**
   * The answer to {@link ToWorker.Summarize}.
   *
   * @param without the peers that gave no summary, whose shares are left out
   */
  record Summarized(long request, PackedSummary summary, List<String> without) implements ToLeader {
    public Summarized(long request, StageSummary summary) {
      this(request, PackedSummary.of(summary, Samples.MAX_COUNT), List.of());
    }
  }

  /** Comes in place of a {@link Summarized} that is too large for a message or for memory. */
  record SummaryUnsent(long request, String cause) implements ToLeader {}

  /**
   * The answer to {@link ToWorker.CopyRuns}.
   *
   * @param runs those that the worker now holds, which is none if the copy failed
   */
  record RunsCopied(long request, List<RunId> runs) implements ToLeader {}

  /** Follows {@link Register}: the cores that its process may use. Its slots may be more. */
  record Cores(int count) implements ToLeader {}

  /**
   * Follows {@link Register}, if the same leader has asked twice and so had given the worker up.
   *
   * @param why whether the worker had stalled, and on what, for people to read
   */
  record Returned(String why) implements ToLeader {}

  /** Follows {@link Register}: an earlier session made the worker this owner of the stage. */
  record Owning(StageId stage, int owner) implements ToLeader {}

  /** An owner has held a slot for so long to combine rows that it took in. */
  record Folded(StageId stage, long slotMicros, long waitMicros) implements ToLeader {}

  /**
   * The space for runs, fetched blocks and spills.
   *
   * @param limitBytes the worker's setting, which the capacity is below if the disk lacks room
   */
  record Disk(long usedBytes, long capacityBytes, long limitBytes) {
    public Disk(long usedBytes, long capacityBytes) {
      this(usedBytes, capacityBytes, capacityBytes);
    }
  }

  /** A worker's runs of one stage. */
  record HeldRuns(StageId stage, List<HeldRun> runs) {}

  /** A sealed run, made here or copied. */
  record HeldRun(Range range, long bytes) {}

  /** A task that is gathering, queued or running. */
  record HeldTask(long task, RunId run, boolean started, TaskKind kind) {
    public HeldTask(long task, RunId run, boolean started) {
      this(task, run, started, TaskKind.ORDINARY);
    }
  }
}
