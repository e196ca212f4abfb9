package dev.daybreak.script;

import static java.util.Objects.requireNonNullElse;

import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.Query;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.Type;
import dev.daybreak.sql.Environment;
import dev.daybreak.sql.scalar.spark.ClientJson;
import dev.daybreak.sql.scalar.spark.JsonFieldOrder;
import dev.daybreak.sql.scalar.spark.SparkDialect;
import dev.daybreak.sql.syntax.SparkSettings;
import java.time.LocalDate;
import java.util.List;

/** Makes text of the values whose form in CSV Spark's clients would not understand. */
public final class SparkText {
  private SparkText() {}

  public static Query of(Query query, SessionState session, Environment environment) {
    SparkDialect spark = dialectOf(session, environment);
    return ResultColumns.converted(query, column -> textOf(column, spark));
  }

  static SparkDialect dialectOf(SessionState session, Environment environment) {
    SparkSettings settings =
        requireNonNullElse(
            Settings.spark(session, environment), new SparkSettings(true, environment.zone()));
    LocalDate today = LocalDate.ofInstant(environment.now(), settings.zone());
    return new SparkDialect(
        settings.ansi(),
        settings.zone(),
        false,
        settings.legacyTimes() ? today : null,
        JsonFieldOrder.NONE);
  }

  private static Expr textOf(Symbol column, SparkDialect spark) {
    Type type = column.type();
    if (type.nested()) {
      return ClientJson.of(column, spark);
    }
    return switch (type.kind()) {
      case BINARY -> spark.call("base64", List.of(column));
      case TIMESTAMP, INTERVAL -> spark.cast(Function.CAST, column, Type.VARCHAR);
      default -> column;
    };
  }
}
