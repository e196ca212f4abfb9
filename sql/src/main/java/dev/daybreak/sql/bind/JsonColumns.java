package dev.daybreak.sql.bind;

import com.google.common.collect.Sets;
import dev.daybreak.plan.Call;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Field;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.Select;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.table.Doubt;
import dev.daybreak.plan.table.JsonTextColumn;
import dev.daybreak.plan.table.TableSchema;
import dev.daybreak.sql.SqlException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToIntFunction;

/**
 * Decides how a query reads the nested columns that were inferred from JSON. They stay nested, and
 * where one is printed, as by {@code p ->> 'n'}, {@link JsonTexts} gives the file's own text.
 *
 * <p>A column is text only if the query cannot otherwise run, as with {@code tags LIKE '%a%'}. A
 * use that has another meaning for a nested value, such as {@code len(tags)}, is then refused.
 */
public final class JsonColumns {
  /** Checks the query against tables. */
  public interface Compiler {
    Select compile(Map<String, TableSchema> tables);
  }

  private static final int TRIES_FOR_A_COLUMN = 32;

  private record Column(String table, String name) {}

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

  /** The tables, with the hidden texts and the columns of text that the query needs. */
  public Map<String, TableSchema> asUsed() {
    Set<Column> all = new LinkedHashSet<>();
    tables.forEach(
        (name, table) ->
            table.columns().stream()
                .filter(column -> inferredFromJson.contains(name) && column.type().nested())
                .forEach(column -> all.add(new Column(name, column.name()))));
    Set<Column> text = all.isEmpty() ? all : search(all);
    for (Column column : List.copyOf(text)) {
      Set<Column> fewer = Sets.difference(text, Set.of(column)).immutableCopy();
      text = obstacleTo(fewer).isEmpty() ? fewer : text;
    }
    return all.isEmpty() ? tables : withDoubts(prepared(text), text);
  }

  /** Columns as whose text the query runs. A choice is followed up if it meets a new obstacle. */
  private Set<Column> search(Set<Column> all) {
    Set<String> met = new HashSet<>();
    Queue<Set<Column>> choices = new ArrayDeque<>(List.of(Set.of(), all));
    for (int tries = 0; tries < TRIES_FOR_A_COLUMN * all.size() && !choices.isEmpty(); tries++) {
      Set<Column> text = choices.remove();
      String obstacle = obstacleTo(text);
      if (obstacle.isEmpty()) {
        return text;
      }
      if (met.add(obstacle)) {
        all.forEach(
            column -> choices.add(Sets.symmetricDifference(text, Set.of(column)).immutableCopy()));
      }
    }
    return Set.of();
  }

  /** Empty if the query runs. */
  private String obstacleTo(Set<Column> text) {
    try {
      int count = misfits.applyAsInt(compiler.compile(prepared(text)));
      return count == 0 ? "" : count + " columns do not fit";
    } catch (SqlException e) {
      return e.toString();
    } catch (JobException e) {
      if (e.code() == ErrorCode.NOT_SUPPORTED) {
        return e.toString(); // A value is printed where its text is no longer known.
      }
      throw e;
    }
  }

  private Map<String, TableSchema> prepared(Set<Column> text) {
    Map<String, TableSchema> used = new TreeMap<>(tables);
    used.replaceAll(
        (name, table) ->
            table.withColumns(
                table.columns().stream()
                    .map(
                        column ->
                            text.contains(new Column(name, column.name()))
                                ? new Field(column.name(), Type.VARCHAR)
                                : column)
                    .toList()));
    try {
      return Nodes.find(compiler.compile(used).root(), Node.class).stream()
              .flatMap(node -> Trees.exprs(node).stream())
              .anyMatch(JsonColumns::prints)
          ? withHiddenTexts(used)
          : used;
    } catch (SqlException _) {
      return used;
    }
  }

  private static boolean prints(Expr expr) {
    return expr instanceof Call call
        && (JsonTexts.printedBy(call) != null
            || call.args().stream().anyMatch(JsonColumns::prints));
  }

  /** For a query that prints a nested value. */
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

  private static Map<String, TableSchema> withDoubts(
      Map<String, TableSchema> used, Set<Column> text) {
    Map<String, TableSchema> changed = new TreeMap<>(used);
    for (Column column : text) {
      TableSchema table = Objects.requireNonNull(changed.get(column.table()));
      Map<String, Doubt> doubts = new TreeMap<>(table.text().doubts());
      doubts.put(
          column.name(),
          new Doubt(
              Doubt.Extent.NESTING,
              """
              The JSON column "%s" is used as text, and also where a nested value would give another \
              answer. Cast it to VARCHAR wherever its text is meant, before any grouping, or declare its type."""
                  .formatted(column.name())));
      changed.put(column.table(), table.withText(table.text().withDoubts(doubts)));
    }
    return changed;
  }
}
