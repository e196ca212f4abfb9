package dev.daybreak.coordinator.submit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.daybreak.api.JobStatus;
import dev.daybreak.api.Outcome;
import dev.daybreak.api.Rows;
import dev.daybreak.api.SessionMerge;
import dev.daybreak.coordinator.leader.ScriptCalls;
import dev.daybreak.coordinator.log.Blob;
import dev.daybreak.coordinator.log.Stored;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.script.SessionChanges;
import dev.daybreak.script.SessionState;
import java.security.MessageDigest;
import java.util.Base64;
import java.util.HashSet;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Hands a client its session to keep, so that any leader can go on with it. A session holds values
 * that no compiler checks again, so only one that this pool has made for the team is taken back.
 *
 * @param derive gives the pool's secret for a purpose
 */
public record Sessions(UnaryOperator<String> derive) {
  private static final String OF_SQL_CLIENTS = "spark";

  /** Of a call that has ended in this session. */
  public Outcome outcome(
      String team, @Nullable JobStatus job, SessionState session, @Nullable Rows rows) {
    List<String> touched = session.touched();
    return (touched == null ? session.equals(SessionState.INITIAL) : touched.isEmpty())
        ? new Outcome(job, null, rows)
        : new Outcome(job, seal(team, session), rows, requireNonNullElse(touched, List.of()));
  }

  private String seal(String team, SessionState state) {
    Blob session = ScriptCalls.pack(state.withTouched(null));
    return proofOf(team, session.digest())
        + "."
        + Base64.getEncoder().encodeToString(requireNonNull(session.bytes()));
  }

  public String merge(String team, SessionMerge asked) {
    Requests.require(
        asked.after() != null && asked.touched() != null,
        "The request needs 'after' and 'touched'.");
    var changes =
        new SessionChanges(
            ScriptCalls.unpack(open(team, asked.after()), OF_SQL_CLIENTS),
            new HashSet<>(asked.touched()),
            new HashSet<>(asked.kept()));
    return seal(
        team, changes.applyTo(ScriptCalls.unpack(open(team, asked.current()), OF_SQL_CLIENTS)));
  }

  /** Null for a new session. */
  @Nullable Blob open(String team, @Nullable String sealed) {
    if (sealed == null) {
      return null;
    }
    String[] parts = sealed.split("\\.", 2);
    try {
      byte[] bytes = Base64.getDecoder().decode(parts[parts.length - 1]);
      String digest = Stored.digest(bytes);
      if (MessageDigest.isEqual(parts[0].getBytes(UTF_8), proofOf(team, digest).getBytes(UTF_8))) {
        return new Blob(digest, bytes, Stored.plainBytes(bytes));
      }
    } catch (IllegalArgumentException _) {
      // It is refused below.
    }
    throw new JobException(
        ErrorCode.INVALID_ARGUMENT,
        "This is no session that the pool has given to team %s. Begin a new one.".formatted(team));
  }

  private String proofOf(String team, String digest) {
    return Stored.digest(derive.apply("session " + digest + " " + team));
  }
}
