package dev.daybreak.cli.night;

import dev.daybreak.plan.JobException;
import dev.daybreak.script.SessionState;
import dev.daybreak.script.StatementBinder;
import dev.daybreak.sql.Environment;
import dev.daybreak.sql.syntax.Invocation;
import dev.daybreak.sql.syntax.Language;
import dev.daybreak.sql.syntax.Query;
import dev.daybreak.sql.syntax.Statement;
import dev.daybreak.sql.syntax.StatementText;
import dev.daybreak.sql.syntax.SyntaxTrees;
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
    return readings.stream()
            .noneMatch(
                reading ->
                    holds(() -> reading.parse(sql) != null)
                        || holds(() -> isOneQuery(sql, reading)))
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

  /** Also if it cannot have an output: as a script it would succeed, and do nothing at all. */
  private static boolean isOneQuery(String sql, Environment reading) {
    Language language = reading.language();
    var whole = new StatementText(sql, 1, 1);
    String filled =
        language == Language.SPARK ? whole.filled(Map.of(), reading.parameters()).sql() : sql;
    List<Statement> acts =
        StatementText.split(filled, language).stream()
            .map(text -> text.parse(language, reading.parameters()))
            .filter(statement -> !onlySetsUp(statement))
            .toList();
    return acts.size() == 1 && acts.getFirst() instanceof Query query && !onlyChecks(query);
  }

  /** Each column is there to fail the job, so the query does its work with no output too. */
  private static boolean onlyChecks(Query query) {
    return switch (query) {
      case Query.Block block ->
          block.items().stream()
              .allMatch(
                  item ->
                      SyntaxTrees.find(item, Invocation.class)
                          .anyMatch(call -> call.name().matches("assert_true|raise_error")));
      case Query.With with -> onlyChecks(with.body());
      case Query.Ordered ordered -> onlyChecks(ordered.query());
      case Query.SetOperation both -> onlyChecks(both.left()) && onlyChecks(both.right());
      default -> false;
    };
  }

  private static boolean onlySetsUp(Statement statement) {
    return switch (statement) {
      case Statement.Setting _,
          Statement.Reset _,
          Statement.Use _,
          Statement.Temporary _,
          Statement.SetVariables _,
          Statement.DropTemporary _,
          Statement.DropView _,
          Statement.Tuning _ ->
          true;
      default -> false;
    };
  }

  private static boolean holds(BooleanSupplier test) {
    try {
      return test.getAsBoolean();
    } catch (JobException _) {
      return false;
    }
  }
}
