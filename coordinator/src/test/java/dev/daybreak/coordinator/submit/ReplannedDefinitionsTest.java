package dev.daybreak.coordinator.submit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.api.Submission;
import dev.daybreak.api.TableDefinition;
import dev.daybreak.coordinator.leader.BlockingCall;
import dev.daybreak.coordinator.leader.BlockingCalls;
import dev.daybreak.coordinator.leader.ScriptPlanning;
import dev.daybreak.coordinator.log.Blob;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Query;
import dev.daybreak.plan.table.IcebergUrl;
import dev.daybreak.script.Bound;
import dev.daybreak.script.SessionState;
import dev.daybreak.storage.iceberg.Attempt;
import dev.daybreak.storage.iceberg.TableNeeds;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A definition changes between a job's first plan and the one after an upgrade. */
class ReplannedDefinitionsTest {
  private SqlScripts scripts;
  private BlockingCalls calls;
  private int changes;

  @BeforeEach
  void define(@TempDir Path root) throws IOException {
    RealScripts real = RealScripts.in(root);
    scripts = real.scripts();
    calls = real.calls();
    change(
        """
        CREATE SCHEMA a; CREATE TABLE a.s (id BIGINT, v BIGINT); CREATE TABLE a.t (id BIGINT, v BIGINT);
        CREATE FUNCTION a.f(x BIGINT) RETURNS BIGINT RETURN x * 2""");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SELECT id, v FROM a.s           | ALTER TABLE a.s RENAME COLUMN v TO old; ALTER TABLE a.s ADD COLUMN v BIGINT
          SELECT id, v FROM a.s           | ALTER TABLE a.s RENAME COLUMN v TO w
          SELECT * FROM a.s               | ALTER TABLE a.s ADD COLUMN x INT
          SELECT * FROM a.s               | ALTER TABLE a.t ADD COLUMN x INT
          SELECT id, a.f(v) AS v FROM a.s | CREATE SCHEMA b
          """)
  void namesKeepTheirMeaning(String sql, String meanwhile) {
    Query earlier = calls.compile(job(sql), Instant.EPOCH, null);
    change(meanwhile);

    assertThat(replan(sql, earlier))
        .isInstanceOfSatisfying(
            BlockingCall.Pinned.class,
            pinned -> assertThat(pinned.query().decode(Query.class)).isEqualTo(earlier));
  }

  @ParameterizedTest
  @CsvSource({
    "CREATE OR REPLACE FUNCTION a.f(x BIGINT) RETURNS BIGINT RETURN x * 3",
    "DROP FUNCTION a.f",
    "ALTER TABLE a.s DROP COLUMN v; ALTER TABLE a.s ADD COLUMN v BIGINT"
  })
  void aJobWhoseDefinitionsAreGoneFails(String meanwhile) {
    String sql = "SELECT id, a.f(v) AS v FROM a.s";
    Query earlier = calls.compile(job(sql), Instant.EPOCH, null);
    change(meanwhile);

    assertThat(replan(sql, earlier))
        .isInstanceOfSatisfying(
            BlockingCall.Failed.class,
            failed -> assertThat(failed.code()).isEqualTo(ErrorCode.INPUT_CHANGED));
  }

  private BlockingCall.Result replan(String sql, Query earlier) {
    return calls.run(new BlockingCall.Pin("j", job(sql), Instant.EPOCH, null, Blob.of(earlier)));
  }

  private void change(String sql) {
    var script = new ScriptPlanning.Job(job(sql), Instant.EPOCH, Map.of(), null);
    for (var statement : scripts.statements(script)) {
      var bound = (Bound.CatalogChange) scripts.bind(script, statement, SessionState.INITIAL);
      scripts.change(
          "a",
          bound.intent(),
          new Attempt("j" + changes++, false, () -> true),
          null,
          _ -> TableNeeds.NONE);
    }
  }

  private Submission job(String sql) {
    return new Submission(
        sql,
        sql.startsWith("SELECT")
            ? Map.of("a.s", TableDefinition.of(IcebergUrl.inCatalog("a.s")))
            : Map.of(),
        Map.of(),
        sql.startsWith("SELECT")
            ? scripts.planning().catalog().locate(IcebergUrl.inCatalog("a.t"))
            : "",
        true,
        "a",
        null,
        null,
        null,
        List.of(),
        null,
        "spark");
  }
}
