package dev.daybreak.api;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How far the statements of a {@link Request} have got.
 *
 * @param job null if they needed none
 * @param session what to send with the next statements; null until these have ended, or if they
 *     have not changed it. After a failure, it is as the failed statement found it
 * @param rows the first page of the last statement's rows, once it has succeeded; null if it gives
 *     none
 * @param touched names the parts of that session that they have set
 */
public record Outcome(
    @Nullable JobStatus job, @Nullable String session, @Nullable Rows rows, List<String> touched) {
  public Outcome {
    touched = requireNonNullElse(touched, List.of());
  }

  public Outcome(@Nullable JobStatus job, @Nullable String session, @Nullable Rows rows) {
    this(job, session, rows, List.of());
  }

  /**
   * Statements that go on where earlier ones have left off.
   *
   * @param submission whose output is {@link Rows#OUTPUT} or {@link Rows#PARQUET_OUTPUT}
   * @param session from the last outcome that had one; null for a new session
   * @param settings are set before the first statement. Their values are text, and never SQL
   */
  public record Request(
      Submission submission,
      @Nullable String session,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, String> settings) {
    public Request {
      settings = requireNonNullElse(settings, Map.of());
    }

    public Request(Submission submission, @Nullable String session) {
      this(submission, session, Map.of());
    }
  }
}
