package dev.daybreak.coordinator.host;

import dev.daybreak.plan.Traces;
import dev.daybreak.storage.store.StoreException;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Repeats a leader's sweep of the state store until it is interrupted.
 *
 * @param litter what the sweep removes, for the log
 */
public record Sweeps(String litter, Runnable sweep) implements Runnable {
  private static final Logger LOG = LoggerFactory.getLogger(Sweeps.class);
  private static final Duration EVERY = Duration.ofSeconds(30);

  @Override
  public void run() {
    while (true) {
      try {
        Thread.sleep(EVERY);
        sweep.run();
      } catch (InterruptedException _) {
        return;
      } catch (NotLeading _) {
        // The leader does it.
      } catch (StoreException e) {
        LOG.warn("{} stay in the state store for now: {}", litter, e.getMessage());
      } catch (RuntimeException e) {
        LOG.warn("{} stay in the state store for now", litter, Traces.withoutMessages(e));
      }
    }
  }
}
