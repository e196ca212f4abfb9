package dev.daybreak.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.api.Submission;
import dev.daybreak.coordinator.log.Blob;
import dev.daybreak.coordinator.log.Change;
import dev.daybreak.coordinator.log.Stored;
import dev.daybreak.script.SessionState;
import dev.daybreak.sql.syntax.Expression;
import dev.daybreak.sql.syntax.Identifiers;
import dev.daybreak.sql.syntax.Language;
import dev.daybreak.sql.syntax.Query;
import dev.daybreak.sql.syntax.StatementText;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** In what 0.4.0 has logged, a comment that ends in a backslash does not take in the next line. */
class OldCommentsTest {
  private static final String SQL =
      "CREATE TEMPORARY VIEW v AS SELECT 'a\\\nb', ${x} FROM t -- C:\\\nWHERE n IS NOT NULL";
  private static final String MIGRATED = SQL.replace("C:\\", "C: ");

  @Test
  void inAJob() {
    Submission job = Submission.of(SQL, Map.of(), "").inDialect("spark");
    byte[] today = Stored.encode(Change.Submitted.of("s", job, null, Instant.EPOCH));
    assertThat(sqlIn(today)).isEqualTo(SQL);

    Map<?, ?> older = Stored.decode(today, Map.class);
    older.remove("longComments");
    assertThat(sqlIn(Stored.encode(older))).isEqualTo(MIGRATED);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT 1 -- ${dir}\nWHERE ${no}",
        "EXECUTE IMMEDIATE r'SELECT 1 -- C:\\\nWHERE false'",
        "EXECUTE IMMEDIATE 'SELECT 1 -- C:\\\\' || '\\nWHERE ${no}'",
        "EXECUTE IMMEDIATE variable"
      })
  void inATextThatAJobComputes(String sql) {
    Submission job =
        Submission.of(sql, Map.of(), "").inDialect("spark").withSql(sql, Map.of("no", "false"));
    byte[] today = Stored.encode(Change.Submitted.of("s", job, null, Instant.EPOCH));
    assertThat(queryOf(today).where()).isNull();

    Map<?, ?> older = Stored.decode(today, Map.class);
    older.remove("longComments");
    byte[] migrated = Stored.encode(Stored.decode(Stored.encode(older), Change.class));
    assertThat(queryOf(migrated).where()).isInstanceOf(Expression.Truth.class);
  }

  private static Query.Block queryOf(byte[] logged) {
    Submission job = ((Change.Submitted) Stored.decode(logged, Change.class)).submission();
    StatementText filled =
        Identifiers.fill(
            new StatementText(job.sql(), 1, 1).filled(Map.of("dir", "C:\\"), job.parameters()),
            job.parameters(),
            _ -> Optional.of("SELECT 1 -- C:\\\nWHERE false"),
            Identifiers.Values.NONE);
    return (Query.Block) filled.parse(Language.SPARK, Map.of());
  }

  private static String sqlIn(byte[] logged) {
    return ((Change.Submitted) Stored.decode(logged, Change.class)).submission().sql();
  }

  @Test
  void inASession() {
    var view =
        new SessionState.Definition(
            SessionState.Kind.VIEW, "v", new StatementText(SQL, 1, 1), true, "UTC", "s", List.of());
    byte[] session = Stored.encode(new SessionState(Map.of(), "s", List.of(view), Map.of()));
    assertThat(viewIn(session)).isEqualTo(SQL);

    session[0] = 3;
    assertThat(viewIn(session)).isEqualTo(MIGRATED);
  }

  private static String viewIn(byte[] session) {
    return ScriptCalls.unpack(new Blob("", session, 0), "spark")
        .definitions()
        .getFirst()
        .source()
        .sql();
  }
}
