package dev.daybreak.task.run;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.zip.CRC32C;

/**
 * Where the blocks of one or more runs of a stage are. They lie end to end from offset zero, in the
 * order written. Empty buckets take no room here. A run is named by its first split.
 *
 * <p>A block's <em>rank</em> is its place in the order of reading: by bucket, then run, then
 * writing.
 */
public final class RunIndex {
  /** The size of one block's entry: its bucket, rows, length and checksum. */
  public static final int ENTRY_BYTES = 4 * Integer.BYTES;

  private static final int BUCKET = 0;
  private static final int ROWS = 1;
  private static final int LENGTH = 2;
  private static final int CHECKSUM = 3;
  private static final int FIELDS = 4;

  private final int[] entries;
  private final int[] runs;
  private final long[] offsets;
  private final int[] byRank;
  private final int segments;

  private RunIndex(int[] entries, int[] runs) {
    this.entries = entries;
    this.runs = runs;
    offsets = new long[runs.length + 1];
    byRank = new int[runs.length];
    boolean ranked = true;
    int descents = 0;
    for (int block = 0; block < runs.length; block++) {
      offsets[block + 1] = offsets[block] + length(block);
      byRank[block] = block;
      ranked &= block == 0 || place(block - 1) <= place(block);
      descents += block > 0 && bucket(block) < bucket(block - 1) ? 1 : 0;
    }
    segments = 1 + descents;
    if (!ranked) {
      sortStably(this::run);
      sortStably(this::bucket);
    }
  }

  private RunIndex(RunIndex blocks, int[] runs) {
    this.runs = runs;
    entries = blocks.entries;
    offsets = blocks.offsets;
    byRank = blocks.byRank;
    segments = blocks.segments;
  }

  /** Reads what {@link #encode} gave, as run zero. The caller has verified the bytes. */
  public static RunIndex decode(ByteBuffer encoded) {
    int[] entries = ints(encoded);
    return new RunIndex(entries, new int[entries.length / FIELDS]);
  }

  /** The same, with what {@link #encodeRuns} gave. */
  public static RunIndex decode(byte[] encoded, byte[] encodedRuns) {
    return new RunIndex(ints(ByteBuffer.wrap(encoded)), ints(ByteBuffer.wrap(encodedRuns)));
  }

  /** All but whose each block is. */
  public byte[] encode() {
    return bytesOf(entries);
  }

  public byte[] encodeRuns() {
    return bytesOf(runs);
  }

  /** The blocks of one run, under another name. */
  public RunIndex ofRun(int run) {
    int[] same = new int[runs.length];
    Arrays.fill(same, run);
    return new RunIndex(this, same);
  }

  /** The size of all blocks. */
  public long bytes() {
    return offsets[runs.length];
  }

  /** The size of each run that has blocks. */
  public Map<Integer, Long> bytesByRun() {
    Map<Integer, Long> sizes = new HashMap<>();
    for (int block = 0; block < runs.length; block++) {
      sizes.merge(runs[block], (long) length(block), Long::sum);
    }
    return sizes;
  }

  /** How many stretches there are in which buckets ascend. Reading by rank takes them in turn. */
  public int segments() {
    return segments;
  }

  public int blocks() {
    return runs.length;
  }

  /** The blocks of a range of buckets of some runs, by rank. */
  public int[] select(int fromBucket, int toBucket, IntPredicate wantedRuns) {
    int first = firstRank(fromBucket);
    int[] picked = new int[firstRank(toBucket) - first];
    int count = 0;
    for (int rank = first; rank < first + picked.length; rank++) {
      if (wantedRuns.test(run(byRank[rank]))) {
        picked[count++] = byRank[rank];
      }
    }
    return count == picked.length ? picked : Arrays.copyOf(picked, count);
  }

  /** How many blocks belong to lower buckets. */
  int firstRank(int bucket) {
    int low = 0;
    for (int high = byRank.length; low < high; ) {
      int middle = (low + high) >>> 1;
      if (bucket(byRank[middle]) < bucket) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  int blockAt(int rank) {
    return byRank[rank];
  }

  /** A number that orders blocks by bucket, then run. */
  long place(int block) {
    return (long) bucket(block) << Integer.SIZE | runs[block];
  }

  public int bucket(int block) {
    return entries[block * FIELDS + BUCKET];
  }

  int rows(int block) {
    return entries[block * FIELDS + ROWS];
  }

  /** Blocks are numbered in the order written. */
  public int run(int block) {
    return runs[block];
  }

  public long offset(int block) {
    return offsets[block];
  }

  public int length(int block) {
    return entries[block * FIELDS + LENGTH];
  }

  public int checksum(int block) {
    return entries[block * FIELDS + CHECKSUM];
  }

  private void sortStably(IntUnaryOperator keyOfBlock) {
    int[] before = byRank.clone();
    long[] keys = new long[before.length];
    for (int rank = 0; rank < keys.length; rank++) {
      keys[rank] = (long) keyOfBlock.applyAsInt(before[rank]) << Integer.SIZE | rank;
    }
    Arrays.sort(keys);
    for (int rank = 0; rank < keys.length; rank++) {
      byRank[rank] = before[(int) keys[rank]];
    }
  }

  private static int[] ints(ByteBuffer encoded) {
    int[] values = new int[encoded.remaining() / Integer.BYTES];
    encoded.asIntBuffer().get(values);
    return values;
  }

  private static byte[] bytesOf(int[] values) {
    ByteBuffer encoded = ByteBuffer.allocate(values.length * Integer.BYTES);
    encoded.asIntBuffer().put(values);
    return encoded.array();
  }

  /** Collects entries in the order of writing. */
  public static final class Builder {
    private static final int FIRST_BLOCKS = 16;

    private final CRC32C crc = new CRC32C();
    private int[] entries = new int[FIRST_BLOCKS * FIELDS];
    private int[] runs = new int[FIRST_BLOCKS];
    private int blocks;

    /** Adds a new block, of run zero. */
    public void add(int bucket, int rows, byte[] bytes, int offset, int length) {
      crc.reset();
      crc.update(bytes, offset, length);
      int entry = next(0);
      entries[entry + BUCKET] = bucket;
      entries[entry + ROWS] = rows;
      entries[entry + LENGTH] = length;
      entries[entry + CHECKSUM] = (int) crc.getValue();
    }

    /** Adds the copy of a block. */
    public void add(RunIndex from, int block) {
      int entry = next(from.runs[block]);
      System.arraycopy(from.entries, block * FIELDS, entries, entry, FIELDS);
    }

    public RunIndex build() {
      return new RunIndex(Arrays.copyOf(entries, blocks * FIELDS), Arrays.copyOf(runs, blocks));
    }

    private int next(int run) {
      if (blocks == runs.length) {
        entries = Arrays.copyOf(entries, 2 * blocks * FIELDS);
        runs = Arrays.copyOf(runs, 2 * blocks);
      }
      runs[blocks] = run;
      return FIELDS * blocks++;
    }
  }
}
