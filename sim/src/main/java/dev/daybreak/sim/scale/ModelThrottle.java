package dev.daybreak.sim.scale;

import static dev.daybreak.sim.Timeline.SECOND;

import dev.daybreak.sim.Timeline;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/**
 * The limit that a {@link GreyFault} puts on a disk, a link or a server. It serves in order, but
 * urgent bytes go first. Unlike a {@link ModelQueue} it books nothing ahead, so bytes that are no
 * longer wanted cost nothing, and a cure takes effect at once.
 */
final class ModelThrottle {
  /** Bytes that wait to pass. */
  static final class Passage {
    private final double bytes;
    private final Runnable then;
    private boolean over;

    private Passage(double bytes, Runnable then) {
      this.bytes = bytes;
      this.then = then;
    }

    void cancel() {
      over = true;
    }

    private void end() {
      if (!over) {
        over = true;
        then.run();
      }
    }
  }

  private final Timeline time;
  private final Deque<Passage> urgent = new ArrayDeque<>();
  private final Deque<Passage> ordinary = new ArrayDeque<>();
  private double rate = Double.POSITIVE_INFINITY;
  private boolean busy;

  ModelThrottle(Timeline time) {
    this.time = time;
  }

  double rate() {
    return rate;
  }

  boolean isOn() {
    return Double.isFinite(rate);
  }

  void limitTo(double bytesPerSecond) {
    rate = bytesPerSecond;
  }

  Passage pass(double bytes, boolean isUrgent, Runnable then) {
    var passage = new Passage(bytes, then);
    (isUrgent ? urgent : ordinary).add(passage);
    serve();
    return passage;
  }

  private void serve() {
    for (Deque<Passage> line : List.of(urgent, ordinary)) {
      while (!busy && !line.isEmpty()) {
        Passage next = line.remove();
        if (!next.over) {
          busy = true;
          time.after(
              (long) (next.bytes / rate * SECOND),
              () -> {
                busy = false;
                next.end();
                serve();
              });
        }
      }
    }
  }
}
