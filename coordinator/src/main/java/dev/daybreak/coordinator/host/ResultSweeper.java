package dev.daybreak.coordinator.host;

import dev.daybreak.coordinator.log.Change;
import dev.daybreak.coordinator.results.Expiry;
import dev.daybreak.coordinator.results.Results;
import dev.daybreak.storage.store.ObjectInfo;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Deletes the results, stored rows and sessions that have expired, if this coordinator leads. */
public record ResultSweeper(Supervisor supervisor, Results results) {
  public void sweep() {
    Leadership leader = supervisor.leadership();
    Map<String, ObjectInfo> listed = results.all();
    List<ObjectInfo> due = leader.ask(reports -> Expiry.due(listed, reports.log(), Instant.now()));
    Map<String, Optional<Instant>> folders = results.rowFolders().all();
    List<String> dueRows =
        leader.ask(reports -> Expiry.dueRows(folders, reports.log(), Instant.now()));
    if (!due.isEmpty() || !dueRows.isEmpty()) {
      // A deposed leader would take its successor's results for those of forgotten jobs.
      var _ = leader.propose(new Change.Barrier());
      due.forEach(results::delete);
      dueRows.forEach(results.rowFolders()::delete);
    }
    results.sessions().sweep(Instant.now());
  }
}
