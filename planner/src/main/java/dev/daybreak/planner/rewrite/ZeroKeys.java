package dev.daybreak.planner.rewrite;

import dev.daybreak.plan.AggregateCall;
import dev.daybreak.plan.AggregateFunction;
import dev.daybreak.plan.Call;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Exprs;
import dev.daybreak.plan.Ids;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.Select;
import dev.daybreak.plan.SortKey;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.WindowCall;
import dev.daybreak.plan.Zeros;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Makes -0.0 and 0.0 one key. Operators hash and sort by bits, so {@code GROUP BY x} becomes {@code
 * GROUP BY one_zero(x)}, and so do the keys of joins, windows and sorts. The values keep their
 * signs, but for the key of a group, which is 0.0.
 *
 * <p>Invariant: it runs before the other rewrites, which may then take equal keys for identical.
 */
public final class ZeroKeys {
  private final Ids ids;

  /** The keys that must be computed below one operator. */
  private final Map<Symbol, Symbol> keyOfColumn = new LinkedHashMap<>();

  private ZeroKeys(Ids ids) {
    this.ids = ids;
  }

  /** The query over a root in which shared queries have been hoisted. */
  public static Select apply(Node hoisted, Select select) {
    Ids ids = new Ids(select.nextId());
    Node root = Nodes.rewrite(hoisted, node -> new ZeroKeys(ids).rewrite(node));
    var keys = new ZeroKeys(ids);
    List<SortKey> order = keys.order(select.order());
    return new Select(keys.addTo(root), select.columns(), select.names(), order, ids.next());
  }

  private Node rewrite(Node node) {
    Node changed =
        switch (node) {
          case Node.Filter n -> new Node.Filter(n.input(), equalities(n.conjuncts()), n.outputs());
          case Node.Project n -> new Node.Project(n.input(), n.outputs(), equalities(n.exprs()));
          case Node.Join n ->
              new Node.Join(
                  n.kind(),
                  n.left(),
                  n.right(),
                  n.keys().stream()
                      .map(k -> new Node.Join.Key(key(k.left()), key(k.right()), k.nullsMatch()))
                      .toList(),
                  equalities(n.residual()),
                  n.outputs());
          case Node.Aggregate n ->
              new Node.Aggregate(
                  n.input(),
                  keys(n.keys()),
                  n.calls().stream().map(this::call).toList(),
                  n.partial());
          case Node.Window n ->
              new Node.Window(
                  n.input(),
                  keys(n.partition()),
                  order(n.order()),
                  n.calls().stream().map(this::call).toList());
          case Node.TopPerGroup n ->
              new Node.TopPerGroup(
                  n.input(), keys(n.partition()), order(n.order()), n.limit(), n.partial());
          case Node.Sort n -> new Node.Sort(n.input(), order(n.order()), n.offset(), n.limit());
          default -> node;
        };
    if (keyOfColumn.isEmpty()) {
      return changed;
    }
    Node keyed = Nodes.mapInputs(changed, this::addTo);
    return node instanceof Node.Aggregate
        ? new Node.Project(keyed, node.outputs(), List.copyOf(keyed.outputs()))
        : Nodes.select(keyed, node.outputs());
  }

  private Symbol key(Symbol column) {
    return column.type().hasTwoZeros()
        ? keyOfColumn.computeIfAbsent(column, _ -> ids.symbol(column.name(), column.type()))
        : column;
  }

  private List<Symbol> keys(List<Symbol> columns) {
    return columns.stream().map(this::key).toList();
  }

  private List<SortKey> order(List<SortKey> order) {
    return order.stream().map(sortKey -> sortKey.on(key(sortKey.symbol()))).toList();
  }

  private Node addTo(Node input) {
    Map<Symbol, Expr> added = new LinkedHashMap<>();
    keyOfColumn.forEach(
        (column, key) -> {
          if (input.outputs().contains(column)) {
            added.put(key, Zeros.asOne(column));
          }
        });
    return Nodes.extend(input, added);
  }

  private AggregateCall call(AggregateCall call) {
    if (picksNested(call.function(), call.args())) {
      Symbol value = call.args().getFirst();
      return AggregateCall.of(
          call.output(), byKey(call.function()), List.of(value, key(value)), false);
    }
    List<Symbol> args =
        IntStream.range(0, call.args().size())
            .mapToObj(
                i ->
                    call.distinct() || isKey(call.function(), i)
                        ? key(call.args().get(i))
                        : call.args().get(i))
            .toList();
    return new AggregateCall(
        call.output(), call.function(), args, call.argTypes(), call.distinct(), call.step());
  }

  private WindowCall call(WindowCall call) {
    AggregateFunction function = call.aggregate();
    if (function == null) {
      return call;
    }
    boolean picks = picksNested(function, call.args());
    AggregateFunction keyed = picks ? byKey(function) : function;
    List<Expr> given = picks ? Nodes.concat(call.args(), call.args()) : call.args();
    List<Expr> args =
        IntStream.range(0, given.size())
            .mapToObj(
                i -> isKey(keyed, i) && given.get(i) instanceof Symbol s ? key(s) : given.get(i))
            .toList();
    return new WindowCall(
        call.output(), call.function(), keyed, args, call.frame(), call.ignoreNulls());
  }

  /** The bytes of [-0.0, 2] are less than those of [0.0, 1], though the value is greater. */
  private static boolean picksNested(AggregateFunction function, List<? extends Expr> args) {
    return (function == AggregateFunction.MIN || function == AggregateFunction.MAX)
        && args.getFirst().type().nested()
        && args.getFirst().type().hasTwoZeros();
  }

  private static AggregateFunction byKey(AggregateFunction extreme) {
    return extreme == AggregateFunction.MIN ? AggregateFunction.ARG_MIN : AggregateFunction.ARG_MAX;
  }

  private static boolean isKey(AggregateFunction function, int arg) {
    return switch (function) {
      case ARG_MIN, ARG_MAX -> arg == 1;
      case STRING_AGG, STRING_AGG_DESC -> arg > 1;
      default -> false;
    };
  }

  /** An equality of two values may become the key of a join. */
  private static List<Expr> equalities(List<Expr> exprs) {
    return exprs.stream()
        .map(
            expr -> {
              if (!(expr instanceof Call(var function, var given, var type))) {
                return expr;
              }
              List<Expr> args = equalities(given);
              boolean mayJoin =
                  Exprs.equates(function)
                      && args.stream().noneMatch(arg -> Exprs.symbols(arg).isEmpty());
              return (Expr)
                  new Call(
                      function, mayJoin ? args.stream().map(Zeros::asOne).toList() : args, type);
            })
        .toList();
  }
}
