package dev.daybreak.coordinator.host;

import dev.daybreak.coordinator.leader.BlockingCalls;
import dev.daybreak.coordinator.log.JobLog;
import dev.daybreak.coordinator.log.LoggedJob;
import dev.daybreak.storage.store.StoreException;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes the plans that earlier leaders stored and then could not log.
 *
 * <p>Invariant: the store is listed before this leader's first testimony. If that succeeds, neither
 * it nor a later leader had stored anything yet, and no earlier one can log any more.
 */
final class StrayPlans {
  private static final Logger LOG = LoggerFactory.getLogger(StrayPlans.class);

  private final BlockingCalls calls;
  private volatile List<String> listed = List.of();

  StrayPlans(BlockingCalls calls) {
    this.calls = calls;
  }

  void list() {
    orLeaveToTheNextLeader(() -> listed = calls.plans().jobs());
  }

  /** Takes the log that the first testimony held, and deletes in the background. */
  void discardThoseNotIn(JobLog log) {
    List<String> strays =
        listed.stream()
            // The folder that was given as the state may have had other plans in it.
            .filter(job -> job.matches(LoggedJob.ID))
            .filter(job -> !(log.find(job) instanceof LoggedJob logged) || logged.cleaned())
            .toList();
    Thread.startVirtualThread(
        () -> orLeaveToTheNextLeader(() -> strays.forEach(calls.plans()::discard)));
  }

  private static void orLeaveToTheNextLeader(Runnable call) {
    try {
      call.run();
    } catch (StoreException e) {
      LOG.warn("Unused plans stay in the state store until the next leader: {}", e.getMessage());
    }
  }
}
