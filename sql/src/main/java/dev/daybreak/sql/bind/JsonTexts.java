package dev.daybreak.sql.bind;

import dev.daybreak.plan.AggregateCall;
import dev.daybreak.plan.AggregateFunction;
import dev.daybreak.plan.Call;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Exprs;
import dev.daybreak.plan.Failures;
import dev.daybreak.plan.Field;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.Ids;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Lambdas;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.NestedExprs;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.Select;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.table.JsonTextColumn;
import dev.daybreak.plan.table.TableSchema;
import dev.daybreak.sql.scalar.PrintedJson;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gives a file's own text to a query that uses a JSON column both as a nested value and as text.
 * The text travels beside the value, from the scan's {@link JsonTextColumn} to where the value
 * would have been printed. Where it cannot follow, as through a list that is built, the query is
 * refused.
 */
public final class JsonTexts {
  /** The calls that give one of their arguments, or a part of one, unchanged. */
  private static final Set<Function> PICKING =
      Set.of(
          Function.FIELD,
          Function.ALL_FIELDS,
          Function.ELEMENT,
          Function.CASE,
          Function.COALESCE,
          Function.TRY,
          Function.LET);

  private final Map<String, TableSchema> tables;
  private final Ids ids;

  /** For each nested symbol that comes of a JSON column, that column's name. */
  private final Map<Symbol, String> sources = new HashMap<>();

  /** For those of them whose text is known, its symbol. */
  private final Map<Symbol, Symbol> texts = new HashMap<>();

  private final Map<Integer, Node> sharedInputs = new HashMap<>();

  private JsonTexts(Map<String, TableSchema> tables, Ids ids) {
    this.tables = tables;
    this.ids = ids;
  }

  /** The query, with the files' text wherever it printed a column that has a hidden text. */
  public static Select supply(Select select, Map<String, TableSchema> tables) {
    if (tables.values().stream()
        .flatMap(table -> table.columns().stream())
        .noneMatch(column -> JsonTextColumn.isOne(column.name()))) {
      return select;
    }
    var pass = new JsonTexts(tables, new Ids(select.nextId()));
    Node root = Nodes.select(pass.carry(select.root()), select.root().outputs());
    return new Select(root, select.columns(), select.names(), select.order(), pass.ids.next());
  }

  /** The value that a call prints as text, if it does. */
  static @Nullable Expr printedBy(Call call) {
    boolean casts = call.function() == Function.CAST || call.function() == Function.TRY_CAST;
    return casts && call.type().string() && call.args().getFirst().type().nested()
        ? call.args().getFirst()
        : PrintedJson.valueIn(call);
  }

  /** The operator, whose outputs also have the known text of each. */
  private Node carry(Node original) {
    if (original instanceof Node.Shared shared) {
      return carryShared(shared);
    }
    if (original instanceof Node.Recursion) {
      return Nodes.mapInputs(original, input -> Nodes.select(carry(input), input.outputs()));
    }
    Node node =
        Trees.mapExprs(Nodes.mapInputs(original, this::carry), expr -> supplied(expr, expr));
    return switch (node) {
      case Node.Scan n -> carryScan(n);
      case Node.Filter n -> new Node.Filter(n.input(), n.conjuncts(), withTexts(n.outputs()));
      case Node.Join n ->
          new Node.Join(
              n.kind(), n.left(), n.right(), n.keys(), n.residual(), withTexts(n.outputs()));
      case Node.Project n -> {
        List<Expr> exprs = define(n.outputs(), List.of(n.exprs())).getFirst();
        yield new Node.Project(n.input(), withTexts(n.outputs()), exprs);
      }
      case Node.Expand n -> {
        List<List<Expr>> projections = define(n.outputs(), n.projections());
        yield new Node.Expand(n.input(), withTexts(n.outputs()), projections);
      }
      case Node.Union n -> carryUnion(n, Nodes.inputs(original));
      case Node.Unnest n -> carryUnnest(n);
      case Node.Aggregate n -> carryGroups(n);
      case Node.Window n -> {
        n.calls().forEach(call -> derive(call.output(), call.args()));
        yield n;
      }
      default -> node;
    };
  }

  private Node carryScan(Node.Scan scan) {
    List<Field> fields = Objects.requireNonNull(tables.get(scan.table())).columns();
    for (Symbol column : scan.columns()) {
      Field text = JsonTextColumn.of(column.name());
      if (fields.contains(text)) {
        sources.put(column, column.name());
        texts.put(column, ids.symbol(text.name(), text.type()));
      }
    }
    return new Node.Scan(
        scan.id(),
        scan.table(),
        withTexts(scan.columns()),
        scan.filters(),
        withTexts(scan.outputs()));
  }

  /** Equal values may be written differently. A group has the least of their texts. */
  private Node carryGroups(Node.Aggregate groups) {
    List<AggregateCall> calls = new ArrayList<>(groups.calls());
    for (AggregateCall call : groups.calls()) {
      derive(call.output(), call.args());
      List<Symbol> args = call.args();
      AggregateFunction picks =
          switch (call.function()) {
            case MIN, ARG_MIN -> AggregateFunction.ARG_MIN;
            case MAX, ARG_MAX -> AggregateFunction.ARG_MAX;
            default -> null;
          };
      if (picks != null && texts.get(args.getFirst()) instanceof Symbol text) {
        List<Symbol> order = Nodes.concat(args.subList(1, args.size()), args.subList(0, 1));
        calls.add(
            AggregateCall.of(
                newText(call.output()), picks, Nodes.concat(List.of(text), order), false));
      }
    }
    for (Symbol key : groups.keys()) {
      if (texts.get(key) instanceof Symbol text) {
        calls.add(AggregateCall.of(newText(key), AggregateFunction.MIN, List.of(text), false));
      }
    }
    return new Node.Aggregate(groups.input(), groups.keys(), List.copyOf(calls), groups.partial());
  }

  private Symbol newText(Symbol value) {
    Symbol text = ids.symbol("text", Type.VARCHAR);
    texts.put(value, text);
    return text;
  }

  private Node carryShared(Node.Shared shared) {
    List<Symbol> inner = shared.input().outputs();
    Node input = sharedInputs.get(shared.id());
    if (input == null) {
      Node carried = carry(shared.input());
      input = Nodes.select(carried, withTexts(inner));
      sharedInputs.put(shared.id(), input);
    }
    var _ = define(shared.outputs(), List.of(List.copyOf(inner)));
    return new Node.Shared(shared.id(), input, withTexts(shared.outputs()));
  }

  private Node carryUnion(Node.Union union, List<Node> originals) {
    List<List<Expr>> rows =
        define(
            union.outputs(),
            originals.stream().map(input -> List.<Expr>copyOf(input.outputs())).toList());
    List<Node> inputs = new ArrayList<>();
    for (List<Expr> row : rows) {
      List<Symbol> columns = row.stream().map(value -> ids.symbol("value", value.type())).toList();
      inputs.add(new Node.Project(union.inputs().get(inputs.size()), columns, row));
    }
    return new Node.Union(inputs, withTexts(union.outputs()));
  }

  private Node carryUnnest(Node.Unnest unnest) {
    derive(unnest.part(), List.of(unnest.text()));
    List<Symbol> outputs = withTexts(unnest.outputs());
    Symbol array = texts.get(unnest.text());
    if (array == null || !unnest.part().type().nested()) {
      return unnest.over(unnest.input(), outputs);
    }
    List<Symbol> needed =
        Stream.concat(outputs.stream(), Stream.of(array, unnest.position())).distinct().toList();
    Symbol text = newText(unnest.part());
    Map<Symbol, Expr> added = new LinkedHashMap<>(Map.of(text, part(array, unnest.position())));
    return Nodes.extend(unnest.over(unnest.input(), needed), added);
  }

  /** Gives a text to each output whose values all have one, and appends those to their rows. */
  private List<List<Expr>> define(List<Symbol> outputs, List<List<Expr>> rows) {
    List<List<Expr>> longer = rows.stream().<List<Expr>>map(ArrayList::new).toList();
    for (int i = 0; i < outputs.size(); i++) {
      int column = i;
      Symbol output = outputs.get(i);
      List<Expr> values = rows.stream().map(row -> row.get(column)).toList();
      derive(output, values);
      if (sources.containsKey(output) && textsOf(values) instanceof List<Expr> known) {
        texts.computeIfAbsent(output, _ -> ids.symbol("text", Type.VARCHAR));
        for (int row = 0; row < rows.size(); row++) {
          longer.get(row).add(known.get(row));
        }
      }
    }
    return longer.stream().map(List::copyOf).toList();
  }

  private void derive(Symbol output, List<? extends Expr> values) {
    if (output.type().nested()) {
      sourceAmong(values).ifPresent(source -> sources.put(output, source));
    }
  }

  private List<Symbol> withTexts(List<Symbol> symbols) {
    return Nodes.concat(
        symbols, symbols.stream().flatMap(symbol -> Stream.ofNullable(texts.get(symbol))).toList());
  }

  private Expr supplied(Expr expr, Expr whole) {
    if (!(expr instanceof Call call)) {
      return expr;
    }
    var changed =
        new Call(
            call.function(),
            call.args().stream().map(arg -> supplied(arg, whole)).toList(),
            call.type());
    Expr value = printedBy(changed);
    // A cast of a computed value, such as list_sort(tags), asks for that value's own form.
    if (value == null || (PrintedJson.valueIn(changed) == null && isComputed(value))) {
      return changed;
    }
    boolean ofLambda = Exprs.symbols(value).isEmpty() && !Lambdas.isConstant(value);
    Optional<String> source =
        sourceAmong(ofLambda ? List.copyOf(Exprs.symbols(whole)) : List.of(value));
    if (source.isEmpty()) {
      return changed;
    }
    if (!ofLambda && textOf(value) instanceof Expr text) {
      return text;
    }
    throw new JobException(
        ErrorCode.NOT_SUPPORTED,
        """
        The JSON column "%s" is used as text after it was grouped, aggregated or changed, where \
        the file's text is no longer known. Take its text first, in a subquery, or use its fields."""
            .formatted(source.get()));
  }

  private static boolean isComputed(Expr value) {
    return value instanceof Call call
        && call.function() != Function.VARIABLE
        && !PICKING.contains(call.function());
  }

  /** A JSON column that a value is made of. A struct that is built of its fields counts too. */
  private Optional<String> sourceAmong(List<? extends Expr> values) {
    return values.stream()
        .map(
            value ->
                switch (value) {
                  case Symbol symbol -> Optional.ofNullable(sources.get(symbol));
                  case Call call when call.function() == Function.MAKE_NESTED ->
                      sourceAmong(List.copyOf(Exprs.symbols(call)));
                  case Call call when call.type().nested() -> sourceAmong(call.args());
                  default -> Optional.<String>empty();
                })
        .flatMap(Optional::stream)
        .findFirst();
  }

  /** Null if the value comes of a JSON column, and its text is not known. */
  private @Nullable Expr textOf(Expr value) {
    if (sourceAmong(List.of(value)).isEmpty()) {
      return PrintedJson.of(value);
    }
    if (!(value instanceof Call call)) {
      return texts.get(value);
    }
    List<Expr> args = call.args();
    Expr first = args.getFirst();
    return switch (call.function()) {
      case FIELD ->
          partOf(
              first,
              Literal.of(first.type().children().get(NestedExprs.fieldPosition(call)).name()));
      case ALL_FIELDS -> textOf(first);
      case TRY -> textOf(first) instanceof Expr text ? Failures.nullIfRejected(text) : null;
      case ELEMENT -> partOf(first, args.getLast());
      case LET ->
          first.type().nested() ? null : textOf(Lambdas.apply(args.getLast(), List.of(first)));
      case CASE, COALESCE ->
          textsOf(args) instanceof List<Expr> choices
              ? new Call(call.function(), choices, Type.VARCHAR)
              : null;
      default -> null;
    };
  }

  /** The values, with each nested one as its text. Null if one of those is not known. */
  private @Nullable List<Expr> textsOf(List<Expr> values) {
    List<Expr> all = new ArrayList<>();
    for (Expr value : values) {
      Expr text = value.type().nested() ? textOf(value) : value;
      if (text == null) {
        return null;
      }
      all.add(text);
    }
    return all;
  }

  private @Nullable Expr partOf(Expr outer, Expr step) {
    return textOf(outer) instanceof Expr text ? part(text, step) : null;
  }

  private static Expr part(Expr text, Expr step) {
    return Call.of(Function.SPARK, Type.VARCHAR, Literal.of("json_part"), text, step);
  }
}
