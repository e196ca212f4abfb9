package dev.daybreak.sql.scalar.spark;

import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Lambdas;
import dev.daybreak.plan.NestedExprs;
import dev.daybreak.plan.Type;
import dev.daybreak.sql.scalar.Arguments;
import dev.daybreak.sql.scalar.Build;
import java.util.List;
import java.util.Set;

/**
 * The aggregates that rank or tell apart a group's values, over a frame that moves. Each is
 * computed from the array of its frame's values.
 */
public final class FrameAggregates {
  public static final Set<String> NAMES =
      Set.of(
          "percentile", "percentile_approx", "approx_percentile", "mode", "approx_count_distinct");

  private FrameAggregates() {}

  /** Calls one of {@link #NAMES}, with that array in place of its first argument. */
  public static Expr call(SparkDialect session, String name, List<Expr> args) {
    String signature =
        switch (name) {
          case "mode" -> "array boolean?";
          case "approx_count_distinct" -> "array double?";
          case "percentile" -> "array any";
          default -> "array any integer?";
        };
    SparkCall c = Signature.of(signature).bind(session, new Arguments(name, args));
    return switch (name) {
      case "approx_count_distinct" ->
          SparkAggregates.estimateDistinct(c, mark -> NestedExprs.transform(c.get(0), mark::apply));
      case "mode" -> Lambdas.let(c.get(0), values -> mode(c, values));
      default -> percentiles(c);
    };
  }

  /** The least of the commonest values. */
  private static Expr mode(SparkCall c, Expr values) {
    Expr byOthers =
        NestedExprs.transform(
            c.call("array_distinct", values),
            value ->
                SparkCall.packed(
                    List.of(NestedExprs.length(c.call("array_remove", values, value)), value)));
    return NestedExprs.field(c.call("array_min", byOthers), 1);
  }

  private static Expr percentiles(SparkCall c) {
    boolean picks = c.name().contains("approx");
    Type type = c.type(0).element();
    if (!SparkTypes.isNumber(type) && !(picks && (type.moment() || type.interval()))) {
      throw c.unsupported("for %s over this frame".formatted(SparkTypes.name(type)));
    }
    return Lambdas.let(
        c.call("sort_array", picks ? c.get(0) : c.to(Type.array(Type.DOUBLE), c.get(0))),
        sorted ->
            Build.onlyIf(
                c.call(">", NestedExprs.length(sorted), SparkCall.ZERO),
                SparkAggregates.forFractions(
                    c,
                    c.get(1),
                    fraction ->
                        picks
                            ? picked(c, sorted, fraction)
                            : SparkAggregates.between(
                                c,
                                NestedExprs.length(sorted),
                                fraction,
                                place ->
                                    NestedExprs.element(
                                        sorted, place.apply(NestedExprs.length(sorted)))))));
  }

  private static Expr picked(SparkCall c, Expr sorted, Expr fraction) {
    Expr place = c.call("ceil", c.call("*", NestedExprs.length(sorted), fraction));
    Expr value =
        NestedExprs.element(
            sorted, c.call("greatest", c.call("-", place, SparkCall.ONE), SparkCall.ZERO));
    return !value.type().floating()
        ? value
        : Build.unless(
            c.call("isnan", NestedExprs.element(sorted, Build.bigint(-1))),
            c.name() + " of NaN is not supported over a frame that moves. Use nanvl.",
            value);
  }
}
