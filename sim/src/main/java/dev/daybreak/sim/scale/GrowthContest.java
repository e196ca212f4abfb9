package dev.daybreak.sim.scale;

import static dev.daybreak.scheduler.core.Micros.MILLI;
import static dev.daybreak.scheduler.core.Micros.SECOND;

import dev.daybreak.plan.stage.PoolShape;
import dev.daybreak.sim.scale.JobSpec.Input;
import dev.daybreak.sim.scale.JobSpec.StageSpec;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * The night with private tables, and deep, on pools of several sizes, with data in proportion. A
 * perfect system gives every row the same figures.
 */
final class GrowthContest {
  /** So many one-core workers take as long over the recorded night as its own pool did. */
  private static final double RECORDED_CORES = 72;

  /**
   * The recorded deep had twice the rows for each core that pools of one-core workers are given.
   */
  private static final double DEEP_CORES = 2 * RECORDED_CORES;

  private GrowthContest() {}

  static void run(int seeds, List<Integer> sizes) {
    var night =
        new Table<Night>("The private night, with data in proportion", seeds)
            .column("Seconds", "%.1f", Night::seconds)
            .column("Small jobs' p95, s", "%.1f", n -> latency(n, 0, 56, 0.95))
            .column("Middling jobs' median, s", "%.1f", n -> latency(n, 56, 74, 0.5));
    fill(night, "private", RECORDED_CORES, sizes);
    var deep =
        new Table<Night>("Deep, with data in proportion", seeds)
            .column("Seconds", "%.1f", Night::seconds);
    fill(deep, "deep", DEEP_CORES, sizes);
  }

  private static void fill(Table<Night> table, String workload, double cores, List<Integer> sizes) {
    table
        .column("A worker's CPU, s", "%.1f", n -> each(n, n.tally().cpuMicros) / SECOND)
        .column("Its requests", "%.0f", n -> each(n, (double) n.tally().peerRequests))
        .column("From peers, GB", "%.2f", n -> each(n, (double) n.tally().networkBytes) / 1e9)
        .column("Disk, GB", "%.2f", n -> each(n, n.tally().diskBytes) / 1e9);
    for (int slots : List.of(2, 8)) {
      for (int size : sizes) {
        table.row(
            "%d workers of %d slots".formatted(size, slots),
            seed ->
                Night.run(
                    night(
                        new RecordedNight(workload).jobs(seed), size / cores, seed, size, slots)));
      }
    }
  }

  private static Scenario night(
      List<JobSpec> recorded, double scale, long seed, int workers, int slots) {
    Hardware hardware = Hardware.oneCore(Math.ceilDiv(workers, 10));
    int useful = PoolShape.usefulSlots(slots, hardware.cpu().cores());
    var pool = new PoolShape(workers, workers * useful, hardware.poolBytes() / slots);
    List<JobSpec> jobs = recorded.stream().map(job -> cutFor(pool, job.times(scale))).toList();
    return Scenario.of(seed, workers, slots, jobs).on(hardware);
  }

  /** With as many splits in each stage as the planner would cut for this pool. */
  private static JobSpec cutFor(PoolShape pool, JobSpec job) {
    List<StageSpec> stages = new ArrayList<>();
    for (StageSpec stage : job.stages()) {
      List<Input> inputs = job.inputs(stages.size());
      double micros = (double) stage.totalMicros();
      double work = PoolShape.work(micros, inputs.stream().mapToDouble(Input::bytes).sum());
      PoolShape part = pool.partFor(work);
      int producers = inputs.stream().mapToInt(input -> stages.get(input.stage()).splits()).sum();
      double slotShare = micros / part.slots();
      double forRequests = Math.min(producers, part.workers()) * PoolShape.MICROS_PER_PEER;
      double splitMicros =
          Math.max(
              slotShare / PoolShape.splitsPerSlot(slotShare, forRequests),
              forRequests * micros / work);
      int splits = (int) Math.ceil(micros / Math.max(20 * MILLI, splitMicros));
      stages.add(stage.splits() == 1 && micros < 200 * MILLI ? stage : cut(stage, splits));
    }
    return job.of(job.id(), stages);
  }

  private static StageSpec cut(StageSpec stage, int splits) {
    double factor = (double) stage.splits() / splits;
    double hotFactor = Math.min(stage.hotFactor(), 2.5);
    return new StageSpec(
        splits,
        (long) Math.ceil((double) stage.totalMicros() / (splits - 1 + hotFactor)),
        (long) (factor * (double) stage.splitOutputBytes()),
        hotFactor,
        (long) (factor * (double) stage.splitScanBytes()),
        (long) (factor * (double) stage.splitUploadBytes()),
        stage.inputs(),
        stage.digest());
  }

  private static double each(Night night, double sum) {
    return sum / night.scenario().workers();
  }

  /** A quantile of the times of the jobs at these places in order of size. */
  private static double latency(Night night, int from, int to, double quantile) {
    double[] seconds =
        night.scenario().jobs().stream()
            .sorted(Comparator.comparingLong(JobSpec::totalMicros))
            .limit(to)
            .skip(from)
            .mapToDouble(job -> (double) night.tally().latency(job) / SECOND)
            .sorted()
            .toArray();
    return seconds[(int) (quantile * seconds.length)];
  }
}
