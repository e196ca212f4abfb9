package dev.daybreak.engine.aggregate;

import dev.daybreak.engine.column.Bytes;
import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.column.Gatherer;
import dev.daybreak.engine.column.LongColumn;
import dev.daybreak.engine.column.Reals;
import dev.daybreak.engine.column.StringColumn;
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
  // A group's sums, in order. A variance needs the first two, a covariance the first three.
  private static final int X = 0;
  private static final int XY = 1;
  private static final int Y = 2;
  private static final int XX = 3;
  private static final int YY = 4;

  private final int sumsPerGroup;
  private final boolean sample;
  private final ExactSums sums = new ExactSums(true);
  private final Scratch scratch = new Scratch();
  private final StateWriter writer = new StateWriter();
  private final Gatherer gatherer = new Gatherer();
  private long[] counts = {};

  // The rows of a batch that have both arguments.
  private int[] firstSums = {};
  private double[] x = {};
  private double[] y = {};

  private Moments(int lastSum, boolean sample) {
    this.sumsPerGroup = lastSum + 1;
    this.sample = sample;
  }

  static Moments variance(boolean sample) {
    return new Moments(XY, sample);
  }

  static Moments covariance(boolean sample) {
    return new Moments(Y, sample);
  }

  static Moments correlation() {
    return new Moments(YY, false);
  }

  @Override
  public void ensureCapacity(int groups) {
    sums.ensureCapacity(sumsPerGroup * groups);
    counts = counts.length < groups ? Arrays.copyOf(counts, groups) : counts;
  }

  @Override
  public void addValues(int[] groups, Column[] args, int count) {
    LongColumn xs = (LongColumn) args[0];
    LongColumn ys = (LongColumn) args[args.length - 1];
    if (firstSums.length < count) {
      firstSums = new int[count];
      x = new double[count];
      y = new double[count];
    }
    int kept = 0;
    for (int row = 0; row < count; row++) {
      if (!xs.isNull(row) && !ys.isNull(row)) {
        counts[groups[row]]++;
        firstSums[kept] = sumsPerGroup * groups[row];
        x[kept] = Reals.value(xs.values()[row]);
        y[kept++] = Reals.value(ys.values()[row]);
      }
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
      sums.add(firstSums[i] + sum, values[i]);
    }
  }

  private void addProducts(int sum, double[] left, double[] right, int count) {
    for (int i = 0; i < count; i++) {
      sums.addProduct(firstSums[i] + sum, left[i], right[i]);
    }
  }

  @Override
  public void addStates(int[] groups, Column states, int count) {
    StringColumn column = gatherer.flatten(states, count);
    for (int row = 0; row < count; row++) {
      if (!column.isNull(row)) {
        int at = column.starts()[row];
        for (int sum = 0; sum < sumsPerGroup; sum++) {
          at = sums.addWritten(sumsPerGroup * groups[row] + sum, column.bytes(), at);
        }
        counts[groups[row]] += Bytes.getLong(column.bytes(), at);
      }
    }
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
      values[i] = nulls[i] ? 0 : Reals.bits(result(fromGroup + i));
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
    BigInteger productOfSums = BigInteger.ONE;
    int productExponent = 0;
    for (int sum : new int[] {left, right}) {
      ExactValue value = get(group, sum);
      if (!value.finite()) {
        return Double.NaN;
      }
      productOfSums = productOfSums.multiply(value.unscaled());
      productExponent += value.exponent();
    }
    ExactValue products = get(group, product);
    if (!products.finite()) {
      throw new JobException(
          ErrorCode.OVERFLOW,
          "A variance or covariance is out of range for DOUBLE. Scale the values down first.");
    }
    BigInteger n = BigInteger.valueOf(counts[group]);
    int exponent = Math.min(productExponent, products.exponent());
    BigInteger numerator =
        products
            .unscaled()
            .multiply(n)
            .shiftLeft(products.exponent() - exponent)
            .subtract(productOfSums.shiftLeft(productExponent - exponent));
    double covariance =
        ExactValue.quotient(
            numerator, n.multiply(sample ? n.subtract(BigInteger.ONE) : n), exponent);
    // Products that underflow are rounded, and must not make a variance negative.
    return Math.abs(covariance) <= 2 * Double.MIN_VALUE ? 0 : covariance;
  }

  private ExactValue get(int group, int sum) {
    return sums.get(sumsPerGroup * group + sum);
  }

  @Override
  public long retainedBytes() {
    return sums.retainedBytes() + 8L * counts.length;
  }
}
