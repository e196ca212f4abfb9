package dev.daybreak.coordinator.log;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The parts of a job log that have changed since some version. Since version 0, that is all of it.
 *
 * @param settings null if unchanged, and without the tables of teams that have changed none
 * @param removal the last, if it came after that version
 */
public record Snapshot(
    Position position,
    List<LoggedJob> jobs,
    long forgottenUpTo,
    @Nullable Settings settings,
    Tally tally,
    @JsonSetter(nulls = Nulls.AS_EMPTY) List<Ledger.Line> ledger,
    @Nullable Removal removal,
    @JsonSetter(nulls = Nulls.AS_EMPTY) List<Receipts.Line> receipts) {
  /** The jobs that a {@link Change.Removed} dropped, with the log's version then. */
  public record Removal(long version, List<String> jobs) {}
}
