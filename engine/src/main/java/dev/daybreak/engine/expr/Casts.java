package dev.daybreak.engine.expr;

import dev.daybreak.engine.column.Bounds;
import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.column.Int128;
import dev.daybreak.engine.column.LongColumn;
import dev.daybreak.engine.column.Reals;
import dev.daybreak.engine.text.BlobText;
import dev.daybreak.engine.text.Civil;
import dev.daybreak.engine.text.Nanos;
import dev.daybreak.engine.text.TextParser;
import dev.daybreak.engine.text.TextWriter;
import dev.daybreak.plan.Call;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Exprs;
import dev.daybreak.plan.Failures;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.Type.Kind;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;

/** CAST and TRY_CAST. The common casts try a whole batch at once before they go row by row. */
final class Casts {
  /** Sets the result, or returns false if the value does not convert. */
  @FunctionalInterface
  private interface Conversion {
    boolean apply(Row row, Result out);
  }

  private final Call call;
  private final Type from;
  private final Type to;
  private final Bounds bounds;
  private final LongResult result = new LongResult();

  private Casts(Call call) {
    this.call = call;
    from = call.args().getFirst().type();
    to = call.type();
    bounds = Bounds.of(to);
  }

  static Kernel kernel(Call call) {
    return new Casts(call).choose();
  }

  private static boolean isExact(Type type) {
    return type.exact() || type.kind() == Kind.BOOLEAN;
  }

  private Kernel choose() {
    if (from.equals(to) || (from.floating() && to.kind() == Kind.DOUBLE)) {

      return (args, _) -> args[0];
    }
    if (to.kind() == Kind.BINARY) {
      return toBlob();
    }
    if (from.kind() == Kind.BINARY && to.bytes()) {
      return new RowWise(
          call,
          RowWise.writing(
              (row, out) ->
                  BlobText.print(
                      row.text(0).bytes(), row.text(0).start(), row.text(0).size(), out)));
    }
    if (to.bytes()) {
      return new RowWise(call, RowWise.writing((row, out) -> row.print(0, out)));
    }
    if (from.bytes()) {
      return parse();
    }
    if (to.kind() == Kind.BOOLEAN && (isExact(from) || from.floating())) {
      return new RowWise(
          call,
          (row, out) -> out.set(from.floating() ? row.real(0) != 0 : row.exact(0).signum() != 0));
    }
    if (isExact(from) && (isExact(to) || to.floating())) {
      return to.floating() ? exactToReal() : rescale();
    }
    if (from.floating() && (isExact(to) || to.floating())) {
      return to.floating() ? rowWise(Casts::doubleToFloat) : realToExact();
    }
    if (from.kind() == Kind.TIMESTAMP && to.kind() == Kind.TIMESTAMP) {
      return betweenTimestamps();
    }
    if (from.nanos() || to.nanos()) {
      return throughMicros();
    }
    if (from.kind() == Kind.DATE && to.kind() == Kind.TIMESTAMP) {
      return multiplied(Civil.MICROS_PER_DAY, rowWise(Casts::dateToTimestamp));
    }
    if (from.kind() == Kind.TIMESTAMP && (to.kind() == Kind.DATE || to.kind() == Kind.TIME)) {
      return to.kind() == Kind.DATE
          ? result.unary(Casts::timestampToDate)
          : FiniteTimes.only(call, result.unary(Civil::timeOf));
    }
    return rowWise((_, _) -> false);
  }

  /** Every job's zone is UTC, so an instant and its time on the clock are held alike. */
  private Kernel betweenTimestamps() {
    if (from.nanos() == to.nanos()) {
      return (args, _) -> args[0];
    }
    Int128 nanos = new Int128();
    return new RowWise(
        call,
        to.nanos()
            ? (row, out) -> out.set(Nanos.join(row.number(0), 0, nanos))
            : (row, out) -> {
              Int128 value = row.exact(0);
              Nanos.split(value);
              out.set(value.low());
            });
  }

  /** A cast between nanoseconds and a DATE or a TIME. */
  private Kernel throughMicros() {
    Call first = Call.of(call.function(), Type.TIMESTAMP, call.args().getFirst());
    Kernel toMicros = kernel(first);
    Kernel fromMicros = kernel(Call.of(call.function(), to, first));
    return (args, rows) ->
        fromMicros.apply(new Column[] {toMicros.apply(new Column[] {args[0]}, rows)}, rows);
  }

  private Kernel rowWise(Conversion conversion) {
    boolean lenient = call.function() == Function.TRY_CAST;
    return new RowWise(
        call,
        (row, out) -> {
          if (conversion.apply(row, out)) {
            return;
          }
          if (!lenient) {
            throw row.badCast(0);
          }
          out.setNull();
        });
  }

  private Kernel toBlob() {
    TextWriter bytes = new TextWriter();
    return rowWise(
        (row, out) -> {
          Text text = row.text(0);
          bytes.clear();
          boolean valid = BlobText.parse(text.bytes(), text.start(), text.size(), bytes);
          if (valid) {
            out.beginText().append(bytes.bytes(), 0, bytes.size());
            out.endText();
          }
          return valid;
        });
  }

  private Kernel parse() {
    TextParser parser = new TextParser(to);
    boolean objects = !Failures.hidesObjections(call);
    boolean unrounded = Exprs.isUnrounded(call);
    parser.dropFinerDigits();
    if (Exprs.isAsWritten(call) || to.equals(Type.TIMESTAMP) || to.equals(Type.TIME)) {
      parser.dropOffsets();
    }
    Int128 noNumber = new Int128().set(BigInteger.TEN.pow(Type.MAX_PRECISION));
    return rowWise(
        (row, out) -> {
          Text text = row.text(0);
          boolean valid = parser.parse(text.bytes(), text.start(), text.size());
          if (!valid && parser.objection() == null && to.kind() == Kind.DATE) {
            valid = parser.parseLeadingDate(text.bytes(), text.start(), text.size());
          }
          if (!valid && objects && parser.objection() != null) {
            // The text is a time, so a null from TRY_CAST would hide a value.
            throw new JobException(
                ErrorCode.NOT_SUPPORTED,
                "Cannot cast %s to %s: %s.".formatted(row.show(0), to, parser.objection()));
          }
          if (valid && unrounded && !parser.exact()) {
            out.set(noNumber);
          } else if (valid) {
            out.set(parser.high(), parser.low());
          }
          return valid;
        });
  }

  private Kernel rescale() {
    int shift = to.scale() - from.scale();
    Kernel careful =
        rowWise(
            (row, out) -> {
              Int128 value = row.exact(0);
              Rounding.dropDigits(value, Math.max(-shift, 0), Function.ROUND);
              boolean fits = value.scaleUp(Math.max(shift, 0)) && value.fits(to, bounds);
              if (fits) {
                out.set(value);
              }
              return fits;
            });
    if (shift == 0) {
      boolean widens = bounds.contains(Bounds.of(from));
      return (args, rows) ->
          args[0] instanceof LongColumn column
                  && (widens || bounds.containsAll(column.values(), rows))
              ? column
              : careful.apply(args, rows);
    }
    if (shift < 0) {
      return Rounding.inBatches(-shift, Function.ROUND, bounds, careful);
    }
    return shift > Type.MAX_LONG_PRECISION
        ? careful
        : multiplied(Int128.powerOfTen(shift), careful);
  }

  private Kernel multiplied(long factor, Kernel careful) {
    long limit = bounds.max() / factor;
    Bounds safe = new Bounds(-limit, limit);
    return (args, rows) -> {
      if (!(args[0] instanceof LongColumn(var values, var nulls))
          || !safe.containsAll(values, rows)) {
        return careful.apply(args, rows);
      }
      long[] out = result.values(rows);
      for (int row = 0; row < rows; row++) {
        out[row] = values[row] * factor;
      }
      return new LongColumn(out, nulls);
    };
  }

  private static long timestampToDate(long micros) {
    return Civil.isInfinite(Kind.TIMESTAMP, micros)
        ? Long.signum(micros) * Civil.infinity(Kind.DATE)
        : Civil.dateOf(micros);
  }

  private static boolean dateToTimestamp(Row row, Result out) {
    if (Civil.isInfinite(Kind.DATE, row.number(0))) {
      out.set(Long.signum(row.number(0)) * Civil.infinity(Kind.TIMESTAMP));
      return true;
    }
    out.set(row.number(0) * Civil.MICROS_PER_DAY);
    return Math.abs(row.number(0)) <= Long.MAX_VALUE / Civil.MICROS_PER_DAY;
  }

  private Kernel exactToReal() {
    Int128 whole = new Int128();
    Kernel careful = new RowWise(call, (row, out) -> out.setReal(toReal(row.exact(0), whole)));
    if (to.kind() == Kind.FLOAT) {
      return careful;
    }
    double divisor = RealFunctions.powerOfTen(from.scale());
    Bounds heldExactly = from.scale() == 0 ? bounds : new Bounds(-(1L << 53), 1L << 53);
    return (args, rows) -> {
      if (!(args[0] instanceof LongColumn(var values, var nulls))
          || !heldExactly.containsAll(values, rows)) {
        return careful.apply(args, rows);
      }
      long[] out = result.values(rows);
      for (int row = 0; row < rows; row++) {
        double unscaled = (double) values[row];
        out[row] = Double.doubleToRawLongBits(divisor == 1 ? unscaled : unscaled / divisor);
      }
      return new LongColumn(out, nulls);
    };
  }

  /** As in DuckDB, a value with too many digits has its whole and fractional parts done apart. */
  private double toReal(Int128 value, Int128 whole) {
    double divisor = narrow(RealFunctions.powerOfTen(from.scale()));
    long limit = 1L << (to.kind() == Kind.FLOAT ? 24 : 53);
    if (from.scale() == 0 || (value.fitsLong() && value.low() >= -limit && value.low() <= limit)) {
      return nearest(value) / divisor;
    }
    whole.set(value.high(), value.low()).scaleDown(from.scale());
    double wholePart = nearest(whole);
    whole.scaleUp(from.scale());
    whole.negate();
    value.add(whole);
    return wholePart + narrow(nearest(value) / divisor);
  }

  private double nearest(Int128 value) {
    if (value.fitsLong()) {
      return to.kind() == Kind.FLOAT ? (float) value.low() : (double) value.low();
    }
    return narrow(
        value.high() == -1
            ? -unsigned(~value.low()) - 1
            : unsigned(value.low()) + value.high() * 0x1p64);
  }

  private static double unsigned(long bits) {
    return bits >= 0 ? (double) bits : 2.0 * (double) (bits >>> 1 | (bits & 1));
  }

  private double narrow(double value) {
    return to.kind() == Kind.FLOAT ? (float) value : value;
  }

  private static boolean doubleToFloat(Row row, Result out) {
    out.setReal(row.real(0));
    return Float.isFinite((float) row.real(0)) || !Double.isFinite(row.real(0));
  }

  private Kernel realToExact() {
    Kernel careful = rowWise(realToExactRow());
    // Infinities and values beyond a long saturate, which puts them outside these bounds.
    long limit = to.scale() > 0 ? mostScaled() : 1L << 61;
    Bounds safe =
        new Bounds(
            /* min= */ Math.max(bounds.min(), -limit), /* max= */ Math.min(bounds.max(), limit));
    return (args, rows) -> {
      long[] values = LongResult.longs(args[0]);
      long[] out = result.values(rows);
      for (int row = 0; row < rows; row++) {
        double rounded = scaleAndRound(Reals.value(values[row]));
        out[row] = Double.isNaN(rounded) ? Long.MAX_VALUE : (long) rounded;
      }
      return safe.containsAll(out, rows)
          ? new LongColumn(out, args[0].nulls())
          : careful.apply(args, rows);
    };
  }

  /** Integers round half to even, and decimals away from zero. */
  private double scaleAndRound(double x) {
    double rounded =
        to.kind() == Kind.DECIMAL
            ? RealFunctions.round(x * RealFunctions.powerOfTen(to.scale()))
            : Math.rint(x);
    return from.kind() == Kind.FLOAT ? (float) rounded : rounded;
  }

  /** Beyond this, a product with a power of ten has digits that the value never had. */
  private long mostScaled() {
    return 1L << (from.kind() == Kind.FLOAT ? 22 : 50);
  }

  /** A whole number as it is, and any other as the shortest digits that read back as it. */
  private BigDecimal digitsOf(double x) {
    if (x == Math.rint(x)) {
      return new BigDecimal(x);
    }
    return new BigDecimal(
        from.kind() == Kind.FLOAT ? Float.toString((float) x) : Double.toString(x));
  }

  private Conversion realToExactRow() {
    Int128 value = new Int128();
    return (row, out) -> {
      double rounded = scaleAndRound(row.real(0));
      if (!(Math.abs(rounded) < 0x1.8p126)) {
        return false;
      }
      if (to.scale() > 0 && Math.abs(rounded) > (double) mostScaled()) {
        value.set(digitsOf(row.real(0)).setScale(to.scale(), RoundingMode.HALF_UP).unscaledValue());
      } else if (Math.abs(rounded) < 0x1p63) {
        value.set((long) rounded);
      } else {
        value.set(new BigDecimal(rounded).toBigInteger());
      }
      boolean fits = value.fits(to, bounds);
      if (fits) {
        out.set(value);
      }
      return fits;
    };
  }
}
