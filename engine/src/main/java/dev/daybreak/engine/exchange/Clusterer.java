package dev.daybreak.engine.exchange;

import static java.util.Comparator.comparingLong;

import dev.daybreak.engine.block.BlockDecoder;
import dev.daybreak.engine.block.BlockSink;
import dev.daybreak.engine.block.StripeWriter;
import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.column.DictionaryColumn;
import dev.daybreak.engine.column.LongTextSplitter;
import dev.daybreak.engine.column.RowBuffer;
import dev.daybreak.engine.hash.Clusters;
import dev.daybreak.engine.hash.KeyTable;
import dev.daybreak.engine.memory.Heap;
import dev.daybreak.engine.memory.Reservation;
import dev.daybreak.engine.memory.TaskContext;
import dev.daybreak.plan.Type;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Holds the blocks of a run, and then writes each bucket as stripes in which a key's rows lie
 * together. A bucket that is hot, or for which memory is refused, goes in several pieces.
 */
final class Clusterer implements BlockSink, AutoCloseable {
  /** A few lanes' worth. A larger piece would be ordered at the speed of memory. */
  private static final int MAX_PIECE_ROWS = 1 << 19;

  /** What writing a piece takes, which cannot be spilled: for each row, and for each byte. */
  private static final long WORKING_BYTES_PER_ROW = 32;

  private static final long COPIES = 3;

  /** So much of a coded string is covered by what is allowed for its row. */
  private static final long SHORT_TEXT_BYTES = 16;

  private static final long MAX_WORKING_BYTES = 96 << 20;

  /** So much is held whatever the pool says, so that no stripe is tiny. */
  private static final long ALWAYS_HELD_BYTES = 1 << 20;

  private final long maxWorkingBytes;
  private final int keyColumn;
  private final TaskContext task;
  private final Reservation memory;
  private final StripeWriter writer;
  private final BlockDecoder[] decoders;

  private final BlockDecoder textDecoder;

  /** By column. Those of numbers share one. */
  private final RowBuffer[] buffers;

  private final KeyTable keys;
  private final Map<Integer, Held> buckets = new TreeMap<>();
  private final boolean onlyWriter;
  private final int[] ids = new int[Batch.MAX_ROWS];
  private int[] keyOfRow = {};
  private long heldBytes;
  private long workingBytes;

  private static final class Held {
    final List<byte[]> blocks = new ArrayList<>();
    int rows;
    long bytes;

    /** What the blocks' dictionaries save, and the stripes may not. */
    long sharedTextBytes;

    boolean cut;

    long unpackedBytes() {
      return bytes + sharedTextBytes;
    }
  }

  /** {@code onlyWriter} says that no other run has rows of these buckets. */
  Clusterer(List<Type> types, int keyColumn, boolean onlyWriter, BlockSink sink, TaskContext task) {
    maxWorkingBytes = Math.min(MAX_WORKING_BYTES, task.pool().slotGuaranteeBytes());
    this.keyColumn = keyColumn;
    this.onlyWriter = onlyWriter;
    this.task = task;
    memory = task.newReservation();
    writer = new StripeWriter(types, keyColumn, sink, task);
    decoders = new BlockDecoder[types.size()];
    Arrays.setAll(decoders, column -> new BlockDecoder(types.size(), new int[] {column}));
    textDecoder =
        new BlockDecoder(
            types.size(),
            IntStream.range(0, types.size()).filter(i -> types.get(i).bytes()).toArray());
    RowBuffer numbers = new RowBuffer(List.of(Type.BIGINT));
    buffers =
        types.stream()
            .map(type -> type.bytes() ? RowBuffer.keepingDictionaries(List.of(type)) : numbers)
            .toArray(RowBuffer[]::new);
    keys = new KeyTable(List.of(types.get(keyColumn)));
  }

  @Override
  public void append(int bucket, int count, byte[] bytes, int offset, int length) {
    Held held = buckets.computeIfAbsent(bucket, _ -> new Held());
    held.blocks.add(Heap.copyOfRange(bytes, offset, offset + length));
    held.rows += count;
    held.bytes += length;
    held.sharedTextBytes += sharedTextBytes(held.blocks.getLast());
    heldBytes += length;
    if (held.rows >= MAX_PIECE_ROWS
        || WORKING_BYTES_PER_ROW * held.rows + COPIES * held.unpackedBytes() >= maxWorkingBytes) {
      writePiece(bucket);
    }
    while (!memory.tryResize(heldBytes + workingBytes) && heldBytes > ALWAYS_HELD_BYTES) {
      writePiece(Collections.max(buckets.keySet(), comparingLong(each -> held(each).bytes)));
    }
  }

  /** Writes all that is held. */
  void finish() {
    buckets.keySet().forEach(this::write);
  }

  @Override
  public void close() {
    writer.close();
    memory.close();
  }

  private long sharedTextBytes(byte[] block) {
    Batch text = textDecoder.decode(ByteBuffer.wrap(block));
    long bytes = 0;
    for (Column column : text.columns()) {
      if (column instanceof DictionaryColumn) {
        long unpacked = LongTextSplitter.textBytes(column, text.rows());
        bytes += Math.max(0, unpacked - SHORT_TEXT_BYTES * text.rows());
      }
    }
    return bytes;
  }

  private long workingBytes() {
    return Arrays.stream(buffers).distinct().mapToLong(RowBuffer::retainedBytes).sum()
        + keys.retainedBytes()
        + 2L * Integer.BYTES * keyOfRow.length;
  }

  private Held held(int bucket) {
    return Objects.requireNonNull(buckets.get(bucket));
  }

  private void writePiece(int bucket) {
    held(bucket).cut = true;
    write(bucket);
  }

  private void write(int bucket) {
    Held held = held(bucket);
    if (held.rows == 0) {
      return;
    }
    Clusters clusters = cluster(held);
    writer.write(
        bucket,
        column -> load(held, column),
        clusters,
        held.unpackedBytes(),
        onlyWriter && !held.cut);
    heldBytes -= held.bytes;
    workingBytes = workingBytes();
    memory.resize(heldBytes + workingBytes);
    held.blocks.clear();
    held.rows = 0;
    held.bytes = 0;
    held.sharedTextBytes = 0;
  }

  private Clusters cluster(Held held) {
    keys.clear();
    keyOfRow = keyOfRow.length < held.rows ? new int[held.rows + held.rows / 8] : keyOfRow;
    int rows = 0;
    for (byte[] block : held.blocks) {
      Batch batch = decoders[keyColumn].decode(ByteBuffer.wrap(block));
      keys.insert(batch.columns(), batch.rows(), ids);
      System.arraycopy(ids, 0, keyOfRow, rows, batch.rows());
      rows += batch.rows();
    }
    return Clusters.of(keyOfRow, rows, keys.size());
  }

  private Column load(Held held, int column) {
    task.checkCancelled();
    RowBuffer buffer = buffers[column];
    buffer.clear();
    for (byte[] block : held.blocks) {
      buffer.append(decoders[column].decode(ByteBuffer.wrap(block)));
    }
    return buffer.column(0);
  }
}
