package dev.daybreak.storage.parquet;

import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.expr.Predicate;
import dev.daybreak.engine.memory.Reservation;
import dev.daybreak.engine.memory.TaskContext;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Exprs;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.table.TableSchema;
import dev.daybreak.storage.parquet.page.Windows;
import dev.daybreak.storage.source.Bounds;
import dev.daybreak.storage.source.FolderValue;
import dev.daybreak.storage.source.MalformedException;
import dev.daybreak.storage.source.Partitions;
import java.util.List;

/**
 * Fails a scan if a row group holds other values of a partition column than its folder's. It reads
 * the column only where the file has it and its statistics do not settle that.
 */
record ParquetFolderCheck(List<Symbol> columns, ChunkShelf shelf, TaskContext task) {
  private static final int BATCH_ROWS = 1024;

  /** The folder's value if that is certain, so that only such a row group is ruled out by it. */
  static Bounds boundsOf(Symbol column, String url, Footer footer, Footer.Group group) {
    return isSettled(column, url, footer, group)
        ? Bounds.of(Partitions.valueOf(column, Partitions.folderOf(url)))
        : Bounds.UNKNOWN;
  }

  private static boolean isSettled(Symbol column, String url, Footer footer, Footer.Group group) {
    int position = footer.positionOf(column.name());
    return position < 0
        || new FolderValue(column.name(), url)
            .fills(group.chunks().get(position).bounds(), footer.columns().get(position).type());
  }

  void check(Footer footer, GroupPlan plan) {
    for (Symbol column : columns) {
      if (!isSettled(column, plan.file().url(), footer, plan.group())) {
        try {
          read(column.name(), footer, plan);
        } catch (MalformedException e) {
          throw e.at("%s, row group %d".formatted(plan.file().url(), plan.group().number()));
        }
      }
    }
  }

  private void read(String name, Footer footer, GroupPlan plan) {
    int position = footer.positionOf(name);
    Symbol stored = new Symbol(0, name, footer.columns().get(position).type());
    MalformedException.require(
        !stored.type().nested(),
        "\"%s\" is nested in it, and is also a partition folder's name".formatted(name));
    var folder = new FolderValue(name, plan.file().url());
    Predicate differs = Predicate.of(List.of(differs(stored, folder)), List.of(stored));
    List<Footer.Chunk> chunk = List.of(plan.group().chunks().get(position));
    int[] others = new int[BATCH_ROWS];
    try (Reservation buffers = task.newReservation()) {
      var windows = new Windows(buffers, task.pool().capacityBytes(), 1);
      var column =
          new FlatColumn(
              stored,
              new ScanContext(
                  TableSchema.Origin.DECLARED, false, shelf, task, buffers, windows, BATCH_ROWS));
      column.start(footer, new GroupPlan(plan.file(), plan.group(), chunk, false, null));
      for (long left = plan.group().rows(); left > 0; ) {
        task.checkCancelled();
        int rows = (int) Math.min(left, Math.min(BATCH_ROWS, column.available()));
        column.beginBatch(rows);
        Column values = column.read(null, rows);
        if (differs.select(new Batch(rows, new Column[] {values}), others) > 0) {
          throw folder.contradictedBy(
              values.isNull(others[0])
                  ? null
                  : Conversion.textOf(stored.type(), values, others[0]));
        }
        left -= rows;
      }
    }
  }

  private static Expr differs(Symbol stored, FolderValue folder) {
    Literal value = folder.as(stored.type());
    if (value instanceof Literal.Null && stored.type().equals(Type.VARCHAR)) {
      return Exprs.test(Function.NOT_EQUAL, stored, Literal.of(folder.text()));
    }
    return value == null
        ? Exprs.TRUE
        : Exprs.test(Function.NOT, Exprs.test(Function.NOT_DISTINCT, stored, value));
  }
}
