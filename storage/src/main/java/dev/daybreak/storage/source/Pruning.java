package dev.daybreak.storage.source;

import dev.daybreak.engine.expr.Constants;
import dev.daybreak.plan.Call;
import dev.daybreak.plan.DatePart;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Exprs;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.Type;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Decides from bounds alone whether rows pass filters.
 *
 * <p>Invariant: {@code NONE} and {@code ALL} are certain. Whatever is not understood is {@code
 * SOME}.
 */
public final class Pruning {
  /** For how many of the rows a filter is true, in ascending order. */
  public enum Verdict {
    NONE,
    SOME,
    ALL
  }

  /** Gives a column's bounds, in the column's own type. */
  public interface Statistics {
    Bounds of(Symbol column);
  }

  private Pruning() {}

  public static Verdict judge(List<Expr> conjuncts, Statistics statistics) {
    Verdict least = Verdict.ALL;
    for (int i = 0; i < conjuncts.size() && least != Verdict.NONE; i++) {
      Verdict next = judge(conjuncts.get(i), statistics);
      least = next.compareTo(least) < 0 ? next : least;
    }
    return least;
  }

  private static Verdict judge(Expr filter, Statistics statistics) {
    if (!(filter instanceof Call(var function, var args, var _))) {
      return compare(Function.EQUAL, boundsOf(filter, statistics), Literal.of(true));
    }
    return switch (function) {
      case AND -> judge(args, statistics);
      case OR -> most(args.stream().map(arg -> judge(arg, statistics)).toList());
      case IS_NULL -> {
        Bounds bounds = boundsOf(args.getFirst(), statistics);
        yield verdict(!bounds.mayHaveNulls(), !bounds.mayHaveValues());
      }
      case IS_NOT_NULL -> {
        Bounds bounds = boundsOf(args.getFirst(), statistics);
        yield verdict(!bounds.mayHaveValues(), !bounds.mayHaveNulls());
      }
      case IN -> {
        Bounds bounds = boundsOf(args.getFirst(), statistics);
        yield most(args.stream().skip(1).map(arg -> compare(Function.EQUAL, bounds, arg)).toList());
      }
      case EQUAL, NOT_EQUAL, LESS, LESS_EQUAL, GREATER, GREATER_EQUAL ->
          args.getFirst() instanceof Literal
              ? compare(
                  Objects.requireNonNull(Exprs.mirrored(function)),
                  boundsOf(args.getLast(), statistics),
                  args.getFirst())
              : compare(function, boundsOf(args.getFirst(), statistics), args.getLast());
      default -> Verdict.SOME;
    };
  }

  private static Verdict compare(Function comparison, Bounds bounds, Expr other) {
    if (!bounds.mayHaveValues() || other instanceof Literal.Null) {
      return Verdict.NONE;
    }
    if (!(other instanceof Literal value)) {
      return Verdict.SOME;
    }
    int low = bounds.min() == null ? -1 : Constants.compare(bounds.min(), value);
    int high = bounds.max() == null ? 1 : Constants.compare(bounds.max(), value);
    boolean outside = low > 0 || high < 0;
    boolean constant = low == 0 && high == 0;
    Verdict ofValues =
        switch (comparison) {
          case EQUAL -> verdict(outside, constant);
          case NOT_EQUAL -> verdict(constant, outside);
          case LESS -> verdict(low >= 0, high < 0);
          case LESS_EQUAL -> verdict(low > 0, high <= 0);
          case GREATER -> verdict(high <= 0, low > 0);
          case GREATER_EQUAL -> verdict(high < 0, low >= 0);
          default -> Verdict.SOME;
        };
    return ofValues == Verdict.ALL && bounds.mayHaveNulls() ? Verdict.SOME : ofValues;
  }

  private static Bounds boundsOf(Expr expr, Statistics statistics) {
    return switch (expr) {
      case Symbol column -> statistics.of(column);
      case Literal value -> Bounds.of(value);
      case Call(var function, var args, var type) when function == Function.CAST ->
          cast(
              boundsOf(args.getFirst(), statistics),
              args.getFirst().type(),
              type,
              bound -> Call.of(Function.CAST, type, bound));
      case Call call when coarsensTime(call) ->
          coarsened(call, boundsOf(call.args().getLast(), statistics));
      case Call _ -> Bounds.UNKNOWN;
    };
  }

  /** Whether a later moment never gives a smaller result. */
  private static boolean coarsensTime(Call call) {
    return (call.function() == Function.DATE_TRUNC
            || (call.function() == Function.DATE_PART
                && call.args().getFirst().equals(Literal.of(DatePart.YEAR.name()))))
        && call.args().getLast().type().moment();
  }

  private static Bounds coarsened(Call call, Bounds moments) {
    return coarsen(call, moments.min()) instanceof Literal.Exact min
            && coarsen(call, moments.max()) instanceof Literal.Exact max
        ? new Bounds(min, max, moments.mayHaveNulls(), moments.mayHaveValues())
        : Bounds.UNKNOWN;
  }

  private static @Nullable Literal coarsen(Call call, @Nullable Literal moment) {
    return moment == null
        ? null
        : valueOf(Call.of(call.function(), call.type(), call.args().getFirst(), moment));
  }

  /**
   * The bounds of a file's values as a scan gives them. Where it would fail and not round them,
   * they are unknown: rounded ones could rule out the very rows that differ.
   */
  public static Bounds scanned(Bounds bounds, Type from, Type to, boolean inferred) {
    if (inferred && !Widening.keepsValues(from, to)) {
      return new Bounds(null, null, bounds.mayHaveNulls(), bounds.mayHaveValues());
    }
    return cast(bounds, from, to, bound -> Widening.cast(bound, to));
  }

  private static Bounds cast(Bounds bounds, Type from, Type to, UnaryOperator<Expr> cast) {
    if (from.equals(to)) {
      return bounds;
    }
    boolean keepsOrder = (from.exact() && to.exact()) || (from.moment() && to.moment());
    return new Bounds(
        keepsOrder ? cast(bounds.min(), cast) : null,
        keepsOrder ? cast(bounds.max(), cast) : null,
        bounds.mayHaveNulls(),
        bounds.mayHaveValues());
  }

  private static @Nullable Literal cast(@Nullable Literal bound, UnaryOperator<Expr> cast) {
    return bound == null ? null : valueOf(cast.apply(bound));
  }

  private static @Nullable Literal valueOf(Expr constant) {
    try {
      return Constants.evaluate(constant);
    } catch (JobException outOfRange) {
      return null;
    }
  }

  private static Verdict verdict(boolean none, boolean all) {
    return none ? Verdict.NONE : all ? Verdict.ALL : Verdict.SOME;
  }

  private static Verdict most(List<Verdict> verdicts) {
    return verdicts.stream().max(Verdict::compareTo).orElse(Verdict.NONE);
  }
}
