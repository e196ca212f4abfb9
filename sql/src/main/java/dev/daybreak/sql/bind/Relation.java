package dev.daybreak.sql.bind;

import dev.daybreak.plan.Call;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Exprs;
import dev.daybreak.plan.Failures;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.JoinKind;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.SortKey;
import dev.daybreak.plan.Symbol;
import dev.daybreak.sql.scalar.Ordering;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * A tree that is being built upwards. A subquery is joined in when an expression first needs it.
 */
final class Relation {
  private final Context context;
  private OuterRows rows;

  /** A subquery that is computed only for the rows that meet some conditions. */
  private record Guarded(List<Symbol> results, List<Expr> reach) {}

  /** The columns that stand for each one's results. */
  private final Map<Guarded, List<Symbol>> guarded = new HashMap<>();

  /** The results of the subqueries that every row reaches, and which so need no guarded copy. */
  private final Set<Symbol> unguarded = new HashSet<>();

  Relation(Context context, Node node) {
    this.context = context;
    this.rows = new OuterRows(context, node);
  }

  Node node() {
    return rows.node();
  }

  /** Goes on from an operator over {@link #node}. */
  void set(Node above) {
    rows = new OuterRows(context, above);
    guarded.clear();
    unguarded.clear();
  }

  /** Makes the values columns, and gives their symbols. */
  List<Symbol> compute(List<? extends Expr> wanted) {
    List<Expr> values = withSubqueries(wanted);
    Set<Symbol> present = new HashSet<>(node().outputs());
    Map<Expr, Symbol> symbols = new HashMap<>();
    Map<Symbol, Expr> added = new LinkedHashMap<>();
    List<Symbol> result = new ArrayList<>();
    for (Expr value : values) {
      if (value instanceof Symbol symbol && present.contains(symbol)) {
        result.add(symbol);
      } else {
        result.add(symbols.computeIfAbsent(value, context::symbolLike));
        added.put(result.getLast(), value);
      }
    }
    rows.widen(Nodes.extend(node(), added));
    return result;
  }

  /**
   * Makes the keys columns. A column that repeats an earlier key decides nothing, and is left out.
   */
  List<SortKey> computeOrder(List<Ordering> order) {
    List<Symbol> symbols = compute(order.stream().map(Ordering::value).toList());
    return IntStream.range(0, order.size())
        .filter(i -> symbols.indexOf(symbols.get(i)) == i)
        .mapToObj(
            i -> new SortKey(symbols.get(i), order.get(i).descending(), order.get(i).nullsFirst()))
        .toList();
  }

  /** As {@link #filter}, for the rows of a FROM. */
  void where(Expr condition) {
    set(context.laterals.narrowed(node(), condition));
    if (!condition.equals(Exprs.TRUE)) {
      filter(condition);
    }
  }

  /**
   * Keeps the rows for which the condition is true. Conjuncts without subqueries go first, unless
   * one before them may guard them against an error.
   */
  void filter(Expr condition) {
    Subqueries subqueries = context.subqueries;
    List<Expr> first = new ArrayList<>();
    List<Expr> later = new ArrayList<>();
    for (Expr conjunct : subqueries.conjuncts(condition)) {
      boolean waits =
          Exprs.symbols(conjunct).stream().anyMatch(subqueries::isResult)
              || (!later.isEmpty() && Failures.mayReject(conjunct));
      (waits ? later : first).add(conjunct);
    }
    set(Nodes.filter(node(), first));
    rows.await(later.stream().filter(each -> Links.isKey(each, node())).toList());
    for (Expr conjunct : later) {
      boolean negated = conjunct instanceof Call call && call.function() == Function.NOT;
      Expr search = negated ? ((Call) conjunct).args().getFirst() : conjunct;
      Node tested = subqueries.testedRows(search);
      if (negated) {
        // After the search, their guard would repeat it, at each level of a nest.
        joinSubqueries(subqueries.guardedTotals(search));
      }
      if (tested != null && !Trees.freeSymbols(tested).isEmpty()) {
        rows.narrow(joined(negated ? JoinKind.ANTI : JoinKind.SEMI, tested, List.of()), conjunct);
      } else {
        List<Expr> test = withSubqueries(List.of(conjunct));
        rows.narrow(Nodes.filter(node(), test), conjunct);
      }
    }
  }

  /** Joins rows that may depend on the current row. */
  void join(JoinKind kind, Node other, List<Expr> conditions) {
    rows.narrow(joined(kind, other, conditions), Exprs.TRUE);
  }

  private Node joined(JoinKind kind, Node other, List<Expr> conditions) {
    joinSubqueries(List.copyOf(Trees.freeSymbols(other)));
    return new Decorrelator(context, rows, List.of()).join(kind, other, conditions);
  }

  void joinSubqueries(List<? extends Expr> values) {
    for (Symbol symbol : Exprs.symbols(values)) {
      Node row = context.subqueries.rowOf(symbol);
      if (row != null && !node().outputs().contains(symbol)) {
        joinOneRow(row, List.of());
      }
    }
  }

  private void joinOneRow(Node row, List<Expr> reach) {
    joinSubqueries(Nodes.concat(reach, Trees.freeSymbols(row)));
    rows.widen(new Decorrelator(context, rows, reach).joinOneRow(row));
  }

  /** Joins the values' subqueries in, and gives the values in terms of the tree's columns. */
  List<Expr> withSubqueries(List<? extends Expr> values) {
    List<Expr> replaced =
        values.stream()
            .map(
                value ->
                    Exprs.symbols(value).stream().anyMatch(this::needsGuards)
                        ? Branches.replace(
                            value, context.subqueries::isInWithTotals, this::whereReached)
                        : value)
            .toList();
    joinSubqueries(replaced);
    return replaced;
  }

  /**
   * The same for the conditions of a join, of which this is one side. Only these results are joined
   * in, and only what reads this side alone guards them.
   */
  List<Expr> withOwnSubqueries(List<Expr> conditions, List<Symbol> results) {
    if (results.stream().noneMatch(this::needsGuards)) {
      joinSubqueries(results);
      return conditions;
    }
    List<Symbol> own = Nodes.concat(node().outputs(), results);
    UnaryOperator<List<Expr>> guards =
        reach ->
            reach.stream()
                .filter(each -> own.containsAll(context.subqueries.inputsOf(each)))
                .map(each -> context.subqueries.withCopies(each, own))
                .toList();
    Expr replaced =
        Branches.replace(
            Exprs.connect(Function.AND, conditions),
            context.subqueries::isInWithTotals,
            (symbol, reach) ->
                results.contains(symbol) ? whereReached(symbol, guards.apply(reach)) : symbol);
    joinSubqueries(Exprs.symbols(replaced).stream().filter(results::contains).toList());
    return Exprs.operands(Function.AND, replaced);
  }

  /** Whether it is the result of a subquery that is yet to be joined, and may fail for a row. */
  private boolean needsGuards(Symbol symbol) {
    return !node().outputs().contains(symbol) && context.subqueries.mayFail(symbol);
  }

  /** A column that equals the symbol in the rows that meet the conditions. */
  private Expr whereReached(Symbol symbol, List<Expr> conditions) {
    if (!needsGuards(symbol) || unguarded.contains(symbol)) {
      return symbol;
    }
    Node row = Objects.requireNonNull(context.subqueries.rowOf(symbol));
    if (conditions.isEmpty()) {
      unguarded.addAll(row.outputs());
      return symbol;
    }
    List<Expr> reach = conditions.stream().map(context.subqueries::lenient).toList();
    List<Symbol> columns =
        guarded.computeIfAbsent(
            new Guarded(row.outputs(), reach),
            _ -> {
              Node copy = Trees.copy(row, context);
              joinOneRow(copy, reach);
              return copy.outputs();
            });
    return columns.get(row.outputs().indexOf(symbol));
  }
}
