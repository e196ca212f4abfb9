package dev.daybreak.cli.command;

import dev.daybreak.api.TableDefinition;
import dev.daybreak.cli.io.UserFiles;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that give a query its tables and parameters. */
final class QueryOptions {
  @Option(
      names = "--table",
      paramLabel = "NAME=URL",
      description =
          "A file, folder or glob, as s3://... or a local path, iceberg:FOLDER or catalog:NAMESPACE.TABLE. Repeat for each table.")
  private List<String> tables = new ArrayList<>();

  @Option(
      names = "--column",
      paramLabel = "TABLE.COLUMN=TYPE",
      description =
          "Declare a column of a table, which then has only those that are declared. Repeat, in order.")
  private Map<String, String> columns = new LinkedHashMap<>();

  @Option(names = "--option", paramLabel = "TABLE.NAME=VALUE", description = TableOptions.HELP)
  private List<String> options = new ArrayList<>();

  @Option(
      names = "--param",
      paramLabel = "NAME=VALUE",
      description = "The value of the SQL's $$NAME, such as day=2026-01-31.")
  private Map<String, String> parameters = new LinkedHashMap<>();

  @Option(
      names = "--dialect",
      paramLabel = "NAME",
      description = "duckdb or spark. By default the team's, or else duckdb.")
  private @Nullable String dialect;

  @Nullable String dialect() {
    return dialect;
  }

  Map<String, TableDefinition> tables() {
    Map<String, TableDefinition> definitions = new LinkedHashMap<>();
    for (String table : tables) {
      String[] parts = table.split("=", 2);
      if (parts.length < 2 || parts[0].isEmpty() || parts[1].isEmpty()) {
        throw UserFiles.invalid("Write --table NAME=URL, not --table %s.".formatted(table));
      }
      String url = UserFiles.absolute(parts[1]);
      String prefix = parts[0] + ".";
      List<String> own =
          options.stream()
              .filter(option -> option.startsWith(prefix))
              .map(option -> option.substring(prefix.length()))
              .toList();
      var definition =
          new TableDefinition(url, null, new LinkedHashMap<>(), Map.of(), TableOptions.parse(own));
      if (definitions.put(parts[0], definition) != null) {
        throw UserFiles.invalid("--table gives %s twice.".formatted(parts[0]));
      }
    }
    for (String option : options) {
      if (definitions.keySet().stream().noneMatch(table -> option.startsWith(table + "."))) {
        throw UserFiles.invalid("%s is not TABLE.NAME=VALUE of any --table.".formatted(option));
      }
    }
    columns.forEach(
        (column, type) -> {
          String[] parts = column.split("\\.", 2);
          TableDefinition table = definitions.get(parts[0]);
          if (table == null || parts.length < 2) {
            throw UserFiles.invalid("%s is not TABLE.COLUMN of any --table.".formatted(column));
          }
          table.columns().put(parts[1], type);
        });
    return definitions;
  }

  Map<String, String> parameters() {
    return parameters;
  }
}
