package dev.daybreak.sql.bind.expression;

import com.google.common.collect.Maps;
import dev.daybreak.plan.Call;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Exprs;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.NestedExprs;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.SortKey;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.table.RowPlace;
import dev.daybreak.sql.bind.Context;
import dev.daybreak.sql.scalar.Build;
import dev.daybreak.sql.scalar.Ordering;
import dev.daybreak.sql.tree.Trees;
import dev.daybreak.sql.tree.Windows;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The values that only an operator can give a row. While an expression is bound, each is a call of
 * {@link Function#PER_ROW}. It becomes a column once its rows are known.
 *
 * <p>Invariant: each call is computed by one operator, and no plan holds the call itself. So the
 * optimizer cannot copy it, or move it to other rows.
 */
public final class RowValues {

  /** A call's first argument. Its second tells it from other calls of that kind. */
  enum Kind {
    /** Of all the row's columns. Its one argument says whether the draw has a seed of its own. */
    HASH,
    /** The row's place among those with its hash, from 1. With the hash it names the row. */
    COPY,
    /** The row's place among all rows, from 1. Each key of their order has three arguments. */
    NUMBER,
    /** What a {@linkplain PythonFunctions Python function} gives. */
    PYTHON
  }

  private final Context context;
  private final Map<Call, Symbol> columns = new HashMap<>();

  public RowValues(Context context) {
    this.context = context;
  }

  static Call of(Kind kind, long site, List<Expr> args, Type type) {
    return new Call(
        Function.PER_ROW,
        Nodes.concat(List.of(Literal.of(kind.name()), Build.bigint(site)), args),
        type);
  }

  static Call number(long site, List<Ordering> order) {
    List<Expr> keys = new ArrayList<>();
    order.forEach(
        key ->
            keys.addAll(
                List.of(key.value(), Literal.of(key.descending()), Literal.of(key.nullsFirst()))));
    return of(Kind.NUMBER, site, keys, Type.BIGINT);
  }

  public static boolean areIn(Expr value) {
    return value instanceof Call call
        && (call.function() == Function.PER_ROW || call.args().stream().anyMatch(RowValues::areIn));
  }

  static boolean isDraw(Call call) {
    return call.function() == Function.PER_ROW && kindOf(call) != Kind.PYTHON;
  }

  private static Kind kindOf(Call call) {
    return Kind.valueOf(((Literal.Text) call.args().getFirst()).value());
  }

  static List<Expr> argsOf(Call call) {
    return call.args().subList(2, call.args().size());
  }

  /** Rows, and values in terms of their columns. */
  public record Added(Node rows, List<Expr> values) {}

  /** Adds a column for each such call in the values. */
  public Added addTo(Node rows, List<Expr> values) {
    Set<Call> calls = new LinkedHashSet<>();
    values.forEach(value -> collectInnermost(value, calls));
    if (calls.isEmpty()) {
      return new Added(rows, values);
    }
    if (!Trees.freeSymbols(rows).isEmpty() || !rows.outputs().containsAll(Exprs.symbols(values))) {
      throw unsupported("in a correlated subquery or a lateral view");
    }
    // A call with a negative site is the same wherever its arguments are, so other rows may make it
    // anew.
    calls.stream()
        .filter(
            call ->
                ((Literal.Exact) call.args().get(1)).value().signum() < 0
                    && isElsewhere(call, rows))
        .forEach(columns::remove);
    if (calls.stream().anyMatch(call -> isElsewhere(call, rows))) {
      throw unsupported("in this place");
    }
    calls.removeIf(columns::containsKey);
    Node more = numbered(identified(rows, calls), rows.outputs(), calls);
    List<Call> python = ofKind(Kind.PYTHON, calls);
    if (!python.isEmpty()) {
      more = new PythonFunctions(context).addTo(more, python);
      int first = more.outputs().size() - python.size();
      for (int i = 0; i < python.size(); i++) {
        columns.put(python.get(i), more.outputs().get(first + i));
      }
    }
    Map<Call, Symbol> here = Maps.filterValues(columns, Set.copyOf(more.outputs())::contains);
    return addTo(more, values.stream().map(value -> Trees.replace(value, here)).toList());
  }

  /** Adds a column for each Python call in a join's conditions that reads only this side. */
  public Added addToSide(Node side, List<Expr> conditions) {
    Set<Call> calls = new LinkedHashSet<>();
    conditions.forEach(value -> collectInnermost(value, calls));
    List<Expr> own =
        ofKind(Kind.PYTHON, calls).stream()
            .filter(
                call ->
                    !Exprs.symbols(call).isEmpty()
                        && side.outputs().containsAll(Exprs.symbols(call)))
            .map(Expr.class::cast)
            .toList();
    if (own.isEmpty()) {
      return new Added(side, conditions);
    }
    Added added = addTo(side, own);
    return addToSide(
        added.rows,
        conditions.stream()
            .map(
                value ->
                    Trees.replace(
                        value, Maps.toMap(own, call -> added.values.get(own.indexOf(call)))))
            .toList());
  }

  private boolean isElsewhere(Call call, Node rows) {
    return columns.get(call) instanceof Symbol column && !rows.outputs().contains(column);
  }

  /** Adds the calls that were bound with no {@code Relation}, such as those of VALUES. */
  public Node addRest(Node root) {
    return Nodes.rewrite(
        root,
        node -> {
          if (node instanceof Node.Recursion loop
              && Nodes.find(loop.next(), Node.Foreign.class).stream()
                  .anyMatch(calls -> reads(calls, loop))) {
            throw unsupported("in a recursive query");
          }
          if (Trees.exprs(node).stream().noneMatch(RowValues::areIn)) {
            return node;
          }
          if (!(node instanceof Node.Project(var input, var outputs, var values))) {
            throw unsupported("in the condition of an outer, semi or anti join");
          }
          Added added = addTo(input, values);
          return new Node.Project(added.rows, outputs, added.values);
        });
  }

  private static boolean reads(Node tree, Node.Recursion loop) {
    return Nodes.find(tree, Node.Shared.class).stream().anyMatch(use -> use.id() == loop.id());
  }

  private static void collectInnermost(Expr value, Set<Call> found) {
    if (value instanceof Call call) {
      if (call.function() == Function.PER_ROW && call.args().stream().noneMatch(RowValues::areIn)) {
        found.add(call);
      }
      call.args().forEach(arg -> collectInnermost(arg, found));
    }
  }

  private static List<Call> ofKind(Kind kind, Set<Call> calls) {
    return calls.stream().filter(call -> kindOf(call) == kind).toList();
  }

  /**
   * A row is known by all its columns, and not just by those that the query goes on to use. So two
   * statements over the same rows draw alike, as the halves of a split must.
   */
  private Node identified(Node rows, Set<Call> calls) {
    if (ofKind(Kind.HASH, calls).isEmpty()) {
      return rows;
    }
    // A second sample with the same seed must not draw as the first did.
    long earlier = context.naming.drawsIn(rows);
    boolean seeded =
        ofKind(Kind.HASH, calls).stream().anyMatch(call -> argsOf(call).contains(Exprs.TRUE));
    List<Expr> all = seeded ? context.naming.of(rows) : List.copyOf(rows.outputs());
    Expr bytes =
        all.isEmpty()
            ? Literal.of("")
            : Call.of(
                Function.REINTERPRET,
                Type.BINARY,
                NestedExprs.struct(Collections.nCopies(all.size(), ""), all));
    Symbol hash = context.ids.symbol(seeded ? RowPlace.HASH_NAME : RowPlace.ANY_NAME, Type.BIGINT);
    Symbol copy = context.ids.symbol("copy", Type.BIGINT);
    ofKind(Kind.HASH, calls).forEach(call -> columns.put(call, hash));
    Node hashed =
        Nodes.extend(rows, Map.of(hash, RandomFunctions.hash(Build.bigint(earlier), bytes)));
    boolean single = rows instanceof Node.Values values && values.rows().size() <= 1;
    Node counted =
        single
            ? Nodes.extend(hashed, Map.of(copy, Build.bigint(1)))
            : Windows.numberRows(hashed, List.of(hash), List.of(), context);
    ofKind(Kind.COPY, calls).forEach(call -> columns.put(call, counted.outputs().getLast()));
    return counted;
  }

  /** Whether it tells equal rows apart for a draw. */
  static boolean namesCopies(Node node) {
    return node instanceof Node.Window window
        && window.partition().stream().anyMatch(key -> key.name().startsWith(RowPlace.HASH_NAME));
  }

  private Node numbered(Node input, List<Symbol> own, Set<Call> calls) {
    Node rows = input;
    for (Call call : ofKind(Kind.NUMBER, calls)) {
      List<Expr> keys = argsOf(call);
      Map<Symbol, SortKey> order = new LinkedHashMap<>();
      for (int i = 0; i < keys.size(); i += 3) {
        if (keys.get(i) instanceof Symbol key) {
          order.putIfAbsent(
              key,
              new SortKey(
                  key, keys.get(i + 1).equals(Exprs.TRUE), keys.get(i + 2).equals(Exprs.TRUE)));
        }
      }
      own.forEach(column -> order.putIfAbsent(column, SortKey.ascending(column)));
      rows =
          Windows.numberRows(
              rows,
              List.of(),
              List.copyOf(order.values()),
              context.ids.symbol(RowPlace.ID_NAME, Type.BIGINT));
      columns.put(call, rows.outputs().getLast());
    }
    return rows;
  }

  static JobException unsupported(String where) {
    return new JobException(
        ErrorCode.NOT_SUPPORTED,
        "A random value or a Python function %s is not supported. Make it a column first."
            .formatted(where));
  }
}
