package dev.daybreak.engine.column;

import dev.daybreak.plan.Symbol;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Cuts batches so that none has too many rows, or much more than {@link #MAX_BATCH_BYTES} of text.
 * Strings are views, so a batch of long or repeated ones costs nothing until an operator copies it,
 * and operators ask for memory only between batches.
 */
public final class LongTextSplitter implements BatchStream {
  public static final int MAX_BATCH_BYTES = 1 << 20;

  /** A bound this low is good enough, though a batch may have none of the longest strings. */
  private static final int SHORT_BYTES = 64;

  private final int maxRows;
  private final boolean hasText;
  private @Nullable BatchStream input;
  private BatchGatherer slicer;
  private @Nullable Batch current;
  private int from;

  private LongTextSplitter(List<Symbol> layout, BatchStream input, int maxRows) {
    this.input = input;
    this.maxRows = maxRows;
    this.hasText = layout.stream().anyMatch(column -> column.type().bytes());
    this.slicer = new BatchGatherer(layout.size());
  }

  /** The same rows. The input is closed as soon as it ends, so that its arrays can be freed. */
  public static BatchStream over(List<Symbol> layout, BatchStream input, int maxRows) {
    return new LongTextSplitter(layout, input, maxRows);
  }

  /** Whether a batch's text could be more than this room. Its last row may pass the limit. */
  public static boolean mayNotFit(long freeBytes) {
    return freeBytes < 2L * MAX_BATCH_BYTES;
  }

  /** How many rows, starting at {@code from}, should be handled together. At least one. */
  public static int rowsThatFit(Batch batch, int from) {
    return rowsThatFit(batch, from, batch.rows());
  }

  private static int rowsThatFit(Batch batch, int from, int to) {
    if (from == 0 && mostBytes(batch) <= MAX_BATCH_BYTES) {
      return to;
    }
    long bytes = 0;
    int row = from;
    for (; row < to && bytes < MAX_BATCH_BYTES; row++) {
      for (Column column : batch.columns()) {
        bytes += length(column, row);
      }
    }
    return row - from;
  }

  @Override
  public @Nullable Batch next() {
    if (current == null || from == current.rows()) {
      // The last batch may be all that keeps large arrays alive, while the input makes new ones.
      current = null;
      current = input == null ? null : input.next();
      from = 0;
    }
    if (current == null) {
      close();
      return null;
    }
    int to = Math.min(current.rows(), from + maxRows);
    int count = hasText ? rowsThatFit(current, from, to) : to - from;
    from += count;
    return count == current.rows() ? current : slicer.slice(current.columns(), from - count, count);
  }

  @Override
  public boolean keepsTogether(int column) {
    return input != null && input.keepsTogether(column);
  }

  @Override
  public void close() {
    BatchStream open = input;
    input = null;
    slicer = new BatchGatherer(0);
    current = null;
    if (open != null) {
      open.close();
    }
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

  /** The text that copying each of a column's first rows would take, whatever they share now. */
  public static long textBytes(Column column, int rows) {
    if (column instanceof StringColumn flat) {
      return flat.totalBytes(rows);
    }
    long bytes = 0;
    if (column instanceof DictionaryColumn(var dictionary, var codes, var nulls)) {
      int[] lengths = dictionary.values().lengths();
      for (int row = 0; row < rows; row++) {
        bytes += nulls != null && nulls[row] ? 0 : lengths[codes[row]];
      }
    }
    return bytes;
  }

  /** No string in a column's first rows is longer than this. */
  public static int longest(Column column, int rows) {
    if (column instanceof DictionaryColumn coded
        && (coded.dictionary().size() <= 4 * rows || coded.dictionary().longest() <= SHORT_BYTES)) {
      return coded.dictionary().longest();
    }
    int longest = 0;
    if (column instanceof StringColumn flat) {
      int[] lengths = flat.lengths();
      for (int row = 0; row < rows; row++) {
        longest = Math.max(longest, lengths[row]);
      }
      return longest;
    }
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
