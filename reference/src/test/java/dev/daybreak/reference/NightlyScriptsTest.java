package dev.daybreak.reference;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import dev.daybreak.plan.table.TableSpec;
import dev.daybreak.sql.Environment;
import dev.daybreak.sql.syntax.Language;
import dev.daybreak.sql.syntax.StatementText;
import dev.daybreak.storage.iceberg.Catalog;
import dev.daybreak.storage.store.ObjectStores;
import dev.daybreak.testkit.DuckDb;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.MathContext;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Array;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Struct;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs 25 scripts as teams write them, and compares the tables that they leave with real Spark's.
 * With {@code -Dspark.record} those are made anew, on the inputs of {@code -Dspark.seed} if given.
 */
class NightlyScriptsTest {
  private static final Path RESOURCES = Path.of("src/test/resources/dev/daybreak/reference/spark");
  private static final Path RECORDED = RESOURCES.resolve("nightly-tables.txt");
  private static final String PARAMETERS = "-- params: ";

  /** Spark's sums of floating values depend on the order of the rows. */
  private static final MathContext DIGITS = new MathContext(8);

  @TempDir Path folder;

  @Test
  void theScriptsLeaveSparksTables() throws Exception {
    Path data = Files.createDirectory(folder.resolve("data"));
    try (DuckDb duck = DuckDb.open();
        ObjectStores store = ObjectStores.fromEnvironment()) {
      duck.execute(
          Files.readString(RESOURCES.resolve("nightly-inputs.sql"))
              .replace("{dir}", data.toString())
              .replace("{seed}", System.getProperty("spark.seed", "1")));
      List<String> expected =
          System.getProperty("spark.record") == null
              ? Files.readAllLines(RECORDED)
              : askSpark(duck);
      Map<String, TableSpec> inputs = new TreeMap<>();
      filesIn(data)
          .forEach(
              file ->
                  inputs.put(
                      MoreFiles.getNameWithoutExtension(file), TableSpec.of(file.toString())));
      Path lake = folder.resolve("lake");
      Reference.Options options =
          TestTable.options().withCatalog(Catalog.warehouse(store, lake.toString()));
      ReferenceScript.run("CREATE SCHEMA out", inputs, null, store, options);
      for (Path file : filesIn(RESOURCES.resolve("nightly"))) {
        String script = Files.readString(file);
        ReferenceScript.run(
            script,
            inputs,
            null,
            store,
            options.withEnvironment(
                new Environment(
                    Instant.EPOCH, ZoneOffset.UTC, parametersOf(script), Language.SPARK)));
      }
      Path listing = folder.resolve("tables.csv");
      ReferenceScript.run(
          "SHOW TABLES IN out",
          Map.of(),
          listing.toString(),
          store,
          options.withEnvironment(
              new Environment(Instant.EPOCH, ZoneOffset.UTC, Map.of(), Language.SPARK)));
      List<String> found = new ArrayList<>();
      for (List<String> row :
          duck.rows("SELECT tableName FROM %s ORDER BY 1".formatted(DuckDb.quote(listing)))) {
        Path copy = folder.resolve(row.getFirst() + ".parquet");
        Reference.run("FROM out." + row.getFirst(), Map.of(), copy.toString(), store, options);
        found.add(describe(row.getFirst(), copy, duck));
      }
      assertThat(found).containsExactlyElementsOf(expected);
    }
  }

  private List<String> askSpark(DuckDb duck) throws Exception {
    Path scripts = Files.createDirectory(folder.resolve("scripts"));
    for (Path file : filesIn(RESOURCES.resolve("nightly"))) {
      String script = Files.readString(file);
      Files.writeString(
          scripts.resolve(file.getFileName()),
          Stream.concat(
                  parametersOf(script).entrySet().stream().map(parameter -> "SET " + parameter),
                  StatementText.split(script, Language.SPARK).stream().map(StatementText::sql))
              .collect(Collectors.joining("\0")));
    }
    SparkRecord.run(
        "NightlyTables.java",
        List.of(
            "-Dspark.sql.session.timeZone=UTC",
            "-Dspark.sql.parquet.outputTimestampType=TIMESTAMP_MICROS",
            "-Dspark.sql.defaultCatalog=lake",
            "-Dspark.sql.catalog.lake=org.apache.iceberg.spark.SparkCatalog",
            "-Dspark.sql.catalog.lake.type=hadoop",
            "-Dspark.sql.catalog.lake.warehouse=" + folder.resolve("spark")),
        folder);
    List<String> tables = new ArrayList<>();
    for (Path table : filesIn(folder.resolve("tables"))) {
      tables.add(describe(table.getFileName().toString(), table.resolve("*.parquet"), duck));
    }
    if (System.getProperty("spark.seed") == null) {
      Files.write(RECORDED, tables);
    }
    return tables;
  }

  private static Map<String, String> parametersOf(String script) {
    String first = script.lines().findFirst().orElseThrow();
    return first.startsWith(PARAMETERS)
        ? Splitter.on(' ').withKeyValueSeparator('=').split(first.substring(PARAMETERS.length()))
        : Map.of();
  }

  private static List<Path> filesIn(Path folder) throws IOException {
    return MoreFiles.listFiles(folder).stream().sorted().toList();
  }

  /** Its name, its number of rows, their digest, and its columns. */
  private static String describe(String name, Path files, DuckDb duck) throws SQLException {
    String query = "FROM " + DuckDb.quote(files);
    List<String> rows = new ArrayList<>();
    try (Statement statement = duck.connection().createStatement();
        ResultSet result = statement.executeQuery("SELECT t FROM (%s) t".formatted(query))) {
      while (result.next()) {
        rows.add(print(result.getObject(1)));
      }
    }
    Collections.sort(rows);
    return "%s %d %.16s %s"
        .formatted(
            name,
            rows.size(),
            Hashing.sha256().hashString(String.join("\n", rows), UTF_8),
            duck.columns(query));
  }

  private static String print(@Nullable Object value) throws SQLException {
    return switch (value) {
      case Struct struct -> print(struct.getAttributes());
      case Array array -> print(array.getArray());
      case Object[] items -> printAll(Arrays.asList(items)).toString();
      case Map<?, ?> map -> printAll(map.entrySet()).stream().sorted().toList().toString();
      case Map.Entry<?, ?> entry -> print(entry.getKey()) + "=" + print(entry.getValue());
      case Double real when Double.isFinite(real) ->
          new BigDecimal(real, DIGITS).stripTrailingZeros().toString();
      case OffsetDateTime time -> time.toInstant().toString();
      case String text -> '"' + text + '"';
      case null, default -> String.valueOf(value);
    };
  }

  private static List<String> printAll(Collection<?> values) throws SQLException {
    List<String> printed = new ArrayList<>();
    for (Object value : values) {
      printed.add(print(value));
    }
    return printed;
  }
}
