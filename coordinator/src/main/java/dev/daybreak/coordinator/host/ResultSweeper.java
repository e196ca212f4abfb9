package dev.daybreak.coordinator.host;

import dev.daybreak.coordinator.log.Change;
import dev.daybreak.coordinator.results.Expiry;
import dev.daybreak.coordinator.results.Results;
import dev.daybreak.storage.store.ObjectInfo;
import java.time.Instant;
import java.util.List;
import java.util.Map;

/** Deletes the results and sessions that have expired, if this coordinator leads. */
public record ResultSweeper(Supervisor supervisor, Results results) {
  public void sweep() {
    Leadership leader = supervisor.leadership();
    Map<String, ObjectInfo> listed = results.all();
    List<ObjectInfo> due = leader.ask(reports -> Expiry.due(listed, reports.log(), Instant.now()));
    if (!due.isEmpty()) {
      // A deposed leader would take its successor's results for those of forgotten jobs.
      var _ = leader.propose(new Change.Barrier());
      due.forEach(results::delete);
    }
    results.sessions().sweep(Instant.now());
  }
}
