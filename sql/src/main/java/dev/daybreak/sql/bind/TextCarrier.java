package dev.daybreak.sql.bind;

import dev.daybreak.plan.AggregateCall;
import dev.daybreak.plan.AggregateFunction;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Field;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.Ids;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.Select;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.table.JsonTextColumn;
import dev.daybreak.plan.table.TableSchema;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Carries a file's own text beside a value, from the scan's {@link JsonTextColumn} up the query.
 */
abstract class TextCarrier {
  /** The calls that give one of their arguments, or a part of one, unchanged. */
  static final Set<Function> PICKING =
      Set.of(
          Function.FIELD,
          Function.ALL_FIELDS,
          Function.ELEMENT,
          Function.CASE,
          Function.COALESCE,
          Function.TRY,
          Function.LET);

  private final Map<String, TableSchema> tables;
  final Ids ids;

  /** For each symbol that comes of a JSON column, that column's name. */
  final Map<Symbol, String> sources = new HashMap<>();

  /** For those of them whose text is known, its symbol. */
  final Map<Symbol, Symbol> texts = new HashMap<>();

  private final Map<Integer, Node> sharedInputs = new HashMap<>();

  TextCarrier(Map<String, TableSchema> tables, Ids ids) {
    this.tables = tables;
    this.ids = ids;
  }

  /** Whether values of this type are the ones that get a text. */
  abstract boolean hasText(Type type);

  /** Whether one of this type may be such a value, or have one inside. */
  abstract boolean mayHold(Type type);

  /** A JSON column that one of the values is made of. */
  abstract Optional<String> sourceAmong(List<? extends Expr> values);

  /** Null if the value comes of a JSON column, and its text is not known. */
  abstract @Nullable Expr textOf(Expr value);

  /** A part of an operator's expression, with the text wherever it printed a value. */
  abstract Expr supplied(Expr expr, Expr whole);

  Select carry(Select select) {
    Node root = Nodes.select(carry(select.root()), select.root().outputs());
    return new Select(root, select.columns(), select.names(), select.order(), ids.next());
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
      case Node.Window n -> carryWindow(n);
      default -> node;
    };
  }

  Node carryScan(Node.Scan scan) {
    List<Field> fields = Objects.requireNonNull(tables.get(scan.table())).columns();
    for (Symbol column : scan.columns()) {
      Field text = JsonTextColumn.of(column.name());
      if (hasText(column.type()) && fields.contains(text)) {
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
      if (pickerOfText(call.function()) instanceof AggregateFunction picks
          && texts.get(args.getFirst()) instanceof Symbol text) {
        calls.add(AggregateCall.of(newText(call.output()), picks, argsToPick(text, args), false));
      }
    }
    for (Symbol key : groups.keys()) {
      if (texts.get(key) instanceof Symbol text) {
        calls.add(AggregateCall.of(newText(key), AggregateFunction.MIN, List.of(text), false));
      }
    }
    return new Node.Aggregate(groups.input(), groups.keys(), List.copyOf(calls), groups.partial());
  }

  Symbol newText(Symbol value) {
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

  Node carryUnnest(Node.Unnest unnest) {
    derive(unnest.part(), List.of(unnest.text()));
    return unnest.over(unnest.input(), withTexts(unnest.outputs()));
  }

  Node carryWindow(Node.Window window) {
    window.calls().forEach(call -> derive(call.output(), call.args()));
    return window;
  }

  /** The aggregate that picks the text of the value that this one picks, if it picks one. */
  static @Nullable AggregateFunction pickerOfText(@Nullable AggregateFunction function) {
    return switch (function) {
      case MIN, ARG_MIN -> AggregateFunction.ARG_MIN;
      case MAX, ARG_MAX -> AggregateFunction.ARG_MAX;
      case null, default -> null;
    };
  }

  /** The arguments of that aggregate. */
  static <T> List<T> argsToPick(T text, List<T> args) {
    return Nodes.concat(
        List.of(text), Nodes.concat(args.subList(1, args.size()), args.subList(0, 1)));
  }

  /** Gives a text to each output whose values all have one, and appends those to their rows. */
  private List<List<Expr>> define(List<Symbol> outputs, List<List<Expr>> rows) {
    List<List<Expr>> longer = rows.stream().<List<Expr>>map(ArrayList::new).toList();
    for (int i = 0; i < outputs.size(); i++) {
      int column = i;
      Symbol output = outputs.get(i);
      List<Expr> values = rows.stream().map(row -> row.get(column)).toList();
      derive(output, values);
      if (hasText(output.type())
          && sources.containsKey(output)
          && textsOf(values) instanceof List<Expr> known) {
        texts.computeIfAbsent(output, _ -> ids.symbol("text", Type.VARCHAR));
        for (int row = 0; row < rows.size(); row++) {
          longer.get(row).add(known.get(row));
        }
      }
    }
    return longer.stream().map(List::copyOf).toList();
  }

  void derive(Symbol output, List<? extends Expr> values) {
    if (mayHold(output.type())) {
      sourceAmong(values).ifPresent(source -> sources.put(output, source));
    }
  }

  List<Symbol> withTexts(List<Symbol> symbols) {
    return Nodes.concat(
        symbols, symbols.stream().flatMap(symbol -> Stream.ofNullable(texts.get(symbol))).toList());
  }

  /** The values, with each that has a text as that. Null if one of those is not known. */
  @Nullable List<Expr> textsOf(List<Expr> values) {
    List<Expr> all = new ArrayList<>();
    for (Expr value : values) {
      Expr text = hasText(value.type()) ? textOf(value) : value;
      if (text == null) {
        return null;
      }
      all.add(text);
    }
    return all;
  }
}
