package dev.daybreak.storage.parquet;

import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.column.LongColumn;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.Type;
import dev.daybreak.storage.parquet.page.ColumnReader;
import dev.daybreak.storage.parquet.page.FileColumn;
import dev.daybreak.storage.parquet.page.Levels;
import dev.daybreak.storage.parquet.page.Storage;
import dev.daybreak.storage.source.ConstantColumns;
import dev.daybreak.storage.source.MalformedException;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A scan's column in the files that do not have it nested. It is given the table's type. */
final class FlatColumn implements ScannedColumn {
  private final Symbol symbol;
  private final ScanContext scan;
  private final ChunkPages pages;
  private @Nullable ColumnReader reader;
  private @Nullable Conversion conversion;
  private @Nullable Column constant;

  /** The value of every row, where the current row group stores none. */
  private Literal absent;

  /** Whether the current row group has values for this column that the scan may use. */
  private boolean stored;

  private int unread;

  /** What gives the values of the current row group, if it is the file's index. */
  private @Nullable RangeIndex index;

  private @Nullable Conversion conversionOfIndex;

  /** How many of the file's rows come before the next batch. It is right for an index only. */
  private long nextRow;

  FlatColumn(Symbol symbol, ScanContext scan) {
    this.symbol = symbol;
    this.scan = scan;
    pages = new ChunkPages(scan);
    absent = new Literal.Null(symbol.type());
  }

  @Override
  public void start(Footer footer, GroupPlan plan) {
    int position = GroupPlan.storedPosition(footer, symbol);
    stored = position >= 0 && plan.uses(plan.group().chunks().get(position));
    unread = 0;
    index = footer.isIndex(symbol.name()) ? footer.index() : null;
    if (index != null) {
      startIndex(index, footer, plan.group());
    }
    Literal value = footer.absentValue(symbol);
    if (!value.equals(absent)) {
      absent = value;
      constant = null;
    }
    if (stored) {
      Footer.Chunk chunk = plan.group().chunks().get(position);
      FileColumn column =
          Conversion.decodedAs(footer.columns().get(position), chunk, symbol.type());
      if (column.storage() == Storage.UNREADABLE) {
        throw new MalformedException(
            ErrorCode.NOT_SUPPORTED, "it is of a type that cannot be read");
      }
      if (reader == null || conversion == null || !reader.column().equals(column)) {
        reader = new ColumnReader(column, scan.batchRows());
        conversion = new Conversion(column.type(), symbol.type(), scan);
      }
      if (conversion.misfit() instanceof String misfit && !chunk.looksEmpty()) {
        throw new MalformedException(misfit);
      }
      reader.start(pages.open(column, Levels.of(column), chunk, footer, plan));
    }
  }

  private void startIndex(RangeIndex range, Footer footer, Footer.Group group) {
    MalformedException.require(
        !footer.isLarge() && range.hasLength(footer.rowsThrough(footer.groups().getLast())),
        "pandas kept it only as the range of an index, which cannot be matched with this file's rows. Write the file with index=True");
    nextRow = footer.rowsThrough(group) - group.rows();
    if (conversionOfIndex == null) {
      conversionOfIndex = new Conversion(Type.BIGINT, symbol.type(), scan);
    }
  }

  @Override
  public int available() {
    if (!stored || reader == null) {
      return Batch.MAX_ROWS;
    }
    reader.skip(unread);
    unread = 0;
    return reader.available();
  }

  @Override
  public void beginBatch(int rows) {
    unread = rows;
    nextRow += rows;
  }

  @Override
  public Column read(int @Nullable [] rows, int count) {
    if (index != null) {
      long[] keys = new long[count];
      for (int i = 0; i < count; i++) {
        keys[i] = index.valueAt(nextRow - unread + (rows == null ? i : rows[i]));
      }
      return Objects.requireNonNull(conversionOfIndex).apply(new LongColumn(keys, null), count);
    }
    if (!stored || reader == null || conversion == null) {
      return constant();
    }
    Column values = reader.read(unread, rows, count);
    unread = 0;
    return conversion.misfit() != null && IntStream.range(0, count).allMatch(values::isNull)
        ? constant()
        : conversion.apply(values, count);
  }

  void close() {
    pages.close();
  }

  private Column constant() {
    if (constant == null) {
      constant = ConstantColumns.of(absent);
    }
    return constant;
  }
}
