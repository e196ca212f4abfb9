package dev.daybreak.sql.tree;

import dev.daybreak.plan.AggregateFunction;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Exprs;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.SortKey;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.WindowCall;
import dev.daybreak.plan.WindowFunction;
import dev.daybreak.sql.scalar.Accumulator;
import dev.daybreak.sql.scalar.Ordering;
import dev.daybreak.sql.syntax.Names;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Collects window calls, and then adds one operator for each partitioning and order among them. */
public final class Windows {
  public static final WindowCall.Frame WHOLE_PARTITION =
      new WindowCall.Frame(
          true,
          new WindowCall.Bound(WindowCall.Side.UNBOUNDED_PRECEDING, null),
          new WindowCall.Bound(WindowCall.Side.UNBOUNDED_FOLLOWING, null));

  /** The default: from the partition's start to the last row that ties with this one. */
  public static final WindowCall.Frame UP_TO_PEERS =
      new WindowCall.Frame(
          false, WHOLE_PARTITION.start(), new WindowCall.Bound(WindowCall.Side.CURRENT_ROW, null));

  /** What stands after OVER. */
  public record Spec(List<Expr> partition, List<Ordering> order, WindowCall.Frame frame) {}

  /** What stands before it. */
  public record Request(
      WindowFunction function,
      @Nullable AggregateFunction aggregate,
      List<Expr> args,
      boolean ignoreNulls) {
    public static Request of(WindowFunction function, Expr... args) {
      return new Request(function, null, List.of(args), false);
    }

    public static Request of(AggregateFunction function, List<Expr> args) {
      return new Request(WindowFunction.AGGREGATE, function, args, false);
    }
  }

  private record Layout(int level, List<Expr> partition, List<Ordering> order) {}

  private record Over(Request request, Spec spec) {}

  private record Framed(Request request, WindowCall.Frame frame) {}

  private final TreeContext context;
  private final Map<Layout, Map<Symbol, Framed>> calls = new LinkedHashMap<>();
  private final Map<Over, Symbol> results = new HashMap<>();
  private final Map<Spec, Ties> ties = new LinkedHashMap<>();

  /**
   * For each result, 1 more than for any that its call reads, so that no operator needs its own.
   */
  private final Map<Symbol, Integer> levels = new HashMap<>();

  public Windows(TreeContext context) {
    this.context = context;
  }

  /** The rows with one more column, which numbers those of each partition from 1. */
  public static Node numberRows(
      Node rows, List<Symbol> partition, List<SortKey> order, TreeContext context) {
    return numberRows(rows, partition, order, context.ids.symbol("row_number", Type.BIGINT));
  }

  public static Node numberRows(
      Node rows, List<Symbol> partition, List<SortKey> order, Symbol number) {

    return new Node.Window(
        rows,
        partition,
        order,
        List.of(
            new WindowCall(
                number, WindowFunction.ROW_NUMBER, null, List.of(), UP_TO_PEERS, false)));
  }

  public Symbol add(Request request, Spec spec, Type type) {
    Symbol result =
        results.computeIfAbsent(
            new Over(request, spec),
            _ -> context.ids.symbol(Names.fold(request.function.name()), type));
    put(result, request, spec);
    context.sparkLists.passChosen(request.args, result);
    return result;
  }

  /** For each row, its place in its partition in this order. */
  public Symbol rank(List<Expr> partition, List<Ordering> order) {
    return add(
        Request.of(WindowFunction.ROW_NUMBER),
        new Spec(partition, order, UP_TO_PEERS),
        Type.BIGINT);
  }

  /** Unlike {@link #rank}, it breaks no ties, so equal values can be counted and not sorted. */
  public Accumulator.Places placesOfPeers(List<Expr> partition, Expr value, Ordering order) {
    Spec spec = new Spec(partition, List.of(order), UP_TO_PEERS);
    return new Accumulator.Places(
        add(Request.of(WindowFunction.RANK), spec, Type.BIGINT),
        add(Request.of(AggregateFunction.COUNT, List.of()), spec, Type.BIGINT),
        add(
            Request.of(AggregateFunction.COUNT, List.of(value)),
            new Spec(partition, spec.order, WHOLE_PARTITION),
            Type.BIGINT));
  }

  /** The aggregates over this window that are free to choose among rows. */
  public Ties ties(Spec spec) {
    return ties.computeIfAbsent(spec, _ -> new Ties(context));
  }

  private void put(Symbol result, Request request, Spec spec) {
    List<Expr> inputs =
        Nodes.concat(
            Nodes.concat(request.args, spec.partition),
            spec.order.stream().map(Ordering::value).toList());
    int level =
        1
            + Exprs.symbols(inputs).stream()
                .mapToInt(input -> levels.getOrDefault(input, 0))
                .max()
                .orElse(0);
    calls
        .computeIfAbsent(new Layout(level, spec.partition, spec.order), _ -> new LinkedHashMap<>())
        .put(result, new Framed(request, spec.frame));
    levels.put(result, level);
  }

  public boolean isEmpty() {
    return calls.isEmpty() && ties.isEmpty();
  }

  public boolean isResult(Symbol symbol) {
    return levels.containsKey(symbol) || awaitsTies(symbol);
  }

  /** Whether it is a result whose level is settled only at the end, so that no call may read it. */
  public boolean awaitsTies(Symbol symbol) {
    return ties.values().stream().anyMatch(free -> free.isResult(symbol));
  }

  /** Every expression that the calls read. */
  public List<Expr> inputs() {
    List<Expr> inputs = new ArrayList<>();
    calls.forEach(
        (layout, framed) -> {
          inputs.addAll(layout.partition);
          layout.order.forEach(key -> inputs.add(key.value()));
          framed.values().forEach(call -> inputs.addAll(call.request.args));
        });
    return inputs;
  }

  /**
   * Adds the results to the rows.
   *
   * @param within columns that partition every window
   * @param rewrite gives each expression in terms of the rows
   */
  public void addTo(TreeBuilder rows, List<Symbol> within, UnaryOperator<Expr> rewrite) {
    ties.forEach(
        (spec, free) ->
            free.settle(order -> rank(spec.partition, order))
                .forEach(
                    (result, kernel) ->
                        put(result, Request.of(kernel.function(), kernel.args()), spec)));
    calls.entrySet().stream()
        .sorted(Comparator.comparingInt(entry -> entry.getKey().level))
        .forEachOrdered(
            entry -> {
              Layout layout = entry.getKey();
              Map<Symbol, Framed> framed = entry.getValue();
              List<Symbol> partition =
                  Nodes.concat(
                          within, rows.compute(layout.partition.stream().map(rewrite).toList()))
                      .stream()
                      .distinct()
                      .toList();
              List<SortKey> order =
                  rows.computeOrder(
                      layout.order.stream()
                          .map(key -> key.by(rewrite.apply(key.value())))
                          .toList());
              List<WindowCall> windowCalls = new ArrayList<>();
              framed.forEach(
                  (result, call) -> {
                    Request request = call.request;
                    List<Expr> args = new ArrayList<>();
                    for (Expr arg : request.args) {
                      args.add(
                          (arg instanceof Literal && !args.isEmpty())
                                  || request.function == WindowFunction.NTILE
                              ? arg
                              : rows.compute(List.of(rewrite.apply(arg))).getFirst());
                    }
                    windowCalls.add(
                        new WindowCall(
                            result,
                            request.function,
                            request.aggregate,
                            args,
                            call.frame,
                            request.ignoreNulls));
                  });
              Node.Window window = new Node.Window(rows.node(), partition, order, windowCalls);
              rows.set(GrandTotals.replace(window, context));
            });
  }
}
