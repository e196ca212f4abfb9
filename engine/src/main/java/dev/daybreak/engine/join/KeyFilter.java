package dev.daybreak.engine.join;

import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.column.BatchStream;
import dev.daybreak.engine.column.Bytes;
import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.column.Columns;
import dev.daybreak.engine.column.Gatherer;
import dev.daybreak.engine.column.LongColumn;
import dev.daybreak.engine.column.Sieve;
import dev.daybreak.engine.column.StringColumn;
import dev.daybreak.engine.hash.KeyHash;
import dev.daybreak.engine.memory.Reservation;
import dev.daybreak.engine.memory.TaskContext;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Symbol;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A filter of join keys, which drops rows before the rest of them is decoded or sent. Immutable.
 *
 * <p>Numbers in a narrow range have a bit each. Other keys are in a Bloom filter: a key sets four
 * bits of one word, so a test costs one load. The word is chosen by the top bits of the routing
 * hash, so the keys of one bucket lie together.
 *
 * <p>A filter travels as pages, each a BINARY value of {@code pageIndex:i32 totalWords:i32 word*}.
 * If it has a bit for each number, {@code totalWords} is negated, and the least number follows the
 * words. Pages that are all zeros are left out.
 */
public final class KeyFilter {
  private static final int PAGE_WORDS = 1 << 11;

  /** A filter that passes more than this share of a trial's rows costs more than it saves. */
  private static final double MAX_USEFUL_PASS_RATE = 0.8;

  private static final int TRIAL_ROWS = 1 << 13;
  private static final int ROWS_BETWEEN_TRIALS = 16 * TRIAL_ROWS;

  private final long[] words;

  private final @Nullable Long least;

  private KeyFilter(long[] words, @Nullable Long least) {
    this.words = words;
    this.least = least;
  }

  /** The pages of the filter of an input's keys. */
  public static BatchStream build(Node.BuildKeyFilter node, BatchStream input, TaskContext task) {
    return new Pages(node, input, task);
  }

  /** The union of the filters whose pages a stream has. The caller closes it. */
  public static KeyFilter read(BatchStream pages) {
    long[] words = {0};
    Long least = null;
    Gatherer gatherer = new Gatherer();
    for (Batch batch = pages.next(); batch != null; batch = pages.next()) {
      StringColumn column = gatherer.flatten(batch.column(0), batch.rows());
      for (int row = 0; row < batch.rows(); row++) {
        int start = column.starts()[row];
        long header = Bytes.getLong(column.bytes(), start);
        int totalWords = (int) (header >>> 32);
        int length = column.lengths()[row];
        if (totalWords < 0) {
          totalWords = -totalWords;
          length -= Long.BYTES;
          least = Bytes.getLong(column.bytes(), start + length);
        }
        words = words.length == totalWords ? words : new long[totalWords];
        for (int i = 1; i < length / Long.BYTES; i++) {
          words[(int) header * PAGE_WORDS + i - 1] |=
              Bytes.getLong(column.bytes(), start + i * Long.BYTES);
        }
      }
    }
    return new KeyFilter(words, least);
  }

  public long retainedBytes() {
    return 8L * words.length;
  }

  /** A test, for one thread, that fails most rows with other keys. It rests while few fail. */
  public Sieve sieve(List<Symbol> keys) {
    return new Test(keys);
  }

  private static long bitsOf(long hash) {
    return 1L << hash | 1L << (hash >>> 6) | 1L << (hash >>> 12) | 1L << (hash >>> 18);
  }

  private final class Test implements Sieve {
    private final List<Symbol> keys;
    private final KeyHash hash;
    private final int[] wordOfRow = new int[Batch.MAX_ROWS];
    private int rowsToRest;
    private int trialRows;
    private int trialPassed;

    Test(List<Symbol> keys) {
      this.keys = keys;
      this.hash = KeyHash.routing(IntStream.range(0, keys.size()).toArray());
    }

    @Override
    public List<Symbol> columns() {
      return keys;
    }

    @Override
    public int select(Batch batch, int[] passed) {
      if (rowsToRest > 0) {
        rowsToRest -= batch.rows();
        return batch.rows();
      }
      int count =
          least == null
              ? testHashes(batch, passed)
              : testNumbers(((LongColumn) batch.column(0)).values(), batch.rows(), least, passed);
      judge(batch.rows(), count);
      return count;
    }

    /** The last bit is never set, and stands for all numbers outside the range. */
    private int testNumbers(long[] values, int rows, long first, int[] passed) {
      long[] bitmap = words;
      long last = (long) bitmap.length * Long.SIZE - 1;
      for (int row = 0; row < rows; row++) {
        long offset = values[row] - first;
        passed[row] = (int) ((offset | ((offset | (last - offset)) >> 63)) & last);
      }
      int count = 0;
      for (int row = 0; row < rows; row++) {
        int bit = passed[row];
        passed[count] = row;
        count += (int) (bitmap[bit >>> 6] >>> bit) & 1;
      }
      return count;
    }

    private int testHashes(Batch batch, int[] passed) {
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
  }

  private static final class Pages implements BatchStream {
    private final BatchStream input;
    private final int[] keyPositions;
    private final @Nullable Long least;
    private final Reservation memory;
    private final int totalWords;
    private final int pageBytes;
    private final byte[] @Nullable [] pages;
    private boolean filled;
    private int nextPage;

    Pages(Node.BuildKeyFilter node, BatchStream input, TaskContext task) {
      this.input = input;
      this.keyPositions = Columns.positions(node.keys(), node.input().outputs());
      this.least = node.least();
      this.memory = task.newReservation();
      this.totalWords = Math.max(1, node.bits() / Long.SIZE);
      this.pageBytes = ((least == null ? 1 : 2) + Math.min(totalWords, PAGE_WORDS)) * Long.BYTES;
      this.pages = new byte[Math.ceilDiv(totalWords, PAGE_WORDS)][];
    }

    @Override
    public @Nullable Batch next() {
      if (!filled) {
        if (least == null) {
          addHashes();
        } else {
          addNumbers(least);
        }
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

    /** A row outside the range is one that an earlier filter let by, and matches nothing. */
    private void addNumbers(long first) {
      long last = (long) totalWords * Long.SIZE - 1;
      for (Batch batch = input.next(); batch != null; batch = input.next()) {
        long[] values = ((LongColumn) batch.column(keyPositions[0])).values();
        for (int row = 0; row < batch.rows(); row++) {
          long offset = values[row] - first;
          if (offset >= 0 && offset < last) {
            set((int) (offset >>> 6), 1L << offset);
          }
        }
      }
    }

    private void addHashes() {
      KeyHash hash = KeyHash.routing(keyPositions);
      int[] wordOfRow = new int[Batch.MAX_ROWS];
      for (Batch batch = input.next(); batch != null; batch = input.next()) {
        long[] hashes = hash.hash(batch);
        KeyHash.toBuckets(hashes, batch.rows(), totalWords, wordOfRow);
        for (int row = 0; row < batch.rows(); row++) {
          set(wordOfRow[row], bitsOf(hashes[row]));
        }
      }
    }

    private void set(int word, long bits) {
      byte[] page = page(word / PAGE_WORDS);
      int at = (1 + (word & (PAGE_WORDS - 1))) * Long.BYTES;
      Bytes.putLong(page, at, Bytes.getLong(page, at) | bits);
    }

    private byte[] page(int index) {
      byte[] page = pages[index];
      if (page == null) {
        memory.resize(memory.bytes() + pageBytes);
        page = new byte[pageBytes];
        Bytes.putLong(page, 0, (long) (least == null ? totalWords : -totalWords) << 32 | index);
        if (least != null) {
          Bytes.putLong(page, pageBytes - Long.BYTES, least);
        }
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
