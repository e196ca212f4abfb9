package dev.daybreak.wire;

import java.time.Duration;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An executor ends a repeated task, without a word, the first time that it throws. */
public final class Timers {
  private static final Logger LOG = LoggerFactory.getLogger(Timers.class);

  private Timers() {}

  /** Repeats the task, with this pause before each time, until the executor is shut down. */
  public static void every(Duration pause, ScheduledExecutorService executor, Runnable task) {
    Runnable surviving =
        () -> {
          try {
            task.run();
          } catch (RuntimeException | Error e) {
            LOG.error("A timer's task failed, and will run again", e);
          }
        };
    long millis = pause.toMillis();
    var _ = executor.scheduleWithFixedDelay(surviving, millis, millis, TimeUnit.MILLISECONDS);
  }
}
