package dev.daybreak.cli.night;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.daybreak.api.JobDetail;
import dev.daybreak.api.JobState;
import dev.daybreak.api.JobStatus;
import dev.daybreak.api.Submission;
import dev.daybreak.api.client.Client;
import dev.daybreak.api.client.RefusedException;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import java.net.URLEncoder;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The attempts at one job of a night, in this run and in earlier runs under the same key.
 *
 * <p>Invariant: an attempt's key names the attempt before it. So a failed attempt has one
 * successor, however many runs of the night ask for one.
 */
final class Attempts {
  private final Client client;
  private final NightFile.Job written;

  /** Null if the night has no key. No stem is the start of another's. */
  private final @Nullable String stem;

  private @Nullable JobStatus latest;

  Attempts(Client client, @Nullable String nightKey, NightFile.Job job) {
    this.client = client;
    written = job;
    stem =
        nightKey == null
            ? null
            : "night/%s/%s/".formatted(URLEncoder.encode(nightKey, UTF_8), job.name());
  }

  /** Looks for those of earlier runs, and says whether there are any. */
  boolean findEarlier() {
    if (stem != null) {
      Map<String, String> filters = new HashMap<>(Map.of("key_prefix", stem, "limit", "1"));
      Optional.ofNullable(written.team()).ifPresent(own -> filters.put("team", own));
      latest = client.jobs(filters).jobs().stream().findFirst().orElse(null);
    }
    return latest != null;
  }

  /** The latest attempt, or a new one if there is none, or if that one can be made again. */
  JobStatus next(Submission asked) {
    Submission job = stem == null ? asked : JobDefinitions.recorded(asked, written);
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
    Optional<String> changed =
        detail.submission().sql().isEmpty()
            ? changeOfStripped(job, requireNonNull(detail.submission().key()))
            : JobDefinitions.changedPart(job, detail);
    if (changed.isPresent()) {
      throw new JobException(
          ErrorCode.INVALID_ARGUMENT,
          "Under this key it is job %s, whose %s was different. Undo that change, or give the job another name to run it again."
              .formatted(attempt.id(), changed.get()));
    }
  }

  /** The history has only its outcome and a digest of the whole request, which its key guards. */
  private Optional<String> changeOfStripped(Submission job, String key) {
    try {
      var _ = client.submit(job.withKey(key));
      return Optional.empty();
    } catch (RefusedException e) {
      if (!e.code().equals(ErrorCode.INVALID_ARGUMENT.name())) {
        throw e;
      }
      return Optional.of("definition, with all the night's tables and parameters,");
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
