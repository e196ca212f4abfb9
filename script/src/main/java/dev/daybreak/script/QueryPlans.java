package dev.daybreak.script;

import com.google.common.collect.Maps;
import dev.daybreak.plan.OutputFormat;
import dev.daybreak.plan.Query;
import dev.daybreak.plan.Select;
import dev.daybreak.plan.table.PinnedTable;
import dev.daybreak.plan.table.TableOutput;
import dev.daybreak.plan.table.TableSchema;
import dev.daybreak.planner.QueryTarget;
import dev.daybreak.sql.Environment;
import dev.daybreak.sql.OrderedShapes;
import dev.daybreak.sql.PartialStars;
import dev.daybreak.sql.SqlCompiler;
import dev.daybreak.sql.bind.ValuelessColumns;
import dev.daybreak.sql.scalar.spark.VariantFunctions;
import dev.daybreak.sql.syntax.Script;
import dev.daybreak.sql.syntax.SparkSettings;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.ToIntFunction;

/** From a query's syntax and its listed tables to the plan that is pinned. It does no I/O. */
public final class QueryPlans {
  private QueryPlans() {}

  public static Query plan(
      Script script, Map<String, PinnedTable> listed, QueryTarget target, Environment environment) {
    return plan(
        script,
        listed,
        target::misfits,
        (rows, tables) ->
            target.queryOf(OutputZones.convert(rows, target.table(), script.origin()), tables),
        environment);
  }

  /** The same, where {@code finish} gets the checked query and its tables. */
  static Query plan(
      Script script,
      Map<String, PinnedTable> listed,
      ToIntFunction<Select> misfits,
      BiFunction<Select, Map<String, PinnedTable>, Query> finish,
      Environment environment) {

    Select select = SqlCompiler.compile(script, schemasOf(listed), environment, misfits);
    Map<String, PinnedTable> guarded = PartialStars.guard(script, listed, environment);
    Query query = finish.apply(select, inZoneOf(script, OrderedShapes.guard(select, guarded)));
    if (query.format() != OutputFormat.FILE_LIST) {
      VariantFunctions.requireNone(select.fields());
    }
    if (!(query.output() instanceof TableOutput output)) {
      return query;
    }
    TableOutput noted =
        output.definesTable()
            ? output.guessing(guessed(script, listed, misfits, environment))
            : output;
    return new Query(query.select(), query.tables(), query.format(), noted.having(listed.values()));
  }

  /** As {@link ValuelessColumns#guessed}. */
  static List<String> guessed(
      Script script,
      Map<String, PinnedTable> tables,
      ToIntFunction<Select> misfits,
      Environment environment) {
    var now = environment.now().atZone(environment.zone());
    return new ValuelessColumns(script, schemasOf(tables), now, misfits).guessed();
  }

  /** Spark reads a text file's times on the session's clock. */
  private static Map<String, PinnedTable> inZoneOf(Script script, Map<String, PinnedTable> tables) {
    SparkSettings settings = script.origin().spark();
    if (settings == null || settings.zone().normalized().equals(ZoneOffset.UTC)) {
      return tables;
    }
    Map<String, PinnedTable> placed = new TreeMap<>(tables);
    placed.replaceAll(
        (_, table) -> {
          TableSchema schema = table.schema();
          return schema.text().options().readBySpark() && schema.text().zone() == null
              ? table.with(schema.withText(schema.text().inZone(settings.zone().getId())))
              : table;
        });
    return placed;
  }

  public static Map<String, TableSchema> schemasOf(Map<String, PinnedTable> tables) {
    return new TreeMap<>(Maps.transformValues(tables, PinnedTable::schema));
  }
}
