package dev.daybreak.engine.spark;

import dev.daybreak.engine.nested.NestedReader;
import dev.daybreak.plan.Type;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntBinaryOperator;

/** Spark's bitmaps, which have a bit for each of 32,768 positions. */
final class BitmapKernels {
  private static final int BYTES = 4096;

  private BitmapKernels() {}

  static void define(SparkKernels kernels) {
    kernels.define("bitmap_count", args -> BitSet.valueOf(args.bytes(0)).cardinality());
    kernels.define("bitmap_construct_agg", BitmapKernels::ofPositions);
    kernels.define("bitmap_or_agg", args -> combined(args, 0, (a, b) -> a | b));
    kernels.define("bitmap_and_agg", args -> combined(args, -1, (a, b) -> a & b));
  }

  private static byte[] ofPositions(Args args) {
    BitSet bits = new BitSet();
    for (NestedReader positions = args.nested(0).enter(); positions.hasNext(); ) {
      long position = positions.readLong();
      Rejected.unless(
          position >= 0 && position < BYTES * Byte.SIZE, "a position must be from 0 to 32,767");
      bits.set((int) position);
    }
    return Arrays.copyOf(bits.toByteArray(), BYTES);
  }

  /** Of an array of bitmaps. A short one goes on with zeros. */
  private static byte[] combined(Args args, int start, IntBinaryOperator step) {
    byte[] all = new byte[BYTES];
    Arrays.fill(all, (byte) start);
    JavaValues values = new JavaValues();
    for (NestedReader bitmaps = args.nested(0).enter(); bitmaps.hasNext(); ) {
      byte[] next = Arrays.copyOf((byte[]) values.readLeaf(Type.BINARY, bitmaps), BYTES);
      for (int i = 0; i < BYTES; i++) {
        all[i] = (byte) step.applyAsInt(all[i], next[i]);
      }
    }
    return all;
  }
}
