package dev.daybreak.sql;

import dev.daybreak.plan.Select;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.table.TableSchema;
import dev.daybreak.plan.table.TextOptions;
import dev.daybreak.sql.bind.ValuelessColumns;
import dev.daybreak.sql.bind.expression.FileColumns;
import dev.daybreak.sql.rewrite.WrittenForms;
import dev.daybreak.sql.scalar.Coercion;
import dev.daybreak.sql.syntax.Language;
import dev.daybreak.sql.syntax.Parser;
import dev.daybreak.sql.syntax.Script;
import dev.daybreak.sql.syntax.TableNames;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.ToIntFunction;

/**
 * The way into this module. It parses the text, and resolves names, types and subqueries by its
 * dialect's rules. Whatever is wrong with a query is thrown as a {@link SqlException}.
 */
public final class SqlCompiler {
  private SqlCompiler() {}

  /** Which of the known tables the query reads, spelt as they are known. It needs no schemas. */
  public static Set<String> tablesUsed(
      String sql, Set<String> knownTables, Environment environment) {
    return tablesUsed(sql, knownTables, false, environment);
  }

  /** The same. With a catalog, each {@code namespace.table} that is not known is among them too. */
  public static Set<String> tablesUsed(
      String sql, Set<String> knownTables, boolean hasCatalog, Environment environment) {
    return TableNames.usedBy(environment.parse(sql), knownTables, hasCatalog);
  }

  /** The type that a name such as {@code DECIMAL(12,2)} means in a cast. */
  public static Type type(String name) {
    return declaredType(name, TextOptions.NONE);
  }

  /** The type that a table declares for a column. To Spark, a TIMESTAMP is an instant. */
  public static Type declaredType(String name, TextOptions options) {
    Function<String, Type> scalar =
        words ->
            options.readBySpark() && words.strip().equalsIgnoreCase("TIMESTAMP")
                ? Type.TIMESTAMPTZ
                : Coercion.named(words);
    return name.matches("(?is)\\s*(array|map|struct)\\b.*|.*]\\s*")
        ? Parser.type(name, Language.DUCKDB).resolve(scalar)
        : scalar.apply(name);
  }

  /** Checks a query against its tables, and builds its operator tree. */
  public static Select compile(
      String sql, Map<String, TableSchema> tables, Environment environment) {
    return compile(environment.parse(sql), tables, environment, _ -> 0);
  }

  /** The same. Columns with no value get the types with which the fewest outputs are misfits. */
  public static Select compile(
      Script script,
      Map<String, TableSchema> tables,
      Environment environment,
      ToIntFunction<Select> misfits) {
    try {
      Select select =
          new ValuelessColumns(
                  script.ofJob(environment.seed(), environment.user()),
                  tables,
                  environment.now().atZone(environment.zone()),
                  misfits)
              .bind();
      DoubtfulHeaders.check(script, tables);
      MixedUnits.check(select, tables);
      WrittenForms.check(select, tables);
      return FileColumns.supply(DoubtfulColumns.check(select, tables), script);
    } catch (SqlException e) {
      UnusableColumns.blame(e, script, tables.values());
      throw e;
    }
  }
}
