package dev.daybreak.task;

import static java.util.Objects.requireNonNull;

import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.column.BatchGatherer;
import dev.daybreak.engine.column.BatchStream;
import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.column.Columns;
import dev.daybreak.engine.expr.Constants;
import dev.daybreak.engine.memory.Reservation;
import dev.daybreak.engine.memory.TaskContext;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.stage.Sink;
import dev.daybreak.plan.stage.StageSummary;
import dev.daybreak.plan.table.KeyBucket;
import dev.daybreak.plan.table.TableOutput;
import dev.daybreak.storage.output.Chunk;
import dev.daybreak.storage.output.ChunkWriter;
import dev.daybreak.storage.output.OutputEncoder;
import dev.daybreak.storage.parquet.FileReport;
import dev.daybreak.storage.store.ObjectStore;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * Writes one split's rows as data files of a table: one for each partition, or several if it is
 * large. No reader sees them until the leader commits them.
 */
final class TableFiles {
  /** A file ends with the row group that takes it to this size. */
  private static final int FILE_BYTES = 64 << 20;

  private static final int MAX_PARTITION_CHARS = 1024;
  private static final Literal END_OF_DAY = Literal.of(Type.TIME, TimeUnit.DAYS.toMicros(1));

  private final Task task;
  private final TaskContext context;
  private final Sink.Layout layout;
  private final TableOutput table;
  private final int mostFiles;
  private final KeyBucket bucket;
  private final FileUploads uploads;
  private final int firstFile;
  private final OutputEncoder encoder;
  private final SplitReports written;

  /** Of the chunks of the file that is being written. */
  private final List<byte[]> metadata = new ArrayList<>();

  private PartContent content;
  private long chunkBytes;
  private int files;
  private List<Literal> partition = List.of();

  TableFiles(Task task, Sink.Upload sink, TaskContext context, ObjectStore store) {
    this.task = task;
    this.context = context;
    layout = sink.layout();
    table = requireNonNull(layout.files()).table();
    mostFiles = layout.files().mostPerSplit();
    bucket = layout.files().bucketOf(task.firstSplit());
    Sink.Target target = requireNonNull(sink.target(), "The upload is not open");
    firstFile = target.firstFile();
    encoder = OutputEncoder.of(table);
    List<KeyBucket> buckets = layout.files().buckets();
    written = new SplitReports(buckets == null ? 1 : buckets.size(), context);
    uploads =
        new FileUploads(
            DataFolder.of(target, store),
            context,
            number -> table.fileName(bucket, task.firstSplit(), number),
            written::add);
    content = new PartContent(context);
  }

  StageSummary write(BatchStream rows) {
    Node root = task.program().root();
    int[] positions = Columns.positions(layout.columns(), root.outputs());
    if (table.partition().isEmpty() || !Nodes.find(root, Node.Sort.class).isEmpty()) {
      return write(rows, positions, List.of());
    }
    List<Symbol> by = table.partition().stream().map(layout.columns()::get).toList();
    try (var grouped = new PartitionGroups(rows, root, by, context)) {
      return write(grouped, positions, List.of());
    }
  }

  /** Writes the table's columns as they come, to take the place of the files with these URLs. */
  StageSummary replace(List<String> removed, BatchStream rows) {
    partition = table.unknownPartition();
    return write(rows, IntStream.range(0, table.columns().size()).toArray(), removed);
  }

  private StageSummary write(BatchStream rows, int[] positions, List<String> removed) {
    BatchGatherer gatherer = new BatchGatherer(positions.length);
    ChunkWriter writer = encoder.writer(this::add);
    try (written;
        uploads;
        Reservation buffers = context.newReservation()) {
      for (Batch batch; (batch = rows.next()) != null; ) {
        Column[] columns = Columns.pick(batch.columns(), positions);
        for (int from = 0, to; from < batch.rows(); from = to) {
          List<Literal> next = removed.isEmpty() ? partitionAt(columns, from) : partition;
          if (!next.equals(partition)) {
            writer.finish();
            finishFile();
            partition = next;
          }
          to = removed.isEmpty() ? endOfPartition(columns, from, batch.rows()) : batch.rows();
          writer.append(gatherer.slice(columns, from, to - from));
          writer.reserveIn(buffers);
        }
      }
      writer.finish();
      finishFile();
      uploads.finish();
      return written.summary(task.firstSplit(), removed, List.of());
    } finally {
      content.close();
    }
  }

  private List<Literal> partitionAt(Column[] columns, int row) {
    return table.partition().stream()
        .map(i -> Constants.valueAt(columns[i], row, table.typeAt(i)))
        .toList();
  }

  /** Each partition's rows are together, and the first of these is in the current one. */
  private int endOfPartition(Column[] columns, int from, int to) {
    int inside = partitionAt(columns, to - 1).equals(partition) ? to - 1 : from;
    while (inside + 1 < to) {
      int middle = (inside + to) >>> 1;
      if (partitionAt(columns, middle).equals(partition)) {
        inside = middle;
      } else {
        to = middle;
      }
    }
    return to;
  }

  private void add(Chunk chunk) {
    if (metadata.isEmpty()) {
      content.add(encoder.header());
    }
    metadata.add(chunk.metadata());
    content.add(chunk.bytes());
    chunkBytes += chunk.bytes().length;
    if (chunkBytes >= FILE_BYTES) {
      finishFile();
    }
  }

  private void finishFile() {
    if (metadata.isEmpty()) {
      return;
    }
    byte[] footer = encoder.footer(metadata);
    content.add(footer);
    String name = table.fileName(bucket, task.firstSplit(), firstFile + files);
    FileReport report = checked(FileReport.of(name, content.bytes(), footer, partition));
    PartContent whole = content;
    content = new PartContent(context);
    metadata.clear();
    chunkBytes = 0;
    files++;
    uploads.start(report, whole);
  }

  private FileReport checked(FileReport file) {
    if (files == mostFiles) {
      throw new JobException(
          ErrorCode.LIMIT_EXCEEDED,
          "One task can write at most %,d files. Write some of the rows in each of several jobs."
              .formatted(mostFiles));
    }
    if (partition.stream()
        .anyMatch(
            value ->
                value instanceof Literal.Text text
                    && text.value().length() > MAX_PARTITION_CHARS)) {
      throw new JobException(
          ErrorCode.LIMIT_EXCEEDED,
          "A partition's value can have at most %,d characters.".formatted(MAX_PARTITION_CHARS));
    }
    if (partition.contains(END_OF_DAY)) {
      throw new JobException(
          ErrorCode.NOT_SUPPORTED,
          "Cannot partition by TIME '24:00:00': Iceberg's times end before it. Use another value, or cast the column to VARCHAR.");
    }
    for (int i = 0; i < table.columns().size(); i++) {
      if (table.columns().get(i).required() && file.columns().get(i).nulls() > 0) {
        throw new JobException(
            ErrorCode.BAD_DATA,
            "The table's column \"%s\" is required, and the query gives it a null."
                .formatted(table.columns().get(i).name()));
      }
    }
    return file;
  }
}
