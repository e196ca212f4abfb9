package dev.daybreak.sql.bind;

import dev.daybreak.plan.AggregateCall;
import dev.daybreak.plan.AggregateFunction;
import dev.daybreak.plan.Call;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Exprs;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Symbol;
import dev.daybreak.sql.scalar.Build;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Spark plans {@code x IN (subquery)} as a join, which says false where the standard says null. Its
 * optimizer first brings any NOT to the test, also from an outer query, and NOT IN says false for
 * that row too. So such a flag has a negation of its own, which travels beside it as a hidden
 * column, and is pruned if nothing negates the flag.
 */
final class Negations {
  private final Context context;
  private final Map<Expr, Expr> known = new HashMap<>();

  Negations(Context context) {
    this.context = context;
  }

  void put(Expr flag, Expr negation) {
    known.put(flag, negation);
    known.put(negation, flag);
  }

  /** Whether the negation of this condition is more than a NOT around it. */
  boolean hasOwn(Expr condition) {
    return !known.isEmpty()
        && (known.containsKey(condition)
            || (condition instanceof Call call
                && isConnective(call)
                && call.args().stream().anyMatch(this::hasOwn)));
  }

  Expr not(Expr condition) {
    if (known.get(condition) instanceof Expr own) {
      return own;
    }
    return condition instanceof Call call && hasOwn(call)
        ? Exprs.connect(
            call.function() == Function.AND ? Function.OR : Function.AND,
            call.args().stream().map(this::not).toList())
        : Build.not(condition);
  }

  private static boolean isConnective(Call call) {
    return call.function() == Function.AND || call.function() == Function.OR;
  }

  /** The columns that must go wherever these do. */
  List<Symbol> of(List<? extends Expr> columns) {
    return columns.stream()
        .filter(known::containsKey)
        .map(column -> (Symbol) Objects.requireNonNull(known.get(column)))
        .toList();
  }

  /**
   * Adds the negations of the flags among the values, which the rows have as these columns.
   *
   * @param sealed whether the rows pass a window or a LIMIT, below which Spark moves no NOT
   */
  List<Symbol> computeFor(List<Expr> values, List<Symbol> columns, Relation rows, boolean sealed) {
    for (int i = 0; i < values.size(); i++) {
      if (!context.spark || sealed) {
        forget(columns.get(i));
      } else if (hasOwn(values.get(i))) {
        List<Symbol> negation = rows.compute(List.of(not(values.get(i))));
        context.subqueries.settle(negation);
        put(columns.get(i), negation.getFirst());
      }
    }
    return of(columns);
  }

  /** A distinct row passes a negation if any of its copies does. */
  Node distinct(Node rows, List<Symbol> keys) {
    List<AggregateCall> calls = new ArrayList<>();
    for (Symbol key : keys) {
      if (known.get(key) instanceof Symbol negation) {
        Symbol any = context.symbolLike(negation);
        calls.add(AggregateCall.of(any, AggregateFunction.MAX, List.of(negation), false));
        put(key, any);
      }
    }
    return new Node.Aggregate(rows, keys, calls, false);
  }

  /**
   * A flag that is a key of a grouping has only the plain negation from there on.
   *
   * @param inGroup each key's value in a group, to which this adds the negations'
   */
  void afterGrouping(Map<Expr, Expr> inGroup) {
    new LinkedHashMap<>(inGroup)
        .forEach(
            (flag, key) -> {
              if (known.remove(flag) instanceof Expr negation) {
                inGroup.putIfAbsent(negation, Build.not(key));
              }
            });
  }

  /** For a column that goes on without its negation. */
  void forget(Expr flag) {
    known.remove(flag);
  }
}
