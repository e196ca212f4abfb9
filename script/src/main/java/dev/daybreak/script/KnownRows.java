package dev.daybreak.script;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Streams;
import dev.daybreak.engine.expr.Constants;
import dev.daybreak.engine.text.TextWriter;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Field;
import dev.daybreak.plan.Ids;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.OutputFormat;
import dev.daybreak.plan.Query;
import dev.daybreak.plan.Select;
import dev.daybreak.plan.SortKey;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.Type;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Finds the rows of a query that the optimizer has reduced to one row of constants, or to none. */
public final class KnownRows {
  private KnownRows() {}

  public static Optional<Bound.Listing> of(Query query) {
    Select select = query.select();
    return rowsOf(select.root())
        .map(
            rows ->
                new Bound.Listing(
                    select.fields(),
                    rows.stream()
                        .map(
                            row ->
                                select.columns().stream()
                                    .map(column -> requireNonNull(row.get(column)))
                                    .toList())
                        .toList()));
  }

  /** Whether {@link #textOf} can show its values. */
  public static boolean isPlain(Bound.Listing listing) {
    return listing.columns().stream()
        .map(Field::type)
        .noneMatch(type -> type.nested() || type.equals(Type.BINARY));
  }

  /** Each value as the text that a CSV output has for it. */
  public static List<List<@Nullable String>> textOf(Bound.Listing listing) {
    return listing.rows().stream()
        .map(row -> row.stream().<@Nullable String>map(KnownRows::textOf).toList())
        .toList();
  }

  static @Nullable String textOf(Literal value) {
    return value instanceof Literal.Null
        ? null
        : TextWriter.show(value.type(), Constants.column(value.type(), List.of(value)), 0);
  }

  /** A query that gives a listing's rows, in their order. */
  public static Query queryOf(Bound.Listing listing, OutputFormat format) {
    var ids = new Ids(0);
    List<Symbol> columns =
        listing.columns().stream().map(field -> ids.symbol(field.name(), field.type())).toList();
    Symbol position = ids.symbol("position", Type.BIGINT);
    List<List<Literal>> rows = new ArrayList<>();
    for (List<Literal> row : listing.rows()) {
      rows.add(Nodes.concat(row, List.of(Literal.of(Type.BIGINT, rows.size()))));
    }
    var select =
        new Select(
            new Node.Values(Nodes.concat(columns, List.of(position)), rows),
            columns,
            listing.columns().stream().map(Field::name).toList(),
            List.of(new SortKey(position, false, false)),
            ids.next());
    return new Query(select, Map.of(), format);
  }

  private static Optional<List<Map<Symbol, Literal>>> rowsOf(Node node) {
    return switch (node) {
      case Node.Values(var outputs, var rows) when rows.size() <= 1 ->
          Optional.of(rows.stream().map(row -> row(outputs, row)).toList());
      case Node.Project(var input, var outputs, var values)
          when values.stream()
              .allMatch(value -> value instanceof Literal || value instanceof Symbol) ->
          rowsOf(input)
              .map(rows -> rows.stream().map(row -> row(outputs, valuesOf(values, row))).toList());
      default -> Optional.empty();
    };
  }

  private static List<Literal> valuesOf(List<Expr> values, Map<Symbol, Literal> row) {
    return values.stream()
        .map(
            value ->
                value instanceof Symbol column ? requireNonNull(row.get(column)) : (Literal) value)
        .toList();
  }

  private static Map<Symbol, Literal> row(List<Symbol> columns, List<Literal> values) {
    Map<Symbol, Literal> row = new HashMap<>();
    Streams.forEachPair(columns.stream(), values.stream(), row::put);
    return row;
  }
}
