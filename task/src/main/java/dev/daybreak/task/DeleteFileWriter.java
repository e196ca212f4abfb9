package dev.daybreak.task;

import static java.util.Objects.requireNonNull;

import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.column.LongColumn;
import dev.daybreak.engine.expr.Constants;
import dev.daybreak.engine.memory.Reservation;
import dev.daybreak.engine.memory.TaskContext;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.stage.Sink;
import dev.daybreak.plan.stage.StageSummary;
import dev.daybreak.plan.table.DeleteFormat;
import dev.daybreak.plan.table.PinnedFile;
import dev.daybreak.plan.table.TableOutput;
import dev.daybreak.plan.table.TableWrite;
import dev.daybreak.storage.iceberg.read.DeletionVectors;
import dev.daybreak.storage.output.ChunkWriter;
import dev.daybreak.storage.output.OutputEncoder;
import dev.daybreak.storage.parquet.FileReport;
import dev.daybreak.storage.store.ObjectStore;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.LongFunction;

/** Writes one split's delete files, each of which marks rows of one data file. */
record DeleteFileWriter(Task task, Sink.Upload sink, TaskContext context, ObjectStore store) {
  /** A bitmap, its serialized form, and the file as a buffer and as an array. */
  private static final int VECTOR_COPIES = 5;

  private static final TableOutput POSITIONS_SCHEMA =
      new TableOutput(
          TableWrite.Mode.APPEND,
          null,
          List.of(DeleteFormat.PATH, DeleteFormat.POSITION),
          List.of(),
          List.of());

  /** Takes all of each file's deleted positions, since its earlier delete files go. */
  StageSummary write(SequencedMap<PinnedFile, BitSet> positions) {
    Sink.DataFiles files = requireNonNull(sink.layout().files());
    TableOutput table = files.table();
    DeleteFormat format = requireNonNull(requireNonNull(table.edit()).deletes());
    Sink.Target target = requireNonNull(sink.target(), "The upload is not open");
    LongFunction<String> name = nth -> table.fileName(format.fileName(task.firstSplit(), nth));
    try (var reports = new SplitReports(requireNonNull(files.buckets()).size(), context);
        var uploads = new FileUploads(DataFolder.of(target, store), context, name, reports::add);
        Reservation buffers = context.newReservation()) {
      List<String> marked = new ArrayList<>();
      positions.forEach(
          (data, deleted) -> {
            var content = new PartContent(context);
            List<Long> offsets;
            try {
              offsets =
                  switch (format) {
                    case POSITIONS -> encodePositions(data.location(), deleted, content, buffers);
                    case VECTOR -> encodeVector(data.location(), deleted, content, buffers);
                  };
            } catch (RuntimeException e) {
              content.close();
              throw e;
            }
            uploads.start(
                new FileReport(
                    name.apply((long) target.firstFile() + marked.size()),
                    content.bytes(),
                    deleted.cardinality(),
                    offsets,
                    table.unknownPartition(),
                    List.of()),
                content);
            marked.add(data.location());
          });
      uploads.finish();
      return reports.summary(task.firstSplit(), List.of(), marked);
    }
  }

  private static List<Long> encodeVector(
      String location, BitSet positions, PartContent content, Reservation buffers) {
    buffers.resize((long) VECTOR_COPIES * (positions.length() / Byte.SIZE));
    DeletionVectors.Encoded file = DeletionVectors.encode(location, positions);
    content.add(file.bytes());
    return List.of(file.start(), file.end());
  }

  private List<Long> encodePositions(
      String location, BitSet positions, PartContent content, Reservation buffers) {
    var encoder = OutputEncoder.of(POSITIONS_SCHEMA);
    content.add(encoder.header());
    List<Long> offsets = new ArrayList<>();
    List<byte[]> metadata = new ArrayList<>();
    ChunkWriter writer =
        encoder.writer(
            chunk -> {
              offsets.add(content.bytes());
              metadata.add(chunk.metadata());
              content.add(chunk.bytes());
            });
    Column paths =
        Constants.column(Type.VARCHAR, Collections.nCopies(Batch.MAX_ROWS, Literal.of(location)));
    long[] values = new long[Batch.MAX_ROWS];
    for (int next = positions.nextSetBit(0); next >= 0; ) {
      int rows = 0;
      for (; next >= 0 && rows < values.length; next = positions.nextSetBit(next + 1)) {
        values[rows++] = next;
      }
      writer.append(new Batch(rows, new Column[] {paths, new LongColumn(values, null)}));
      writer.reserveIn(buffers);
    }
    writer.finish();
    content.add(encoder.footer(metadata));
    return offsets;
  }
}
