package dev.daybreak.engine.column;

import dev.daybreak.plan.Symbol;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Cuts batches so that none has much more than {@link #MAX_BATCH_BYTES} of text. Strings are views,
 * so a batch of long or repeated ones costs nothing until an operator copies it, and operators ask
 * for memory only between batches.
 */
public final class LongTextSplitter implements BatchStream {
  public static final int MAX_BATCH_BYTES = 1 << 20;

  private final BatchStream input;
  private final BatchGatherer slicer;
  private @Nullable Batch current;
  private int from;

  private LongTextSplitter(BatchStream input, int columns) {
    this.input = input;
    this.slicer = new BatchGatherer(columns);
  }

  /** The same rows. A stream without strings is returned as it is. */
  public static BatchStream over(List<Symbol> layout, BatchStream input) {
    for (Symbol column : layout) {
      if (column.type().bytes()) {
        return new LongTextSplitter(input, layout.size());
      }
    }
    return input;
  }

  /** How many rows, starting at {@code from}, should be handled together. At least one. */
  public static int rowsThatFit(Batch batch, int from) {
    if (from == 0 && mostBytes(batch) <= MAX_BATCH_BYTES) {
      return batch.rows();
    }
    long bytes = 0;
    int row = from;
    for (; row < batch.rows() && bytes < MAX_BATCH_BYTES; row++) {
      for (Column column : batch.columns()) {
        bytes += length(column, row);
      }
    }
    return row - from;
  }

  @Override
  public @Nullable Batch next() {
    if (current == null || from == current.rows()) {
      current = input.next();
      from = 0;
    }
    if (current == null) {
      return null;
    }
    int count = rowsThatFit(current, from);
    from += count;
    return count == current.rows() ? current : slicer.slice(current.columns(), from - count, count);
  }

  @Override
  public void close() {
    input.close();
  }

  /** A quick upper bound on a batch's text. */
  private static long mostBytes(Batch batch) {
    long bytes = 0;
    for (Column column : batch.columns()) {
      if (column instanceof StringColumn flat) {
        bytes += flat.totalBytes(batch.rows());
      } else if (column instanceof DictionaryColumn coded) {
        bytes += (long) longest(coded, batch.rows()) * batch.rows();
      }
    }
    return bytes;
  }

  /** No string in a column's first rows is longer than this. */
  public static int longest(Column column, int rows) {
    if (column instanceof DictionaryColumn coded && coded.dictionary().size() <= 4 * rows) {
      return longest(coded.dictionary().values(), coded.dictionary().size());
    }
    int longest = 0;
    for (int row = 0; row < rows; row++) {
      longest = Math.max(longest, length(column, row));
    }
    return longest;
  }

  private static int length(Column column, int row) {
    return switch (column) {
      case StringColumn flat -> flat.lengths()[row];
      case DictionaryColumn coded -> coded.dictionary().values().lengths()[coded.codes()[row]];
      case LongColumn _, WideColumn _ -> 0;
    };
  }
}
