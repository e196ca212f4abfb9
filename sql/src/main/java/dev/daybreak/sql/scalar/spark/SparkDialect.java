package dev.daybreak.sql.scalar.spark;

import dev.daybreak.plan.Call;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.Lambdas;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.NestedExprs;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.Type;
import dev.daybreak.sql.scalar.Accumulator;
import dev.daybreak.sql.scalar.Arguments;
import dev.daybreak.sql.scalar.Build;
import dev.daybreak.sql.scalar.Coercion;
import dev.daybreak.sql.scalar.Dialect;
import dev.daybreak.sql.scalar.Intervals;
import dev.daybreak.sql.scalar.Nested;
import dev.daybreak.sql.scalar.Ordering;
import dev.daybreak.sql.scalar.TimeZones;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Spark 4's meanings, under a session's settings.
 *
 * <p>Invariant: nothing falls back to DuckDB's meaning. Every function here is compared with
 * Spark's recorded answers.
 *
 * @param ansi whether a bad value fails the job, where it would otherwise give null or wrap round
 * @param lastKeyWins whether a map takes the last value of a repeated key, where it would fail
 * @param legacyToday under timeParserPolicy=LEGACY, the day by which a short year gets its century
 */
public record SparkDialect(
    boolean ansi,
    ZoneId zone,
    boolean lastKeyWins,
    @Nullable LocalDate legacyToday,
    JsonFieldOrder jsonOrder)
    implements Dialect {
  /** The function that casts a value to another's type, as SET VAR does. */
  public static final String ASSIGN = "cast for a variable";

  /** The aggregate that DataFrames have, and Spark's SQL lacks. */
  public static final String PRODUCT = "product of a group";

  /** The function that adds words such as '1 day 24 hours' to a timestamp. */
  public static final String ADD_WORDS = "add words";

  public SparkDialect(boolean ansi, ZoneId zone) {
    this(ansi, zone, false);
  }

  public SparkDialect(boolean ansi, ZoneId zone, boolean lastKeyWins) {
    this(ansi, zone, lastKeyWins, null, JsonFieldOrder.NONE);
  }

  public SparkDialect withAnsi(boolean other) {
    return new SparkDialect(other, zone, lastKeyWins, legacyToday, jsonOrder);
  }

  boolean hasLegacyTimes() {
    return legacyToday != null;
  }

  boolean isUtc() {
    return zone.normalized().equals(ZoneOffset.UTC);
  }

  @Override
  public Set<String> functions() {
    return SparkFunctions.names();
  }

  @Override
  public Expr call(String name, List<Expr> args) {
    return SparkFunctions.call(this, name, args);
  }

  Expr call(String name, Expr... args) {
    return call(name, List.of(args));
  }

  @Override
  public List<Type> parameters(String name, List<Expr> args, int position) {
    return HigherOrderFunctions.parameters(new Arguments(name, args), position);
  }

  @Override
  public Expr field(Expr value, String name) {
    return switch (value.type().kind()) {
      case MAP -> call("element_at", value, Literal.of(name));
      case ARRAY -> NestedExprs.transform(value, struct -> Nested.field(struct, name));
      default ->
          VariantFunctions.isOne(value.type())
              ? VariantFunctions.part(value, Literal.of(name), this)
              : Nested.field(value, name);
    };
  }

  @Override
  public Expr sortKey(Expr value) {
    return value;
  }

  @Override
  public Type named(String name) {
    return SparkTypes.named(name);
  }

  @Override
  public Expr cast(Function function, Expr value, Type type) {
    Expr cast =
        (function == Function.TRY_CAST ? new SparkCasts(SparkCasts.Mode.TRY, this) : casts())
            .cast(value, type);
    // A literal has rules of its own, which its cast does not share.
    return cast instanceof Literal.Exact || cast instanceof Literal.Text
        ? Build.coalesce(cast, cast)
        : cast;
  }

  /** A cast that the query did not write. */
  Expr to(Type type, Expr value) {
    return casts().cast(value, type);
  }

  private SparkCasts casts() {
    return new SparkCasts(ansi ? SparkCasts.Mode.ANSI : SparkCasts.Mode.LEGACY, this);
  }

  @Override
  public List<Expr> unify(List<Expr> values) {
    Type type =
        values.stream()
            .map(SparkTypes::of)
            .reduce(Type.UNTYPED, (a, b) -> SparkTypes.wider(a, b, ansi));
    return values.stream().map(value -> to(type, value)).toList();
  }

  /**
   * The second side of a UNION, cast to the type in which it meets the first. Unlike elsewhere, the
   * fields of structs may have other names there, as long as no type is widened.
   */
  public Expr unitedWith(Expr first, Expr second) {
    Type type = SparkTypes.of(first);
    return type.nested() && SparkTypes.namedAs(type, second.type()).equals(type)
        ? to(type, second)
        : unify(List.of(first, second)).getLast();
  }

  @Override
  public Expr choose(List<Expr> conditions, List<Expr> results) {
    if (results.stream().anyMatch(Intervals::hasMonths)) {
      return Intervals.withMonths(
          choose(conditions, results.stream().map(Intervals::withoutMonths).toList()),
          choose(conditions, results.stream().map(Intervals::monthsOf).toList()));
    }
    List<Expr> values = unify(results);
    List<Expr> args = new ArrayList<>();
    for (int i = 0; i < conditions.size(); i++) {
      args.add(condition(conditions.get(i)));
      args.add(values.get(i));
    }
    args.add(values.getLast());
    return new Call(Function.CASE, args, values.getLast().type());
  }

  @Override
  public Expr in(Expr value, List<Expr> items) {
    return LogicFunctions.in(unify(Nodes.concat(List.of(value), items)));
  }

  @Override
  public Expr condition(Expr value) {
    Type type = SparkTypes.of(value);
    if (!type.equals(Type.BOOLEAN)
        && !type.equals(Type.UNTYPED)
        && !(ansi && type.equals(Type.VARCHAR))) {
      throw SparkTypes.mismatch(type, Type.BOOLEAN);
    }
    return to(Type.BOOLEAN, value);
  }

  @Override
  public Expr number(String text) {
    return Numerals.parse(text);
  }

  @Override
  public Set<String> aggregates() {
    return SparkAggregates.names();
  }

  @Override
  public Expr aggregate(
      String name,
      List<Expr> args,
      List<Ordering> order,
      @Nullable Expr filter,
      Accumulator group) {
    return SparkAggregates.call(this, name, args, new SparkAggregates.Rows(order, filter, group));
  }

  Literal zoneName() {
    return Literal.of(zone.getId());
  }

  /** A timestamp of either kind as the session's clocks show it. */
  Expr local(Expr time) {
    Expr micros = Coercion.to(Type.TIMESTAMP, time);
    return !time.type().zoned() || isUtc()
        ? micros
        : Lambdas.let(micros, utc -> TimeZones.fromUtc(utc, zone.normalized().getId()));
  }

  /** The timestamp of this type at which the session's clocks show a time. */
  Expr fromLocal(Type type, Expr time) {
    return Coercion.to(
        type,
        !type.zoned() || isUtc()
            ? time
            : Lambdas.let(time, local -> TimeZones.toUtc(local, zone.normalized().getId())));
  }
}
