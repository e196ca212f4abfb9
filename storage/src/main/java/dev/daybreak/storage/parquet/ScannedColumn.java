package dev.daybreak.storage.parquet;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.column.LongColumn;
import dev.daybreak.engine.column.WideColumn;
import dev.daybreak.engine.expr.Evaluator;
import dev.daybreak.engine.memory.Reservation;
import dev.daybreak.engine.memory.TaskContext;
import dev.daybreak.engine.text.TextWriter;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.Type;
import dev.daybreak.storage.parquet.ChunkShelf.Held;
import dev.daybreak.storage.parquet.page.Buffer;
import dev.daybreak.storage.parquet.page.Bytes;
import dev.daybreak.storage.parquet.page.ChunkInput;
import dev.daybreak.storage.parquet.page.ColumnReader;
import dev.daybreak.storage.parquet.page.FileColumn;
import dev.daybreak.storage.parquet.page.LoadedChunk;
import dev.daybreak.storage.parquet.page.PageReader;
import dev.daybreak.storage.parquet.page.Pages;
import dev.daybreak.storage.parquet.page.Storage;
import dev.daybreak.storage.parquet.page.Windows;
import dev.daybreak.storage.source.ConstantColumns;
import dev.daybreak.storage.source.MalformedException;
import dev.daybreak.storage.source.Widening;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One column of a scan, followed from row group to row group and given the table's type. */
final class ScannedColumn {
  private final Symbol symbol;
  private final boolean inferred;
  private final boolean dropsNanos;
  private final int batchRows;
  private final ChunkShelf shelf;
  private final TaskContext task;
  private final Windows windows;
  private final Buffer window;
  private final Buffer decompressed;
  private final Buffer transcoded;
  private final Buffer dictionaryText;
  private @Nullable ColumnReader reader;
  private @Nullable Evaluator cast;
  private @Nullable Column constant;

  /** The value of every row, where the current row group stores none. */
  private Literal absent;

  /** Whether the current row group has values for this column that the scan may use. */
  private boolean stored;

  /** Why it can take no value from the current chunk, whose statistics say that it has none. */
  private @Nullable String misfit;

  private int unread;

  /** What gives the values of the current row group, if it is the file's index. */
  private @Nullable RangeIndex index;

  private @Nullable Evaluator castOfIndex;

  /** How many of the file's rows come before the next batch. It is right for an index only. */
  private long nextRow;

  ScannedColumn(
      Symbol symbol,
      boolean inferred,
      boolean dropsNanos,
      ChunkShelf shelf,
      TaskContext task,
      Reservation buffers,
      Windows windows,
      int batchRows) {
    this.batchRows = batchRows;
    this.symbol = symbol;
    absent = new Literal.Null(symbol.type());
    this.inferred = inferred;
    this.dropsNanos = dropsNanos;
    this.shelf = shelf;
    this.task = task;
    this.windows = windows;
    window = new Buffer(buffers);
    decompressed = new Buffer(buffers);
    transcoded = new Buffer(buffers);
    dictionaryText = Buffer.neverOverwritten(buffers);
  }

  String name() {
    return symbol.name();
  }

  void start(Footer footer, GroupPlan plan) {
    int position = GroupPlan.storedPosition(footer, symbol);
    stored = position >= 0 && plan.chunks().contains(plan.group().chunks().get(position));
    unread = 0;
    index = footer.isIndex(name()) ? footer.index() : null;
    if (index != null) {
      startIndex(index, footer, plan.group());
    }
    Literal value =
        position < 0 ? plan.file().absentValue(symbol) : new Literal.Null(symbol.type());
    if (!value.equals(absent)) {
      absent = value;
      constant = null;
    }
    if (stored) {
      Footer.Chunk chunk = plan.group().chunks().get(position);
      FileColumn column = footer.columns().get(position).withInfinities(chunk.infinities());
      // Text and bytes are stored alike, and differ only in whether they must be UTF-8.
      if (column.storage() == Storage.STRING && symbol.type().bytes()) {
        column = column.withType(symbol.type());
      }
      if (dropsNanos && column.storage() == Storage.NANOS64 && !column.type().nanos()) {
        column = column.withStorage(Storage.ROUNDED_NANOS64);
      }
      misfit = misfitOf(column);
      if (misfit != null && !chunk.looksEmpty()) {
        throw new MalformedException(misfit);
      }
      readerOf(column).start(pagesOf(column, chunk, footer, plan));
    }
  }

  private void startIndex(RangeIndex range, Footer footer, Footer.Group group) {
    MalformedException.require(
        !footer.isLarge() && range.hasLength(footer.rowsThrough(footer.groups().getLast())),
        "pandas kept it only as the range of an index, which cannot be matched with this file's rows. Write the file with index=True");
    if (misfitOf(Type.BIGINT) instanceof String problem) {
      throw new MalformedException(problem);
    }
    nextRow = footer.rowsThrough(group) - group.rows();
    if (castOfIndex == null && !symbol.type().equals(Type.BIGINT)) {
      Symbol raw = new Symbol(0, name(), Type.BIGINT);
      castOfIndex = Evaluator.of(Widening.cast(raw, symbol.type(), false), List.of(raw));
    }
  }

  private @Nullable String misfitOf(FileColumn column) {
    if (column.storage() == Storage.UNREADABLE) {
      throw new MalformedException(
          ErrorCode.NOT_SUPPORTED, "it is nested, or of a type that cannot be read");
    }
    return misfitOf(column.type());
  }

  private @Nullable String misfitOf(Type type) {
    if (!Widening.canCast(type, symbol.type())) {
      return "it is %s here, which cannot become the table's %s".formatted(type, symbol.type());
    }
    return inferred && !Widening.keepsValues(type, symbol.type())
        ? "it is %s here, but %s in the files that were sampled. Declare the table's columns"
            .formatted(type, symbol.type())
        : null;
  }

  private ColumnReader readerOf(FileColumn column) {
    if (reader == null || !reader.column().equals(column)) {
      reader = new ColumnReader(column, batchRows);
      Symbol raw = new Symbol(0, column.name(), column.type());
      cast =
          misfit != null || column.type().equals(symbol.type())
              ? null
              : Evaluator.of(Widening.cast(raw, symbol.type(), dropsNanos), List.of(raw));
    }
    return reader;
  }

  private Pages pagesOf(FileColumn column, Footer.Chunk chunk, Footer footer, GroupPlan plan) {
    Bytes file = footer.wholeFile();
    // Another job may read it as text or as exact times, and would trust its dictionary's checks.
    boolean unchecked =
        column.type().equals(Type.BINARY) || column.storage() == Storage.ROUNDED_NANOS64;
    Function<Bytes, LoadedChunk> loader =
        unchecked ? null : bytes -> load(column, chunk, plan, bytes);
    Held held =
        file != null
            ? new Held.Stored(
                new Bytes(
                    file.array(), (int) chunk.offset(), (int) (chunk.offset() + chunk.length())))
            : shelf.take(plan.file(), chunk, loader, task);
    if (held instanceof Held.Loaded(var loaded)) {
      return loaded.pages();
    }
    ChunkInput input =
        held instanceof Held.Stored(var bytes)
            ? ChunkInput.of(bytes)
            : ChunkInput.streaming(
                shelf.store(), plan.file(), chunk.offset(), chunk.length(), window, windows);
    return new PageReader(
        column, chunk.codec(), input, () -> decompressed, () -> transcoded, dictionaryText);
  }

  private LoadedChunk load(FileColumn column, Footer.Chunk chunk, GroupPlan plan, Bytes bytes) {
    try (Reservation loading = task.newReservation()) {
      PageReader pages =
          new PageReader(
              column,
              chunk.codec(),
              ChunkInput.of(bytes),
              () -> new Buffer(loading),
              () -> new Buffer(loading),
              Buffer.neverOverwritten(loading));
      return new LoadedChunk(pages, plan.group().rows());
    }
  }

  /** Passes over the last batch if it was not read, and says how long the next can be. */
  int available() {
    if (!stored || reader == null) {
      return Batch.MAX_ROWS;
    }
    reader.skip(unread);
    unread = 0;
    return reader.available();
  }

  void beginBatch(int rows) {
    unread = rows;
    nextRow += rows;
  }

  Column read(int @Nullable [] rows, int count) {
    if (index != null) {
      long[] keys = new long[count];
      for (int i = 0; i < count; i++) {
        keys[i] = index.valueAt(nextRow - unread + (rows == null ? i : rows[i]));
      }
      return converted(Type.BIGINT, castOfIndex, new LongColumn(keys, null), count);
    }
    if (!stored || reader == null) {
      return constant();
    }
    Column values = reader.read(unread, rows, count);
    unread = 0;
    if (misfit != null) {
      MalformedException.require(IntStream.range(0, count).allMatch(values::isNull), misfit);
      return constant();
    }
    return converted(reader.column().type(), cast, values, count);
  }

  private Column converted(Type from, @Nullable Evaluator conversion, Column values, int count) {
    if (inferred && from.exact() && symbol.type().floating()) {
      requireKeptByDouble(from, values, count);
    }
    try {
      return conversion == null
          ? values
          : conversion.evaluate(new Batch(count, new Column[] {values}));
    } catch (JobException e) {
      throw new MalformedException(e.getMessage().replaceFirst("\\.$", ""));
    }
  }

  private Column constant() {
    if (constant == null) {
      constant = ConstantColumns.of(absent);
    }
    return constant;
  }

  /** Statistics usually show such a value when the table is pinned, but a file may have none. */
  private static void requireKeptByDouble(Type type, Column values, int count) {
    long limit = Widening.limitInDouble(type).longValueExact();
    for (int row = 0; row < count; row++) {
      long low =
          values instanceof WideColumn wide ? wide.low()[row] : ((LongColumn) values).values()[row];
      boolean beyondLong = values instanceof WideColumn wide && wide.high()[row] != low >> 63;
      if (!values.isNull(row) && (beyondLong || low > limit || low < -limit)) {
        throw new MalformedException(
            ErrorCode.TYPE_MISMATCH,
            "it is DOUBLE in other files, which has too few digits for %s. Declare it as BIGINT or a DECIMAL, or as DOUBLE to round"
                .formatted(textOf(type, values, row)));
      }
    }
  }

  static String textOf(Type type, Column values, int row) {
    TextWriter text = new TextWriter();
    text.write(type, values, row);
    return new String(text.bytes(), 0, text.size(), UTF_8);
  }
}
