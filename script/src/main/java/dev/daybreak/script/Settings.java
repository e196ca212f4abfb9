package dev.daybreak.script;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.OutputFormat;
import dev.daybreak.planner.QueryTarget;
import dev.daybreak.sql.Environment;
import dev.daybreak.sql.syntax.DuckDbSetup;
import dev.daybreak.sql.syntax.Identifiers;
import dev.daybreak.sql.syntax.Language;
import dev.daybreak.sql.syntax.Origin;
import dev.daybreak.sql.syntax.Query;
import dev.daybreak.sql.syntax.Script;
import dev.daybreak.sql.syntax.SparkSettings;
import dev.daybreak.sql.syntax.Statement;
import dev.daybreak.sql.syntax.StatementText;
import dev.daybreak.sql.syntax.Substitution;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What SET does to a session, and what follows from it. None of it needs a table. */
final class Settings {
  private static final String TEAM = "daybreak.team";

  private Settings() {}

  static SessionState after(
      Statement.Setting setting, SessionState session, Environment environment) {
    String name = Substitution.plain(setting.name(), environment.parameters());
    if (name.equals(TEAM) && !setting.value().equals(session.settings().get(TEAM))) {
      throw new JobException(
          ErrorCode.NOT_SUPPORTED,
          "A session's team cannot change. Give %s as the connection opens.".formatted(TEAM));
    }
    return with(name, setting.value(), session, environment);
  }

  static SessionState with(
      String written, String value, SessionState session, Environment environment) {
    String name = Substitution.nameOf(written);
    if (environment.language() == Language.DUCKDB) {
      var _ = DuckDbSetup.harmless(name);
    }
    SessionState next = session.withSetting(name, value);
    var _ = spark(next, environment);
    return next;
  }

  static SessionState after(Statement.Reset reset, SessionState session) {
    return reset.name() instanceof String name
        ? session.withSetting(Substitution.nameOf(name), null)
        : session.withoutSettings();
  }

  /** One setting, or all that the session has set, as Spark lists them. */
  static Bound show(@Nullable String written, Binding binding) {
    TextRows rows = TextRows.of("key", "value");
    for (String name :
        written == null
            ? binding.session().settings().keySet()
            : Set.of(Substitution.nameOf(written))) {
      String unset =
          switch (name) {
            case "spark.sql.ansi.enabled" -> "true";
            case "spark.sql.session.timeZone" -> "UTC";
            default -> "<undefined>";
          };
      rows.add(name, binding.setting(name).orElse(unset));
    }
    return rows.done();
  }

  /** Null in DuckDB's dialect. */
  static @Nullable SparkSettings spark(SessionState session, Environment environment) {
    if (environment.language() != Language.SPARK) {
      return null;
    }
    var settings = new SparkSettings(true, environment.zone());
    for (var setting : session.settings().entrySet()) {
      settings =
          settings.with(
              setting.getKey(), Substitution.plain(setting.getValue(), environment.parameters()));
    }
    return settings;
  }

  static StatementText fill(StatementText written, SessionState session, Environment environment) {
    return environment.language() == Language.SPARK
        ? Identifiers.fill(
            written.filled(session.settings(), environment.parameters()),
            environment.parameters(),
            name -> Variables.textOf(session, name),
            new Identifiers.Values(
                session.variables(), query -> constantOf(query, written, session, environment)))
        : written;
  }

  private static @Nullable Literal constantOf(
      Query query, StatementText within, SessionState session, Environment environment) {
    var origin = new Origin(within.placed(), spark(session, environment), session.namespace());
    try {
      var plan =
          QueryPlans.plan(
              new Script(origin, List.of(), Map.of(), query),
              Map.of(),
              new QueryTarget(OutputFormat.PARQUET, null, null),
              environment);
      return KnownRows.of(plan).map(known -> known.rows().getFirst().getFirst()).orElse(null);
    } catch (JobException _) {
      // It calls a function of the script's, or the statement itself will show what is wrong.
      return null;
    }
  }
}
