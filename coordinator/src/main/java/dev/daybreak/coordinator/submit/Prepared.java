package dev.daybreak.coordinator.submit;

import dev.daybreak.api.Outcome;
import dev.daybreak.coordinator.log.Change;
import java.util.List;

/** What a submission comes to, before anything is logged. */
sealed interface Prepared {
  /** The job's submission, and any more that is logged with it. */
  record Job(List<Change> changes) implements Prepared {}

  /** Statements that have no effect and need no worker. */
  record Answered(Outcome outcome) implements Prepared {}
}
