package dev.daybreak.sql.scalar;

import dev.daybreak.plan.AggregateFunction;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.Type;
import java.math.BigDecimal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The aggregates with an ORDER BY, which each honours or refuses if it could change the result. */
final class OrderedAggregates {
  private final String name;
  private final List<Ordering> order;
  private final @Nullable Expr filter;
  private final Accumulator group;

  OrderedAggregates(String name, List<Ordering> order, @Nullable Expr filter, Accumulator group) {
    this.name = name;
    this.order = order;
    this.filter = filter;
    this.group = group;
  }

  Expr call(List<Expr> written) {
    Arguments args = new Arguments(name, written);
    // WITHIN GROUP gives the value as its key.
    Arguments withKey =
        new Arguments(name, Nodes.concat(List.of(order.getFirst().value()), written));
    return switch (name) {
      case "string_agg", "group_concat", "listagg" -> join(args);
      case "first", "last", "any_value", "arbitrary" -> end(args);
      case "arg_min", "argmin", "min_by" -> firstAt(AggregateFunction.ARG_MIN, args);
      case "arg_max", "argmax", "max_by" -> firstAt(AggregateFunction.ARG_MAX, args);
      case "mode" -> mode(written.isEmpty() ? withKey : args);
      case "percentile_cont", "percentile_disc", "quantile_cont", "quantile_disc" ->
          quantile(written.size() == 1 ? withKey : args);
      case "quantile", "approx_quantile", "percentile", "approx_percentile", "percentile_approx" ->
          throw new JobException(
              ErrorCode.NOT_SUPPORTED,
              name + " takes no ORDER BY. Leave it out, or use quantile_disc or quantile_cont.");
      default -> Aggregates.call(name, written, filter, group);
    };
  }

  private Expr filtered(Expr value) {
    return filter == null ? value : Build.onlyIf(filter, value);
  }

  private Expr end(Arguments args) {
    args.expect(1, 1);
    Expr rank = group.rank(order);
    boolean last = name.equals("last");
    group.follow(filtered(args.get(0)), last ? Arithmetic.negate(rank) : rank);
    AggregateFunction end = last ? AggregateFunction.ARG_MAX : AggregateFunction.ARG_MIN;
    Expr value = group.aggregate(end, List.of(args.get(0), filtered(rank)));
    // The kernel skips null values, and only any_value should.
    return name.equals("any_value")
        ? value
        : Build.onlyIf(
            group.aggregate(end, List.of(Build.isNotNull(args.get(0)), filtered(rank))), value);
  }

  /** Of the rows whose key is at this end, the first in the order. */
  private Expr firstAt(AggregateFunction end, Arguments args) {
    args.expect(2, 2);
    Expr value = filtered(args.get(0));
    Expr rank = group.rank(order);
    group.follow(value, rank);
    return group.aggregate(
        end,
        List.of(
            value,
            NestedCoercion.sortKey(args.get(1)),
            end == AggregateFunction.ARG_MIN ? rank : Arithmetic.negate(rank)));
  }

  private Expr mode(Arguments args) {
    args.expect(1, 1);
    Expr value = filtered(args.get(0));
    return group.aggregate(
        AggregateFunction.ARG_MAX,
        List.of(
            value, group.countAmong(List.of(value), value), Arithmetic.negate(group.rank(order))));
  }

  private Expr quantile(Arguments args) {
    args.expect(2, 2);
    if (order.size() > 1 || !order.getFirst().value().equals(args.get(0))) {
      throw new JobException(
          ErrorCode.NOT_SUPPORTED, "The ORDER BY of %s must be its value alone.".formatted(name));
    }
    Expr value = filtered(args.get(0));
    boolean descending = order.getFirst().descending();
    BigDecimal fraction = Quantiles.fraction(args);
    if (name.endsWith("disc")) {
      return Quantiles.discrete(value, fraction, descending, group);
    }
    BigDecimal fromBelow = descending ? BigDecimal.ONE.subtract(fraction) : fraction;
    return Aggregates.call("quantile_cont", List.of(value, Literals.exact(fromBelow)), null, group);
  }

  /** Any order but one key with nulls last is first turned into a rank. */
  private Expr join(Arguments args) {
    args.expect(1, 2);
    if (args.size() == 1 && order.size() > 1 && order.getLast().value() instanceof Literal.Text) {
      throw new JobException(
          ErrorCode.SYNTAX_ERROR,
          "A string orders nothing. The separator comes first, as in %s(x, '-' ORDER BY y)."
              .formatted(name));
    }
    List<Expr> parts = Aggregates.textAndSeparator(filtered(args.get(0)), args);
    Ordering key = order.getFirst();
    if (order.size() == 1
        && key.value().equals(args.get(0))
        && key.value().type().equals(Type.VARCHAR)) {
      // Without its key, the call could not be told from one that asks for no order.
      return group.aggregate(
          kernelFor(key),
          group.mayHoldNumberParameters() ? Nodes.concat(parts, parts.subList(0, 1)) : parts);
    }
    return joined(parts, order, group);
  }

  private static AggregateFunction kernelFor(Ordering key) {
    return key.descending() ? AggregateFunction.STRING_AGG_DESC : AggregateFunction.STRING_AGG;
  }

  /** STRING_AGG of a value and a separator, in an order. */
  static Expr joined(List<Expr> parts, List<Ordering> order, Accumulator group) {
    Ordering key = order.getFirst();
    return order.size() > 1 || key.nullsFirst()
        ? group.aggregate(
            AggregateFunction.STRING_AGG, Nodes.concat(parts, List.of(group.rank(order))))
        : group.choose(kernelFor(key), Nodes.concat(parts, List.of(key.value())));
  }
}
