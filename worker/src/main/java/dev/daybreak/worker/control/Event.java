package dev.daybreak.worker.control;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.stage.KeySketch;
import dev.daybreak.plan.stage.PackedSummary;
import dev.daybreak.protocol.Range;
import dev.daybreak.protocol.RunId;
import dev.daybreak.protocol.ToLeader;
import dev.daybreak.protocol.ToWorker;
import java.util.List;
import java.util.Map;

/** Something that happened to a worker. Most are the one answer to a {@link Command}. */
public sealed interface Event {
  /** A run was found on disk. These come before any other event. */
  record Recovered(long file, RunId run, long bytes) implements Event {}

  /** A coordinator sent a message. Each link has a number of its own, zero or more. */
  record Received(long link, ToWorker message) implements Event {}

  record LinkClosed(long link) implements Event {}

  /** The disk has this much room left, whoever has used the rest. */
  record DiskMeasured(long freeBytes) implements Event {}

  /** A write was refused. These are the bytes, held or asked for, behind each unfinished file. */
  record DiskRefused(Map<Long, Long> bytesByFile) implements Event {}

  /** The bytes behind each unfinished file. */
  record Writing(Map<Long, Long> bytesByFile) implements Event {}

  /** The process takes this much more memory than it may, or is within bounds again if none. */
  record OverMemory(long excessBytes) implements Event {}

  /** The process is to end, once that costs no work. */
  record StopAsked() implements Event {}

  /**
   * The runs that a peer holds of the stage, in any order.
   *
   * @param sent those whose blocks came along, and are intact in their file
   */
  record Listed(long request, List<Range> ranges, List<Range> sent) implements Event {
    public Listed(long request, List<Range> ranges) {
      this(request, ranges, List.of());
    }
  }

  /** A peer has asked for a copy of one of this worker's runs. */
  record CopyAsked(RunId run) implements Event {}

  /** The peer did not answer {@link Command.ListRuns}. */
  record ListFailed(long request) implements Event {}

  /**
   * A fetch or a copy has arrived and passed its checksums, but for the ranges named here.
   *
   * @param bytes of all the blocks that came
   * @param diskBytes zero if it is kept in memory
   * @param missing those that the peer does not have
   * @param corrupt those that failed a checksum
   */
  record Fetched(long file, long bytes, long diskBytes, List<Range> missing, List<Range> corrupt)
      implements Event {}

  /** The peer did not answer a fetch or a copy. Nothing was kept. */
  record FetchFailed(long file) implements Event {}

  record Probed(ToLeader.Probed answer) implements Event {}

  /** This worker's disk did not take a fetch or a copy. Nothing was kept. */
  record StoreFailed(long file, ErrorCode code, String message) implements Event {}

  /** A file turned out to be missing or corrupt. It comes before the failure that this caused. */
  record FileLost(long file) implements Event {}

  /** A running task has begun to wait for the store, or has stopped waiting. */
  record SlotLent(long task, boolean lent) implements Event {}

  /** As {@link dev.daybreak.protocol.ToLeader.TaskStalled}. */
  record TaskStalled(long task) implements Event {}

  /** A running task has waited a while for a slot, or has one again. */
  record TaskPaused(long task, boolean paused) implements Event {}

  record KeysSeen(long task, KeySketch sketch) implements Event {}

  /** The task's run is in its file, and its slot is free. */
  record TaskSealed(long task, long bytes, long slotMicros, long waitMicros) implements Event {}

  /** The task failed or was cancelled. It left no file, and its slot is free. */
  record TaskStopped(long task, ErrorCode code, String message, long slotMicros) implements Event {}

  /**
   * A {@link Command.Fold} has made its file.
   *
   * @param diskBytes zero if it is kept in memory
   */
  record Folded(long file, long bytes, long diskBytes, long slotMicros, long waitMicros)
      implements Event {}

  /** A {@link Command.Fold} failed, was cancelled or gained too little, and left no file. */
  record FoldFailed(long file) implements Event {}

  /** A {@link Command.Summarize} is taking long, and has just read another file. */
  record Summarizing() implements Event {}

  record Summarized(long request, PackedSummary summary) implements Event {}

  record SummaryRefused(long request) implements Event {}

  /** One of the files of a {@link Command.Summarize} could not be read. */
  record SummaryFailed(long request, long file) implements Event {}
}
