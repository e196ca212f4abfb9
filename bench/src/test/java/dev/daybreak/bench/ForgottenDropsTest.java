package dev.daybreak.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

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
import java.util.Set;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** What a script that may have been restored finds of the things that it would drop or replace. */
class ForgottenDropsTest {
  private static final List<String> STATEMENTS =
      List.of(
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
          "DROP SCHEMA s CASCADE");

  @ParameterizedTest
  @EnumSource(ScriptRig.Kind.class)
  void onlyWhatIsAbsentOrItsOwnLeavesNoDoubt(ScriptRig.Kind kind, @TempDir Path scratch)
      throws Exception {
    try (var rig = new ScriptRig(kind, scratch)) {
      STATEMENTS.forEach(sql -> assertThat(traces(rig, "own-", sql)).as(sql).isEmpty());

      rig.apply(rig.intent("CREATE SCHEMA s"), "own-1", false);
      rig.apply(rig.intent("CREATE TABLE s.t (a INT)"), "own-2", false);
      rig.apply(rig.intent("CREATE VIEW s.v AS SELECT 1 AS a"), "own-3", false);
      rig.apply(rig.intent("CREATE FUNCTION s.f() RETURNS INT RETURN 1"), "own-4", false);

      for (String sql : STATEMENTS) {
        assertThat(traces(rig, "own-", sql)).as(sql).singleElement().asString().matches("own-\\d");
        assertThatThrownBy(() -> traces(rig, "other-", sql), sql)
            .hasMessageContaining("this one is newer");
      }
      assertThat(
              traces(
                  rig, "other-", "ALTER TABLE s.t ADD COLUMN b INT; INSERT INTO s.t VALUES (1, 2)"))
          .isEmpty();
    }
  }

  private static Set<String> traces(ScriptRig rig, String prefix, String script) {
    return ScriptTraces.of(
        prefix,
        StatementText.split(script, Language.SPARK),
        SessionState.INITIAL,
        new Environment(Instant.now(), ZoneOffset.UTC, Map.of(), Language.SPARK),
        rig.resourcesOver(rig.stores));
  }
}
