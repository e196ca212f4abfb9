package dev.daybreak.cli.night;

import dev.daybreak.plan.JobException;
import dev.daybreak.script.SessionState;
import dev.daybreak.script.StatementBinder;
import dev.daybreak.sql.Environment;
import dev.daybreak.sql.syntax.Language;
import dev.daybreak.sql.syntax.StatementText;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Tells a night's scripts from its queries, which get an output. */
final class ScriptTexts {
  private ScriptTexts() {}

  /**
   * A query may follow settings and temporary views. A text that is wrong either way counts as what
   * it looks like, so that the pool's refusal fits it.
   *
   * @param dialect null for the team's, which only the pool knows
   */
  static boolean isScript(String sql, @Nullable String dialect, Map<String, String> parameters) {
    List<Environment> readings =
        (dialect == null ? Stream.of(Language.values()) : Stream.of(Language.named(dialect)))
            .map(language -> new Environment(Instant.EPOCH, ZoneOffset.UTC, parameters, language))
            .toList();
    return readings.stream().noneMatch(reading -> holds(() -> reading.parse(sql) != null))
        && readings.stream()
            .anyMatch(
                reading ->
                    holds(
                        () ->
                            StatementText.split(sql, reading.language()).size() > 1
                                || !StatementBinder.check(sql, SessionState.INITIAL, reading)
                                    .statements()
                                    .isEmpty()));
  }

  private static boolean holds(BooleanSupplier test) {
    try {
      return test.getAsBoolean();
    } catch (JobException _) {
      return false;
    }
  }
}
