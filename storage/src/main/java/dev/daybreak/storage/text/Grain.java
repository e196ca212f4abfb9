package dev.daybreak.storage.text;

import java.math.BigDecimal;

/**
 * The largest unit of which some amounts may all be multiples, but for rounding. Whole hours in
 * milliseconds have many digits, and yet add up by chance as often as the hours do.
 */
record Grain(double size, double error) {
  static final Grain NONE = new Grain(0, 0);

  /** Of an amount that was rounded to so many decimals. */
  static Grain of(BigDecimal amount, int decimals) {
    double size = amount.abs().doubleValue();
    return new Grain(size, Math.max(StrictMath.pow(10, -decimals) / 2, 2 * Math.ulp(size)));
  }

  /** Euclid's algorithm, which ends at a remainder that rounding explains. */
  Grain common(Grain other) {
    Grain larger = size < other.size ? other : this;
    Grain a = larger;
    Grain b = size < other.size ? this : other;
    while (b.size > b.error) {
      var rest =
          new Grain(
              Math.abs(StrictMath.IEEEremainder(a.size, b.size)),
              a.error + Math.rint(a.size / b.size) * b.error);
      a = b;
      b = rest;
    }
    double parts = a.size == 0 ? 1 : Math.rint(larger.size / a.size);
    return new Grain(larger.size / parts, larger.error / parts);
  }
}
