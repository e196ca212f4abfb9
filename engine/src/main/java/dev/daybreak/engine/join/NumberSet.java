package dev.daybreak.engine.join;

import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.column.BatchStream;
import dev.daybreak.engine.column.LongColumn;
import dev.daybreak.engine.column.Sieve;
import dev.daybreak.engine.memory.Reservation;
import dev.daybreak.engine.memory.TaskContext;
import dev.daybreak.plan.Symbol;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Keeps the rows whose numbers are in a set. Those lie close together, so each takes about a bit.
 * Unlike a hash join it never spills, and so always keeps the rows' order.
 */
public final class NumberSet implements Sieve {
  private static final int PAGE_BITS = 14;
  private static final int PAGE_WORDS = (1 << PAGE_BITS) / Long.SIZE;
  private static final long[] EMPTY = new long[PAGE_WORDS];

  private final Symbol tested;
  private final Reservation memory;
  private final Map<Long, long[]> pages = new HashMap<>();

  /** Reads the numbers, which are the only column of the stream, and neither null nor negative. */
  public NumberSet(Symbol tested, BatchStream numbers, TaskContext task) {
    this.tested = tested;
    memory = task.newReservation();
    long latest = -1;
    long[] page = EMPTY;
    for (Batch batch; (batch = numbers.next()) != null; ) {
      long[] values = ((LongColumn) batch.column(0)).values();
      for (int row = 0; row < batch.rows(); row++) {
        if (values[row] >>> PAGE_BITS != latest) {
          latest = values[row] >>> PAGE_BITS;
          page = pages.computeIfAbsent(latest, _ -> new long[PAGE_WORDS]);
        }
        page[wordOf(values[row])] |= 1L << values[row];
      }
      memory.resize((long) pages.size() * PAGE_WORDS * Long.BYTES);
    }
  }

  private static int wordOf(long number) {
    return (int) (number / Long.SIZE % PAGE_WORDS);
  }

  @Override
  public List<Symbol> columns() {
    return List.of(tested);
  }

  @Override
  public int select(Batch batch, int[] rows) {
    long[] values = ((LongColumn) batch.column(0)).values();
    long latest = -1;
    long[] page = EMPTY;
    int count = 0;
    for (int row = 0; row < batch.rows(); row++) {
      if (values[row] >>> PAGE_BITS != latest) {
        latest = values[row] >>> PAGE_BITS;
        page = pages.getOrDefault(latest, EMPTY);
      }
      rows[count] = row;
      count += (int) (page[wordOf(values[row])] >>> values[row]) & 1;
    }
    return count;
  }

  @Override
  public void release() {
    memory.close();
  }
}
