package dev.daybreak.sql;

import dev.daybreak.engine.expr.Constants;
import dev.daybreak.plan.AggregateFunction;
import dev.daybreak.plan.Call;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Exprs;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.Select;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.table.CountUnit;
import dev.daybreak.plan.table.TableSchema;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a query in which counts of two {@link CountUnit units} meet, as in {@code a.seconds <
 * b.nanos}. A number keeps the unit of what it is made of, until the query converts it, as {@code
 * b.nanos / 1e9} does.
 */
final class MixedUnits {
  /** The least ratio between two units of durations. {@code 2 * took} is no conversion. */
  private static final double LEAST_RATIO = 1000;

  /** A unit, the column that it came from, and the constant that it has been multiplied by. */
  private record Origin(CountUnit unit, String column, double factor) {
    /** Whether both are durations whose factors have brought them to one unit, or near it. */
    boolean isConvertedTo(Origin other) {
      return !unit.countsPeriods()
          && !other.unit.countsPeriods()
          && (isFar(factor) || isFar(other.factor) || isFar(factor / other.factor))
          && !isFar(factor * other.unit.nanos() / (other.factor * unit.nanos()));
    }
  }

  private final Map<String, TableSchema> tables;
  private final Map<Symbol, Origin> origins = new HashMap<>();
  private final Set<Node> visited = Collections.newSetFromMap(new IdentityHashMap<>());

  private MixedUnits(Map<String, TableSchema> tables) {
    this.tables = tables;
  }

  static void check(Select select, Map<String, TableSchema> tables) {
    if (tables.values().stream()
            .flatMap(table -> table.units().values().stream())
            .distinct()
            .count()
        > 1) {
      new MixedUnits(tables).visit(select.root());
    }
  }

  private void visit(Node node) {
    if (!visited.add(node)) {
      return;
    }
    Nodes.inputs(node).forEach(this::visit);
    switch (node) {
      case Node.Scan scan -> scan(scan);
      case Node.Filter filter -> filter.conjuncts().forEach(this::originOf);
      case Node.Project project -> flow(project.exprs(), project.outputs());
      case Node.Expand expand -> expand.projections().forEach(row -> flow(row, expand.outputs()));
      case Node.Union union -> union.inputs().forEach(in -> flow(in.outputs(), union.outputs()));
      case Node.Recursion loop ->
          Nodes.inputs(loop).forEach(in -> flow(in.outputs(), loop.outputs()));
      case Node.Shared shared -> flow(shared.input().outputs(), shared.outputs());
      case Node.Join join -> {
        join.keys().forEach(key -> meet(originOf(key.left()), originOf(key.right())));
        join.residual().forEach(this::originOf);
      }
      case Node.Aggregate aggregate ->
          aggregate.calls().forEach(call -> aggregate(call.function(), call.args(), call.output()));
      case Node.Window window ->
          window.calls().forEach(call -> aggregate(call.aggregate(), call.args(), call.output()));
      default -> {}
    }
  }

  private void scan(Node.Scan scan) {
    Map<String, CountUnit> units = Objects.requireNonNull(tables.get(scan.table())).units();
    for (Symbol column : scan.columns()) {
      if (units.get(column.name()) instanceof CountUnit unit) {
        give(column, new Origin(unit, scan.table() + "." + column.name(), 1));
      }
    }
    scan.filters().forEach(this::originOf);
  }

  /** The function is null for a window's own, such as {@code lag} with its default. */
  private void aggregate(
      @Nullable AggregateFunction function, List<? extends Expr> args, Symbol output) {
    switch (function) {
      case null -> args.forEach(arg -> give(output, originOf(arg)));
      case COUNT, CORR, COVAR_POP, COVAR_SAMP -> {}
      default -> give(output, originOf(args.getFirst()));
    }
  }

  private void flow(List<? extends Expr> sources, List<Symbol> outputs) {
    for (int i = 0; i < outputs.size(); i++) {
      give(outputs.get(i), originOf(sources.get(i)));
    }
  }

  private void give(Symbol symbol, @Nullable Origin origin) {
    origins.compute(symbol, (_, earlier) -> meet(earlier, origin));
  }

  private @Nullable Origin originOf(Expr expr) {
    return switch (expr) {
      case Symbol symbol -> origins.get(symbol);
      case Call call -> originOfResult(call);
      default -> null;
    };
  }

  private @Nullable Origin originOfResult(Call call) {
    List<Origin> met =
        call.args().stream().flatMap(arg -> Stream.ofNullable(originOf(arg))).toList();
    met.forEach(other -> meet(met.getFirst(), other));
    if (met.isEmpty() || !(call.type().exact() || call.type().floating())) {
      return null;
    }
    Origin origin = met.getFirst();
    return switch (call.function()) {
      case MULTIPLY, DIVIDE, QUOTIENT, INTEGER_DIVIDE ->
          met.size() > 1 ? null : scaled(origin, call);
      default -> origin;
    };
  }

  /** Null for what no longer counts a unit: a rate, or periods that a constant has converted. */
  private static @Nullable Origin scaled(Origin origin, Call product) {
    boolean divides = product.function() != Function.MULTIPLY;
    for (int i = 0; i < product.args().size(); i++) {
      Expr arg = product.args().get(i);
      if (Exprs.symbols(arg).isEmpty()
          && Constants.fold(Call.of(Function.CAST, Type.DOUBLE, arg))
              instanceof Literal.Real real) {
        double size = Math.abs(real.value());
        return origin.unit.countsPeriods() || size == 0 || (divides && i == 0)
            ? null
            : new Origin(
                origin.unit, origin.column, divides ? origin.factor / size : origin.factor * size);
      }
    }
    return origin;
  }

  /** With some room for the rounding of a factor such as 0.001. */
  private static boolean isFar(double ratio) {
    return Math.max(ratio, 1 / ratio) > LEAST_RATIO - 1e-6;
  }

  private static @Nullable Origin meet(@Nullable Origin one, @Nullable Origin other) {
    if (one != null && other != null && !one.unit.equals(other.unit) && !one.isConvertedTo(other)) {
      throw new JobException(
          ErrorCode.TYPE_MISMATCH,
          "%s counts %s, but %s counts %s, so they cannot be compared or combined. %s."
              .formatted(
                  one.column,
                  one.unit,
                  other.column,
                  other.unit,
                  one.unit.countsPeriods() || other.unit.countsPeriods()
                      ? "Convert the periods to dates first"
                      : "Multiply or divide one of them by the whole ratio of the units"));
    }
    return one == null ? other : one;
  }
}
