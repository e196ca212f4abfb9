package dev.daybreak.coordinator.leader;

import dev.daybreak.api.SlotSeconds;
import dev.daybreak.coordinator.log.Change;
import dev.daybreak.coordinator.log.Entry;
import dev.daybreak.coordinator.log.JobLog;
import dev.daybreak.coordinator.log.LoggedJob;
import dev.daybreak.coordinator.log.Tally;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The slot times and the progress that clients are shown.
 *
 * <p>Invariant: they are those that the witness holds, so no change of leader takes them back, even
 * one to an old disk.
 */
final class WitnessedFigures {
  record OfJob(SlotSeconds slotS, double progress) {}

  private record Pending(long version, Runnable show) {}

  private static final OfJob NONE = new OfJob(SlotSeconds.NONE, 0);

  private final JobLog log;
  private final Map<String, OfJob> jobs = new HashMap<>();
  private final Deque<Pending> pending = new ArrayDeque<>();
  private Tally tally;

  /** The witness holds all of the log. */
  WitnessedFigures(JobLog log) {
    this.log = log;
    tally = log.tally();
    log.jobs().values().stream()
        .filter(job -> job.ending() == null)
        .forEach(job -> jobs.put(job.id(), logged(job.id())));
  }

  /** Call it with each change, once the log has accepted it. */
  void applied(Change change) {
    switch (change) {
      case Change.Tallied _ -> {
        Tally latest = log.tally();
        onceWitnessed(() -> tally = latest);
      }
      case Change.Entered entered ->
          entered.entries().stream()
              .flatMap(WitnessedFigures::jobOf)
              .distinct()
              .filter(id -> log.find(id) instanceof LoggedJob job && job.ending() == null)
              .forEach(
                  id -> {
                    OfJob latest = logged(id);
                    onceWitnessed(() -> jobs.put(id, latest));
                  });
      case Change.Cleaned cleaned -> onceWitnessed(() -> jobs.remove(cleaned.job()));
      default -> {}
    }
  }

  private static Stream<String> jobOf(Entry entry) {
    return switch (entry) {
      case Entry.Stage stage -> Stream.of(stage.job());
      case Entry.Standing standing -> Stream.of(standing.job());
      default -> Stream.empty();
    };
  }

  private OfJob logged(String job) {
    return new OfJob(
        JobFigures.slotS(log.ledger().stagesOf(job)),
        log.ledger().standingOf(job) instanceof Entry.Standing standing ? standing.progress() : 0);
  }

  private void onceWitnessed(Runnable show) {
    pending.add(new Pending(log.position().version(), show));
  }

  void witnessed(long version) {
    while (!pending.isEmpty() && pending.getFirst().version() <= version) {
      pending.removeFirst().show().run();
    }
  }

  /** Of a job that is not yet shown as ended. */
  OfJob of(String job) {
    return jobs.getOrDefault(job, NONE);
  }

  Tally tally() {
    return tally;
  }
}
