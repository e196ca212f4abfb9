package dev.daybreak.task.run;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.zip.CRC32C;

/**
 * Where the blocks of a run are. They lie end to end from offset zero, in the order written. Empty
 * buckets take no room here.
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
  private final long[] offsets;
  // Each is a bucket in the high half and a block's number in the low half. Ascending.
  private final long[] byBucket;

  /** A stretch of a run's bytes. */
  public record Extent(long offset, long length) {}

  /** Some buckets of a run: the extents to copy, and the index of the copy. */
  public record Selection(RunIndex index, List<Extent> extents) {}

  private RunIndex(int[] entries) {
    int blocks = entries.length / FIELDS;
    this.entries = entries;
    offsets = new long[blocks + 1];
    byBucket = new long[blocks];
    for (int block = 0; block < blocks; block++) {
      offsets[block + 1] = offsets[block] + length(block);
      byBucket[block] = (long) bucket(block) << Integer.SIZE | block;
    }
    Arrays.sort(byBucket);
  }

  /** Reads what {@link #encode} gave. The caller has verified the bytes. */
  public static RunIndex decode(ByteBuffer encoded) {
    int[] entries = new int[encoded.remaining() / Integer.BYTES];
    encoded.asIntBuffer().get(entries);
    return new RunIndex(entries);
  }

  public byte[] encode() {
    ByteBuffer encoded = ByteBuffer.allocate(entries.length * Integer.BYTES);
    encoded.asIntBuffer().put(entries);
    return encoded.array();
  }

  /** The size of all blocks. */
  public long bytes() {
    return offsets[byBucket.length];
  }

  public int blocks() {
    return byBucket.length;
  }

  /** The rows of a range of buckets. */
  public long rows(int fromBucket, int toBucket) {
    return sum(fromBucket, toBucket, this::rowsOf);
  }

  /** The size of a range of buckets. */
  public long bytes(int fromBucket, int toBucket) {
    return sum(fromBucket, toBucket, this::length);
  }

  /** Picks a range of buckets, in as few extents as their places allow. */
  public Selection select(int fromBucket, int toBucket) {
    int first = firstRank(fromBucket);
    int[] blocks = new int[firstRank(toBucket) - first];
    Arrays.setAll(blocks, i -> blockAt(first + i));
    Arrays.sort(blocks);
    int[] picked = new int[blocks.length * FIELDS];
    List<Extent> extents = new ArrayList<>();
    int extentStart = 0;
    for (int i = 0; i < blocks.length; i++) {
      System.arraycopy(entries, blocks[i] * FIELDS, picked, i * FIELDS, FIELDS);
      if (i + 1 == blocks.length || blocks[i + 1] != blocks[i] + 1) {
        long offset = offsets[blocks[extentStart]];
        extents.add(new Extent(offset, offsets[blocks[i] + 1] - offset));
        extentStart = i + 1;
      }
    }
    return new Selection(new RunIndex(picked), extents);
  }

  /** How many blocks belong to lower buckets. */
  int firstRank(int bucket) {
    int found = Arrays.binarySearch(byBucket, (long) bucket << Integer.SIZE);
    return found >= 0 ? found : -found - 1;
  }

  /** The block at a place in the order of buckets, and of writing within a bucket. */
  int blockAt(int rank) {
    return (int) byBucket[rank];
  }

  int bucket(int block) {
    return entries[block * FIELDS + BUCKET];
  }

  int rowsOf(int block) {
    return entries[block * FIELDS + ROWS];
  }

  long offset(int block) {
    return offsets[block];
  }

  /** Blocks are numbered in the order written. */
  public int length(int block) {
    return entries[block * FIELDS + LENGTH];
  }

  public int checksum(int block) {
    return entries[block * FIELDS + CHECKSUM];
  }

  private long sum(int fromBucket, int toBucket, IntUnaryOperator ofBlock) {
    long sum = 0;
    for (int rank = firstRank(fromBucket), end = firstRank(toBucket); rank < end; rank++) {
      sum += ofBlock.applyAsInt(blockAt(rank));
    }
    return sum;
  }

  /** Collects entries in the order of writing. */
  public static final class Builder {
    private final CRC32C crc = new CRC32C();
    private int[] entries = new int[64 * FIELDS];
    private int size;

    public void add(int bucket, int rows, byte[] bytes, int offset, int length) {
      crc.reset();
      crc.update(bytes, offset, length);
      if (size == entries.length) {
        entries = Arrays.copyOf(entries, size * 2);
      }
      entries[size + BUCKET] = bucket;
      entries[size + ROWS] = rows;
      entries[size + LENGTH] = length;
      entries[size + CHECKSUM] = (int) crc.getValue();
      size += FIELDS;
    }

    public RunIndex build() {
      return new RunIndex(Arrays.copyOf(entries, size));
    }
  }
}
