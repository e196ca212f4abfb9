package dev.daybreak.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A dynamic overwrite replaces today's partitions, whatever files their rows lie in. */
class RepartitionedTablesTest {
  private static final String OVERWRITE =
      "SET spark.sql.sources.partitionOverwriteMode = dynamic; INSERT OVERWRITE lake.t ";
  private static final String ROWS =
      " AS SELECT * FROM VALUES (1, 0, 'a'), (2, 1, 'a'), (3, 0, 'b'), (4, NULL, 'b') AS v(k, p, q);";

  @TempDir Path scratch;

  private static String keys(ScriptRig rig) {
    return String.join(" ", rig.run("SELECT k FROM lake.t"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
"""
"" | ADD PARTITION FIELD p | VALUES (9, 0, 'a') | 2 4 9
"" | ADD PARTITION FIELD p | VALUES (9, NULL, 'a') | 1 2 3 9
"" | ADD PARTITION FIELD p | VALUES (9, 7, 'a') | 1 2 3 4 9
"" | ADD PARTITION FIELD p | PARTITION (p = 0) SELECT 9, 'a' WHERE false | 1 2 3 4
"" | ADD PARTITION FIELD p | SELECT k + 10, p, q FROM lake.t ORDER BY k LIMIT 1 | 2 4 11
"" | ADD PARTITION FIELD truncate(10, p) | VALUES (9, 5, 'a') | 4 9
"" | ADD PARTITION FIELD p; INSERT INTO lake.t VALUES (5, 0, 'a'), (6, 1, 'a') | VALUES (9, 0, 'a') | 2 4 6 9
PARTITIONED BY (q) | ADD PARTITION FIELD p | PARTITION (q = 'a', p) VALUES (9, 0) | 2 3 4 9
PARTITIONED BY (q, p) | DROP PARTITION FIELD q | VALUES (9, 0, 'a') | 2 4 9
PARTITIONED BY (p, bucket(4, k)) | DROP PARTITION FIELD bucket(4, k) | VALUES (9, 0, 'a') | 2 4 9
PARTITIONED BY (q) | DROP PARTITION FIELD q | VALUES (9, 0, 'a') | 9
PARTITIONED BY (q) TBLPROPERTIES ('format-version' = '1') | REPLACE PARTITION FIELD q WITH p | VALUES (9, 0, 'a') | 2 4 9
PARTITIONED BY (q) TBLPROPERTIES ('format-version' = '1') | DROP PARTITION FIELD q; INSERT INTO lake.t VALUES (5, 0, 'a') | VALUES (9, 0, 'a') | 9
PARTITIONED BY (q, p) TBLPROPERTIES ('format-version' = '1') | DROP PARTITION FIELD q; INSERT INTO lake.t VALUES (5, 0, 'a'), (6, 1, 'a') | VALUES (9, 0, 'a') | 2 4 6 9
PARTITIONED BY (q) TBLPROPERTIES ('format-version' = '3') | REPLACE PARTITION FIELD q WITH p | VALUES (9, 0, 'a') | 2 4 9
""")
  void itTakesItsRowsOutOfOlderFiles(String options, String change, String rows, String left)
      throws Exception {
    try (var rig = new ScriptRig(ScriptRig.Kind.WAREHOUSE, scratch)) {
      rig.run(
          "CREATE TABLE lake.t %s%s ALTER TABLE lake.t %s; %s"
              .formatted(options, ROWS, change, OVERWRITE + rows));
      assertThat(keys(rig)).isEqualTo(left);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
"""
DELETE FROM lake.t WHERE k = 2 | 4 9
INSERT INTO lake.t VALUES (5, 0, 'a'), (6, 1, 'a') | 2 4 6 9
CALL system.rewrite_data_files('lake.t') | 2 4 9
""")
  void itLosesNoChangeThatComesFirst(String rival, String left) throws Exception {
    try (var rig = new ScriptRig(ScriptRig.Kind.WAREHOUSE, scratch)) {
      rig.run("CREATE TABLE lake.t" + ROWS + "ALTER TABLE lake.t ADD PARTITION FIELD p");
      Interrupted.run(
          rig, OVERWRITE + "VALUES (9, 0, 'a')", Interrupted.COMMIT, Interrupted.after(rig, rival));
      assertThat(keys(rig)).isEqualTo(left);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT v, p FROM lake.src LIMIT 5",
        "SELECT v, p FROM lake.src ORDER BY g LIMIT 5",
        "SELECT v, p FROM lake.src ORDER BY g OFFSET 35",
        "SELECT v, CAST(CAST(p AS STRING) AS BIGINT) FROM (SELECT v, p FROM lake.src LIMIT 5)",
        "SELECT max(v), p FROM lake.src GROUP BY p ORDER BY count(*) LIMIT 5",
        "SELECT v, p FROM (SELECT *, row_number() OVER (ORDER BY g) n FROM lake.src) WHERE n <= 5",
        "WITH few AS (SELECT v, p FROM lake.src LIMIT 5) SELECT * FROM few UNION SELECT * FROM few",
        "SELECT md5(CAST(p AS STRING)), p FROM lake.t LIMIT 5"
      })
  void itEmptiesJustThePartitionsThatItFillsThoughItsQueryHasTies(String query) throws Exception {
    try (var rig = new ScriptRig(ScriptRig.Kind.WAREHOUSE, scratch)) {
      rig.run(
"""
CREATE TABLE lake.src AS SELECT md5(CAST(id AS STRING)) v, id p, id % 3 g FROM range(40);
CREATE TABLE lake.t AS SELECT 'old' v, id p FROM range(40);
ALTER TABLE lake.t ADD PARTITION FIELD p;
"""
              + OVERWRITE
              + query);
      assertThat(rig.run("SELECT count(*), count(DISTINCT p), count_if(v <> 'old') FROM lake.t"))
          .containsExactly("40,40,5");
    }
  }
}
