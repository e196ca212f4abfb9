package dev.daybreak.sql.scalar.spark;

import dev.daybreak.engine.spark.LegacyTimes;
import dev.daybreak.engine.text.Civil;
import dev.daybreak.plan.Call;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Exprs;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.IntervalFields;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Lambdas;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.NestedExprs;
import dev.daybreak.plan.Type;
import dev.daybreak.sql.scalar.Arithmetic;
import dev.daybreak.sql.scalar.Build;
import dev.daybreak.sql.scalar.Comparisons;
import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Spark's casts. */
record SparkCasts(Mode mode, SparkDialect session) {
  /** What becomes of a value that does not convert. */
  enum Mode {
    /** It fails the job. */
    ANSI,
    /** It is null. */
    TRY,
    /** It is null, but a number that becomes an integer is cut as in Java. */
    LEGACY
  }

  private static final Literal MICROS = Build.bigint(Civil.MICROS_PER_SECOND);
  private static final Type SECONDS = Type.decimal(19, 6);

  Expr cast(Expr value, Type to) {
    Type from = SparkTypes.of(value);
    if (from.equals(Type.UNTYPED)) {
      return Exprs.typedNull(value, to);
    }
    if (from.equals(to)) {
      return value;
    }
    // The rows that a statement changes keep their nanoseconds, and the kernels take microseconds.
    if (to.nanos()) {
      return Call.of(Function.CAST, to, cast(value, to.inMicros()));
    }
    if (from.nanos()) {
      return cast(SparkTypes.adopt(value), to);
    }
    if (to.nested() && SparkTypes.holds(to, TimeArithmetic.CALENDAR::equals)) {
      throw new JobException(
          ErrorCode.NOT_SUPPORTED,
          "An INTERVAL within another type needs its fields, as in INTERVAL DAY.");
    }
    if (VariantFunctions.isOne(from)) {
      return VariantFunctions.cast(mode != Mode.TRY, value, to, session);
    }
    Expr cast =
        NestedExprs.alike(from, to)
            ? betweenNested(value, to)
            : to.equals(Type.VARCHAR)
                ? print(value)
                : from.equals(Type.VARCHAR)
                    ? parse(value, to)
                    : from.moment() && to.moment()
                        ? betweenTimes(value, to)
                        : from.moment() || to.moment()
                            ? withNumber(value, to)
                            : from.interval() || to.interval()
                                ? withInterval(value, to)
                                : isNumeric(from) && isNumeric(to)
                                    ? betweenNumbers(value, to)
                                    : null;
    if (cast == null) {
      throw new JobException(
          ErrorCode.NOT_SUPPORTED,
          "A cast of %s to %s is not supported."
              .formatted(SparkTypes.name(from), SparkTypes.name(to)));
    }
    return cast;
  }

  /** Fields match by position, at any depth. */
  private Expr betweenNested(Expr value, Type to) {
    session.jsonOrder().requireSame(value.type(), to);
    return NestedExprs.convert(value, to, this::cast);
  }

  private static boolean isNumeric(Type type) {
    return SparkTypes.isNumber(type) || type.equals(Type.BOOLEAN);
  }

  private @Nullable Expr print(Expr value) {
    Type from = value.type();
    if (from.integral()
        || from.equals(Type.BOOLEAN)
        || (from.heldAsDecimal() && from.scale() <= 6 && from.wholeDigits() > 0)) {
      return Call.of(Function.CAST, Type.VARCHAR, value);
    }
    if (from.equals(Type.DATE)) {
      return Lambdas.let(
          value,
          day ->
              Build.ifElse(
                  isPrintedPlainly(day), Call.of(Function.CAST, Type.VARCHAR, day), printed(day)));
    }
    return SparkTypes.holds(
            from,
            type ->
                type.equals(Type.TIME)
                    || VariantFunctions.isOne(type)
                    || (type.interval() && IntervalFields.of(type).isEmpty()))
        ? null
        : printed(value);
  }

  private Expr isPrintedPlainly(Expr day) {
    LocalDate first =
        session.hasLegacyTimes() ? LegacyTimes.FIRST_GREGORIAN : LocalDate.of(1000, 1, 1);
    return Build.and(
        Comparisons.compare(Function.GREATER, day, Literal.of(Type.DATE, first.toEpochDay() - 1)),
        Comparisons.compare(
            Function.LESS, day, Literal.of(Type.DATE, LocalDate.of(10_000, 1, 1).toEpochDay())));
  }

  /** A fourth argument has dates printed by {@link LegacyTimes}. */
  private Expr printed(Expr value) {
    List<Expr> args =
        new ArrayList<>(
            List.of(
                SparkCall.packed(List.of(value)),
                Literal.of(mode != Mode.LEGACY),
                session.zoneName()));
    if (session.hasLegacyTimes() && SparkTypes.holds(value.type(), Type.DATE::equals)) {
      args.add(Literal.of(true));
    }
    return SparkCall.kernel(false, "cast to text", Type.VARCHAR, args.toArray(Expr[]::new));
  }

  /** The bytes of which a value is the cast to STRING, or else that value. */
  static Expr bytesBehind(Expr text) {
    return text instanceof Call(var function, var args, _)
            && function == Function.TRY_SPARK
            && args.getFirst().equals(Literal.of("cast to text"))
            && args.get(1) instanceof Call packed
            && packed.type().child(0).equals(Type.BINARY)
        ? packed.args().getFirst()
        : text;
  }

  private @Nullable Expr parse(Expr text, Type to) {
    // Spark reads these words only from a constant, and most of them from its clock.
    if (to.moment()
        && text instanceof Literal.Text word
        && word.value().strip().equalsIgnoreCase("epoch")) {
      return Literal.of(to, 0);
    }
    if (to.moment()
        && text instanceof Literal.Text word
        && word.value().matches("(?i)\\s*(epoch|now|today|tomorrow|yesterday)\\b.*")) {
      throw new JobException(
          ErrorCode.NOT_SUPPORTED,
          "'%s' is not supported as a time. Use current_date, or write the date."
              .formatted(word.value()));
    }
    if (to.equals(Type.BINARY)) {
      return Call.of(Function.REINTERPRET, to, text);
    }
    if (to.interval()) {
      return to.equals(TimeArithmetic.CALENDAR)
          ? TimeArithmetic.ofWords(session, text)
          : SparkCall.kernel(
              mode != Mode.TRY, "cast from text", to, text, Exprs.FALSE, session.zoneName());
    }
    return isNumeric(to) || to.moment()
        ? checked("cast from text", to, text, Literal.of(mode == Mode.LEGACY), session.zoneName())
        : null;
  }

  private Expr betweenTimes(Expr value, Type to) {
    if (value.type().zoned() == to.zoned()) {
      return plain(value, to);
    }
    return session.fromLocal(to, session.local(value));
  }

  /** An instant is a number of seconds. */
  private @Nullable Expr withNumber(Expr value, Type to) {
    Type from = value.type();
    if (from.zoned() && SparkTypes.isNumber(to)) {
      Expr seconds = Call.of(Function.REINTERPRET, SECONDS, value);
      return to.integral()
          ? plain(Call.of(Function.FLOOR, Type.decimal(19, 0), seconds), to)
          : cast(Arithmetic.divide(Call.of(Function.REINTERPRET, Type.BIGINT, value), MICROS), to);
    }
    if (to.zoned() && SparkTypes.isNumber(from)) {
      Expr micros =
          from.exact()
              ? new SparkCasts(Mode.ANSI, session)
                  .cast(
                      Arithmetic.multiply(
                          cast(value, Type.decimal(Type.MAX_PRECISION, from.scale())), MICROS),
                      Type.BIGINT)
              : microsOf(cast(value, Type.DOUBLE));
      return Call.of(Function.REINTERPRET, to, micros);
    }
    return mode == Mode.LEGACY && from.equals(Type.DATE) && isNumeric(to)
        ? new Literal.Null(to)
        : null;
  }

  /**
   * Without ANSI mode Spark gives its last timestamp for too many seconds, so null is no answer.
   */
  private Expr microsOf(Expr seconds) {
    return mode == Mode.LEGACY
        ? new SparkCasts(Mode.ANSI, session)
            .microsOf(Build.onlyIf(Exprs.test(Function.IS_FINITE, seconds), seconds))
        : checked("cast to whole", Type.BIGINT, Arithmetic.multiply(seconds, MICROS));
  }

  /** An interval is a number of its last field, and only seconds keep a fraction. */
  private @Nullable Expr withInterval(Expr value, Type to) {
    Type from = value.type();
    Optional<IntervalFields> fields = IntervalFields.of(to.interval() ? to : from);
    if (fields.isEmpty()
        || !Stream.of(from, to).allMatch(type -> type.interval() || type.exact())) {
      return null;
    }
    SparkCasts strict = new SparkCasts(mode == Mode.TRY ? mode : Mode.ANSI, session);
    boolean seconds = fields.get().last() == ChronoUnit.SECONDS;
    Literal unit = Build.bigint(IntervalFields.micros(fields.get().last()));
    if (!from.interval()) {
      Expr product =
          Arithmetic.multiply(cast(value, Type.decimal(Type.MAX_PRECISION, from.scale())), unit);
      return Call.of(Function.REINTERPRET, to, strict.plain(product, Type.BIGINT));
    }
    Expr count = Call.of(Function.INTEGER_DIVIDE, Type.BIGINT, TimeArithmetic.micros(value), unit);
    return to.interval()
        ? Call.of(Function.REINTERPRET, to, seconds ? value : Arithmetic.multiply(count, unit))
        : strict.cast(seconds ? Call.of(Function.REINTERPRET, SECONDS, value) : count, to);
  }

  private Expr betweenNumbers(Expr value, Type to) {
    Type from = value.type();
    if (to.integral()
        && from.heldAsDecimal()
        && (mode != Mode.LEGACY || from.wholeDigits() < to.wholeDigits())) {
      return plain(
          from.scale() == 0
              ? value
              : Call.of(
                  Function.TRUNCATE,
                  Type.decimal(Math.max(1, from.wholeDigits()), 0),
                  value,
                  Build.bigint(0)),
          to);
    }
    if (to.integral() && (from.floating() || from.heldAsDecimal())) {
      return mode != Mode.LEGACY
          ? checked("cast to whole", to, value)
          : cast(
              checked(
                  "cast as Java does",
                  from.floating() && !to.equals(Type.BIGINT) ? Type.INTEGER : Type.BIGINT,
                  value),
              to);
    }
    if (to.integral() && from.wholeDigits() > to.wholeDigits() && mode == Mode.LEGACY) {
      return Call.of(Function.WRAPPING_ADD, to, value, Build.bigint(0));
    }
    if (from.floating() && to.heldAsDecimal()) {
      return Lambdas.let(
          value,
          real ->
              Build.onlyIf(
                  Exprs.test(Function.IS_FINITE, real), checked("cast to decimal", to, real)));
    }
    if (from.equals(Type.DOUBLE) && to.equals(Type.FLOAT)) {
      // Arithmetic rounds to its type, and overflows to infinity as Spark's cast does.
      return Call.of(Function.ADD, to, value, Build.real(-0.0));
    }
    // One division rounds correctly only if a double holds the digits.
    return from.heldAsDecimal() && to.floating() && (from.precision() > 15 || to.equals(Type.FLOAT))
        ? SparkCall.kernel(false, "cast to real", to, value)
        : plain(value, to);
  }

  private Expr plain(Expr value, Type to) {
    Call cast = Call.of(Function.CAST, to, value);
    boolean mayFail =
        to.exact()
            && value.type().wholeDigits()
                    + (value.type().scale() > to.scale() || !value.type().integral() ? 1 : 0)
                > to.wholeDigits();
    return mode == Mode.ANSI || !mayFail ? cast : Call.of(Function.TRY_CAST, to, value);
  }

  private Expr checked(String kernel, Type to, Expr... args) {
    return SparkCall.kernel(mode == Mode.ANSI, kernel, to, args);
  }
}
