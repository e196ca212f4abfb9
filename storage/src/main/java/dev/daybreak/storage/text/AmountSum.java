package dev.daybreak.storage.text;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Adds up a column's amounts as a report writes them, such as {@code $1,200.50}. */
final class AmountSum {
  private static final Pattern AMOUNT =
      Pattern.compile("-?(\\d{1,38}(\\.\\d{1,38})?|\\.\\d{1,38})([eE][-+]?\\d\\d?)?");
  private static final Pattern CURRENCY = Pattern.compile("\\p{Sc}");
  private static final BigDecimal HALF = new BigDecimal("0.5");
  private static final BigDecimal THREE = BigDecimal.valueOf(3);

  /** What a spreadsheet's rounding may leave between its total and the exact one. */
  private static final BigDecimal TOLERANCE = new BigDecimal("1e-6");

  /** The share of a total that adding in floating point may leave. */
  private static final BigDecimal FLOAT_ERROR = new BigDecimal("1e-14");

  /** Rounding of each amount explains no greater share of the total than this. */
  private static final BigDecimal MAX_ROUNDING = new BigDecimal("0.01");

  private static final int SLOTS = 8;

  private final String decimalMark;

  /**
   * The latest digits, each at its scale. They join {@link #spilled} before they would overflow.
   */
  private final long[] slots = new long[SLOTS];

  private final int[] scales = new int[SLOTS];

  /** The largest digits that each slot has taken, without their sign. */
  private final long[] peaks = new long[SLOTS];

  private BigDecimal spilled = BigDecimal.ZERO;

  /** The size of the largest term among those spilled. */
  private double largest;

  private double firstTerm;
  private long amounts;
  private long terms;
  private boolean hasWords;
  private boolean varies;

  /** A bit for negative amounts, one for zeros, and one for positive ones. */
  private int signs;

  AmountSum(String decimalMark) {
    this.decimalMark = decimalMark;
  }

  /** With either decimal mark. */
  static boolean isAmount(String value) {
    return amountOf(value, ".") != null || amountOf(value, ",") != null;
  }

  void add(String value) {
    if (!hasWords && amountOf(value) instanceof BigDecimal amount) {
      spilled = spilled.add(amount);
      largest = Math.max(largest, amount.abs().doubleValue());
      amounts++;
      signs |= 1 << (amount.signum() + 1);
      addTerms(Math.abs(amount.signum()), amount.doubleValue());
    } else if (!hasWords) {
      hasWords = ApparentType.of(value) != ApparentType.STAND_IN;
    }
  }

  /** Adds the amount that has these digits, of which so many are decimals. */
  void add(long digits, int scale) {
    addDigits(digits, scale);
    amounts++;
    signs |= 1 << (Long.signum(digits) + 1);
    if (varies) {
      terms += digits == 0 ? 0 : 1;
    } else if (digits != 0) {
      addTerms(1, scale == 0 ? (double) digits : digits / StrictMath.pow(10, scale));
    }
  }

  void add(AmountSum later) {
    hasWords |= later.hasWords;
    if (!hasWords) {
      spilled = spilled.add(later.sum());
      largest = Math.max(largest, later.largest);
      amounts += later.amounts;
      varies |= later.varies;
      signs |= later.signs;
      addTerms(later.terms, later.firstTerm);
    }
  }

  private void addTerms(long count, double first) {
    varies |= count > 0 && terms > 0 && first != firstTerm;
    firstTerm = terms == 0 ? first : firstTerm;
    terms += count;
  }

  /** Adds up to 18 further digits of an amount. */
  void addDigits(long digits, int scale) {
    int slot = scale & (SLOTS - 1);
    if (scales[slot] != scale || Math.abs(slots[slot]) > Long.MAX_VALUE / 8 * 7) {
      spill(slot);
      scales[slot] = scale;
    }
    slots[slot] += digits;
    peaks[slot] = Math.max(peaks[slot], Math.abs(digits));
  }

  private void spill(int slot) {
    spilled = spilled.add(BigDecimal.valueOf(slots[slot], scales[slot]));
    largest = Math.max(largest, BigDecimal.valueOf(peaks[slot], scales[slot]).doubleValue());
    slots[slot] = 0;
    peaks[slot] = 0;
  }

  BigDecimal sum() {
    for (int slot = 0; slot < SLOTS; slot++) {
      if (peaks[slot] != 0 || scales[slot] != 0) {
        spill(slot);
      }
    }
    return spilled;
  }

  /** Makes this no column of amounts. */
  void addWord() {
    hasWords = true;
  }

  boolean hasWords() {
    return hasWords;
  }

  /** How many amounts are not zero. A column with words has none. */
  long terms() {
    return hasWords ? 0 : terms;
  }

  /** Whether there are terms of both signs, so that their sum may be no larger than one of them. */
  boolean cancels() {
    return !hasWords && (signs & 0b101) == 0b101;
  }

  /** Whether the terms are 1 and then 2, so that the next id would be their sum. */
  boolean mayBeIds() {
    return terms == 2 && firstTerm == 1 && sum().compareTo(THREE) == 0;
  }

  /** Whether the value is this sum, but for rounding, and is not zero. */
  boolean comesTo(String value) {
    if (terms() == 0 || !(amountOf(value) instanceof BigDecimal total) || total.signum() == 0) {
      return false;
    }
    BigDecimal rounding = roundingOfTerms().max(total.ulp().multiply(HALF));
    return isNear(total, rounding.min(total.abs().multiply(MAX_ROUNDING)));
  }

  /**
   * About the chance that one more of the column's amounts agrees with this sum as well as the
   * value does. Round numbers agree no further than their last digit that is not zero, and none
   * further than the unit that it shares with its neighbours.
   *
   * <p>The sum of n amounts is spread at least √n times as widely as one of them. Amounts that
   * recur and cancel, as in a ledger, leave one of themselves as their sum, which then shows
   * nothing.
   */
  double chanceOfComingTo(String value, List<String> neighbours) {
    BigDecimal total = Objects.requireNonNull(amountOf(value)).stripTrailingZeros();
    double size = total.abs().doubleValue();
    double window =
        Math.max(2 * total.subtract(sum()).abs().doubleValue(), total.ulp().doubleValue());
    int decimals = sum().scale();
    Grain grain =
        neighbours.stream()
            .flatMap(field -> Stream.ofNullable(amountOf(field)))
            .map(amount -> Grain.of(amount, decimals))
            .reduce(Grain.NONE, Grain::common);
    boolean recurs = size == largest || size == Math.abs(firstTerm);
    return recurs ? 1 : Math.max(window, grain.size()) / size / Math.sqrt((double) terms);
  }

  /**
   * Whether at most half as many amounts come to the same sum, as subtotals do. About as many would
   * be ordinary rows that agree by chance.
   */
  boolean isSummedBy(AmountSum subtotals) {
    return subtotals.terms() > 0
        && terms() >= 2 * subtotals.terms()
        && sum().signum() != 0
        && isNear(subtotals.sum(), roundingOfTerms().min(sum().abs().multiply(MAX_ROUNDING)));
  }

  /** Whether the value goes on a series that doubles, as 128 does after 1, 2, … 64. */
  boolean doublesTo(String value) {
    // Such a sum falls short by its least term.
    return amountOf(value) instanceof BigDecimal next
        && terms <= Double.MAX_EXPONENT
        && next.doubleValue() == Math.scalb(next.subtract(sum()).doubleValue(), (int) terms)
        && next.doubleValue() == 2 * largest;
  }

  /** Whether this sum is zero, but for rounding, which explains no more than half of the value. */
  boolean isZeroBeside(String value) {
    return terms() > 0
        && amountOf(value) instanceof BigDecimal amount
        && isNear(BigDecimal.ZERO, roundingOfTerms().min(amount.abs().multiply(HALF)));
  }

  private boolean isNear(BigDecimal value, BigDecimal rounding) {
    BigDecimal sum = sum();
    BigDecimal allowance = rounding.max(sum.abs().multiply(FLOAT_ERROR)).max(TOLERANCE);
    return value.subtract(sum).abs().compareTo(allowance) <= 0;
  }

  /**
   * Each amount is off by half of its last digit at most. Where terms cancel, or may be counts,
   * chance would often come that close, so five standard deviations must do.
   */
  private BigDecimal roundingOfTerms() {
    int scale = sum().scale();
    long tenths =
        cancels() || scale == 0
            ? Math.min(5 * amounts, (long) (15 * Math.sqrt((double) amounts)))
            : 5 * amounts;
    return BigDecimal.valueOf(tenths, scale + 1);
  }

  /** Whether the value is the mean, to as many decimals as it has, of amounts that differ. */
  boolean averages(String value) {
    return terms() > 1
        && varies
        && amountOf(value) instanceof BigDecimal mean
        && sum()
                .divide(BigDecimal.valueOf(amounts), mean.scale(), RoundingMode.HALF_UP)
                .subtract(mean)
                .abs()
                .compareTo(TOLERANCE)
            <= 0;
  }

  /** How many digits the value has, from the first that is not zero. */
  int digitsOf(String value) {
    return amountOf(value) instanceof BigDecimal amount ? amount.precision() : 0;
  }

  void write(DataOutput out) throws IOException {
    out.writeBoolean(hasWords);
    if (!hasWords) {
      out.writeUTF(sum().toString());
      out.writeLong(amounts);
      out.writeLong(terms);
      out.writeDouble(firstTerm);
      out.writeDouble(largest);
      out.writeBoolean(varies);
      out.writeByte(signs);
    }
  }

  void addWritten(DataInput in) throws IOException {
    var written = new AmountSum(decimalMark);
    written.hasWords = in.readBoolean();
    if (!written.hasWords) {
      written.spilled = new BigDecimal(in.readUTF());
      written.amounts = in.readLong();
      written.terms = in.readLong();
      written.firstTerm = in.readDouble();
      written.largest = in.readDouble();
      written.varies = in.readBoolean();
      written.signs = in.readByte();
    }
    add(written);
  }

  private @Nullable BigDecimal amountOf(String value) {
    return amountOf(value, decimalMark);
  }

  static @Nullable BigDecimal amountOf(String value, String decimalMark) {
    String plain = Spelling.number(CURRENCY.matcher(value).replaceAll(""), decimalMark);
    return plain != null && AMOUNT.matcher(plain).matches() ? new BigDecimal(plain) : null;
  }
}
