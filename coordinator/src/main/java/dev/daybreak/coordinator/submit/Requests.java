package dev.daybreak.coordinator.submit;

import dev.daybreak.api.Api;
import dev.daybreak.api.Grants;
import dev.daybreak.api.Rows;
import dev.daybreak.api.Submission;
import dev.daybreak.api.TableDefinition;
import dev.daybreak.coordinator.log.Stored;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.NameCase;
import dev.daybreak.sql.syntax.Language;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What can be said of a submission by itself. */
final class Requests {
  private static final int MAX_LABEL_LENGTH = 512;
  private static final int MAX_UPSTREAM_JOBS = 256;
  private static final Duration FURTHEST_DEADLINE = Duration.ofDays(36_500);

  private Requests() {}

  /** The tables that a job's SQL can name. Those that it is given hide its team's. */
  static Map<String, TableDefinition> visible(
      Map<String, TableDefinition> given,
      Map<String, TableDefinition> named,
      @Nullable Grants grants) {
    Map<String, TableDefinition> known = new TreeMap<>(NameCase.ORDER);
    // A team's own job needs no second copy of its grants, whose change would count as its input's.
    named.forEach(
        (name, table) -> known.put(name, grants == null ? table : table.confinedTo(null)));
    given.keySet().forEach(known::remove);
    Map<String, TableDefinition> all = new TreeMap<>(given);
    known.forEach(all::putIfAbsent);
    return all;
  }

  /** Whether it is a script's, which has no output or returns rows. */
  static boolean isOfStatements(Submission request) {
    return List.of(
            Submission.NO_OUTPUT,
            Rows.OUTPUT,
            Rows.PARQUET_OUTPUT,
            Rows.ARROW_OUTPUT,
            Rows.SPARK_OUTPUT)
        .contains(request.output());
  }

  static Submission settled(
      Submission request, String team, Map<String, TableDefinition> tables, String output) {
    return new Submission(
        request.sql(),
        tables,
        request.parameters(),
        output,
        request.overwrite(),
        team,
        request.name(),
        request.key(),
        request.deadline(),
        request.after(),
        request.write(),
        request.dialect());
  }

  static void validate(Submission request) {
    require(request.sql() != null, "A job needs 'sql'.");
    require(
        Stream.of(request.name(), request.key())
            .allMatch(label -> label == null || label.length() <= MAX_LABEL_LENGTH),
        "A job's name and key can have at most " + MAX_LABEL_LENGTH + " characters each.");
    require(!"".equals(request.key()), "A job's key cannot be empty. Leave it out instead.");
    require(
        request.after().size() <= MAX_UPSTREAM_JOBS,
        "A job can come after at most " + MAX_UPSTREAM_JOBS + " others.");
    Instant deadline = request.deadline();
    require(
        deadline == null
            || Duration.between(Instant.now(), deadline).abs().compareTo(FURTHEST_DEADLINE) < 0,
        "A deadline must be within a hundred years of now.");
  }

  static void require(boolean condition, String message) {
    if (!condition) {
      throw new JobException(ErrorCode.INVALID_ARGUMENT, message);
    }
  }

  /** Leaves out the name and the deadline, which a retry may work out afresh. */
  static String fingerprint(Submission request) {
    List<Object> parts =
        new ArrayList<>(
            List.of(
                request.sql(),
                new TreeMap<>(request.tables()),
                new TreeMap<>(request.parameters()),
                request.output()));
    if (request.write() != null) {
      parts.add(request.write());
    }
    if (Language.named(request.dialect()) != Language.DUCKDB) {
      parts.add(Language.named(request.dialect()));
    }
    return Stored.digest(Api.JSON.writeValueAsBytes(parts));
  }
}
