package dev.daybreak.engine.aggregate;

import dev.daybreak.engine.column.Bytes;
import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.column.Gatherer;
import dev.daybreak.engine.column.LongColumn;
import dev.daybreak.engine.column.Reals;
import dev.daybreak.engine.column.StringColumn;
import dev.daybreak.engine.memory.Heap;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import java.math.BigInteger;
import java.util.Arrays;

/**
 * Variance, covariance and correlation. Each comes from {@code n * sum(xy) - sum(x) * sum(y)},
 * which loses nothing to cancellation because the sums are exact. A value that is not finite gives
 * NaN.
 */
final class Moments implements Accumulator {
  // A group's sums, in order. A variance needs those before Y, and a covariance those before XX.
  // Products take two: one of their rounded values, and one of what rounding took off.
  private static final int X = 0;
  private static final int XY = 1;
  private static final int Y = 3;
  private static final int XX = 4;
  private static final int YY = 6;
  private static final int ALL = 8;

  /** The square of a count up to this is exactly a double. */
  private static final long MAX_QUICK_ROWS = 1 << 26;

  private final int sumsPerGroup;
  private final boolean sample;
  private final ExactSums sums = new ExactSums();
  private final Scratch scratch = new Scratch();
  private final StateWriter writer = new StateWriter();
  private final Gatherer gatherer = new Gatherer();
  private final NearSum numerator = new NearSum();
  private long[] counts = {};

  // The rows of a batch that have both arguments.
  private int[] rowGroups = {};
  private double[] x = {};
  private double[] y = {};

  private Moments(int sumsPerGroup, boolean sample) {
    this.sumsPerGroup = sumsPerGroup;
    this.sample = sample;
  }

  static Moments variance(boolean sample) {
    return new Moments(Y, sample);
  }

  static Moments covariance(boolean sample) {
    return new Moments(XX, sample);
  }

  static Moments correlation() {
    return new Moments(ALL, false);
  }

  @Override
  public void ensureCapacity(int groups) {
    sums.ensureCapacity(sumsPerGroup * groups);
    counts = counts.length < groups ? Heap.copyOf(counts, groups) : counts;
  }

  @Override
  public void addValues(int[] groups, Column[] args, int count) {
    LongColumn xs = (LongColumn) args[0];
    LongColumn ys = (LongColumn) args[args.length - 1];
    makeRoom(count);
    int kept = 0;
    for (int row = 0; row < count; row++) {
      if (!xs.isNull(row) && !ys.isNull(row)) {
        rowGroups[kept] = groups[row];
        x[kept] = Reals.value(xs.values()[row]);
        y[kept++] = Reals.value(ys.values()[row]);
      }
    }
    addRows(kept);
  }

  private void makeRoom(int rows) {
    if (rowGroups.length < rows) {
      rowGroups = new int[rows];
      x = new double[rows];
      y = new double[rows];
    }
  }

  private void addRows(int kept) {
    for (int i = 0; i < kept; i++) {
      counts[rowGroups[i]]++;
    }
    addAll(X, x, kept);
    addProducts(XY, x, y, kept);
    if (sumsPerGroup > Y) {
      addAll(Y, y, kept);
    }
    if (sumsPerGroup > YY) {
      addProducts(XX, x, x, kept);
      addProducts(YY, y, y, kept);
    }
  }

  private void addAll(int sum, double[] values, int count) {
    for (int i = 0; i < count; i++) {
      sums.add(sumsPerGroup * rowGroups[i] + sum, values[i]);
    }
  }

  /** Exact unless a product is so small that its rounding error is not a double. */
  private void addProducts(int sum, double[] left, double[] right, int count) {
    for (int i = 0; i < count; i++) {
      int at = sumsPerGroup * rowGroups[i] + sum;
      double product = left[i] * right[i];
      double error = Math.fma(left[i], right[i], -product);
      sums.add(at, product);
      if (error != 0) {
        sums.add(at + 1, error);
      }
    }
  }

  @Override
  public void addStates(int[] groups, Column states, int count) {
    StringColumn column = gatherer.flatten(states, count);
    byte[] bytes = column.bytes();
    makeRoom(count);
    int kept = 0;
    for (int row = 0; row < count; row++) {
      int at = column.starts()[row];
      int length = column.isNull(row) ? 0 : column.lengths()[row];
      if (length == rowBytes()) {
        rowGroups[kept] = groups[row];
        x[kept] = Reals.value(Bytes.getLong(bytes, at));
        y[kept++] = Reals.value(Bytes.getLong(bytes, at + length - Long.BYTES));
      } else if (length > 0) {
        for (int sum = 0; sum < sumsPerGroup; sum++) {
          at = sums.addWritten(sumsPerGroup * groups[row] + sum, bytes, at);
        }
        counts[groups[row]] += Bytes.getLong(bytes, at);
      }
    }
    addRows(kept);
  }

  /** One row's state is just its arguments. */
  @Override
  public Column statesOfRows(Column[] args, int count) {
    LongColumn xs = (LongColumn) args[0];
    LongColumn ys = (LongColumn) args[args.length - 1];
    writer.begin(count);
    for (int row = 0; row < count; row++) {
      if (!xs.isNull(row) && !ys.isNull(row)) {
        writer.put(xs.values()[row], Long.BYTES);
        writer.put(ys.values()[row], rowBytes() - Long.BYTES);
      }
      writer.endRow();
    }
    return writer.column(null);
  }

  /** No other state has this length: {@link #states} pads one that would. */
  private int rowBytes() {
    return sumsPerGroup > Y ? 2 * Long.BYTES : Long.BYTES;
  }

  @Override
  public void combine(int[] targets, int[] sources, int count) {
    for (int i = 0; i < count; i++) {
      counts[targets[i]] += counts[sources[i]];
      for (int sum = 0; sum < sumsPerGroup; sum++) {
        sums.combine(sumsPerGroup * targets[i] + sum, sumsPerGroup * sources[i] + sum);
      }
    }
  }

  @Override
  public void clear(int fromGroup, int toGroup) {
    sums.clear(sumsPerGroup * fromGroup, sumsPerGroup * toGroup);
    Arrays.fill(counts, fromGroup, toGroup, 0);
  }

  @Override
  public Column states(int fromGroup, int count) {
    writer.begin(count);
    for (int group = fromGroup; group < fromGroup + count; group++) {
      for (int sum = 0; sum < sumsPerGroup; sum++) {
        sums.write(sumsPerGroup * group + sum, writer);
      }
      writer.put(counts[group], Long.BYTES);
      writer.put(0, writer.rowBytes() == rowBytes() ? 1 : 0);
      writer.endRow();
    }
    return writer.column(null);
  }

  @Override
  public Column results(int fromGroup, int count) {
    long[] values = scratch.values(count);
    boolean[] nulls = scratch.nulls(count);
    for (int i = 0; i < count; i++) {
      nulls[i] = counts[fromGroup + i] < (sample ? 2 : 1);
      values[i] = nulls[i] ? 0 : Reals.bits(result(fromGroup + i) + 0.0);
    }
    return new LongColumn(values, nulls);
  }

  private double result(int group) {
    double covariance = covariance(group, X, sumsPerGroup > Y ? Y : X, XY);
    if (sumsPerGroup <= YY) {
      return covariance;
    }
    double spread = Math.sqrt(covariance(group, X, X, XX)) * Math.sqrt(covariance(group, Y, Y, YY));
    return spread == 0 ? Double.NaN : Math.clamp(covariance / spread, -1.0, 1.0);
  }

  private double covariance(int group, int left, int right, int product) {
    int first = sumsPerGroup * group;
    double quick = inDoubles(counts[group], first + left, first + right, first + product);
    return Double.isNaN(quick) ? inBigIntegers(group, left, right, product) : quick;
  }

  /** The same bits as {@link #inBigIntegers} gives, or NaN if doubles cannot be sure of them. */
  private double inDoubles(long n, int left, int right, int product) {
    if (n > MAX_QUICK_ROWS
        || !sums.isModerate(left)
        || !sums.isModerate(right)
        || !sums.isModerate(product)
        || !sums.isModerate(product + 1)) {
      return Double.NaN;
    }
    numerator.clear();
    for (int i = 0; i < ExactSums.TERMS; i++) {
      numerator.addProduct((double) n, sums.term(product, i));
      numerator.addProduct((double) n, sums.term(product + 1, i));
      for (int j = 0; j < ExactSums.TERMS; j++) {
        numerator.addProduct(-sums.term(left, i), sums.term(right, j));
      }
    }
    return numerator.quotient((double) (n * (sample ? n - 1 : n)));
  }

  private double inBigIntegers(int group, int left, int right, int product) {
    BigInteger productOfSums = BigInteger.ONE;
    int productExponent = 0;
    for (int sum : new int[] {left, right}) {
      ExactValue value = sums.get(sumsPerGroup * group + sum, 1);
      if (!value.finite()) {
        return Double.NaN;
      }
      productOfSums = productOfSums.multiply(value.unscaled());
      productExponent += value.exponent();
    }
    ExactValue products = sums.get(sumsPerGroup * group + product, 2);
    if (!products.finite()) {
      throw new JobException(
          ErrorCode.OVERFLOW,
          "A variance or covariance is out of range for DOUBLE. Scale the values down first.");
    }
    BigInteger n = BigInteger.valueOf(counts[group]);
    int exponent = Math.min(productExponent, products.exponent());
    BigInteger scaled =
        products
            .unscaled()
            .multiply(n)
            .shiftLeft(products.exponent() - exponent)
            .subtract(productOfSums.shiftLeft(productExponent - exponent));
    double covariance =
        ExactValue.quotient(scaled, n.multiply(sample ? n.subtract(BigInteger.ONE) : n), exponent);
    // Products that underflow are rounded, and must not make a variance negative.
    return Math.abs(covariance) <= 2 * Double.MIN_VALUE ? 0 : covariance;
  }

  @Override
  public long retainedBytes() {
    return sums.retainedBytes() + 8L * counts.length;
  }
}
