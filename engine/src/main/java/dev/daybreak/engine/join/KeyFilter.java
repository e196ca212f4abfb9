package dev.daybreak.engine.join;

import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.column.BatchGatherer;
import dev.daybreak.engine.column.BatchStream;
import dev.daybreak.engine.column.Bytes;
import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.column.Columns;
import dev.daybreak.engine.column.Gatherer;
import dev.daybreak.engine.column.StringColumn;
import dev.daybreak.engine.hash.KeyHash;
import dev.daybreak.engine.memory.Reservation;
import dev.daybreak.engine.memory.TaskContext;
import dev.daybreak.plan.Node;
import org.jspecify.annotations.Nullable;

/**
 * A Bloom filter of join keys, which drops rows before they are sent anywhere. Immutable.
 *
 * <p>A key sets four bits of one word, so a test costs one load. The word is chosen by the top bits
 * of the routing hash, so the keys of one bucket lie together. A filter travels as pages, each a
 * BINARY value of {@code pageIndex:i32 totalWords:i32 word*}; pages that are all zeros are left
 * out.
 */
public final class KeyFilter {
  private static final int PAGE_WORDS = 1 << 11;

  /** A filter that passes more than this share of a trial's rows costs more than it saves. */
  private static final double MAX_USEFUL_PASS_RATE = 0.8;

  private static final int TRIAL_ROWS = 1 << 13;
  private static final int ROWS_BETWEEN_TRIALS = 16 * TRIAL_ROWS;

  private final long[] words;

  private KeyFilter(long[] words) {
    this.words = words;
  }

  /** The pages of the filter of an input's keys. */
  public static BatchStream build(Node.BuildKeyFilter node, BatchStream input, TaskContext task) {
    return new Pages(node, input, task);
  }

  /** The union of the filters whose pages a stream has. The caller closes it. */
  public static KeyFilter read(BatchStream pages) {
    long[] words = {0};
    Gatherer gatherer = new Gatherer();
    for (Batch batch = pages.next(); batch != null; batch = pages.next()) {
      StringColumn column = gatherer.flatten(batch.column(0), batch.rows());
      for (int row = 0; row < batch.rows(); row++) {
        int start = column.starts()[row];
        long header = Bytes.getLong(column.bytes(), start);
        int totalWords = (int) (header >>> 32);
        words = words.length == totalWords ? words : new long[totalWords];
        for (int i = 1; i < column.lengths()[row] / Long.BYTES; i++) {
          words[(int) header * PAGE_WORDS + i - 1] |=
              Bytes.getLong(column.bytes(), start + i * Long.BYTES);
        }
      }
    }
    return new KeyFilter(words);
  }

  public long retainedBytes() {
    return 8L * words.length;
  }

  /**
   * The input without most rows whose keys are not in the filter. It rests while few are dropped.
   */
  public BatchStream apply(Node.KeyFilter node, BatchStream input) {
    return new Filtered(node, input);
  }

  private static long bitsOf(long hash) {
    return 1L << hash | 1L << (hash >>> 6) | 1L << (hash >>> 12) | 1L << (hash >>> 18);
  }

  private final class Filtered implements BatchStream {
    private final BatchStream input;
    private final KeyHash hash;
    private final BatchGatherer gatherer;
    private final int[] wordOfRow = new int[Batch.MAX_ROWS];
    private final int[] passed = new int[Batch.MAX_ROWS];
    private int rowsToRest;
    private int trialRows;
    private int trialPassed;

    Filtered(Node.KeyFilter node, BatchStream input) {
      this.input = input;
      this.hash = KeyHash.routing(Columns.positions(node.keys(), node.outputs()));
      this.gatherer = new BatchGatherer(node.outputs().size());
    }

    @Override
    public @Nullable Batch next() {
      for (Batch batch = input.next(); batch != null; batch = input.next()) {
        if (rowsToRest > 0) {
          rowsToRest -= batch.rows();
          return batch;
        }
        int count = test(batch);
        judge(batch.rows(), count);
        if (count > 0) {
          return count == batch.rows() ? batch : gatherer.gather(batch.columns(), passed, count);
        }
      }
      return null;
    }

    private int test(Batch batch) {
      int rows = batch.rows();
      long[] hashes = hash.hash(batch);
      KeyHash.toBuckets(hashes, rows, words.length, wordOfRow);
      for (int row = 0; row < rows; row++) {
        hashes[row] = bitsOf(hashes[row]) & ~words[wordOfRow[row]];
      }
      int count = 0;
      for (int row = 0; row < rows; row++) {
        passed[count] = row;
        count += (int) (~(hashes[row] | -hashes[row]) >>> 63);
      }
      return count;
    }

    private void judge(int rows, int passedRows) {
      trialRows += rows;
      trialPassed += passedRows;
      if (trialRows >= TRIAL_ROWS) {
        rowsToRest = trialPassed > MAX_USEFUL_PASS_RATE * trialRows ? ROWS_BETWEEN_TRIALS : 0;
        trialRows = 0;
        trialPassed = 0;
      }
    }

    @Override
    public void close() {
      input.close();
    }
  }

  private static final class Pages implements BatchStream {
    private final BatchStream input;
    private final KeyHash hash;
    private final Reservation memory;
    private final int totalWords;
    private final int pageBytes;
    private final byte[] @Nullable [] pages;
    private boolean filled;
    private int nextPage;

    Pages(Node.BuildKeyFilter node, BatchStream input, TaskContext task) {
      this.input = input;
      this.hash = KeyHash.routing(Columns.positions(node.keys(), node.input().outputs()));
      this.memory = task.newReservation();
      this.totalWords = Math.max(1, node.bits() / Long.SIZE);
      this.pageBytes = (1 + Math.min(totalWords, PAGE_WORDS)) * Long.BYTES;
      this.pages = new byte[Math.ceilDiv(totalWords, PAGE_WORDS)][];
    }

    @Override
    public @Nullable Batch next() {
      if (!filled) {
        fill();
        filled = true;
      }
      while (nextPage < pages.length) {
        byte[] page = pages[nextPage++];
        if (page != null) {
          Column column = new StringColumn(page, new int[1], new int[] {pageBytes}, null);
          return new Batch(1, new Column[] {column});
        }
      }
      return null;
    }

    private void fill() {
      int[] wordOfRow = new int[Batch.MAX_ROWS];
      for (Batch batch = input.next(); batch != null; batch = input.next()) {
        long[] hashes = hash.hash(batch);
        KeyHash.toBuckets(hashes, batch.rows(), totalWords, wordOfRow);
        for (int row = 0; row < batch.rows(); row++) {
          byte[] page = page(wordOfRow[row] / PAGE_WORDS);
          int at = (1 + (wordOfRow[row] & (PAGE_WORDS - 1))) * Long.BYTES;
          Bytes.putLong(page, at, Bytes.getLong(page, at) | bitsOf(hashes[row]));
        }
      }
    }

    private byte[] page(int index) {
      byte[] page = pages[index];
      if (page == null) {
        memory.resize(memory.bytes() + pageBytes);
        page = new byte[pageBytes];
        Bytes.putLong(page, 0, (long) totalWords << 32 | index);
        pages[index] = page;
      }
      return page;
    }

    @Override
    public void close() {
      input.close();
      memory.close();
    }
  }
}
