package dev.daybreak.sql.bind;

import dev.daybreak.plan.Call;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Exprs;
import dev.daybreak.plan.Failures;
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
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gives a file's own text to a query that uses a JSON column both as a nested value and as text.
 * The text travels beside the value, from the scan's {@link JsonTextColumn} to where the value
 * would have been printed. Where it cannot follow, as through a list that is built, the query is
 * refused.
 */
public final class JsonTexts extends TextCarrier {
  private JsonTexts(Map<String, TableSchema> tables, Ids ids) {
    super(tables, ids);
  }

  /** The query, with the files' text wherever it printed a column that has a hidden text. */
  public static Select supply(Select select, Map<String, TableSchema> tables) {
    if (tables.values().stream()
        .flatMap(table -> table.columns().stream())
        .noneMatch(column -> JsonTextColumn.isOne(column.name()))) {
      return select;
    }
    return new JsonTexts(tables, new Ids(select.nextId())).carry(select);
  }

  @Override
  boolean hasText(Type type) {
    return type.nested();
  }

  @Override
  boolean mayHold(Type type) {
    return type.nested();
  }

  /** The value that a call prints as text, if it does. */
  static @Nullable Expr printedBy(Call call) {
    boolean casts = call.function() == Function.CAST || call.function() == Function.TRY_CAST;
    return casts && call.type().string() && call.args().getFirst().type().nested()
        ? call.args().getFirst()
        : PrintedJson.valueIn(call);
  }

  @Override
  Node carryUnnest(Node.Unnest unnest) {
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

  @Override
  Expr supplied(Expr expr, Expr whole) {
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

  /** A struct that is built of a column's fields counts too. */
  @Override
  Optional<String> sourceAmong(List<? extends Expr> values) {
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

  @Override
  @Nullable Expr textOf(Expr value) {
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

  private @Nullable Expr partOf(Expr outer, Expr step) {
    return textOf(outer) instanceof Expr text ? part(text, step) : null;
  }

  private static Expr part(Expr text, Expr step) {
    return Call.of(Function.SPARK, Type.VARCHAR, Literal.of("json_part"), text, step);
  }
}
