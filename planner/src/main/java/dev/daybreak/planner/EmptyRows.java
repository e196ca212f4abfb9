package dev.daybreak.planner;

import static java.util.Objects.requireNonNull;

import dev.daybreak.engine.expr.Constants;
import dev.daybreak.plan.AggregateCall;
import dev.daybreak.plan.AggregateFunction;
import dev.daybreak.plan.Call;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Exprs;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.JoinKind;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.Select;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.WindowCall;
import dev.daybreak.plan.WindowFunction;
import dev.daybreak.plan.table.PinnedTable;
import dev.daybreak.plan.table.TableFormat;
import dev.daybreak.plan.table.TableSchema;
import dev.daybreak.plan.table.TextSchema;
import dev.daybreak.storage.source.FileKind;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A CSV file that ends in {@code ,,,} holds a spreadsheet's padding, or a row of nulls. This
 * follows such a row through a query. If it can reach the answer, its table's scans refuse it.
 */
final class EmptyRows {
  private static final Symbol NULL = new Symbol(-1, "null", Type.BOOLEAN);
  private static final Set<WindowFunction> LOOK_BACK =
      Set.of(
          WindowFunction.ROW_NUMBER,
          WindowFunction.RANK,
          WindowFunction.DENSE_RANK,
          WindowFunction.LAG);

  /**
   * The rows that an empty row adds or changes.
   *
   * @param known the values that all of them have
   * @param own if each is added beside a real row, the only columns in which it differs from that
   */
  private record Trace(String table, Map<Symbol, Literal> known, @Nullable Set<Symbol> own) {
    Expr valueOf(Expr expr) {
      List<Symbol> symbols = Exprs.symbols(expr).stream().filter(known::containsKey).toList();
      Expr value =
          Constants.fold(
              Exprs.substitute(
                  expr,
                  symbols,
                  symbols.stream().map(each -> requireNonNull(known.get(each))).toList()));
      return isNeverTrue(Exprs.test(Function.IS_NOT_NULL, value))
          ? new Literal.Null(expr.type())
          : value;
    }

    boolean fails(List<Expr> conditions) {
      return conditions.stream()
          .flatMap(condition -> Exprs.operands(Function.AND, condition).stream())
          .map(this::valueOf)
          .anyMatch(value -> value.equals(Exprs.FALSE) || isNeverTrue(value));
    }

    boolean isLikeRealRowIn(List<? extends Expr> exprs) {
      return own != null && Collections.disjoint(own, Exprs.symbols(exprs));
    }

    Trace testedBy(List<Expr> conditions) {
      return isLikeRealRowIn(conditions) ? this : new Trace(table, known, null);
    }

    Trace projected(List<? extends Expr> exprs, List<Symbol> outputs) {
      Map<Symbol, Literal> values = new HashMap<>();
      Set<Symbol> differing = new HashSet<>();
      for (int i = 0; i < outputs.size(); i++) {
        if (valueOf(exprs.get(i)) instanceof Literal value) {
          values.put(outputs.get(i), value);
        }
        if (!isLikeRealRowIn(List.of(exprs.get(i)))) {
          differing.add(outputs.get(i));
        }
      }
      return new Trace(table, values, own == null ? null : differing);
    }

    /** All rows that have these keys. */
    Trace spreadOver(List<Symbol> keys) {
      return new Trace(table, projected(keys, keys).known, null);
    }
  }

  private final Map<String, PinnedTable> doubtful;
  private final Map<Node, List<Trace>> traces = new IdentityHashMap<>();

  /** Whether each file with an empty row is taken to have a real one too. */
  private final boolean besideRealRow;

  private EmptyRows(Map<String, PinnedTable> doubtful, boolean besideRealRow) {
    this.besideRealRow = besideRealRow;
    this.doubtful = doubtful;
  }

  /** Takes a query that is not optimised, so that no plan can change whether a job succeeds. */
  static Map<String, PinnedTable> guard(Select select, Map<String, PinnedTable> tables) {
    Map<String, PinnedTable> doubtful = new HashMap<>(tables);
    doubtful.values().removeIf(table -> !isDoubtful(table));
    if (doubtful.isEmpty()) {
      return tables;
    }
    Map<String, PinnedTable> marked = new TreeMap<>(tables);
    for (boolean besideRealRow : List.of(false, true)) {
      for (Trace trace : new EmptyRows(doubtful, besideRealRow).tracesOf(select.root())) {
        PinnedTable table = requireNonNull(tables.get(trace.table));
        TextSchema text = table.schema().text();
        TextSchema refusing = besideRealRow ? text.refusingEmptyEnd() : text.refusingOnlyEmpty();
        marked.put(trace.table, table.with(table.schema().withText(refusing)));
      }
    }
    return marked;
  }

  private static boolean isDoubtful(PinnedTable table) {
    TableSchema schema = table.schema();
    return schema.text().options().emptyRows() == null
        && schema.format() != TableFormat.PARQUET
        && table.files().stream()
            .anyMatch(file -> FileKind.of(file.url(), schema.format()).format() == TableFormat.CSV);
  }

  private List<Trace> tracesOf(Node node) {
    List<Trace> found = traces.get(node);
    if (found == null) {
      found = node instanceof Node.Scan scan ? start(scan) : new ArrayList<>();
      List<Node> inputs = Nodes.inputs(node);
      for (int i = 0; i < inputs.size(); i++) {
        for (Trace trace : tracesOf(inputs.get(i))) {
          through(node, i, trace).forEach(found::add);
        }
      }
      found = found.stream().distinct().toList();
      traces.put(node, found);
    }
    return found;
  }

  private List<Trace> start(Node.Scan scan) {
    PinnedTable table = doubtful.get(scan.table());
    if (table == null) {
      return List.of();
    }
    Map<Symbol, Literal> nulls = new HashMap<>();
    scan.columns().stream()
        .filter(column -> !table.schema().isPartition(column.name()))
        .forEach(column -> nulls.put(column, new Literal.Null(column.type())));
    return List.of(new Trace(scan.table(), nulls, besideRealRow ? nulls.keySet() : null));
  }

  private static Stream<Trace> through(Node node, int input, Trace trace) {
    return switch (node) {
      case Node.Filter n ->
          trace.fails(n.conjuncts()) ? Stream.of() : Stream.of(trace.testedBy(n.conjuncts()));
      case Node.Project n -> Stream.of(trace.projected(n.exprs(), n.outputs()));
      case Node.Expand n -> n.projections().stream().map(row -> trace.projected(row, n.outputs()));
      case Node.Unnest n ->
          trace.valueOf(n.text()) instanceof Literal.Null
              ? Stream.of()
              : Stream.of(trace.testedBy(List.of(n.text())));
      case Node.Shared n -> Stream.of(trace.projected(n.input().outputs(), n.outputs()));
      case Node.Union n -> Stream.of(trace.projected(n.inputs().get(input).outputs(), n.outputs()));
      case Node.Join n -> joined(n, input == 0 ? n.kind() : n.kind().flipped(), trace);
      case Node.Aggregate n -> aggregated(n, trace);
      case Node.Window n -> Stream.of(windowed(n, trace));
      default -> Stream.of(trace.spreadOver(List.of()));
    };
  }

  /** The kind is as if the row came from the left. */
  private static Stream<Trace> joined(Node.Join join, JoinKind kind, Trace trace) {
    List<Expr> conditions = new ArrayList<>(join.residual());
    for (Node.Join.Key key : join.keys()) {
      Function test = key.nullsMatch() ? Function.NOT_DISTINCT : Function.EQUAL;
      conditions.add(Exprs.test(test, key.left(), key.right()));
    }
    if (trace.fails(conditions)) {
      return kind.keepsUnmatchedLeft() ? Stream.of(trace.testedBy(conditions)) : Stream.of();
    }
    // In the other kinds, a match decides what becomes of the other side's row.
    return Stream.of(
        kind.mayCopyRight() ? trace.testedBy(conditions) : trace.spreadOver(List.of()));
  }

  private static Stream<Trace> aggregated(Node.Aggregate node, Trace trace) {
    boolean hasRealRow = trace.isLikeRealRowIn(node.keys());
    Trace group = trace.spreadOver(node.keys());
    if (!node.calls().stream().allMatch(call -> ignores(call, trace, hasRealRow))) {
      return Stream.of(group);
    }
    if (hasRealRow || node.keys().isEmpty()) {
      return Stream.of();
    }
    // It changes no group, but may make one.
    Map<Symbol, Literal> values = new HashMap<>(group.known);
    for (AggregateCall call : node.calls()) {
      Type type = call.output().type();
      values.put(
          call.output(),
          call.function() == AggregateFunction.COUNT
              ? Literal.of(type, 0)
              : new Literal.Null(type));
    }
    return Stream.of(new Trace(trace.table, values, null));
  }

  /** Quantiles are made of such counts and ranks. */
  private static Trace windowed(Node.Window node, Trace trace) {
    List<WindowCall> affected =
        node.calls().stream().filter(call -> !ignores(call, trace)).toList();
    if (affected.isEmpty()) {
      return new Trace(trace.table, trace.known, null);
    }
    List<Symbol> keys = new ArrayList<>(node.partition());
    if (affected.stream().allMatch(EmptyRows::looksBack)) {
      node.order().stream()
          .limit(1)
          .filter(key -> !key.nullsFirst() && trace.known.get(key.symbol()) instanceof Literal.Null)
          .forEach(key -> keys.add(key.symbol()));
    }
    return trace.spreadOver(keys);
  }

  private static boolean looksBack(WindowCall call) {
    return LOOK_BACK.contains(call.function())
        || (call.aggregate() != null && call.frame().end().side() == WindowCall.Side.CURRENT_ROW);
  }

  private static boolean ignores(WindowCall call, Trace trace) {
    return call.aggregate() != null
        && (call.seesWholePartition() || !call.frame().rows())
        && !call.args().isEmpty()
        && trace.valueOf(call.args().getFirst()) instanceof Literal.Null;
  }

  private static boolean ignores(AggregateCall call, Trace trace, boolean hasRealRow) {
    if (call.args().isEmpty()) {
      return false;
    }
    Literal value = trace.known.get(call.args().getFirst());
    boolean isZero =
        (value instanceof Literal.Exact exact && exact.value().signum() == 0)
            || (value instanceof Literal.Real real && real.value() == 0);
    boolean ignoresRepeats =
        call.distinct()
            || call.function() == AggregateFunction.MIN
            || call.function() == AggregateFunction.MAX;
    return value instanceof Literal.Null
        || (hasRealRow && isZero && call.function() == AggregateFunction.SUM)
        || (hasRealRow && ignoresRepeats && trace.isLikeRealRowIn(call.args()));
  }

  private static boolean isNeverTrue(Expr condition) {
    return Exprs.rejectsNulls(withNullsAsColumn(condition), Set.of(NULL));
  }

  private static Expr withNullsAsColumn(Expr expr) {
    return switch (expr) {
      case Literal.Null _ -> NULL;
      case Call call when call.function() == Function.CASE && hasOnlyNullResults(call) -> NULL;
      case Call call ->
          new Call(
              call.function(),
              call.args().stream().map(EmptyRows::withNullsAsColumn).toList(),
              call.type());
      default -> expr;
    };
  }

  private static boolean hasOnlyNullResults(Call choice) {
    List<Expr> args = choice.args();
    return IntStream.range(0, args.size())
        .filter(i -> i % 2 == 1 || i == args.size() - 1)
        .allMatch(i -> args.get(i) instanceof Literal.Null);
  }
}
