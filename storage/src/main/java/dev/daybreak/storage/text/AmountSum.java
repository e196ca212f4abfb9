package dev.daybreak.storage.text;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Adds up a column's amounts as a report writes them, such as {@code $1,200.50}. */
final class AmountSum {
  private static final Pattern AMOUNT =
      Pattern.compile("-?(\\d{1,38}(\\.\\d{1,38})?|\\.\\d{1,38})([eE][-+]?\\d\\d?)?");
  private static final Pattern CURRENCY = Pattern.compile("\\p{Sc}");
  private static final BigDecimal THREE = BigDecimal.valueOf(3);

  /** What a spreadsheet's rounding may leave between its total and the exact one. */
  private static final BigDecimal TOLERANCE = new BigDecimal("1e-6");

  /** The share of a total that adding in floating point may leave. */
  private static final BigDecimal FLOAT_ERROR = new BigDecimal("1e-14");

  /** Rounding of each amount explains no greater share of the total than this. */
  private static final BigDecimal MAX_ROUNDING = new BigDecimal("0.01");

  /** So many terms show how large an ordinary one is. */
  private static final int SAMPLE_TERMS = 32;

  private final String decimalMark;
  private BigDecimal sum = BigDecimal.ZERO;
  private BigDecimal latestTerm = BigDecimal.ZERO;
  private BigDecimal largestSampled = BigDecimal.ZERO;
  private long amounts;
  private long terms;
  private boolean hasWords;
  private boolean hasNegatives;
  private boolean varies;

  AmountSum(String decimalMark) {
    this.decimalMark = decimalMark;
  }

  /** With either decimal mark. */
  static boolean isAmount(String value) {
    return new AmountSum(".").amountOf(value) != null || new AmountSum(",").amountOf(value) != null;
  }

  void add(String value) {
    if (hasWords || value.isEmpty()) {
      return;
    }
    BigDecimal amount = amountOf(value);
    if (amount == null) {
      hasWords = Look.of(value) != Look.STAND_IN;
      return;
    }
    sum = sum.add(amount);
    amounts++;
    if (amount.signum() != 0) {
      varies |= terms > 0 && amount.compareTo(latestTerm) != 0;
      hasNegatives |= amount.signum() < 0;
      largestSampled = terms < SAMPLE_TERMS ? largestSampled.max(amount.abs()) : largestSampled;
      latestTerm = amount;
      terms++;
    }
  }

  /** How many amounts are not zero. A column with words has none. */
  long terms() {
    return hasWords ? 0 : terms;
  }

  /** Whether the terms are 1 and then 2, so that the next id would be their sum. */
  boolean mayBeIds() {
    return terms == 2 && latestTerm.compareTo(BigDecimal.TWO) == 0 && sum.compareTo(THREE) == 0;
  }

  /** Whether the value is this sum, but for rounding, and is not zero. */
  boolean comesTo(String value) {
    if (terms() == 0 || !(amountOf(value) instanceof BigDecimal total) || total.signum() == 0) {
      return false;
    }
    BigDecimal rounding =
        sum.scale() > 0
            ? BigDecimal.valueOf(5 * amounts, sum.scale() + 1)
                .min(total.abs().multiply(MAX_ROUNDING))
                .max(total.abs().multiply(FLOAT_ERROR))
            : BigDecimal.ZERO;
    return total.subtract(sum).abs().compareTo(rounding.max(TOLERANCE)) <= 0;
  }

  /** Whether the value is the mean, to as many decimals as it has, of amounts that differ. */
  boolean averages(String value) {
    return terms() > 1
        && varies
        && amountOf(value) instanceof BigDecimal mean
        && sum.divide(BigDecimal.valueOf(amounts), mean.scale(), RoundingMode.HALF_UP)
                .subtract(mean)
                .abs()
                .compareTo(TOLERANCE)
            <= 0;
  }

  /**
   * Whether further amounts could bring the sum to the value. Signed ones could bring it to any, so
   * there the value must be ten times an ordinary one, or every such file would be read twice.
   */
  boolean mayGrowTo(String value) {
    if (hasWords || !(amountOf(value) instanceof BigDecimal total)) {
      return false;
    }
    return hasNegatives || total.signum() < 0
        ? total.abs().compareTo(largestSampled.movePointRight(1)) > 0
        : sum.compareTo(total.add(total.multiply(MAX_ROUNDING))) <= 0;
  }

  /** How many digits the value has, from the first that is not zero. */
  int digitsOf(String value) {
    return amountOf(value) instanceof BigDecimal amount ? amount.precision() : 0;
  }

  /** As {@link #digitsOf}, but for trailing zeros: round numbers often add up by chance. */
  int significantDigitsOf(String value) {
    return amountOf(value) instanceof BigDecimal amount
        ? amount.stripTrailingZeros().precision()
        : 0;
  }

  /** Whether the value is no amount, or the sum is already a hundred times as large. */
  boolean isFarBeyond(String value) {
    return hasWords
        || !(amountOf(value) instanceof BigDecimal total)
        || total.signum() == 0
        || sum.abs().compareTo(total.abs().movePointRight(2)) > 0;
  }

  private @Nullable BigDecimal amountOf(String value) {
    String plain = Spelling.number(CURRENCY.matcher(value).replaceAll(""), decimalMark);
    return plain != null && AMOUNT.matcher(plain).matches() ? new BigDecimal(plain) : null;
  }
}
