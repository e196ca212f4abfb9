package dev.daybreak.engine.window;

import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.column.BatchGatherer;
import dev.daybreak.engine.column.BatchStream;
import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.column.Columns;
import dev.daybreak.engine.column.RowBuffer;
import dev.daybreak.engine.column.StringColumn;
import dev.daybreak.engine.expr.Projection;
import dev.daybreak.engine.memory.Reservation;
import dev.daybreak.engine.memory.TaskContext;
import dev.daybreak.engine.memory.TaskScratch;
import dev.daybreak.engine.sort.SortedRows;
import dev.daybreak.engine.sort.Sorter;
import dev.daybreak.engine.spill.PagedSpill;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.Type;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A window's sorted input, read by position. Whether it lies in memory or on disk, everything above
 * it works a batch at a time, so no partition has to fit in memory.
 */
final class OrderedRows implements AutoCloseable {
  private final List<Symbol> layout;
  private final Sorter sorter;
  private final SortedRows sorted;
  private final @Nullable PagedSpill pages;
  private final long count;
  private final int batchRows;
  private final Reservation memory;
  private final BitSet moved = new BitSet();

  OrderedRows(List<Symbol> layout, Sorter sorter, SortedRows sorted, TaskContext task) {
    this.sorter = sorter;
    this.layout = layout;
    this.sorted = sorted;
    this.memory = task.newReservation();
    switch (sorted) {
      case SortedRows.InMemory rows -> {
        count = rows.order().length;
        batchRows = TaskScratch.of(task).batchRows();
        pages = null;
      }
      case SortedRows.Merged rows -> {
        count = rows.rowCount();
        batchRows = Math.min(rows.batchRows(), TaskScratch.of(task).batchRows());
        pages = new PagedSpill(task, Columns.types(layout), rows.stream(), count, batchRows);
      }
    }
  }

  long count() {
    return count;
  }

  /** How many rows should be read at once. Reading from disk copies them, and they may be long. */
  int batchRows() {
    return batchRows;
  }

  /** Whether these are columns that are known to have no null. */
  boolean haveNoNull(List<? extends Expr> exprs) {
    return sorted instanceof SortedRows.InMemory(var columns, _)
        && exprs.stream()
            .allMatch(
                each ->
                    each instanceof Symbol symbol
                        && columns[layout.indexOf(symbol)].nulls() == null);
  }

  /** A reader of some columns, or literals, that is independent of all others. */
  RowReader reader(List<? extends Expr> exprs) {
    List<Symbol> symbols =
        exprs.stream().filter(Symbol.class::isInstance).map(Symbol.class::cast).toList();
    int[] positions = Columns.positions(symbols, layout);
    RowReader reader =
        pages == null
            ? new InMemory(inOrder(positions))
            : new OnDisk(pages, positions, Columns.types(symbols));
    if (symbols.size() == exprs.size()) {
      return reader;
    }
    Projection projection = new Projection(exprs, symbols);
    return new RowReader() {
      @Override
      Column[] pick(long[] rows, int count) {
        return projection.apply(new Batch(count, reader.pick(rows, count))).columns();
      }
    };
  }

  /**
   * Moves these columns' values to their rows' positions. A whole column at a time stays in the
   * cache, where a batch of each in turn does not, and most are then read several times.
   */
  private Column[] inOrder(int[] positions) {
    var rows = (SortedRows.InMemory) sorted;
    for (int position : positions) {
      if (!moved.get(position)) {
        moved.set(position);
        sorter.moveInOrder(rows, position);
      }
    }
    return Columns.pick(rows.columns(), positions);
  }

  @Override
  public void close() {
    if (pages != null) {
      pages.close();
    }
    memory.close();
  }

  private static final class InMemory extends RowReader {
    private final Column[] columns;
    private final boolean hasText;
    private final BatchGatherer gatherer;
    private final int[] picked = new int[Batch.MAX_ROWS];

    InMemory(Column[] columns) {
      this.columns = columns;
      hasText = Arrays.stream(columns).anyMatch(StringColumn.class::isInstance);
      gatherer = new BatchGatherer(columns.length);
    }

    @Override
    Column[] pick(long[] rows, int count) {
      for (int i = 0; i < count; i++) {
        picked[i] = (int) rows[i];
      }
      return gatherer.gather(columns, picked, count).columns();
    }

    /** Text lies where it came, and a gather fetches it ahead. */
    @Override
    Column[] range(long first, int count) {
      return hasText
          ? super.range(first, count)
          : gatherer.slice(columns, (int) first, count).columns();
    }
  }

  /** Keeps the last odd and the last even page, which is enough for reads that move forward. */
  private final class OnDisk extends RowReader {
    private final PagedSpill pages;
    private final int[] positions;
    private final RowBuffer[] loaded;
    private final int[] loadedPages = {-1, -1};
    private final RowBuffer result;
    private long reservedBytes;
    private final int[] picked = new int[Batch.MAX_ROWS];

    OnDisk(PagedSpill pages, int[] positions, List<Type> types) {
      this.pages = pages;
      this.positions = positions;
      loaded = new RowBuffer[] {new RowBuffer(types), new RowBuffer(types)};
      result = new RowBuffer(types);
    }

    @Override
    Column[] pick(long[] rows, int count) {
      result.clear();
      for (int i = 0; i < count && positions.length > 0; ) {
        long page = rows[i] / batchRows;
        int taken = 0;
        for (; i < count && rows[i] / batchRows == page; i++) {
          picked[taken++] = (int) (rows[i] % batchRows);
        }
        result.appendRows(load((int) page), picked, taken);
        long held = result.retainedBytes() + loaded[0].retainedBytes() + loaded[1].retainedBytes();
        memory.resize(memory.bytes() + held - reservedBytes);
        reservedBytes = held;
      }
      return result.columns();
    }

    private Batch load(int page) {
      RowBuffer buffer = loaded[page % 2];
      if (loadedPages[page % 2] != page) {
        loadedPages[page % 2] = page;
        buffer.clear();
        try (BatchStream stream = pages.read(page)) {
          for (Batch batch = stream.next(); batch != null; batch = stream.next()) {
            buffer.append(new Batch(batch.rows(), Columns.pick(batch.columns(), positions)));
          }
        }
      }
      return new Batch(buffer.rowCount(), buffer.columns());
    }
  }
}
