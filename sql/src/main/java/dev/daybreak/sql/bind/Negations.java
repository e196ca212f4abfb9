package dev.daybreak.sql.bind;

import com.google.common.collect.Sets;
import dev.daybreak.plan.AggregateCall;
import dev.daybreak.plan.AggregateFunction;
import dev.daybreak.plan.Call;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Exprs;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.Type;
import dev.daybreak.sql.scalar.Build;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntPredicate;

/**
 * Spark plans {@code x IN (subquery)} as a join, which says false where the standard says null. Its
 * optimizer first brings any NOT to the test, also from an outer query, and NOT IN says false for
 * that row too. So such a flag has a negation of its own, which travels beside it as a hidden
 * column, and is pruned if nothing negates the flag.
 */
final class Negations {
  private final Context context;
  private final Map<Expr, Expr> known = new HashMap<>();

  /** Each IN and NOT IN itself, with the other. */
  private final Map<Expr, Expr> tests = new HashMap<>();

  /** The columns below which Spark moves no filter, though the plan does not show why. */
  private final Set<Symbol> closed = new HashSet<>();

  private boolean anySealed;

  Negations(Context context) {
    this.context = context;
  }

  void put(Expr flag, Expr negation) {
    known.put(flag, negation);
    known.put(negation, flag);
  }

  void putTest(Expr test, Expr negation) {
    put(test, negation);
    tests.put(test, negation);
    tests.put(negation, test);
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
        ? connect(opposite(call), call.args().stream().map(this::not).toList())
        : Build.not(condition);
  }

  private static Function opposite(Call connective) {
    return connective.function() == Function.AND ? Function.OR : Function.AND;
  }

  private Expr connect(Function connective, List<Expr> operands) {
    return Exprs.connect(connective, connective == Function.OR ? alternatives(operands) : operands);
  }

  /**
   * The operands of an OR. Spark sees that {@code flag OR NOT flag} is true, if that is how it
   * begins, also with a condition that both have.
   */
  List<Expr> alternatives(List<Expr> operands) {
    if (tests.isEmpty() || operands.size() < 2) {
      return operands;
    }
    List<Expr> first = conjuncts(operands.get(0));
    Set<Expr> second = Set.copyOf(conjuncts(operands.get(1)));
    List<Expr> differing = List.copyOf(Sets.symmetricDifference(Set.copyOf(first), second));
    if (differing.size() != 2
        || first.size() != second.size()
        || differing.stream().anyMatch(each -> !each.type().equals(Type.BOOLEAN))
        || differing.stream().noneMatch(each -> differing.contains(not(each)))) {
      return operands;
    }
    List<Expr> both =
        first.stream()
            .map(
                each ->
                    second.contains(each) ? each : Build.onlyIf(Build.isNotNull(each), Exprs.TRUE))
            .toList();
    return Nodes.concat(
        List.of(Exprs.connect(Function.AND, both), Exprs.FALSE),
        operands.subList(2, operands.size()));
  }

  /** A NOT IN is one, though it is planned as several. */
  private List<Expr> conjuncts(Expr condition) {
    return tests.containsKey(condition)
        ? List.of(condition)
        : Exprs.operands(Function.AND, condition);
  }

  /**
   * The expression with each NOT moved inwards.
   *
   * @param intoTests whether one that reaches an IN makes it a NOT IN
   */
  Expr inwards(Expr expr, boolean intoTests) {
    return inwards(expr, false, intoTests);
  }

  private Expr inwards(Expr expr, boolean negated, boolean intoTests) {
    if (tests.get(expr) instanceof Expr other) {
      return !negated ? expr : intoTests ? other : Build.not(expr);
    }
    if (!(expr instanceof Call call)) {
      return negated ? Build.not(expr) : expr;
    }
    List<Expr> args = call.args();
    if (call.function() == Function.NOT) {
      return inwards(args.getFirst(), !negated, intoTests);
    }
    if (isConnective(call)) {
      return connect(
          negated ? opposite(call) : call.function(),
          args.stream().map(arg -> inwards(arg, negated, intoTests)).toList());
    }
    int truth = Math.max(args.indexOf(Exprs.TRUE), args.indexOf(Exprs.FALSE));
    if (truth >= 0
        && (call.function() == Function.EQUAL || call.function() == Function.NOT_EQUAL)) {
      boolean negates = args.get(truth).equals(Exprs.TRUE) != (call.function() == Function.EQUAL);
      return inwards(args.get(1 - truth), negated != negates, intoTests);
    }
    var rest =
        new Call(
            call.function(),
            args.stream().map(arg -> inwards(arg, false, intoTests)).toList(),
            call.type());
    return negated ? Build.not(rest) : rest;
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
   * @param sealed whether a value comes of an aggregate, or passes a window or a LIMIT, below which
   *     Spark moves no NOT
   */
  List<Symbol> computeFor(
      List<Expr> values, List<Symbol> columns, Node source, Relation rows, IntPredicate sealed) {
    for (int i = 0; i < values.size(); i++) {
      if (!context.spark || sealed.test(i)) {
        anySealed |= hasOwn(values.get(i));
        if (hasOwn(values.get(i)) && !Exprs.within(values.get(i), source)) {
          closed.add(columns.get(i));
        }
        forget(columns.get(i));
      } else if (hasOwn(values.get(i))) {
        List<Symbol> negation = rows.compute(List.of(not(values.get(i))));
        context.subqueries.settle(negation);
        if (Exprs.within(values.get(i), source)) {
          put(columns.get(i), negation.getFirst());
        } else {
          putTest(columns.get(i), negation.getFirst());
        }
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
                anySealed = true;
                inGroup.putIfAbsent(negation, Build.not(key));
              }
            });
  }

  /** Spark's INTERSECT and EXCEPT without ALL are joins, of which it filters only the left side. */
  void afterComparing(Node right, boolean all) {
    anySealed |= !tests.isEmpty();
    if (!all) {
      closed.addAll(right.outputs());
    }
  }

  /** Whether {@link NegatedFilters} may have anything to do. */
  boolean anySealed() {
    return anySealed;
  }

  boolean isOfTest(Symbol column) {
    return Exprs.symbols(tests.keySet()).contains(column);
  }

  boolean isClosed(Symbol column) {
    return closed.contains(column);
  }

  /** For a column that goes on without its negation. */
  void forget(Expr flag) {
    known.remove(flag);
  }
}
