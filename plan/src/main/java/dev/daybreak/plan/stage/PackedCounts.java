package dev.daybreak.plan.stage;

import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Counts by bucket, in the few bits by which neighbours differ. Each 64 of them are stored as their
 * least, a width in bits, and that many longs.
 */
@SuppressWarnings("ArrayRecordComponent") // Nothing writes to the array.
public record PackedCounts(int length, byte[] bytes) {
  private static final int GROUP = Long.SIZE;

  static PackedCounts of(long[] counts) {
    int groups = Math.ceilDiv(counts.length, GROUP);
    ByteBuffer out = ByteBuffer.allocate(groups * (1 + (1 + GROUP) * Long.BYTES));
    for (int from = 0; from < counts.length; from += GROUP) {
      int size = Math.min(GROUP, counts.length - from);
      var group = Arrays.stream(counts, from, from + size).summaryStatistics();
      int width = Long.SIZE - Long.numberOfLeadingZeros(group.getMax() - group.getMin());
      long[] words = new long[width];
      for (int i = 0, bit = 0; i < size && width > 0; i++, bit += width) {
        long excess = counts[from + i] - group.getMin();
        words[bit / Long.SIZE] |= excess << bit;
        if (bit % Long.SIZE + width > Long.SIZE) {
          words[bit / Long.SIZE + 1] |= excess >>> -bit;
        }
      }
      out.putLong(group.getMin()).put((byte) width);
      Arrays.stream(words).forEach(out::putLong);
    }
    return new PackedCounts(counts.length, Arrays.copyOf(out.array(), out.position()));
  }

  void addTo(long[] sums) {
    ByteBuffer in = ByteBuffer.wrap(bytes);
    long[] words = new long[GROUP];
    for (int from = 0; from < length; from += GROUP) {
      int size = Math.min(GROUP, length - from);
      long least = in.getLong();
      int width = in.get();
      long mask = width == 0 ? 0 : -1L >>> -width;
      for (int word = 0; word < width; word++) {
        words[word] = in.getLong();
      }
      for (int i = 0, bit = 0; i < size; i++, bit += width) {
        long excess = words[bit / Long.SIZE] >>> bit;
        if (bit % Long.SIZE + width > Long.SIZE) {
          excess |= words[bit / Long.SIZE + 1] << -bit;
        }
        sums[from + i] += least + (excess & mask);
      }
    }
  }
}
