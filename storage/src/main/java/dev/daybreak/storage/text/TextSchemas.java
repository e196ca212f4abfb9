package dev.daybreak.storage.text;

import dev.daybreak.plan.Field;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.table.Assumptions;
import dev.daybreak.plan.table.Doubt;
import dev.daybreak.plan.table.TableSpec;
import dev.daybreak.plan.table.TextOptions;
import dev.daybreak.plan.table.TextSchema;
import dev.daybreak.plan.table.WrittenForm;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** Records what the sampled values of a table's columns mean for its readers and its queries. */
public final class TextSchemas {
  private TextSchemas() {}

  /**
   * The schema of the columns that are in text files, whose types are settled.
   *
   * @param whole whether the samples hold every row
   */
  public static TextSchema of(
      TableSpec spec,
      TextOptions options,
      Map<Field, TextValues> columns,
      Map<String, WrittenForm> written,
      FirstLines firstLines,
      boolean whole,
      int files) {
    Map<String, TextOptions.DateOrder> dateOrders = new TreeMap<>();
    Map<String, String> dateSeparators = new TreeMap<>();
    Map<String, Doubt> doubts = new TreeMap<>();
    boolean dump =
        columns.entrySet().stream()
            .anyMatch(column -> !isText(column.getKey()) && column.getValue().sawDumpedNull());
    columns.forEach(
        (column, values) -> {
          if (!isText(column)) {
            dateOrders.compute(column.name(), (_, _) -> values.dateOrder());
            dateSeparators.compute(column.name(), (_, _) -> values.dateSeparator());
          } else if (spec.columns().isEmpty()) {
            doubts.compute(column.name(), (name, _) -> values.doubt(name, spec.url(), whole));
          } else if (dump) {
            doubts.compute(column.name(), (name, _) -> values.doubtInDump(name));
          }
        });
    List<String> irregular = new ArrayList<>();
    List<String> mixed = new ArrayList<>();
    columns.forEach(
        (column, values) -> {
          if (column.type().string() && spec.columns().isEmpty() && values.sawNonString) {
            irregular.add(column.name());
            if (!values.nested.beginsWithStrings()) {
              mixed.add(column.name());
            }
          }
          if (column.type().nested() && spec.columns().isEmpty()) {
            values.nested.eachLeaf(
                column,
                (path, leaf) -> {
                  String name = TextSchema.leafName(path);
                  if (leaf.irregular()) {
                    irregular.add(path);
                    if (!leaf.beginsWithStrings()) {
                      mixed.add(path);
                    }
                  }
                  if (leaf.values() instanceof TextValues own && leaf.type().string()) {
                    // Spark guesses nothing of a nested string, and neither engine of dates among
                    // blanks.
                    if (!spec.options().readBySpark() && own.type().string()) {
                      doubts.compute(name, (_, _) -> own.doubt(path, spec.url(), whole));
                    }
                  } else if (leaf.values() instanceof TextValues own) {
                    dateOrders.compute(name, (_, _) -> own.dateOrder());
                    dateSeparators.compute(name, (_, _) -> own.dateSeparator());
                  }
                });
          }
        });
    List<String> versionLike =
        columns.entrySet().stream()
            .filter(
                column -> !whole && spec.columns().isEmpty() && column.getKey().type().floating())
            .filter(column -> column.getValue().mayBeVersions(column.getKey().name()))
            .map(column -> column.getKey().name())
            .sorted()
            .toList();
    Assumptions assumed = whole ? Assumptions.NONE : assumptions(spec, columns);
    return new TextSchema(
        options,
        dateOrders,
        dateSeparators,
        doubts,
        versionLike,
        assumed,
        firstLines.doubt(),
        false,
        false,
        irregular.stream().sorted().toList(),
        mixed.stream().sorted().toList(),
        written,
        files,
        null);
  }

  private static Assumptions assumptions(TableSpec spec, Map<Field, TextValues> columns) {
    if (!spec.columns().isEmpty()) {
      return Assumptions.NONE;
    }
    Map<String, String> shapes = new TreeMap<>();
    Set<String> thousandsLike = new TreeSet<>();
    Set<String> onlyStrings = new TreeSet<>();
    Set<String> unseen = new TreeSet<>();
    Set<String> withoutStandIns = new TreeSet<>();
    Map<String, Integer> otherCommas = new TreeMap<>();
    columns.forEach(
        (column, values) -> {
          if (isText(column)) {
            shapes.compute(column.name(), (_, _) -> values.sortableShape());
            if (values.areOnlyMeasures()) {
              withoutStandIns.add(column.name());
            } else if (values.areOnlyQuotedNumbers()) {
              onlyStrings.add(column.name());
            } else if (!values.sawValue()) {
              unseen.add(column.name());
            }
          } else if (values.pointsMayGroup()) {
            thousandsLike.add(column.name());
          }
          if (values.otherCommas() > 0) {
            otherCommas.put(column.name(), values.otherCommas());
          }
        });
    return new Assumptions(
        shapes,
        List.copyOf(onlyStrings),
        List.copyOf(withoutStandIns),
        List.copyOf(thousandsLike),
        thousandsLike.isEmpty() ? Map.of() : otherCommas,
        List.copyOf(unseen));
  }

  private static boolean isText(Field column) {
    return column.type().equals(Type.VARCHAR);
  }
}
