package dev.daybreak.bench.scale;

import com.google.common.collect.Lists;
import dev.daybreak.api.JobState;
import dev.daybreak.api.JobStatus;
import dev.daybreak.api.client.Client;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;

/** Waiting and timing. */
final class Waiting {
  private static final int POLL_MILLIS = 20;
  private static final int JOBS_PER_WATCH = 100;

  private Waiting() {}

  static void awaitSuccess(Client client, List<String> ids) throws IOException {
    for (List<String> some : Lists.partition(ids, JOBS_PER_WATCH)) {
      List<String> waiting = new ArrayList<>(some);
      while (!waiting.isEmpty()) {
        for (JobStatus job : client.watch(List.copyOf(waiting), Duration.ofSeconds(5))) {
          if (job.state() == JobState.SUCCEEDED) {
            waiting.remove(job.id());
          } else if (job.state().ended()) {
            throw new IOException("Job %s %s: %s".formatted(job.id(), job.state(), job.reason()));
          }
        }
      }
    }
  }

  static void await(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      Thread.sleep(POLL_MILLIS);
    }
  }

  static double secondsSince(long nanos) {
    return Duration.ofNanos(System.nanoTime() - nanos).toMillis() / 1e3;
  }
}
