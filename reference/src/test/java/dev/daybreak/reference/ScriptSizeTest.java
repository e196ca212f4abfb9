package dev.daybreak.reference;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Literal;
import dev.daybreak.script.SessionState;
import dev.daybreak.script.StatementBinder;
import dev.daybreak.sql.Environment;
import dev.daybreak.sql.syntax.Identifiers;
import dev.daybreak.sql.syntax.Language;
import dev.daybreak.sql.syntax.StatementText;
import java.lang.management.ManagementFactory;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** A short script must not make the leader build or keep much. */
class ScriptSizeTest {
  private static final String LONG = "x".repeat(900_000);

  @Test
  void valuesInIdentifiersCountTowardsTheSizeOfAStatement() {
    var statement = new StatementText("SELECT 1" + ", IDENTIFIER(a)".repeat(30), 1, 1);
    assertThat(
            Identifiers.fill(statement, Map.of(), _ -> Optional.of("x"), Identifiers.Values.NONE)
                .sql())
        .endsWith("('x')");
    assertTooLarge(
        () ->
            Identifiers.fill(statement, Map.of(), _ -> Optional.of(LONG), Identifiers.Values.NONE));
  }

  @Test
  void aNameThatIsTooLongIsNotBuilt() {
    long ofShort = bytesToCheckNameOf("x");
    assertThat(bytesToCheckNameOf("x".repeat(4000)) - ofShort).isLessThan(20_000_000);
  }

  private static long bytesToCheckNameOf(String part) {
    String script =
        "DECLARE a = '%s'; DECLARE b = concat(a%s)".formatted(part, ",a".repeat(20_000));
    var environment = new Environment(Instant.EPOCH, ZoneOffset.UTC, Map.of(), Language.SPARK);
    var threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    long least = Long.MAX_VALUE;
    // The first check also loads the parser.
    for (int i = 0; i < 3; i++) {
      long before = threads.getCurrentThreadAllocatedBytes();
      var _ = StatementBinder.check(script, SessionState.INITIAL, environment);
      least = Math.min(least, threads.getCurrentThreadAllocatedBytes() - before);
    }
    return least;
  }

  @Test
  void variablesAreBoundedTogether() {
    assertBounded((session, name) -> session.withVariable(name, Literal.of(LONG)));
  }

  @Test
  void settingsAreBoundedTogether() {
    assertBounded((session, name) -> session.withSetting(name, LONG));
  }

  @Test
  void viewsAreBoundedTogether() {
    var source = new StatementText(LONG, 1, 1);
    assertBounded(
        (session, name) ->
            session.with(
                new SessionState.Definition(
                    SessionState.Kind.VIEW, name, source, true, "UTC", "default", List.of())));
  }

  private static void assertBounded(BiFunction<SessionState, String, SessionState> add) {
    SessionState session = SessionState.INITIAL;
    for (int i = 0; i < 17; i++) {
      session = add.apply(session, "v" + i);
    }
    SessionState full = session;
    assertThat(add.apply(full, "v16")).isEqualTo(full);
    assertTooLarge(() -> add.apply(full, "more"));
  }

  private static void assertTooLarge(Supplier<?> work) {
    assertThatThrownBy(work::get)
        .isInstanceOfSatisfying(
            JobException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.LIMIT_EXCEEDED));
  }
}
