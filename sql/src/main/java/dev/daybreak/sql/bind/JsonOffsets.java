package dev.daybreak.sql.bind;

import com.google.common.graph.GraphBuilder;
import com.google.common.graph.Graphs;
import com.google.common.graph.MutableGraph;
import dev.daybreak.engine.expr.Constants;
import dev.daybreak.plan.AggregateFunction;
import dev.daybreak.plan.Call;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Exprs;
import dev.daybreak.plan.Failures;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.Ids;
import dev.daybreak.plan.Lambdas;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.Select;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.WindowCall;
import dev.daybreak.plan.table.JsonTextColumn;
import dev.daybreak.plan.table.TableSchema;
import dev.daybreak.sql.scalar.Build;
import dev.daybreak.sql.scalar.Comparisons;
import dev.daybreak.sql.scalar.Functions;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A JSON column's {@code 2026-01-14T23:00:00-05:00} is an instant, and is ordered as one. DuckDB
 * keeps it as text, whose cast to a date is the 14th. So the binder casts by way of text, and this
 * pass supplies the file's own wherever that has an offset. If the text cannot follow, as through a
 * list, a row with an offset fails the job.
 */
public final class JsonOffsets extends TextCarrier {
  private static final String WITH_OFFSET = "^\\s*\\d{4}\\D.*:[\\d.]+[ A-Za-z]*[+-]";
  private static final String OUTSIDE_UTC = WITH_OFFSET + "[0:]*[1-9]";

  /** The columns whose text fails to reach a cast. */
  private final Set<String> lost;

  /** A value remembers one of its columns. This leads from that to the others. */
  private final MutableGraph<String> mixed = GraphBuilder.directed().allowsSelfLoops(true).build();

  private JsonOffsets(Map<String, TableSchema> tables, Select select, Set<String> lost) {
    super(tables, new Ids(select.nextId()));
    this.lost = lost;
  }

  public static Select supply(Select select, Map<String, TableSchema> tables) {
    if (!areIn(tables)) {
      return select;
    }
    var first = new JsonOffsets(tables, select, new HashSet<>());
    Select carried = first.carry(select);
    Set<String> lost = new HashSet<>();
    for (String column : first.lost) {
      first.mixed.addNode(column);
      lost.addAll(Graphs.reachableNodes(first.mixed, column));
    }
    return lost.isEmpty() ? carried : new JsonOffsets(tables, select, lost).carry(select);
  }

  private static boolean areIn(Map<String, TableSchema> tables) {
    return tables.values().stream()
        .anyMatch(
            table ->
                table.columns().stream()
                    .filter(text -> JsonTextColumn.isOne(text.name()))
                    .anyMatch(
                        text ->
                            table.columns().stream()
                                .anyMatch(
                                    column ->
                                        column.type().zoned()
                                            && JsonTextColumn.of(column.name()).equals(text))));
  }

  /** Binds a cast that the query asks for, in DuckDB's dialect. */
  static Expr cast(Expr value, UnaryOperator<Expr> cast, Context context) {
    Expr plain = cast.apply(value);
    if (!value.type().zoned() || Lambdas.isConstant(value) || !areIn(context.tables)) {
      return plain;
    }
    // A cast to an instant leaves the text behind, as any computation does.
    Type between =
        plain.type().zoned() ? Type.timestamp(false, value.type().nanos()) : Type.VARCHAR;
    return cast.apply(Call.of(Function.CAST, between, value));
  }

  @Override
  boolean hasText(Type type) {
    return type.zoned();
  }

  /** An aggregate collects a list as bytes. */
  @Override
  boolean mayHold(Type type) {
    return type.zoned() || type.bytes();
  }

  @Override
  Node carryScan(Node.Scan scan) {
    Node rows = super.carryScan(scan);
    Map<Symbol, Expr> added = new LinkedHashMap<>();
    List<Expr> checks = new ArrayList<>();
    for (Symbol column : scan.columns()) {
      if (texts.get(column) instanceof Symbol written) {
        added.put(
            newText(column), Build.ifElse(matches(written, WITH_OFFSET), written, printed(column)));
        if (lost.contains(column.name())) {
          String why =
              """
              The JSON column "%s" has offsets, and is cast after a list or a struct \
              has lost them. Cast it before that: to VARCHAR for its own clock, or to TIMESTAMPTZ for UTC.""";
          checks.add(
              Build.unless(
                  matches(written, OUTSIDE_UTC), why.formatted(column.name()), Exprs.TRUE));
        }
      }
    }
    return Nodes.select(
        Nodes.extend(Nodes.filter(rows, List.copyOf(checks)), added), withTexts(scan.outputs()));
  }

  private static Expr matches(Expr text, String pattern) {
    return Functions.callWritten("regexp_matches", List.of(text, Literal.of(pattern)));
  }

  private static Expr printed(Expr instant) {
    return Call.of(Function.CAST, Type.VARCHAR, instant);
  }

  @Override
  Node carryWindow(Node.Window window) {
    List<WindowCall> calls = new ArrayList<>(window.calls());
    Map<Symbol, Expr> added = new LinkedHashMap<>();
    for (WindowCall call : window.calls()) {
      derive(call.output(), call.args());
      AggregateFunction picks = pickerOfText(call.aggregate());
      if (hasText(call.output().type())
          && sources.containsKey(call.output())
          && (picks != null || call.aggregate() == null)
          && textsOf(call.args()) instanceof List<Expr> known) {
        List<Expr> args =
            known.stream().map(text -> asArgument(Constants.fold(text), added)).toList();
        calls.add(
            new WindowCall(
                newText(call.output()),
                call.function(),
                picks,
                picks == null ? args : argsToPick(args.getFirst(), call.args()),
                call.frame(),
                call.ignoreNulls()));
      }
    }
    return new Node.Window(
        Nodes.extend(window.input(), added),
        window.partition(),
        window.order(),
        List.copyOf(calls));
  }

  private Expr asArgument(Expr text, Map<Symbol, Expr> added) {
    if (!(text instanceof Call)) {
      return text;
    }
    Symbol column = ids.symbol("text", text.type());
    added.put(column, text);
    return column;
  }

  @Override
  Expr supplied(Expr expr, Expr whole) {
    if (!(expr instanceof Call call)) {
      return expr;
    }
    List<Expr> args = call.args().stream().map(arg -> supplied(arg, whole)).toList();
    boolean casts = call.function() == Function.CAST || call.function() == Function.TRY_CAST;
    if (casts && call.type().string() && args.getFirst().type().zoned()) {
      Expr value = args.getFirst();
      if (Exprs.calls(value, Function.VARIABLE)) {
        lost.addAll(sourcesOfLambdas(whole));
      }
      if (textOf(value) instanceof Expr text) {
        return text;
      }
      sourcesOf(value).forEach(lost::add);
    }
    return new Call(call.function(), args, call.type());
  }

  private List<String> sourcesOfLambdas(Expr expr) {
    if (!(expr instanceof Call call)) {
      return List.of();
    }
    boolean applies = call.args().stream().anyMatch(Lambdas::isLambda);
    return call.args().stream()
        .flatMap(
            arg ->
                Stream.concat(
                    applies ? sourcesOf(arg) : Stream.empty(), sourcesOfLambdas(arg).stream()))
        .toList();
  }

  @Override
  Optional<String> sourceAmong(List<? extends Expr> values) {
    List<String> all = values.stream().flatMap(this::sourcesOf).distinct().toList();
    all.forEach(source -> mixed.putEdge(all.getFirst(), source));
    return all.stream().findFirst();
  }

  private Stream<String> sourcesOf(Expr value) {
    if (!(value instanceof Call call)) {
      return Stream.ofNullable(sources.get(value));
    }
    boolean passes = call.type().zoned() ? picks(call) : mayHold(call.type());
    boolean prints = call.type().equals(Type.VARCHAR);
    return call.args().stream()
        .filter(arg -> passes && !(prints && arg.type().zoned()))
        .flatMap(this::sourcesOf);
  }

  /** Whether an instant is one that the arguments have. */
  private static boolean picks(Call call) {
    return switch (call.function()) {
      case LEAST, GREATEST, LAMBDA -> true;
      case CAST -> call.args().getFirst().type().zoned();
      default -> PICKING.contains(call.function());
    };
  }

  @Override
  @Nullable Expr textOf(Expr value) {
    if (sourceAmong(List.of(value)).isEmpty()) {
      return printed(value);
    }
    if (!(value instanceof Call call)) {
      return texts.get(value);
    }
    List<Expr> args = call.args();
    return switch (call.function()) {
      case CAST -> textOf(args.getFirst());
      case TRY ->
          textOf(args.getFirst()) instanceof Expr text ? Failures.nullIfRejected(text) : null;
      case LET -> textOf(Lambdas.apply(args.getLast(), args.subList(0, 1)));
      case CASE, COALESCE ->
          textsOf(args) instanceof List<Expr> choices
              ? new Call(call.function(), choices, Type.VARCHAR)
              : null;
      case LEAST, GREATEST ->
          textsOf(args) instanceof List<Expr> choices ? textOfEqual(call, choices) : null;
      default -> null;
    };
  }

  private static Expr textOfEqual(Call call, List<Expr> choices) {
    Expr text = choices.getLast();
    for (int i = choices.size() - 2; i >= 0; i--) {
      text = Build.ifElse(Comparisons.equal(call, call.args().get(i)), choices.get(i), text);
    }
    return text;
  }
}
