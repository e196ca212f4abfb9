package dev.daybreak.task;

import dev.daybreak.engine.memory.Reservation;
import dev.daybreak.engine.memory.TaskContext;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.stage.StageSummary;
import dev.daybreak.storage.parquet.FileReport;
import dev.daybreak.storage.parquet.SplitFiles;
import java.util.ArrayList;
import java.util.List;

/**
 * The reports of one split's files. A worker sends those of all its splits in one message, and the
 * leader holds those of the job. So a split has a share of a fixed size, and keeps within it by
 * describing fewer columns, which costs later readers time and never changes an answer.
 */
final class SplitReports implements AutoCloseable {
  private static final int JOB_BYTES = 4 << 20;
  private static final int MIN_SHARE_BYTES = 4 << 10;

  /** For what cannot be left out: the files' names, sizes and partitions. */
  private static final int MAX_BYTES = 16 << 20;

  /** As objects, and then as the copies that make a message. */
  private static final int HELD_PER_PACKED_BYTE = 6;

  private final List<FileReport> files = new ArrayList<>();
  private final Reservation memory;
  private final int shareBytes;
  private int columns = Integer.MAX_VALUE;
  private long packedBytes;

  SplitReports(int splits, TaskContext context) {
    shareBytes = Math.max(JOB_BYTES / splits, MIN_SHARE_BYTES);
    memory = context.newReservation();
  }

  void add(FileReport file) {
    columns = Math.min(columns, file.columns().size());
    files.add(file.narrowed(columns));
    packedBytes += FileReport.pack(List.of(files.getLast())).length();
    while (packedBytes > shareBytes && columns > 0) {
      columns /= 2;
      files.replaceAll(each -> each.narrowed(columns));
      packedBytes = FileReport.pack(files).length();
    }
    if (packedBytes > MAX_BYTES) {
      throw new JobException(
          ErrorCode.LIMIT_EXCEEDED,
          "The names and partitions of one task's files take over %d MiB. Partition by shorter values, or write some of the rows in each of several jobs."
              .formatted(MAX_BYTES >> 20));
    }
    memory.resize(HELD_PER_PACKED_BYTE * packedBytes);
  }

  /** Takes the rest of {@link SplitFiles}. */
  StageSummary summary(int split, List<String> removed, List<String> marked) {
    long bytes = files.stream().mapToLong(FileReport::bytes).sum();
    var result =
        new StageSummary.Result(
            split, bytes, new SplitFiles(removed, marked, FileReport.pack(files)).pack());
    return new StageSummary(
        new long[1], new long[1], List.of(), List.of(), List.of(), List.of(result));
  }

  @Override
  public void close() {
    memory.close();
  }
}
