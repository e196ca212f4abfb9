package dev.daybreak.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.reflect.Reflection;
import dev.daybreak.coordinator.log.Stored;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.script.Resources;
import dev.daybreak.script.ScriptTraces;
import dev.daybreak.script.SessionState;
import dev.daybreak.sql.Environment;
import dev.daybreak.sql.syntax.Language;
import dev.daybreak.sql.syntax.StatementText;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** What a script that may have been restored can prove of the names that it has yet to act on. */
@ParameterizedClass
@EnumSource(ScriptRig.Kind.class)
class ForgottenStatementsTest {
  private static final String MAKE =
      """
      CREATE SCHEMA s; CREATE TABLE s.t (a INT); CREATE VIEW s.v AS SELECT 1 AS a;
      CREATE FUNCTION s.f() RETURNS INT RETURN 1;
      """;
  private static final List<String> STATEMENTS =
      List.of(
          "INSERT INTO s.t VALUES (1)",
          "DELETE FROM s.t",
          "CREATE OR REPLACE TABLE s.t AS SELECT 1 AS a",
          "ALTER TABLE s.t ADD COLUMN b INT",
          "CALL system.expire_snapshots(retain_last => 1, table => 's.t')",
          "DROP TABLE IF EXISTS s.t",
          "ALTER TABLE s.t RENAME TO u",
          "DROP VIEW s.v",
          "USE s; DROP VIEW v",
          "CREATE OR REPLACE VIEW s.v AS SELECT 2 AS a",
          "ALTER VIEW s.v AS SELECT 2 AS a",
          "ALTER VIEW s.v SET TBLPROPERTIES (a = 'b')",
          "DROP FUNCTION s.f",
          "CREATE OR REPLACE FUNCTION s.f() RETURNS INT RETURN 2",
          "ALTER SCHEMA s SET DBPROPERTIES (a = 'b')",
          "DROP SCHEMA s");

  @Parameter ScriptRig.Kind kind;
  private ScriptRig rig;

  @BeforeEach
  void start(@TempDir Path scratch) throws Exception {
    rig = new ScriptRig(kind, scratch);
  }

  @AfterEach
  void stop() {
    rig.close();
  }

  /** A script, as it is submitted now. */
  private final class Submitted {
    final List<StatementText> statements;
    final ScriptTraces traces;
    final ScriptTraces.Pins pins;

    Submitted(String sql) {
      this(sql, rig.resourcesOver(rig.stores));
    }

    Submitted(String sql, Resources resources) {
      statements = StatementText.split(sql, Language.SPARK);
      traces =
          new ScriptTraces(
              statements,
              SessionState.INITIAL,
              new Environment(Instant.now(), ZoneOffset.UTC, Map.of(), Language.SPARK),
              resources);
      pins = Stored.decode(Stored.encode(traces.pin()), ScriptTraces.Pins.class);
    }

    void run(int first, int last) {
      for (int n = first; n <= last; n++) {
        rig.apply(rig.intent(statements.get(n - 1).sql()), "own-" + n, false);
      }
    }

    int lastShown(int done) {
      return traces.lastShown("own", done, 0, pins);
    }

    void isInDoubt(int done) {
      assertThatThrownBy(() -> lastShown(done), statements.getLast().sql())
          .hasMessageContaining("this one is newer");
    }
  }

  @Test
  void whatWasDroppedOrMadeAgainSinceTheSubmissionProvesNothing() {
    rig.run(MAKE);
    List<Submitted> scripts = STATEMENTS.stream().map(Submitted::new).toList();
    rig.run("INSERT INTO s.t VALUES (5); ALTER VIEW s.v AS SELECT 5 AS a");
    scripts.forEach(script -> assertThat(script.lastShown(0)).isZero());
    new Submitted("DROP SCHEMA s CASCADE").isInDoubt(0);

    rig.run("DROP SCHEMA s CASCADE");
    scripts.forEach(script -> script.isInDoubt(0));
    rig.run(MAKE);
    // A warehouse's schema keeps its receipts through a drop, and so has the proof.
    scripts
        .subList(0, scripts.size() - (kind == ScriptRig.Kind.REST ? 0 : 2))
        .forEach(script -> script.isInDoubt(0));
  }

  @Test
  void aNameIsForeseenAsItWillBeBound() {
    rig.run("CREATE SCHEMA s; CREATE TABLE s.t9 (a INT)");
    String insert = "; INSERT INTO IDENTIFIER('s.t' || m) VALUES (1)";
    for (String sql :
        List.of(
            "USE s; USE spark_catalog; INSERT INTO t9 VALUES (1)",
            "SET spark.sql.parquet.outputTimestampType = TIMESTAMP_MILLIS; INSERT INTO s.t9 VALUES (1)",
            "USE spark_catalog.s; INSERT INTO t9 VALUES (1)",
            "DECLARE m INT = 09" + insert,
            "DECLARE m STRING = 09" + insert,
            "DECLARE m BIGINT = ' 09'" + insert,
            "DECLARE m = 1; SET VAR m = '09'" + insert,
            "DECLARE m INT; SET VAR m = '09'" + insert)) {
      assertThat(new Submitted(sql).pins.byName()).as(sql).containsOnlyKeys("TABLE s.t9");
    }
    assertThat(new Submitted("DECLARE m = month(now()); SET VAR m = '09'" + insert).pins.byName())
        .isEmpty();
    assertThat(new Submitted("DECLARE m DECIMAL = '09'" + insert).pins.byName()).isEmpty();
    assertThat(new Submitted("DECLARE m = '09'" + insert).pins.byName())
        .containsOnlyKeys("TABLE s.t09");
  }

  @Test
  void anOutputWhoseDiskIsMissingIsNotLeftOut() {
    var unmounted = new JobException(ErrorCode.STORE_UNAVAILABLE, "The disk is missing.");
    var resources =
        Reflection.newProxy(
            Resources.class,
            (_, method, args) -> {
              if (method.getName().equals("writable")) {
                throw unmounted;
              }
              return method.invoke(rig.resourcesOver(rig.stores), args);
            });
    var script =
        new Submitted("INSERT OVERWRITE DIRECTORY '/mnt/out' USING csv SELECT 1", resources);
    assertThatThrownBy(script.traces::footprint).isSameAs(unmounted);
  }

  @Test
  void aCommitThatTheLogHasIsNotTakenForAForgottenOne() {
    rig.run(MAKE);
    var script = new Submitted("FROM s.v INSERT INTO s.t SELECT a INSERT INTO s.t SELECT -a");
    rig.apply(rig.intent("ALTER TABLE s.t SET TBLPROPERTIES (a = 'b')"), "own-1", false);
    assertThat(script.lastShown(0)).isOne();
    assertThat(script.traces.lastShown("own", 0, 1, script.pins)).isZero();

    rig.apply(rig.intent("ALTER TABLE s.t SET TBLPROPERTIES (a = 'c')"), "own-1_insert2", false);
    assertThat(script.traces.lastShown("own", 0, 1, script.pins)).isOne();
  }

  @Test
  void whatIsYoungerThanTheScriptMustBeItsOwn() {
    List<Submitted> makers = STATEMENTS.stream().map(sql -> new Submitted(MAKE + sql)).toList();
    var other = new Submitted("INSERT INTO lake.young VALUES (1)");
    var harmless = new Submitted("CREATE TABLE IF NOT EXISTS lake.young (a INT)");
    assertThat(makers.getFirst().lastShown(0)).isZero();

    makers.getFirst().run(1, 4);
    rig.run("CREATE TABLE lake.young (a INT)");
    makers.forEach(script -> assertThat(script.lastShown(4)).isBetween(1, 4));
    assertThat(makers.getFirst().lastShown(1)).isEqualTo(4);
    other.isInDoubt(0);
    assertThat(harmless.lastShown(0)).isZero();
  }

  @Test
  void whatItsOwnCascadeHasDroppedIsNotMissed() {
    rig.run(MAKE);
    var script = new Submitted("DROP SCHEMA s CASCADE;" + MAKE);
    for (int done = 1; done <= 4; done++) {
      script.run(done, done);
      assertThat(script.lastShown(done)).isLessThanOrEqualTo(done);
    }
  }

  @Test
  void butWhatItMayHaveMadeAgainSinceIs() {
    rig.run(MAKE);
    var script = new Submitted("DROP SCHEMA s CASCADE;" + MAKE);
    script.run(1, 3);
    rig.run("DROP TABLE s.t");
    if (kind == ScriptRig.Kind.REST) {
      assertThat(script.lastShown(2)).isEqualTo(3);
    } else {
      script.isInDoubt(2);
    }
  }

  @Test
  void aSchemaOfItsOwnMayHoldNewerTablesOfOthers() {
    var script = new Submitted(MAKE + "DROP SCHEMA s CASCADE");
    script.run(1, 4);
    rig.run("CREATE TABLE s.newer (a INT)");
    script.isInDoubt(4);
  }

  @Test
  void oneThatSomeoneHasMadeAgainIsNotItsOwn() {
    var script = new Submitted("CREATE SCHEMA s; DROP SCHEMA IF EXISTS s CASCADE");
    script.run(1, 1);
    rig.run("DROP SCHEMA s; CREATE SCHEMA s");
    script.isInDoubt(1);
  }

  @Test
  void aTableThatAnEarlierScriptMadeMayHaveComeBackToItsNameSince() {
    assumeTrue(kind == ScriptRig.Kind.REST, "Only a REST catalog renames");
    var script = new Submitted("DROP TABLE IF EXISTS lake.t");
    rig.apply(rig.intent("CREATE TABLE lake.t (a INT)"), "first-1", false);
    rig.apply(rig.intent("ALTER TABLE lake.t RENAME TO u"), "first-2", false);
    rig.run("ALTER TABLE lake.u RENAME TO t");
    script.isInDoubt(0);
  }

  @Test
  void aTableThatItHasCreatedAndSomeoneHasDroppedIsNotCreatedAgain() {
    rig.run("CREATE TABLE lake.t (a INT)");
    var script = new Submitted("DROP TABLE lake.t; CREATE TABLE lake.t (a INT)");
    script.run(1, 1);
    assertThat(script.lastShown(1)).isZero();

    script.run(2, 2);
    rig.run("DROP TABLE lake.t");
    if (kind == ScriptRig.Kind.REST) {
      assertThat(script.lastShown(1)).isEqualTo(2);
    } else {
      script.isInDoubt(1);
    }
  }
}
