package dev.daybreak.task;

import static java.util.Objects.requireNonNull;

import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.column.BatchGatherer;
import dev.daybreak.engine.column.BatchStream;
import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.column.Columns;
import dev.daybreak.engine.expr.Constants;
import dev.daybreak.engine.memory.Billing;
import dev.daybreak.engine.memory.Reservation;
import dev.daybreak.engine.memory.TaskContext;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.Use;
import dev.daybreak.plan.stage.Sink;
import dev.daybreak.plan.stage.StageSummary;
import dev.daybreak.plan.table.FolderOutput;
import dev.daybreak.storage.folder.WaitingFile;
import dev.daybreak.storage.output.Chunk;
import dev.daybreak.storage.output.ChunkWriter;
import dev.daybreak.storage.output.OutputEncoder;
import dev.daybreak.storage.parquet.FileReport;
import dev.daybreak.storage.source.Partitions;
import dev.daybreak.storage.store.ObjectStore;
import dev.daybreak.storage.store.ObjectStores;
import dev.daybreak.storage.store.StoreException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.StringJoiner;
import java.util.concurrent.ThreadLocalRandom;

/** Writes one split's sorted rows as files of a folder, where they wait for the leader's commit. */
final class FolderFiles {
  /** A file ends with the chunk that takes it to this size. S3 takes no part of over 5 GiB. */
  private static final long FILE_BYTES = 4L << 30;

  /** A worker sends the paths in one message. */
  private static final int MAX_PATHS_CHARS = 16 << 20;

  private final Task task;
  private final TaskContext context;
  private final Sink.Layout layout;
  private final FolderOutput output;
  private final String job;
  private final String url;
  private final DataFolder staging;

  /** The columns that the files have. Those of partitions follow. */
  private final int width;

  private final OutputEncoder encoder;
  private final FileUploads uploads;
  private final StringJoiner paths = new StringJoiner("\n");

  /** Of the chunks of the file that is being written. */
  private final List<byte[]> metadata = new ArrayList<>();

  private PartContent content;
  private long bytes;
  private long row;
  private long block = -1;
  private String partition = "";
  private int place;
  private long rowsOfFile;

  FolderFiles(Task task, Sink.Upload sink, TaskContext context, ObjectStore store) {
    this.task = task;
    this.context = context;
    layout = sink.layout();
    output = requireNonNull(layout.folder()).output();
    row = layout.folder().firstRows().get(task.firstSplit());
    Sink.Target target = requireNonNull(sink.target(), "The upload is not open");
    job = target.uploadId();
    width = layout.columns().size() - output.partitions().size();
    encoder = OutputEncoder.of(layout.format(), layout.fields().subList(0, width));
    url = target.url();
    staging = new DataFolder(store, FolderOutput.stagingOf(url, job));
    uploads = FileUploads.renaming(staging, context, this::stage, this::note);
    content = new PartContent(context);
  }

  StageSummary write(BatchStream rows) {
    int[] positions = Columns.positions(layout.columns(), task.program().root().outputs());
    int[] inFiles = Arrays.copyOf(positions, width);
    var gatherer = new BatchGatherer(width);
    var portion = new Portion(task.splits().getFirst().rows());
    ChunkWriter writer = encoder.writer(this::add);
    try (uploads;
        Reservation buffers = context.newReservation()) {
      for (Batch batch; portion.wantsMore() && (batch = rows.next()) != null; ) {
        Column[] columns = Columns.pick(batch.columns(), positions);
        int from = portion.skip(batch.rows());
        for (int end = from + portion.take(batch.rows() - from), count; from < end; from += count) {
          count = enterFile(writer, columns, from, end);
          writer.append(gatherer.slice(Columns.pick(batch.columns(), inFiles), from, count));
          writer.reserveIn(buffers);
          row += count;
          rowsOfFile += count;
        }
      }
      portion.requireComplete();
      writer.restart();
      if (row == 0 && output.partitions().isEmpty()) {
        // As in Spark, a file with no rows keeps the columns.
        block = 0;
        content.add(encoder.header());
      }
      finishFile();
      uploads.finish();
      var result = new StageSummary.Result(task.firstSplit(), bytes, paths.toString());
      return new StageSummary(
          new long[1], new long[1], List.of(), List.of(), List.of(), List.of(result));
    } finally {
      content.close();
    }
  }

  /**
   * Ends the file unless the first of these rows belongs to it. Gives how many go with that one.
   */
  private int enterFile(ChunkWriter writer, Column[] columns, int from, int end) {
    String next = partitionAt(columns, from);
    boolean continues = next.equals(partition) && output.blockOf(row) == block;
    if (!continues || rowsOfFile == output.fileRows()) {
      writer.restart();
      finishFile();
      place = continues ? place : 0;
      partition = next;
      block = output.blockOf(row);
      rowsOfFile = 0;
    }
    long room = Math.min(output.endOfBlock(row) - row, output.fileRows() - rowsOfFile);
    int to = from + (int) Math.min(end - from, room);
    int inside = partitionAt(columns, to - 1).equals(partition) ? to - 1 : from;
    while (inside + 1 < to) {
      int middle = (inside + to) >>> 1;
      if (partitionAt(columns, middle).equals(partition)) {
        inside = middle;
      } else {
        to = middle;
      }
    }
    return to - from;
  }

  private String partitionAt(Column[] columns, int at) {
    var folders = new StringBuilder();
    for (int i = width; i < columns.length; i++) {
      var value = (Literal.Text) Constants.valueAt(columns[i], at, Type.VARCHAR);
      folders.append(Partitions.folderFor(output.partitions().get(i - width), value.value()));
    }
    return folders.toString();
  }

  private void add(Chunk chunk) {
    if (metadata.isEmpty()) {
      content.add(encoder.header());
    }
    metadata.add(chunk.metadata());
    content.add(chunk.bytes());
    if (content.bytes() >= FILE_BYTES) {
      finishFile();
    }
  }

  private void finishFile() {
    if (metadata.isEmpty() && (row > 0 || block < 0)) {
      return;
    }
    content.add(encoder.footer(metadata));
    String path = partition + output.fileName(job, block, place++);
    PartContent whole = content;
    content = new PartContent(context);
    metadata.clear();
    uploads.start(new FileReport(path, whole.bytes(), 0, List.of(), List.of(), List.of()), whole);
  }

  private String stage(String path, PartContent file) {
    String name = FolderOutput.staged(path, ThreadLocalRandom.current().nextLong());
    boolean small = ObjectStores.isLocal(url) || file.bytes() < WaitingFile.MIN_UPLOAD_BYTES;
    // An upload's mark comes first, so that a sweep finds it whenever this task stops.
    if (!(small ? staging.keep(name, file, file.bytes()) : staging.keep(name, List.of(), 0))) {
      throw new IllegalStateException("The random name %s is taken".formatted(name));
    }
    return new WaitingFile(name, small ? null : upload(url + path, file)).line();
  }

  private WaitingFile.Upload upload(String key, PartContent file) {
    long startNanos = System.nanoTime();
    try {
      var upload =
          WaitingFile.Upload.send(
              staging.store(), key, job, file, () -> OutputParts.permit(context));
      Billing.charge(
          Use.storeWrite(file.bytes()).plus(Use.storeWait(Billing.microsSince(startNanos))));
      return upload;
    } catch (StoreException e) {
      // Only the file is sent again, where the loss of an output's one upload ends its stage.
      throw e.kind() == StoreException.Kind.UPLOAD_GONE
          ? new JobException(ErrorCode.STORE_UNAVAILABLE, requireNonNull(e.getMessage()), e)
          : e.asJobException();
    }
  }

  private void note(FileReport file) {
    bytes += file.bytes();
    if (paths.add(file.name()).length() > MAX_PATHS_CHARS) {
      throw new JobException(
          ErrorCode.LIMIT_EXCEEDED,
          "The names of one task's files take over %d MiB. Partition by a column with fewer values, or allow more rows in a file."
              .formatted(MAX_PATHS_CHARS >> 20));
    }
  }
}
