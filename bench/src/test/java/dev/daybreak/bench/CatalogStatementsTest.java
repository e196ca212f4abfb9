package dev.daybreak.bench;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.plan.table.TableSpec;
import dev.daybreak.sql.syntax.Language;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** DDL, stored definitions, SHOW and DESCRIBE, in both kinds of catalog. */
@ParameterizedClass
@EnumSource(ScriptRig.Kind.class)
class CatalogStatementsTest {
  @Parameter ScriptRig.Kind kind;
  @TempDir Path scratch;
  private ScriptRig rig;

  @BeforeEach
  void start() throws Exception {
    rig = new ScriptRig(kind, scratch);
  }

  @AfterEach
  void stop() {
    rig.close();
  }

  private static final String SCANS =
      """
      CREATE TABLE lake.scans (id INT NOT NULL COMMENT 'it\\'s', ts TIMESTAMP, stop STRUCT<hub: STRING, n: SMALLINT>)
        STORED AS PARQUET PARTITIONED BY (days(ts), lane STRING) COMMENT 'Scans' TBLPROPERTIES (team = 'ops');
      INSERT INTO lake.scans VALUES (1, TIMESTAMP '2026-01-30 10:00:00', named_struct('hub', 'Oslo', 'n', 2), 'a');
      """;

  @Test
  void aTableIsDescribedAsItWasDefined() {
    assertThat(rig.run(SCANS + "DESCRIBE lake.scans"))
        .containsExactly(
            "id,int,it's",
            "ts,timestamp,",
            "stop,\"struct<hub:string,n:int>\",",
            "lane,string,",
            "\"# Partition Information\",\"\",\"\"",
            "\"# col_name\",data_type,comment",
            "days(ts),timestamp,",
            "lane,string,");
    assertThat(rig.run("USE lake; DESC EXTENDED SCANS"))
        .contains("Provider,iceberg,\"\"", "Comment,Scans,\"\"");
    assertThat(rig.run("SHOW TBLPROPERTIES spark_catalog.lake.scans ('team')"))
        .containsExactly("team,ops");
    assertThat(rig.run("SHOW PARTITIONS lake.scans")).containsExactly("ts_day=2026-01-30/lane=a");
    assertThat(rig.run("SHOW COLUMNS IN scans IN lake"))
        .containsExactly("id", "ts", "stop", "lane");
    assertThat(rig.run("DESCRIBE lake.scans id")).contains("data_type,int");
    assertThat(rig.run(Language.DUCKDB, "DESCRIBE lake.scans"))
        .startsWith("column_name,column_type,null,key,default,extra", "id,INTEGER,NO,,,");
    assertThat(rig.run("DESCRIBE QUERY SELECT id * 2L AS twice FROM lake.scans"))
        .containsExactly("twice,bigint,");
  }

  @Test
  void showCreateTableAndLikeMakeTheSameTable() {
    String shown = String.join("\n", rig.run(SCANS + "SHOW CREATE TABLE lake.scans"));
    rig.run(shown.substring(1, shown.length() - 1).replace("`scans`", "`copy`"));
    rig.run("CREATE TABLE lake.alike LIKE lake.scans");

    assertThat(rig.run("DESCRIBE lake.copy"))
        .isEqualTo(rig.run("DESCRIBE lake.scans"))
        .isEqualTo(rig.run("DESCRIBE lake.alike"));
    assertThat(rig.run("SELECT * FROM lake.alike")).isEmpty();
  }

  @Test
  void columnsKeepTheirValuesThroughAlterations() {
    assertThat(
            rig.run(
                Language.SPARK,
                SCANS
                    + """
                    ALTER TABLE lake.scans ADD COLUMNS (kg FLOAT COMMENT 'x' AFTER id, stop.dock STRING);
                    ALTER TABLE lake.scans RENAME COLUMN ID TO scan;
                    ALTER TABLE lake.scans ALTER COLUMN scan TYPE BIGINT;
                    ALTER TABLE lake.scans ALTER COLUMN scan DROP NOT NULL;
                    ALTER TABLE lake.scans CHANGE kg weight DOUBLE;
                    ALTER TABLE lake.scans DROP COLUMN stop.n;
                    ALTER TABLE lake.scans REPLACE PARTITION FIELD days(ts) WITH bucket(4, scan);
                    ALTER TABLE lake.scans ALTER COLUMN lane FIRST;
                    ALTER TABLE lake.scans WRITE ORDERED BY scan DESC;
                    ALTER TABLE lake.scans ADD IF NOT EXISTS PARTITION (lane = 'z');
                    MSCK REPAIR TABLE lake.scans;
                    INSERT INTO lake.scans VALUES ('b', 5000000000, 1.5, NULL, named_struct('hub', 'Lima', 'dock', 'd'));
                    SELECT lane, scan, weight, stop.* FROM lake.scans ORDER BY scan
                    """))
        .containsExactly("lane,scan,weight,hub,dock", "a,1,,Oslo,", "b,5000000000,1.5,Lima,d");
    assertThat(
            rig.run(
                "ALTER TABLE lake.scans DROP COLUMN weight; ALTER TABLE lake.scans ADD COLUMN weight INT; SELECT count(weight) FROM lake.scans"))
        .containsExactly("0");
    assertThat(
            rig.run(
                "ALTER TABLE lake.scans UNSET TBLPROPERTIES ('team'); COMMENT ON TABLE lake.scans IS 'New'; SHOW TBLPROPERTIES lake.scans"))
        .contains("comment,New")
        .noneMatch(row -> row.startsWith("team") || row.startsWith("daybreak"));
  }

  @Test
  void aChangeThatWouldBreakATableIsRefused() {
    rig.run(SCANS);
    rig.refuses("ALTER TABLE lake.scans ALTER COLUMN id TYPE STRING", "Cannot change column type");
    rig.refuses("ALTER TABLE lake.scans DROP COLUMN lane", "partition field");
    rig.refuses("ALTER TABLE lake.scans ADD COLUMNS (kg INT, ID INT)", "already is a column");
    rig.refuses("ALTER TABLE lake.scans RENAME COLUMN ts TO LANE", "several columns");
    rig.refuses("ALTER TABLE lake.scans ADD COLUMN kg INT NOT NULL", "Leave NOT NULL out");
    rig.refuses(
        "ALTER TABLE lake.scans UNSET TBLPROPERTIES ('daybreak.receipts')", "cannot be set");
    rig.refuses("CREATE TABLE lake.Scans (a INT)", "already is a table");
    rig.refuses("CREATE TABLE nowhere.t (a INT)", "no namespace nowhere");
    rig.refuses("CREATE TABLE lake.`../t` (a INT)", "Cannot use the name");
    rig.refuses("DROP VIEW lake.scans", "is a table");
    assertThat(rig.run("SHOW COLUMNS IN lake.scans")).containsExactly("id", "ts", "stop", "lane");
    assertThat(rig.run("SELECT id FROM lake.scans")).containsExactly("1");
  }

  @Test
  void aColumnOfAnEarlierPartitioningLeavesItsTableReadable() {
    rig.run(SCANS + "ALTER TABLE lake.scans DROP PARTITION FIELD lane");
    rig.run(
        "ALTER TABLE lake.scans DROP COLUMN lane; INSERT INTO lake.scans (id) VALUES (2), (3); DELETE FROM lake.scans WHERE id = 2");
    assertThat(rig.run("UPDATE lake.scans SET id = id + 10; SELECT id FROM lake.scans"))
        .containsExactly("11", "13");
  }

  @Test
  void aNameCanBeDroppedAndUsedAgain() {
    rig.run(
        SCANS
            + "CREATE TABLE IF NOT EXISTS lake.scans (other INT); DROP TABLE lake.scans PURGE; DROP TABLE IF EXISTS lake.scans");
    rig.refuses("SELECT * FROM lake.scans", "has no table");
    rig.refuses("DROP TABLE lake.scans", "has no table");
    assertThat(rig.run("SHOW TABLES IN lake")).isEmpty();
    if (kind != ScriptRig.Kind.REST) {
      assertThat(rig.files("scans")).singleElement().asString().startsWith("dropped-");
    } else {
      assertThat(rig.files("scans")).allMatch(file -> file.matches(".*(dropped|created)"));
    }
    assertThat(
            rig.run(
                "CREATE TABLE lake.scans AS SELECT 7 AS n; INSERT INTO lake.scans VALUES (8); SELECT * FROM lake.scans"))
        .containsExactly("7", "8");
    assertThat(
            rig.run(
                "CREATE OR REPLACE TABLE lake.scans (n INT, m STRING) PARTITIONED BY (m); SELECT * FROM lake.scans"))
        .isEmpty();
    assertThat(rig.run("INSERT INTO lake.scans VALUES (1, 'x'); SELECT * FROM lake.scans"))
        .containsExactly("1,x");
    assertThat(
            rig.run(
                "DROP TABLE lake.scans; CREATE TABLE lake.scans (z INT); SHOW COLUMNS IN lake.scans"))
        .containsExactly("z");
  }

  @Test
  void columnsHaveDefaults() {
    rig.run(
        """
        SET spark.sql.session.timeZone = Europe/Oslo;
        CREATE TABLE lake.d (id INT, tier STRING NOT NULL DEFAULT 'ba' || 'sic', fee DECIMAL(5, 2) DEFAULT -1.5, n SMALLINT DEFAULT 3,
          rate FLOAT DEFAULT 0.5, ok BOOLEAN DEFAULT true, day DATE DEFAULT '2026-01-31', at TIMESTAMP DEFAULT '2026-01-31 07:00:00');
        INSERT INTO lake.d (id) VALUES (1);
        CREATE TABLE lake.alike LIKE lake.d; INSERT INTO lake.alike (id) VALUES (1)""");
    List<String> row = rig.run("SELECT * FROM lake.d");
    assertThat(row)
        .singleElement()
        .asString()
        .startsWith("1,basic,-1.50,3,0.5,true,2026-01-31,2026-01-31 06:00:00");
    assertThat(rig.run("SELECT * FROM lake.alike")).isEqualTo(row);
    String shown = String.join("\n", rig.run("SHOW CREATE TABLE lake.d")).replace("\"", "");
    assertThat(
            rig.run(
                "SET spark.sql.session.timeZone = Asia/Tokyo; DROP TABLE lake.d; %s; INSERT INTO lake.d (id) VALUES (1); RESET; SELECT * FROM lake.d"
                    .formatted(shown)))
        .isEqualTo(row);

    rig.refuses("ALTER TABLE lake.d ADD COLUMN zone STRING DEFAULT 'a'", "format-version");
    rig.refuses(
        "ALTER TABLE lake.d ALTER COLUMN at SET DEFAULT current_timestamp()", "no constant");
    rig.refuses(
        "SET spark.sql.ansi.enabled = false; CREATE TABLE lake.bad (n INT DEFAULT 'x')", "x");
    assertThat(
            rig.run(
                """
        ALTER TABLE lake.d ALTER COLUMN tier SET DEFAULT 'gold'; ALTER TABLE lake.d ALTER COLUMN fee DROP DEFAULT;
        ALTER TABLE lake.d SET TBLPROPERTIES ('format-version' = '3'); ALTER TABLE lake.d ADD COLUMN zone STRING DEFAULT 'a';
        INSERT INTO lake.d (id) VALUES (2); SELECT id, tier, fee, zone FROM lake.d"""))
        .containsExactly("1,basic,-1.50,a", "2,gold,,a");
  }

  @Test
  void aMergeCanAddNestedColumnsWhichLaterStatementsKeep() {
    assertThat(
            rig.run(
                """
        CREATE TABLE lake.e AS SELECT id, named_struct('city', 'Oslo', 'zip', id) AS home FROM range(4);
        WITH f AS (SELECT id, named_struct('city', 'Lima', 'zip', 0L) AS home, map('k', array(id)) AS tags, 1Y AS tiny FROM range(3, 5))
        MERGE WITH SCHEMA EVOLUTION INTO lake.e e USING f ON e.id = f.id WHEN MATCHED THEN UPDATE SET * WHEN NOT MATCHED THEN INSERT *;
        UPDATE lake.e SET home.city = 'Rome' WHERE tags['k'][0] = 4; DELETE FROM lake.e WHERE home.zip = 1;
        SELECT id, home.city, tags['k'][0], tiny FROM lake.e"""))
        .containsExactly("0,Oslo,,", "2,Oslo,,", "3,Lima,3,1", "4,Rome,4,1");
  }

  @Test
  void onlyARestCatalogRenames() {
    rig.run(SCANS + "CREATE TABLE lake.other (a INT)");
    rig.refuses("ALTER TABLE lake.scans RENAME TO other", "already is a table");
    if (kind != ScriptRig.Kind.REST) {
      rig.refuses("ALTER TABLE lake.scans RENAME TO kept", "cannot be renamed");
      return;
    }
    rig.run("ALTER TABLE lake.scans RENAME TO kept; CREATE TABLE lake.scans AS SELECT 2 AS id");
    assertThat(rig.run("SELECT id FROM lake.kept UNION ALL SELECT id FROM lake.scans"))
        .containsExactly("1", "2");
  }

  @Test
  void aViewMeansTheSameInEverySession() throws IOException {
    rig.run(
        """
        USE lake;
        CREATE TABLE t AS SELECT 1 AS n, '2.7' AS text;
        SET spark.sql.ansi.enabled = false;
        CREATE VIEW Whole AS SELECT * FROM t;
        CREATE VIEW v (a COMMENT 'first', b) AS SELECT n, CAST(text AS INT) FROM whole;
        ALTER TABLE t ADD COLUMN later INT FIRST
        """);
    rig.tables.put(
        "t", TableSpec.of(Files.writeString(scratch.resolve("t.csv"), "n,text\n9,9\n").toString()));

    assertThat(
            rig.run(
                "CREATE TEMP VIEW whole AS SELECT 5 AS n; SELECT v.*, whole.n, t.n AS m FROM lake.v, whole, t"))
        .containsExactly("1,2,5,9");
    assertThat(rig.run(Language.DUCKDB, "USE lake; SELECT * FROM whole, v"))
        .containsExactly("n,text,a,b", "1,2.7,1,2");
    rig.run(Language.DUCKDB, "CREATE VIEW lake.duck AS SELECT 2.7::INT AS r, n FROM t");
    assertThat(rig.run("SELECT * FROM lake.duck")).containsExactly("3,9");
    rig.tables.clear();
    rig.refuses("USE lake; SELECT * FROM duck", "no table \"t\"");
  }

  @Test
  void viewsAreReplacedListedAndDropped() {
    rig.run(
        "USE lake; CREATE TABLE t (n INT); CREATE VIEW v AS SELECT 1 AS a; CREATE VIEW w AS SELECT * FROM v");
    rig.refuses("CREATE VIEW lake.v AS SELECT 2 AS a", "already is a view");
    rig.refuses("CREATE TABLE lake.v (a INT)", "has a view of that name");
    rig.refuses("CREATE TABLE lake.v AS SELECT 1 AS a", "has a view of that name");
    rig.refuses("CREATE OR REPLACE VIEW lake.t AS SELECT 1 AS a", "already is a table");
    rig.refuses("CREATE OR REPLACE VIEW lake.v AS SELECT * FROM lake.w", "would use itself");
    rig.refuses(
        "CREATE TEMP VIEW x AS SELECT 1 AS a; CREATE VIEW lake.y AS SELECT * FROM x",
        "temporary view");
    rig.refuses("DECLARE z = 1; CREATE VIEW lake.y AS SELECT z", "no column");
    rig.run(Language.DUCKDB, "CREATE OR REPLACE VIEW lake.v AS SELECT 2 AS a");
    assertThat(rig.run("SELECT * FROM lake.w")).containsExactly("2");
    assertThat(
            rig.run(
                "ALTER VIEW lake.v SET TBLPROPERTIES (k = 'x'); ALTER VIEW lake.v AS SELECT 3 AS a; SHOW TBLPROPERTIES lake.v"))
        .contains("k,x");
    assertThat(
            rig.run("CREATE TEMP VIEW own AS SELECT 1 AS a; SHOW TABLES IN lake LIKE 'T|v*|*wn'"))
        .containsExactly("lake,t,false", "lake,v,false", "\"\",own,true");
    assertThat(rig.run("SET daybreak.show.namesFirst = true; SHOW VIEWS IN lake"))
        .containsExactly("v,lake,false", "w,lake,false");
    assertThat(rig.run("SHOW TABLE EXTENDED IN lake LIKE '*'"))
        .containsSubsequence("Provider: iceberg", " |-- n: int (nullable = true)", "Type: VIEW");
    assertThat(
            rig.run(
                "USE lake; DROP VIEW v; DROP VIEW IF EXISTS v; CREATE TABLE v AS SELECT 4 AS a; SELECT * FROM w"))
        .containsExactly("4");
  }

  @Test
  void storedFunctionsServeBothDialects() {
    rig.run(
        """
        USE lake;
        CREATE TABLE t AS SELECT explode(array(1, 2, 3)) AS n;
        CREATE FUNCTION Twice(x INT DEFAULT 4) RETURNS INT RETURN x * 2;
        CREATE FUNCTION above(least INT) RETURNS TABLE (m INT) RETURN SELECT twice(n) FROM t WHERE n > least
        """);
    assertThat(rig.run("SELECT lake.twice(), LAKE.TWICE(x => 1)")).containsExactly("8,2");
    assertThat(
            rig.run(
                "USE lake; CREATE TEMP FUNCTION twice(x INT) RETURNS INT RETURN 0; SELECT m, twice(m) FROM above(1)"))
        .containsExactly("4,0", "6,0");
    assertThat(rig.run(Language.DUCKDB, "SELECT lake.twice(n) AS d FROM lake.t WHERE n = 3"))
        .containsExactly("d", "6");
    assertThat(rig.run("SELECT m FROM lake.above(2)")).containsExactly("6");
    assertThat(rig.run("SHOW USER FUNCTIONS IN lake")).containsExactly("lake.above", "lake.twice");
    assertThat(rig.run("SHOW TABLES IN lake")).containsExactly("lake,t,false");
    rig.refuses("CREATE FUNCTION lake.row_number() RETURNS INT RETURN 1", "built-in");
    rig.refuses("CREATE FUNCTION lake.bad(x INT) RETURNS INT RETURN y", "no column");
    rig.refuses(
        "CREATE OR REPLACE FUNCTION lake.twice(x INT) RETURNS INT RETURN lake.twice(x)",
        "would use itself");
    rig.refuses("DROP FUNCTION lake.twice; SELECT lake.twice(1)", "no function");
  }

  @Test
  void aSchemaGoesOnlyWithAllThatItHolds() {
    rig.run(
        """
        CREATE DATABASE work COMMENT 'Scratch' WITH DBPROPERTIES (a = 'b');
        ALTER SCHEMA work SET DBPROPERTIES (c = 'd');
        CREATE TABLE work.t AS SELECT 1 AS n;
        CREATE VIEW work.v AS SELECT * FROM work.t;
        CREATE FUNCTION work.f() RETURNS INT RETURN 1
        """);
    assertThat(rig.run("SHOW DATABASES")).contains("lake", "work");
    assertThat(rig.run("DESCRIBE SCHEMA EXTENDED work"))
        .contains("Comment,Scratch", "Properties,\"a=b,c=d\"");
    rig.refuses("CREATE SCHEMA WORK", "already is a schema");
    rig.refuses("DROP SCHEMA work", "not empty");
    assertThat(rig.run("DROP SCHEMA work CASCADE; DROP SCHEMA IF EXISTS work; SHOW SCHEMAS"))
        .doesNotContain("work");
    rig.refuses("CREATE TABLE work.t (n INT)", "no namespace work");
    rig.refuses("SHOW TABLES IN work", "no schema work");
    assertThat(rig.run("CREATE SCHEMA work; SHOW TABLES IN work")).isEmpty();
  }
}
