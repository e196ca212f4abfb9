package dev.daybreak.sql;

import com.google.common.collect.Maps;
import com.google.common.collect.SetMultimap;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Field;
import dev.daybreak.plan.NameCase;
import dev.daybreak.plan.table.PinnedTable;
import dev.daybreak.plan.table.TableSchema;
import dev.daybreak.plan.table.Unusable;
import dev.daybreak.sql.bind.ValuelessColumns;
import dev.daybreak.sql.syntax.Script;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * A name that no table seems to have may mean an alias, an outer query's column, or a null of UNION
 * BY NAME. If a table has it after all, beyond its sample, the query meant that one, so the scan
 * that meets it must fail.
 */
final class CapturedNames {
  private CapturedNames() {}

  /** Each sampled table that lacks such a name has it as an unusable column. */
  static Map<String, PinnedTable> guard(
      Script script, Map<String, PinnedTable> tables, Environment environment) {
    Map<String, TableSchema> schemas = Maps.transformValues(tables, PinnedTable::schema);

    SetMultimap<String, String> names =
        new ValuelessColumns(script, schemas, environment.now().atZone(environment.zone()), _ -> 0)
            .namesPassedOn();
    Map<String, PinnedTable> marked = new TreeMap<>(tables);
    marked.replaceAll((name, table) -> marked(table, names.get(name)));
    return marked;
  }

  private static PinnedTable marked(PinnedTable table, Set<String> names) {
    TableSchema schema = table.schema();
    Map<String, Unusable> unusable = new TreeMap<>(schema.unusable());
    for (String name : names) {
      if (schema.columns().stream().map(Field::name).noneMatch(NameCase.sameAs(name))) {
        String why =
            "The query's \"%s\" was taken for an alias, an outer query's column, or one that this table lacks.";
        unusable.put(name, new Unusable(ErrorCode.BAD_DATA, why.formatted(name)));
      }
    }
    return unusable.equals(schema.unusable()) ? table : table.with(schema.withUnusable(unusable));
  }
}
