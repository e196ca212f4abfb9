package dev.daybreak.coordinator.log;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.daybreak.plan.OutputFormat;
import java.util.List;
import java.util.function.BiFunction;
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
  /**
   * Results lie in the pool's state, which may have moved since their jobs were logged.
   *
   * @param place gives the present URL of a job's result
   */
  public Snapshot withResultsAt(BiFunction<String, OutputFormat, String> place) {
    List<LoggedJob> moved =
        jobs.stream()
            .map(
                job ->
                    !job.cleaned()
                            && !job.storesRows()
                            && job.action() instanceof Action.ReturnRows rows
                        ? job.returningRowsAt(place.apply(job.id(), OutputFormat.of(rows.url())))
                        : job)
            .toList();
    return new Snapshot(position, moved, forgottenUpTo, settings, tally, ledger, removal, receipts);
  }

  /** The jobs that a {@link Change.Removed} dropped, with the log's version then. */
  public record Removal(long version, List<String> jobs) {}
}
