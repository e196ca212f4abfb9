package dev.daybreak.coordinator.host;

import dev.daybreak.coordinator.log.Change;
import dev.daybreak.coordinator.results.Expiry;
import dev.daybreak.coordinator.results.Results;
import dev.daybreak.plan.Traces;
import dev.daybreak.storage.store.ObjectInfo;
import dev.daybreak.storage.store.StoreException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes the results that have expired, whenever this coordinator leads, until it is interrupted.
 */
public record ResultSweeper(Supervisor supervisor, Results results) implements Runnable {
  private static final Logger LOG = LoggerFactory.getLogger(ResultSweeper.class);
  private static final Duration EVERY = Duration.ofSeconds(30);

  @Override
  public void run() {
    while (true) {
      try {
        Thread.sleep(EVERY);
        sweep();
      } catch (InterruptedException _) {
        return;
      } catch (NotLeading _) {
        // The leader does it.
      } catch (StoreException e) {
        LOG.warn("Expired results stay in the state store for now: {}", e.getMessage());
      } catch (RuntimeException e) {
        LOG.warn("Expired results stay in the state store for now", Traces.withoutMessages(e));
      }
    }
  }

  public void sweep() {
    Leadership leader = supervisor.leadership();
    Map<String, ObjectInfo> listed = results.all();
    List<ObjectInfo> due = leader.ask(reports -> Expiry.due(listed, reports.log(), Instant.now()));
    if (!due.isEmpty()) {
      // A deposed leader would take its successor's results for those of forgotten jobs.
      var _ = leader.propose(new Change.Barrier());
      due.forEach(results::delete);
    }
  }
}
