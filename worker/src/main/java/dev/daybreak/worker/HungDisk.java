package dev.daybreak.worker;

import dev.daybreak.protocol.ToWorker;
import dev.daybreak.worker.control.Event;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a worker silent while its disk leaves a peer's read unanswered. The leader then works round
 * it as round any silent worker, and counts its runs again when it returns.
 *
 * <p>Invariant: slow is not dead. A disk that answers after all has twice as long the next time.
 */
final class HungDisk implements Consumer<Event> {
  private static final Logger LOG = LoggerFactory.getLogger(HungDisk.class);
  private static final Duration FIRST_PATIENCE = Duration.ofSeconds(40);

  private final Supplier<Duration> longestCall;
  private final Consumer<Event> control;

  /** By link, the invitation to register that is still to be answered. A leader sends it once. */
  private final Map<Long, Event> invitations = new LinkedHashMap<>();

  private Duration patience = FIRST_PATIENCE;
  private boolean hung;

  HungDisk(Supplier<Duration> longestCall, Consumer<Event> control) {
    this.longestCall = longestCall;
    this.control = control;
  }

  /** Passes on what the links to the coordinators hear. */
  @Override
  public synchronized void accept(Event event) {
    look();
    switch (event) {
      case Event.Received(_, ToWorker.Ping _) when hung -> {}
      case Event.Received(long link, ToWorker.Lead _) when hung -> invitations.put(link, event);
      case Event.LinkClosed(long link) -> {
        invitations.remove(link);
        control.accept(event);
      }
      default -> control.accept(event);
    }
  }

  /** Call it too when a call to the disk has ended, since no leader speaks to a silent worker. */
  synchronized void look() {
    boolean overdue = longestCall.get().compareTo(patience) > 0;
    if (overdue && !hung) {
      LOG.error(
          "The disk has not answered a read for {} s. This worker stays out until it does.",
          patience.toSeconds());
    } else if (hung && !overdue) {
      LOG.info("The disk answers again.");
      patience = patience.multipliedBy(2);
      invitations.values().forEach(control);
      invitations.clear();
    }
    hung = overdue;
  }
}
