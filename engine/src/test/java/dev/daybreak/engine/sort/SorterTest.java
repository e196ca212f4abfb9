package dev.daybreak.engine.sort;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.column.BatchStream;
import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.column.LongColumn;
import dev.daybreak.engine.column.LongTextSplitter;
import dev.daybreak.engine.column.RandomRows;
import dev.daybreak.engine.memory.MemoryPool;
import dev.daybreak.engine.memory.TaskContext;
import dev.daybreak.plan.SortKey;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.Type;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SorterTest {
  @Test
  void aMergesBatchesAreSizedByTheRowsLengthsNotByTheirCodes(@TempDir Path folder) {
    int rows = 250;
    int textBytes = 4000;
    List<Type> types = List.of(Type.BIGINT, Type.VARCHAR);
    List<Symbol> layout = new RandomRows(0).symbols(types);
    RowOrder order = RowOrder.of(List.of(new SortKey(layout.getFirst(), false, false)), layout);
    Column notes =
        RandomRows.column(Type.VARCHAR, Collections.nCopies(rows, "x".repeat(textBytes)), true);
    try (TaskContext task = new MemoryPool(1 << 20, 1).openTask(folder);
        Sorter sorter = new Sorter(this, types, order, 0, task)) {
      for (int from = 0; from < 200 * rows; from += rows) {
        Column ids = new LongColumn(LongStream.range(from, from + rows).toArray(), null);
        sorter.add(new Batch(rows, new Column[] {ids, notes}));
      }
      SortedRows.Merged merged = assertInstanceOf(SortedRows.Merged.class, sorter.sort());
      assertEquals(200 * rows, merged.rowCount());
      assertTrue(merged.batchRows() * textBytes <= LongTextSplitter.MAX_BATCH_BYTES);
    }
  }

  @Test
  void aMergeOfWideRowsOpensNoMoreRunsThanThePoolHasRoomFor(@TempDir Path folder) {
    int width = 2000;
    int rows = Batch.rowsFor(width);
    int batches = 60;
    List<Type> types = Collections.nCopies(width, Type.BIGINT);
    List<Symbol> layout = new RandomRows(0).symbols(types);
    RowOrder order = RowOrder.of(List.of(new SortKey(layout.getFirst(), false, false)), layout);
    MemoryPool pool = new MemoryPool(16 << 20, 1);
    try (TaskContext task = pool.openTask(folder);
        Sorter sorter = new Sorter(this, types, order, 0, task)) {
      for (int batch = 0; batch < batches; batch++) {
        long first = batch;
        long[] ids = LongStream.range(0, rows).map(row -> row * batches + first).toArray();
        sorter.add(
            new Batch(
                rows,
                Collections.nCopies(width, new LongColumn(ids, null)).toArray(Column[]::new)));
      }
      BatchStream sorted = sorter.sort().stream();
      long openBytes = pool.reservedBytes();
      assertTrue(
          openBytes > 2 * width * 1024 && openBytes < pool.capacityBytes() * 3 / 4,
          openBytes + " bytes");
      long next = 0;
      for (Batch batch = sorted.next(); batch != null; batch = sorted.next()) {
        for (int row = 0; row < batch.rows(); row++) {
          assertEquals(next++, ((LongColumn) batch.column(width - 1)).values()[row]);
        }
      }
      assertEquals(batches * rows, next);
    }
  }
}
