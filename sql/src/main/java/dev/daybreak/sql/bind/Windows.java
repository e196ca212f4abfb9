package dev.daybreak.sql.bind;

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
final class Windows {
  static final WindowCall.Frame WHOLE_PARTITION =
      new WindowCall.Frame(
          true,
          new WindowCall.Bound(WindowCall.Side.UNBOUNDED_PRECEDING, null),
          new WindowCall.Bound(WindowCall.Side.UNBOUNDED_FOLLOWING, null));

  /** The default: from the partition's start to the last row that ties with this one. */
  static final WindowCall.Frame UP_TO_PEERS =
      new WindowCall.Frame(
          false, WHOLE_PARTITION.start(), new WindowCall.Bound(WindowCall.Side.CURRENT_ROW, null));

  /** What stands after OVER. */
  record Spec(List<Expr> partition, List<Ordering> order, WindowCall.Frame frame) {}

  /** What stands before it. */
  record Request(
      WindowFunction function,
      @Nullable AggregateFunction aggregate,
      List<Expr> args,
      boolean ignoreNulls) {
    static Request of(WindowFunction function, Expr... args) {
      return new Request(function, null, List.of(args), false);
    }

    static Request of(AggregateFunction function, List<Expr> args) {
      return new Request(WindowFunction.AGGREGATE, function, args, false);
    }
  }

  private record Layout(int level, List<Expr> partition, List<Ordering> order) {}

  private record Framed(Request request, WindowCall.Frame frame) {}

  private final Context context;
  private final Map<Layout, Map<Framed, Symbol>> calls = new LinkedHashMap<>();

  /**
   * For each result, 1 more than for any that its call reads, so that no operator needs its own.
   */
  private final Map<Symbol, Integer> levels = new HashMap<>();

  Windows(Context context) {
    this.context = context;
  }

  /** The rows with one more column, which numbers those of each partition from 1. */
  static Node numberRows(Node rows, List<Symbol> partition, List<SortKey> order, Context context) {
    Symbol number = context.ids.symbol("row_number", Type.BIGINT);
    return new Node.Window(
        rows,
        partition,
        order,
        List.of(
            new WindowCall(
                number, WindowFunction.ROW_NUMBER, null, List.of(), UP_TO_PEERS, false)));
  }

  Symbol add(Request request, Spec spec, Type type) {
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
    Symbol result =
        calls
            .computeIfAbsent(
                new Layout(level, spec.partition, spec.order), _ -> new LinkedHashMap<>())
            .computeIfAbsent(
                new Framed(request, spec.frame),
                _ -> context.ids.symbol(Names.fold(request.function.name()), type));
    levels.put(result, level);
    return result;
  }

  boolean isEmpty() {
    return calls.isEmpty();
  }

  boolean isResult(Symbol symbol) {
    return levels.containsKey(symbol);
  }

  /** Every expression that the calls read. */
  List<Expr> inputs() {
    List<Expr> inputs = new ArrayList<>();
    calls.forEach(
        (layout, framed) -> {
          inputs.addAll(layout.partition);
          layout.order.forEach(key -> inputs.add(key.value()));
          framed.keySet().forEach(call -> inputs.addAll(call.request.args));
        });
    return inputs;
  }

  /**
   * Adds the results to the rows.
   *
   * @param within columns that partition every window
   * @param rewrite gives each expression in terms of the rows
   */
  void addTo(Relation rows, List<Symbol> within, UnaryOperator<Expr> rewrite) {
    calls.entrySet().stream()
        .sorted(Comparator.comparingInt(entry -> entry.getKey().level))
        .forEachOrdered(
            entry -> {
              Layout layout = entry.getKey();
              Map<Framed, Symbol> framed = entry.getValue();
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
                  (call, result) -> {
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
