package dev.daybreak.engine.aggregate;

import static dev.daybreak.engine.aggregate.ExactSums.error;

/**
 * A sum of products in three doubles, with a bound on what they have lost. Its factors must be
 * {@linkplain ExactSums#isModerate moderate}.
 */
final class NearSum {
  private double high;
  private double low;
  private double lowest;
  private double lost;

  void clear() {
    high = 0;
    low = 0;
    lowest = 0;
    lost = 0;
  }

  void addProduct(double x, double y) {
    if (x != 0 && y != 0) {
      double product = x * y;
      double sum = high + product;
      addToLow(error(high, product, sum));
      addToLow(Math.fma(x, y, -product));
      high = sum;
    }
  }

  private void addToLow(double value) {
    double sum = low + value;
    double carried = error(low, value, sum);
    double last = lowest + carried;
    lost += Math.abs(error(lowest, carried, last));
    low = sum;
    lowest = last;
  }

  /**
   * The sum over a whole number, rounded once; or NaN if that lies too near the middle between two
   * doubles to tell here.
   */
  double quotient(double divisor) {
    // The terms may have cancelled each other. This keeps their sum, and moves its bits up.
    for (int pass = 0; pass < 2; pass++) {
      double lower = low + lowest;
      lowest = error(low, lowest, lower);
      double all = high + lower;
      low = error(high, lower, all);
      high = all;
    }
    double near = high / divisor;
    double remainder = Math.fma(-near, divisor, high);
    double correction = (remainder + low) / divisor;
    double rounding = 0x1p-50 * (Math.abs(remainder) + Math.abs(low));
    double doubt = 2 * (lost + Math.abs(lowest) + rounding) / divisor;
    double least = near + (correction - doubt);
    return least == near + (correction + doubt) ? least : Double.NaN;
  }
}
