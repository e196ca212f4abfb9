package dev.daybreak.bench;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import dev.daybreak.plan.table.TableSpec;
import dev.daybreak.script.Resources;
import dev.daybreak.script.SessionState;
import dev.daybreak.storage.store.Condition;
import dev.daybreak.testkit.DuckDb;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** INSERT OVERWRITE DIRECTORY. */
class ExportsTest {
  private static final String ROWS =
      "WITH r AS (SELECT * FROM VALUES (9, 'a;b'), (10, NULL), (2, '') v(n, s)) SELECT * FROM r ORDER BY n DESC";

  @ParameterizedTest
  @EnumSource(names = {"WAREHOUSE", "BUCKET"})
  void aDirectoryHasOneObjectThatIsReplacedWhole(ScriptRig.Kind kind, @TempDir Path scratch)
      throws Exception {
    try (var rig = new ScriptRig(kind, scratch)) {
      String into = "INSERT OVERWRITE DIRECTORY '" + rig.folder + "/%s/' %s";
      UnaryOperator<String> text =
          file -> new String(rig.stores.get(rig.folder + file).orElseThrow().bytes(), UTF_8);
      rig.stores.put(rig.folder + "/c/_SUCCESS", new byte[1], Condition.ALWAYS);

      rig.run(
          into.formatted(
              "c", "USING csv OPTIONS ('sep' ';', header true, compression 'none') " + ROWS));
      assertThat(text.apply("/c/part-00000.csv")).isEqualTo("n;s\n10;\n9;\"a;b\"\n2;\"\"\n");
      rig.run(into.formatted("c", "USING csv SELECT 1e7, DATE '2026-01-31'"));
      assertThat(text.apply("/c/part-00000.csv")).isEqualTo("1.0E7,2026-01-31\n");
      rig.run(into.formatted("j", "USING json " + ROWS + " LIMIT 2"));
      assertThat(text.apply("/j/part-00000.json"))
          .isEqualTo("{\"n\":10}\n{\"n\":9,\"s\":\"a;b\"}\n");

      rig.run(into.formatted("p", "STORED AS PARQUET " + ROWS));
      rig.tables.put("p", TableSpec.of(rig.folder + "/p"));
      assertThat(
              rig.run(
                  into.formatted("p", "USING parquet SELECT n + 1 AS n FROM p; SELECT * FROM p")))
          .containsExactly("3", "10", "11");

      rig.refuses(
          into.formatted("c", "USING csv SELECT raise_error('no') || id FROM range(3)"), "no");
      rig.refuses(
          into.formatted("c", "USING csv OPTIONS (compression 'lzo') SELECT 1"), "compression lzo");
      rig.refuses(into.formatted("c", "USING csv OPTIONS (lineSep ';') SELECT 1"), "lineSep");
      rig.run(into.formatted("h", "SELECT 1, 'a'"));
      assertThat(text.apply("/h/part-00000.txt")).isEqualTo("1\u0001a\n");
      assertThat(text.apply("/c/part-00000.csv")).isEqualTo("1.0E7,2026-01-31\n");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLimitOfRowsForEachFileIsObeyedOrRefused(boolean bySetting, @TempDir Path scratch)
      throws Exception {
    try (var rig = new ScriptRig(ScriptRig.Kind.WAREHOUSE, scratch);
        DuckDb duck = DuckDb.open()) {
      String setting = "spark.sql.files.maxRecordsPerFile";
      String export =
          "INSERT OVERWRITE DIRECTORY '%s/p' USING parquet %s SELECT id FROM range(10)"
              .formatted(rig.folder, bySetting ? "" : "OPTIONS (maxRecordsPerFile 4)");
      SessionState session =
          bySetting ? SessionState.INITIAL.withSetting(setting, "4") : SessionState.INITIAL;
      Resources local = rig.resourcesOver(rig.stores);
      Resources withoutFolders =
          Reflection.newProxy(
              Resources.class,
              (_, method, arguments) ->
                  method.getName().equals("folderOutputs")
                      ? Resources.FolderOutputs.NEVER
                      : method.invoke(local, arguments));

      assertThatThrownBy(() -> rig.bind(export, session, withoutFolders))
          .hasMessageContainingAll("maxRecordsPerFile", "--folder-outputs");

      rig.run((bySetting ? "SET " + setting + " = 4;" : "") + export);
      assertThat(
              duck.rows(
                  "SELECT max(n) <= 4, sum(n) FROM (SELECT count(*) AS n FROM read_parquet('"
                      + rig.folder
                      + "/p/*.parquet', filename = true) GROUP BY filename)"))
          .containsExactly(List.of("true", "10"));
    }
  }

  @Test
  void whatShapesTheFileIsObeyedOrRefused(@TempDir Path scratch) throws Exception {
    try (var rig = new ScriptRig(ScriptRig.Kind.WAREHOUSE, scratch);
        DuckDb duck = DuckDb.open()) {
      String into = "INSERT OVERWRITE DIRECTORY '" + rig.folder + "/p' USING ";
      String file = "'" + rig.folder + "/p/part-00000.parquet'";
      String snappy = "SET spark.sql.parquet.compression.codec = snappy;";
      String rows = " SELECT id, 's' || id AS s FROM range(600000)";
      for (var each :
          Map.of(
                  into + "parquet OPTIONS (compression 'snappy')" + rows,
                  "SNAPPY",
                  snappy + into + "parquet" + rows,
                  "SNAPPY",
                  into + "parquet OPTIONS (compression 'gzip')" + rows,
                  "GZIP",
                  into + "parquet OPTIONS (compression 'none')" + rows,
                  "UNCOMPRESSED",
                  snappy + into + "parquet OPTIONS (compression 'ZSTD')" + rows,
                  "ZSTD")
              .entrySet()) {
        rig.run(each.getKey());
        assertThat(duck.rows("SELECT DISTINCT compression FROM parquet_metadata(" + file + ")"))
            .containsExactly(List.of(each.getValue()));
        assertThat(duck.rows("SELECT count(DISTINCT id) FROM " + file + " WHERE s = 's' || id"))
            .containsExactly(List.of("600000"));
      }

      String int96 = "SET spark.sql.parquet.outputTimestampType = INT96;";
      rig.run(int96 + into + "parquet SELECT 1");
      rig.refuses(int96 + into + "parquet SELECT array(now())", "outputTimestampType = INT96");
      rig.refuses(into + "parquet OPTIONS (compression 'lz4') SELECT 1", "compression lz4");
      rig.refuses(
          "SET spark.sql.parquet.writeLegacyFormat = true;" + into + "parquet SELECT 1.5",
          "writeLegacyFormat");

      rig.refuses(
          "SET hive.exec.compress.output = true;" + into.replace("/p'", "/c'") + "csv SELECT 1",
          "hive.exec.compress.output");
    }
  }
}
