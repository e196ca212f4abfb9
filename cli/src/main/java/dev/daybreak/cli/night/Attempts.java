package dev.daybreak.cli.night;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.daybreak.api.JobDetail;
import dev.daybreak.api.JobState;
import dev.daybreak.api.JobStatus;
import dev.daybreak.api.Submission;
import dev.daybreak.api.client.Client;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import java.net.URLEncoder;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The attempts at one job of a night, in this run and in earlier runs under the same key.
 *
 * <p>Invariant: an attempt's key names the attempt before it. So a failed attempt has one
 * successor, however many runs of the night ask for one.
 */
final class Attempts {
  /**
   * A parameter that no query can name. A job's status has only the path that the pool resolved.
   */
  private static final String OUTPUT_AS_WRITTEN = "night.output";

  private final Client client;
  private final @Nullable String team;

  /** Null if the night has no key. No stem is the start of another's. */
  private final @Nullable String stem;

  private @Nullable JobStatus latest;

  Attempts(Client client, @Nullable String nightKey, NightFile.Job job) {
    this.client = client;
    team = job.team();
    stem =
        nightKey == null
            ? null
            : "night/%s/%s/".formatted(URLEncoder.encode(nightKey, UTF_8), job.name());
  }

  /** Looks for those of earlier runs, and says whether there are any. */
  boolean findEarlier() {
    if (stem != null) {
      Map<String, String> filters = new HashMap<>(Map.of("key_prefix", stem, "limit", "1"));
      Optional.ofNullable(team).ifPresent(own -> filters.put("team", own));
      latest = client.jobs(filters).jobs().stream().findFirst().orElse(null);
    }
    return latest != null;
  }

  /** The latest attempt, or a new one if there is none, or if that one can be made again. */
  JobStatus next(Submission asked) {
    Map<String, String> parameters = new HashMap<>(asked.parameters());
    parameters.put(OUTPUT_AS_WRITTEN, asked.output());
    Submission job = stem == null ? asked : asked.withSql(asked.sql(), parameters);
    if (!(latest instanceof JobStatus last)) {
      return client.submit(stem == null ? job : job.withKey(stem + "first"));
    }
    if (mayBeRepeated(last)) {
      Submission again = job.resuming(last.id());
      return client.submit(stem == null ? again : again.withKey(stem + "after-" + last.id()));
    }
    if (last.state() != JobState.FAILED) {
      requireSame(job, last);
    }
    return last;
  }

  /** Otherwise the night would report as done what has not been. */
  private void requireSame(Submission job, JobStatus attempt) {
    JobDetail detail = client.detail(attempt.id());
    Submission old = detail.submission();
    if (old.sql().isEmpty()) {
      // The history has dropped all but its outcome.
      return;
    }
    Optional<String> changed =
        !old.sql().equals(job.sql())
            ? Optional.of("SQL")
            : job.dialect() != null && !job.dialect().equalsIgnoreCase(old.dialect())
                ? Optional.of("dialect")
                : !Objects.equals(old.write(), job.write())
                    ? Optional.of("way of writing")
                    : job.changedSince(
                        old, job.sql() + " " + OUTPUT_AS_WRITTEN, detail.tablesUsed());
    if (changed.isPresent()) {
      throw new JobException(
          ErrorCode.INVALID_ARGUMENT,
          "Under this key it is job %s, whose %s was different. Undo that change, or give the job another name to run it again."
              .formatted(attempt.id(), changed.get().replace(OUTPUT_AS_WRITTEN, "output")));
    }
  }

  void ended(JobStatus attempt) {
    latest = attempt;
  }

  static boolean mayBeRepeated(JobStatus attempt) {
    return attempt.state().ended()
        && attempt.state() != JobState.SUCCEEDED
        && !ErrorCode.OUTCOME_UNKNOWN.name().equals(attempt.errorCode());
  }
}
