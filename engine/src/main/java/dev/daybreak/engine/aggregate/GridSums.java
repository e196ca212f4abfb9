package dev.daybreak.engine.aggregate;

import dev.daybreak.engine.column.Batch;

/**
 * Adds a batch of doubles, or of products, to a few exact sums, much as whole numbers are added.
 *
 * <p>Adding a large constant rounds a value to a multiple of that constant's last bit, and the
 * multiple can be read from the bits of the result. What was rounded off is cut on a finer grid in
 * the same way. The multiples add up exactly in a long, and cutting them uses vector instructions.
 */
final class GridSums {
  /** With more groups than this, passing on their totals costs more than the batch saved. */
  static final int MAX_GROUPS = 64;

  /** A multiple has at most this many bits, so those of a batch cannot overflow a long. */
  private static final int GRID_BITS = 50;

  private static final int MAX_GRIDS = 4;

  /** Far enough from overflow and underflow for every grid. */
  private static final int MAX_EXPONENT = 700;

  private final ExactSums sums;
  private final int sumsPerGroup;
  private final double[] large = new double[Batch.MAX_ROWS];
  private final double[] small = new double[Batch.MAX_ROWS];
  private final double[] shifted = new double[Batch.MAX_ROWS];
  private final long[] totals = new long[MAX_GROUPS];

  GridSums(ExactSums sums, int sumsPerGroup) {
    this.sums = sums;
    this.sumsPerGroup = sumsPerGroup;
  }

  /** Whether all of these groups are among the first few. */
  static boolean suits(int[] groups, int count) {
    int all = 0;
    for (int i = 0; i < count; i++) {
      all |= groups[i];
    }
    return all < MAX_GROUPS && count >= 4 * MAX_GROUPS;
  }

  /** Adds value i to one sum of group i, or returns false if the values' sizes are extreme. */
  boolean add(int sum, int[] groups, double[] values, int count) {
    System.arraycopy(values, 0, large, 0, count);
    return addOnGrids(sum, groups, count, false);
  }

  /** As {@link #add}, with the same result as {@link ExactSums#addProduct}. */
  boolean addProducts(int sum, int[] groups, double[] x, double[] y, int count) {
    for (int i = 0; i < count; i++) {
      large[i] = x[i] * y[i];
    }
    for (int i = 0; i < count; i++) {
      small[i] = Math.fma(x[i], y[i], -large[i]);
    }
    return addOnGrids(sum, groups, count, true);
  }

  private boolean addOnGrids(int sum, int[] groups, int count, boolean withSmall) {
    int top = greatestExponent(large, count) + 1;
    if (Math.abs(top) > MAX_EXPONENT) {
      return false;
    }
    boolean largeLeft = true;
    boolean smallLeft = withSmall;
    for (int grid = 1; grid <= MAX_GRIDS && (largeLeft || smallLeft); grid++) {
      int unit = top - grid * GRID_BITS;
      double shift = Math.scalb(1.5, unit + 52);
      largeLeft = largeLeft && cut(large, shift, groups, count);
      // A product's rounding error is below the first grid.
      smallLeft = smallLeft && (grid == 1 || cut(small, shift, groups, count));
      passOn(sum, unit);
    }
    for (int i = 0; (largeLeft || smallLeft) && i < count; i++) {
      sums.add(sumsPerGroup * groups[i] + sum, large[i]);
      sums.add(sumsPerGroup * groups[i] + sum, withSmall ? small[i] : 0);
    }
    return true;
  }

  private static int greatestExponent(double[] values, int count) {
    double greatest = 0;
    for (int i = 0; i < count; i++) {
      greatest = Math.max(greatest, Math.abs(values[i]));
    }
    return Math.getExponent(greatest);
  }

  /** Moves each value's nearest multiple to its total, and returns whether anything is left. */
  private boolean cut(double[] values, double shift, int[] groups, int count) {
    double[] rounded = shifted;
    for (int i = 0; i < count; i++) {
      double value = values[i];
      values[i] = value - ((value + shift) - shift);
      rounded[i] = value + shift;
    }
    long shiftBits = Double.doubleToRawLongBits(shift);
    long[] ofGroup = totals;
    long left = 0;
    for (int i = 0; i < count; i++) {
      ofGroup[groups[i]] += Double.doubleToRawLongBits(rounded[i]) - shiftBits;
      left |= Double.doubleToRawLongBits(values[i]);
    }
    return left << 1 != 0;
  }

  private void passOn(int sum, int unit) {
    double size = Math.scalb(1.0, unit);
    for (int group = 0; group < MAX_GROUPS; group++) {
      if (totals[group] != 0) {
        double rounded = (double) totals[group];
        double rest = (double) (totals[group] - (long) rounded);
        sums.addPair(sumsPerGroup * group + sum, rounded * size, rest * size);
        totals[group] = 0;
      }
    }
  }
}
