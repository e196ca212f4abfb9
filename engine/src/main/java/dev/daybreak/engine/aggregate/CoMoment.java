package dev.daybreak.engine.aggregate;

import dev.daybreak.engine.column.Bytes;
import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.column.Gatherer;
import dev.daybreak.engine.column.LongColumn;
import dev.daybreak.engine.column.StringColumn;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import java.math.BigInteger;
import java.util.Arrays;

/**
 * The sum of (x - mean x) * (y - mean y). It is {@code (n * sum(xy) - sum(x) * sum(y)) / n}, which
 * loses nothing to cancellation because all three sums are exact. A value that is not finite gives
 * NaN.
 */
final class CoMoment implements Accumulator {
  /** A product has 106 bits, so it needs two more digits than a plain sum. */
  private static final int WINDOW_DIGITS = 8;

  private static final int SUMS = 3;
  private static final int QUOTIENT_BITS = 60;

  // The sums of x, y and xy of group g are at 3g, 3g + 1 and 3g + 2.
  private final ExactSums sums = new ExactSums(WINDOW_DIGITS);
  private final ExactValue incoming = new ExactValue();
  private final Scratch scratch = new Scratch();
  private final StateWriter writer = new StateWriter();
  private final Gatherer gatherer = new Gatherer();
  private long[] counts = {};

  @Override
  public void ensureCapacity(int groups) {
    sums.ensureCapacity(SUMS * groups);
    counts = counts.length < groups ? Arrays.copyOf(counts, groups) : counts;
  }

  @Override
  public void addValues(int[] groups, Column[] args, int count) {
    LongColumn xs = (LongColumn) args[0];
    LongColumn ys = (LongColumn) args[1];
    for (int row = 0; row < count; row++) {
      if (!xs.isNull(row) && !ys.isNull(row)) {
        double x = Double.longBitsToDouble(xs.values()[row]);
        double y = Double.longBitsToDouble(ys.values()[row]);
        double product = x * y;
        int first = SUMS * groups[row];
        counts[groups[row]]++;
        sums.add(first, x);
        sums.add(first + 1, y);
        sums.add(first + 2, product);
        sums.add(first + 2, Math.fma(x, y, -product));
      }
    }
  }

  @Override
  public void addStates(int[] groups, Column states, int count) {
    StringColumn column = gatherer.flatten(states, count);
    for (int row = 0; row < count; row++) {
      if (!column.isNull(row)) {
        int at = column.starts()[row];
        for (int sum = 0; sum < SUMS; sum++) {
          at = incoming.read(column.bytes(), at);
          sums.add(SUMS * groups[row] + sum, incoming);
        }
        counts[groups[row]] += Bytes.getLong(column.bytes(), at);
      }
    }
  }

  @Override
  public void combine(int[] targets, int[] sources, int count) {
    for (int i = 0; i < count; i++) {
      counts[targets[i]] += counts[sources[i]];
      for (int sum = 0; sum < SUMS; sum++) {
        sums.add(SUMS * targets[i] + sum, sums.get(SUMS * sources[i] + sum));
      }
    }
  }

  @Override
  public void clear(int fromGroup, int toGroup) {
    sums.clear(SUMS * fromGroup, SUMS * toGroup);
    Arrays.fill(counts, fromGroup, toGroup, 0);
  }

  @Override
  public Column states(int fromGroup, int count) {
    writer.begin(count);
    for (int group = fromGroup; group < fromGroup + count; group++) {
      for (int sum = 0; sum < SUMS; sum++) {
        sums.get(SUMS * group + sum).write(writer);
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
      nulls[i] = counts[fromGroup + i] == 0;
      values[i] = nulls[i] ? 0 : Double.doubleToLongBits(moment(fromGroup + i));
    }
    return new LongColumn(values, nulls);
  }

  private double moment(int group) {
    BigInteger productOfSums = BigInteger.ONE;
    int productExponent = 0;
    for (int sum = 0; sum < 2; sum++) {
      ExactValue value = sums.get(SUMS * group + sum);
      if (!value.finite()) {
        return Double.NaN;
      }
      productOfSums = productOfSums.multiply(value.unscaled());
      productExponent += value.exponent();
    }
    ExactValue products = sums.get(SUMS * group + 2);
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
    double moment = quotient(numerator, n, exponent);
    // Products that underflow are rounded, and must not make a variance negative.
    return Math.abs(moment) <= counts[group] * Double.MIN_VALUE ? 0 : moment;
  }

  /** {@code numerator / n * 2^exponent}, rounded once. */
  private static double quotient(BigInteger numerator, BigInteger n, int exponent) {
    int shift = QUOTIENT_BITS + n.bitLength() - numerator.bitLength();
    BigInteger[] divided =
        numerator
            .abs()
            .shiftLeft(Math.max(shift, 0))
            .divideAndRemainder(n.shiftLeft(Math.max(-shift, 0)));
    double rounded = (double) (divided[0].longValueExact() | divided[1].signum());
    return numerator.signum() * Math.scalb(rounded, exponent - shift);
  }

  @Override
  public long retainedBytes() {
    return sums.retainedBytes() + 8L * counts.length;
  }
}
