package dev.daybreak.storage.output;

import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.column.DictionaryColumn;
import dev.daybreak.engine.column.Gatherer;
import dev.daybreak.engine.column.StringColumn;
import dev.daybreak.engine.memory.Reservation;
import dev.daybreak.plan.Field;
import dev.daybreak.plan.Type;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Cuts a stream of rows into chunks, at rows that the rows themselves decide. */
public final class ChunkWriter {
  /** Wide rows end a chunk early, at the row that reaches this size, which bounds the memory. */
  static final long CHUNK_BYTES = 16 << 20;

  /** A small number takes two bytes in a nested value, and eight once that is taken apart. */
  private static final int NESTED_GROWTH = 4;

  /** A chunk is held as values, as a page and compressed. */
  private static final int COPIES_HELD = 3;

  /** A chunk that has reached that size goes on, if codes and nulls have spared so much of it. */
  private static final long LEAST_SPARED = CHUNK_BYTES / 8;

  /** One chunk in the making. */
  interface Builder {
    void append(Column[] columns, int from, int to);

    /** If not, strings come as {@link StringColumn}s. */
    default boolean takesDictionaries() {
      return false;
    }

    /** How much less than eight bytes a value the rows take. It depends on the rows alone. */
    default long sparedBytes(int rows) {
      return 0;
    }

    /** Encodes the rows appended, and forgets them. */
    Chunk build(int rows);

    /** What it holds beside the rows' values. */
    long encodedBytes();
  }

  private final Builder builder;
  private final Consumer<Chunk> sink;
  private final List<Type> types;
  private final Gatherer[] flatteners;
  private final Column[] flat;
  private int rowsToBoundary = OutputEncoder.CHUNK_ROWS;
  private int rows;
  private long bytes;
  private long spared;
  private long mostBytes;
  private int mostRows;

  ChunkWriter(List<Field> fields, Builder builder, Consumer<Chunk> sink) {
    this.builder = builder;
    this.sink = sink;
    types = fields.stream().map(Field::type).toList();
    flatteners = types.stream().map(_ -> new Gatherer()).toArray(Gatherer[]::new);
    flat = new Column[types.size()];
  }

  /** No chunk of so many columns has more rows. */
  static long mostRows(int columns) {
    return Math.min(
        OutputEncoder.CHUNK_ROWS, Math.ceilDiv(CHUNK_BYTES, (long) Long.BYTES * columns));
  }

  /** Adds rows whose columns are the output's, in order. */
  public void append(Batch batch) {
    for (int i = 0; i < flat.length; i++) {
      boolean flattens = types.get(i).bytes() && !builder.takesDictionaries();
      flat[i] = flattens ? flatteners[i].flatten(batch.column(i), batch.rows()) : batch.column(i);
    }
    for (int from = 0, to; from < batch.rows(); from = to) {
      to = measure(from, Math.min(batch.rows(), from + rowsToBoundary));
      builder.append(flat, from, to);
      rows += to - from;
      mostRows = Math.max(mostRows, rows);
      // Less is spared once a column has given up its dictionary.
      long sparedNow = spared > 0 || bytes >= CHUNK_BYTES ? builder.sparedBytes(rows) : 0;
      mostBytes = Math.max(mostBytes, bytes - Math.min(spared, sparedNow));
      rowsToBoundary -= to - from;
      boolean full = bytes - spared >= CHUNK_BYTES;
      if (rowsToBoundary == 0 || (full && bytes - sparedNow > CHUNK_BYTES - LEAST_SPARED)) {
        finish();
      } else if (full) {
        spared = sparedNow;
      }
    }
  }

  /**
   * Reserves the writer's buffers, which keep the size of the largest chunk so far. Where there is
   * no room for the copies that a chunk may come to need, it counts those that it has needed.
   */
  public void reserveIn(Reservation memory) {
    long foreseen = COPIES_HELD * mostBytes;
    if (!memory.tryResize(foreseen)) {
      // Only text is held at its own size.
      long heldBytes = mostBytes + (COPIES_HELD - 1L) * Long.BYTES * flat.length * mostRows;
      memory.resize(Math.min(foreseen, heldBytes + builder.encodedBytes()));
    }
  }

  /** Emits the rows that are still held. */
  public void finish() {
    if (rows > 0) {
      sink.accept(builder.build(rows));
    }
    rows = 0;
    bytes = 0;
    spared = 0;
    if (rowsToBoundary == 0) {
      rowsToBoundary = OutputEncoder.CHUNK_ROWS;
    }
  }

  /** The same, after which rows are cut as a new writer would cut them. */
  public void restart() {
    finish();
    rowsToBoundary = OutputEncoder.CHUNK_ROWS;
  }

  /** Counts rows up to a limit, or to the one that fills the chunk, and gives their end. */
  private int measure(int from, int limit) {
    int fits = from;
    for (int step = limit - from; step > 0 && fits < limit; ) {
      int to = Math.min(limit, fits + step);
      long more = bytesOf(fits, to);
      if (bytes + more - spared < CHUNK_BYTES) {
        bytes += more;
        fits = to;
      } else if (to - fits == 1) {
        bytes += more;
        return to;
      } else {
        step = (to - fits) / 2;
      }
    }
    return fits;
  }

  private long bytesOf(int from, int to) {
    long total = (long) Long.BYTES * flat.length * (to - from);
    for (int i = 0; i < flat.length; i++) {
      total += (types.get(i).nested() ? NESTED_GROWTH : 1) * textOf(flat[i], from, to);
    }
    return total;
  }

  private static long textOf(Column column, int from, int to) {
    return switch (column) {
      case StringColumn text -> sum(text.lengths(), Batch.ALL_ROWS, text.nulls(), from, to);
      case DictionaryColumn(var entries, var codes, var nulls) ->
          sum(entries.values().lengths(), codes, nulls, from, to);
      default -> 0;
    };
  }

  private static long sum(
      int[] lengths, int[] places, boolean @Nullable [] nulls, int from, int to) {
    long total = 0;
    for (int row = from; row < to; row++) {
      total += lengths[places[row]] & (nulls != null && nulls[row] ? 0 : -1);
    }
    return total;
  }
}
