package dev.daybreak.sql.bind;

import dev.daybreak.plan.Call;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Field;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.Select;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.table.JsonTextColumn;
import dev.daybreak.plan.table.TableSchema;
import dev.daybreak.sql.SqlException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.ToIntFunction;

/**
 * Decides which nested columns that were inferred from JSON a query reads as their text. {@code p
 * ->> 'n'} must give the {@code 1} that the file has. Made into a struct and printed again, that
 * could be {@code 1.0}. A column that is used in both ways is left to {@link JsonTexts}.
 */
public final class JsonColumns {
  /** Checks the query against tables. */
  public interface Compiler {
    Select compile(Map<String, TableSchema> tables);
  }

  private static final long REFUSED = Long.MAX_VALUE;

  private final Map<String, TableSchema> tables;
  private final Set<String> inferredFromJson;
  private final Compiler compiler;
  private final ToIntFunction<Select> misfits;

  /** Takes how many of a query's columns its output table would refuse. */
  public JsonColumns(
      Map<String, TableSchema> tables,
      Set<String> inferredFromJson,
      Compiler compiler,
      ToIntFunction<Select> misfits) {
    this.misfits = misfits;
    this.tables = tables;
    this.inferredFromJson = inferredFromJson;
    this.compiler = compiler;
  }

  /** The tables, in which a column is text if the query would otherwise fail, or print it. */
  public Map<String, TableSchema> asUsed() {
    Set<String> all = new TreeSet<>();
    tables.forEach(
        (name, table) ->
            table.columns().stream()
                .filter(column -> inferredFromJson.contains(name) && column.type().nested())
                .forEach(column -> all.add(column.name())));
    long asNested = all.isEmpty() ? 0 : printings(Set.of());
    if (asNested == 0) {
      return tables;
    }
    long asText = printings(all);
    Set<String> text = asText < asNested ? all : Set.of();
    long least = Math.min(asText, asNested);
    for (String column : all) {
      Set<String> other = new HashSet<>(text);
      boolean wasText = other.remove(column);
      if (!wasText) {
        other.add(column);
      }
      long printings = printings(other);
      if (printings < least || (wasText && printings == least)) {
        text = other;
        least = printings;
      }
    }
    return least == 0 || least == REFUSED ? with(text) : withHiddenTexts(with(text));
  }

  /** For a query that still prints a nested value, since it also looks into it. */
  private Map<String, TableSchema> withHiddenTexts(Map<String, TableSchema> used) {
    Map<String, TableSchema> changed = new TreeMap<>(used);
    for (String name : inferredFromJson) {
      changed.computeIfPresent(
          name,
          (_, table) -> {
            List<Field> columns = new ArrayList<>(table.columns());
            columns.addAll(
                columns.size() - table.partitionColumnCount(),
                table.columns().stream()
                    .filter(column -> column.type().nested())
                    .map(column -> JsonTextColumn.of(column.name()))
                    .toList());
            return table.withColumns(columns);
          });
    }
    return changed;
  }

  /** How often the query prints a nested value, if these columns are text. */
  private long printings(Set<String> text) {
    try {
      Select select = compiler.compile(with(text));
      return misfits.applyAsInt(select) > 0
          ? REFUSED
          : Nodes.find(select.root(), Node.class).stream()
              .flatMap(node -> Trees.exprs(node).stream())
              .mapToLong(JsonColumns::printingsIn)
              .sum();
    } catch (SqlException _) {
      return REFUSED;
    }
  }

  private static long printingsIn(Expr expr) {
    if (!(expr instanceof Call call)) {
      return 0;
    }
    boolean prints = JsonTexts.printedBy(call) != null;
    return (prints ? 1 : 0) + call.args().stream().mapToLong(JsonColumns::printingsIn).sum();
  }

  private Map<String, TableSchema> with(Set<String> text) {
    Map<String, TableSchema> changed = new TreeMap<>(tables);
    for (String name : inferredFromJson) {
      changed.computeIfPresent(
          name,
          (_, table) ->
              table.withColumns(
                  table.columns().stream()
                      .map(
                          column ->
                              column.type().nested() && text.contains(column.name())
                                  ? new Field(column.name(), Type.VARCHAR)
                                  : column)
                      .toList()));
    }
    return changed;
  }
}
