package dev.daybreak.coordinator.log;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A script has come to a statement, and all before it have succeeded.
 *
 * @param statement from 0; the number of statements once all have succeeded
 * @param jobs those that the statement is run as, each after the one before
 * @param assignment the variable that takes its job's value
 * @param intent the change that it makes to the catalog. An earlier turn than the last keeps it
 *     only for sweeps
 * @param inserts how far an insert into several tables had got before these jobs. Only the last
 *     turn keeps it
 * @param cascades whether its change has several parts, of which a failure may leave some done
 * @param tables the names of the tables and views that were looked up since the turn before
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record Turn(
    int statement,
    List<String> jobs,
    @Nullable Blob assignment,
    @Nullable Blob intent,
    Instant at,
    @Nullable Blob inserts,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) @JsonSetter(nulls = Nulls.AS_EMPTY)
        boolean cascades,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<String> tables) {
  public Turn(
      int statement,
      List<String> jobs,
      @Nullable Blob assignment,
      @Nullable Blob intent,
      Instant at) {
    this(statement, jobs, assignment, intent, at, null, false, List.of());
  }

  /** The turn of a statement that is not run, or of the script's end. */
  public static Turn last(int statement, Instant at) {
    return new Turn(statement, List.of(), null, null, at);
  }

  /** Whether it can have had an effect, which must be known before the script can end. */
  public boolean acts() {
    return !jobs.isEmpty() || intent != null;
  }

  public boolean assigns() {
    return assignment != null;
  }
}
