package dev.daybreak.task;

import dev.daybreak.engine.block.BlockSink;
import dev.daybreak.engine.block.BlockSource;
import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.column.BatchGatherer;
import dev.daybreak.engine.column.BatchStream;
import dev.daybreak.engine.column.Columns;
import dev.daybreak.engine.memory.Billing;
import dev.daybreak.engine.memory.Heap;
import dev.daybreak.engine.memory.Reservation;
import dev.daybreak.engine.memory.TaskContext;
import dev.daybreak.plan.Use;
import dev.daybreak.plan.stage.Sink;
import dev.daybreak.plan.stage.Slice;
import dev.daybreak.plan.stage.Split;
import dev.daybreak.plan.stage.StageSummary;
import dev.daybreak.storage.output.Chunk;
import dev.daybreak.storage.output.ChunkWriter;
import dev.daybreak.storage.output.OutputEncoder;
import dev.daybreak.storage.store.ObjectStore;
import dev.daybreak.storage.store.PartPermit;
import dev.daybreak.storage.store.StoreException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;

/** Encodes a job's sorted rows, and uploads the parts of its output. A task has one split. */
final class OutputParts {
  private final Task task;
  private final Split split;
  private final ObjectStore store;
  private final TaskContext context;

  OutputParts(Task task, TaskContext context, ObjectStore store) {
    if (task.splits().size() != 1) {
      throw new IllegalArgumentException(
          "An output's task has one split, not " + task.splits().size());
    }
    this.task = task;
    this.store = store;
    split = task.splits().getFirst();
    this.context = context;
  }

  /** Writes the split's rows to a run, as chunks and their metadata. */
  StageSummary encode(Sink.Encode sink, BatchStream rows, BlockSink run) {
    long[] bytes = new long[sink.buckets()];
    write(
        sink.layout(),
        rows,
        chunk -> {
          for (int bucket = 0; bucket < sink.buckets(); bucket++) {
            byte[] block = bucket == Sink.Encode.CHUNKS ? chunk.bytes() : chunk.metadata();
            run.append(bucket, 1, block, 0, block.length);
            bytes[bucket] += block.length;
          }
        });
    long[] counts = new long[sink.buckets()];
    counts[Sink.Encode.CHUNKS] = Objects.requireNonNull(split.rows()).take();
    return summary(
        counts, bytes, new StageSummary.Result(task.firstSplit(), bytes[Sink.Encode.CHUNKS], ""));
  }

  /** Uploads all the rows as the only part. */
  StageSummary uploadRows(Sink.Upload sink, BatchStream rows) {
    try (PartContent part = new PartContent(context);
        PartContent metadata = new PartContent(context)) {
      part.add(encoder(sink.layout()).header());
      write(
          sink.layout(),
          rows,
          chunk -> {
            part.add(chunk.bytes());
            if (chunk.metadata().length > 0) {
              metadata.addWhole(chunk.metadata());
            }
          });
      encoder(sink.layout())
          .footer(
              () -> StreamSupport.stream(metadata.spliterator(), false).map(OutputParts::copyOf),
              part::add);
      return upload(sink, part);
    }
  }

  /** Uploads chunks that encoders wrote. The split that reads their metadata is the last. */
  StageSummary uploadChunks(Sink.Upload sink, Inputs inputs) {
    try (PartContent part = new PartContent(context)) {
      if (task.firstSplit() == 0) {
        part.add(encoder(sink.layout()).header());
      }
      for (Slice slice : split.slices()) {
        if (slice.fromBucket() == Sink.Encode.CHUNKS) {
          read(inputs, slice, new Portion(split.rows()), part::add);
        } else {
          encoder(sink.layout()).footer(() -> blocksOf(inputs.open(slice)), part::add);
        }
      }
      return upload(sink, part);
    }
  }

  private void write(Sink.Layout layout, BatchStream rows, Consumer<Chunk> chunks) {
    int[] positions = Columns.positions(layout.columns(), task.program().root().outputs());
    BatchGatherer gatherer = new BatchGatherer(positions.length);
    ChunkWriter writer = encoder(layout).writer(chunks);
    Portion portion = new Portion(split.rows());
    try (Reservation buffers = context.newReservation()) {
      for (Batch batch; portion.wantsMore() && (batch = rows.next()) != null; ) {
        int from = portion.skip(batch.rows());
        int count = portion.take(batch.rows() - from);
        if (count > 0) {
          writer.append(gatherer.slice(Columns.pick(batch.columns(), positions), from, count));
          writer.reserveIn(buffers);
        }
      }
      portion.requireComplete();
      writer.finish();
    }
  }

  private static void read(Inputs inputs, Slice slice, Portion portion, Consumer<byte[]> blocks) {
    try (BlockSource source = inputs.open(slice)) {
      for (ByteBuffer block; portion.wantsMore() && (block = source.next()) != null; ) {
        int from = portion.skip(block.remaining());
        byte[] bytes = Heap.newBytes(portion.take(block.remaining() - from));
        block.get(block.position() + from, bytes);
        blocks.accept(bytes);
      }
      portion.requireComplete();
    }
  }

  private static Stream<byte[]> blocksOf(BlockSource source) {
    return Stream.generate(() -> Optional.ofNullable(source.next()))
        .takeWhile(Optional::isPresent)
        .map(block -> copyOf(block.orElseThrow()))
        .onClose(source::close);
  }

  private static byte[] copyOf(ByteBuffer block) {
    byte[] bytes = new byte[block.remaining()];
    block.get(block.position(), bytes);
    return bytes;
  }

  private StageSummary upload(Sink.Upload sink, PartContent part) {
    Sink.Target target = Objects.requireNonNull(sink.target(), "The upload is not open");
    try {
      String etag = context.slot().lendDuring(() -> send(target, part));
      return summary(
          new long[1], new long[1], new StageSummary.Result(task.firstSplit(), part.bytes(), etag));
    } catch (StoreException e) {
      throw e.asJobException();
    }
  }

  private String send(Sink.Target target, PartContent part) {
    long startNanos = System.nanoTime();
    String etag =
        store.uploadPart(
            target.url(), target.uploadId(), task.firstSplit() + 1, part, () -> permit(context));
    Billing.charge(
        Use.storeWrite(part.bytes()).plus(Use.storeWait(Billing.microsSince(startNanos))));
    return etag;
  }

  static PartPermit.State permit(TaskContext context) {
    // An order to cancel is obeyed before it renews the lease, so the lease is read first.
    boolean countedOn = context.slot().isCountedOn();
    if (context.isCancelled()) {
      return PartPermit.State.REVOKED;
    }
    return countedOn ? PartPermit.State.GRANTED : PartPermit.State.SUSPENDED;
  }

  private static OutputEncoder encoder(Sink.Layout layout) {
    return OutputEncoder.of(layout.format(), layout.fields());
  }

  private static StageSummary summary(long[] rows, long[] bytes, StageSummary.Result result) {
    return new StageSummary(rows, bytes, List.of(), List.of(), List.of(), List.of(result));
  }
}
