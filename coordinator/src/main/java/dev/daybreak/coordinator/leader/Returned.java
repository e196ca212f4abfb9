package dev.daybreak.coordinator.leader;

import dev.daybreak.api.Rows;
import dev.daybreak.api.Submission;
import dev.daybreak.plan.OutputFormat;
import dev.daybreak.plan.Query;
import dev.daybreak.script.ArrowDurations;
import dev.daybreak.script.SessionState;
import dev.daybreak.script.SparkText;
import dev.daybreak.sql.Environment;
import dev.daybreak.sql.syntax.Language;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;

/**
 * A query whose rows go back to a client, with its values in the form that was asked for, and their
 * true types.
 */
public record Returned(Query query, List<Rows.Column> columns) {
  public static Returned of(Query query, Submission job, SessionState session) {
    var environment =
        new Environment(
            Instant.EPOCH, ZoneOffset.UTC, job.parameters(), Language.named(job.dialect()));
    Query printed =
        switch (job.output()) {
          case Rows.SPARK_OUTPUT -> SparkText.of(query, session, environment);
          case Rows.ARROW_OUTPUT -> ArrowDurations.of(query);
          default -> query;
        };
    return new Returned(
        query.format() == OutputFormat.CSV
            ? new Query(printed.select(), printed.tables(), OutputFormat.ROWS)
            : printed,
        ScriptCalls.columnsOf(query.select().fields()));
  }
}
