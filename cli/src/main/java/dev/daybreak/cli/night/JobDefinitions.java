package dev.daybreak.cli.night;

import static java.util.Objects.requireNonNullElse;

import dev.daybreak.api.Api;
import dev.daybreak.api.JobDetail;
import dev.daybreak.api.Submission;
import dev.daybreak.api.TableDefinition;
import dev.daybreak.sql.Environment;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeSet;

/**
 * Tells whether a night still defines a job as it did for an earlier attempt.
 *
 * <p>All that the night says of the job counts, but for when it runs and whether it may overwrite.
 * Of the tables and parameters, which all jobs share, those count that the job has looked up.
 *
 * <p>The pool's record of a job has paths resolved, and has the team's defaults and tables filled
 * in. So each attempt carries what the night said, as parameters that no query can name.
 */
final class JobDefinitions {
  private static final String PREFIX = "night.";
  private static final String TABLE_NAMES = PREFIX + "tables";

  private JobDefinitions() {}

  /** The submission, with those parameters. */
  static Submission recorded(Submission job, NightFile.Job written) {
    Map<String, String> all = new HashMap<>(job.parameters());
    all.put(PREFIX + "output", job.output());
    all.put(PREFIX + "dialect", requireNonNullElse(written.dialect(), ""));
    all.put(PREFIX + "after", Api.JSON.writeValueAsString(new TreeSet<>(written.after())));
    all.put(TABLE_NAMES, Api.JSON.writeValueAsString(new TreeSet<>(job.tables().keySet())));
    return job.withSql(job.sql(), all);
  }

  /** The name of a part that has changed. It takes a job that is {@link #recorded}. */
  static Optional<String> changedPart(Submission job, JobDetail earlier) {
    Submission old = earlier.submission();
    if (!old.sql().equals(job.sql())) {
      return Optional.of("SQL");
    }
    if (!Objects.equals(old.write(), job.write())) {
      return Optional.of("way of writing");
    }
    for (String part : List.of("output", "dialect", "after")) {
      if (!Objects.equals(
          old.parameters().get(PREFIX + part), job.parameters().get(PREFIX + part))) {
        return Optional.of(part.replace("after", "\"after\""));
      }
    }
    return job.changedSince(
        old.withTables(nightsTablesOf(old, job)),
        job.sql() + " " + Environment.SEED,
        earlier.tablesUsed());
  }

  /** A query's record lacks those that it did not use, which are taken to be as they are now. */
  private static Map<String, TableDefinition> nightsTablesOf(Submission old, Submission now) {
    Map<String, TableDefinition> known = new HashMap<>(now.tables());
    known.putAll(old.tables());
    String names = old.parameters().getOrDefault(TABLE_NAMES, "[]");
    known.keySet().retainAll(List.of(Api.JSON.readValue(names, String[].class)));
    return known;
  }
}
