package dev.daybreak.sim.scale;

import static dev.daybreak.sim.Timeline.SECOND;

import java.util.List;

/** A wide grouping with no fault, under a leader that is ever slower to read summaries. */
final class LoadContest {
  /** As the totals have on real machines. */
  private static final int RUNS_PER_WORKER = 52;

  private LoadContest() {}

  static void run(int seeds) {
    var table =
        new Table<Tally>("A wide grouping with no fault", seeds)
            .column("Takes, s", "%.1f", tally -> (double) tally.makespanMicros / SECOND)
            .column("Workers given up", "%.0f", tally -> tally.jobsTouched.size())
            .column("Summaries, MB", "%.1f", tally -> (double) tally.summaryBytes / 1e6);
    for (int workers : List.of(30, 220, 600)) {
      for (int megabytesPerSecond : List.of(500, 30, 1)) {
        table.row(
            "%d workers, read at %d MB/s".formatted(workers, megabytesPerSecond),
            seed -> ModelPool.run(grouping(seed, workers, megabytesPerSecond)));
      }
    }
  }

  static Scenario grouping(long seed, int workers, int megabytesPerSecond) {
    var scan = new JobSpec.StageSpec(RUNS_PER_WORKER * workers, SECOND, 0, 1);
    var totals = new JobSpec.StageSpec(8 * workers, SECOND, 0, 1);
    var job = new JobSpec("totals", "team", 0, null, 1, List.of(scan, totals));
    var leader = Hardware.Leader.REMOTE.readingSummariesAt(1.0 / megabytesPerSecond);
    Scenario plain = Scenario.of(seed, workers, 2, List.of(job));
    return plain.on(plain.hardware().with(leader));
  }
}
