package dev.daybreak.sim.scale;

import static dev.daybreak.sim.Timeline.HOUR;
import static dev.daybreak.sim.Timeline.MILLI;
import static dev.daybreak.sim.Timeline.SECOND;

import dev.daybreak.sim.scale.Ordeal.Faults;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongFunction;
import java.util.stream.IntStream;

/** What steady loss and grey faults cost jobs that wait for their disks. */
final class FaultContests {
  /** From a kill until the replacement has registered. */
  private static final long RESTART = 6 * SECOND;

  private static final long WALK_DISK_BYTES = 1_500_000_000;

  static final Faults NONE = (scenario, _) -> scenario;
  static final Faults CRAWLING_DISK = grey(new GreyFault.CrawlingDisk(2 << 20), 2);
  static final Faults THIN_LINK = grey(new GreyFault.ThinLink(20e6 / 8), 4);
  static final Faults LOSSY_LINK = grey(new GreyFault.LossyLink(5e6), 4);
  static final Faults SLOW_WORKER = grey(new GreyFault.SlowWorker(0.1), 1);
  static final Faults ONE_WAY_CUT = grey(new GreyFault.OneWayCut(List.of(0, 1)), 2, 3);

  private FaultContests() {}

  /** From a fifth of the clean time on. */
  private static Faults grey(GreyFault.Symptom symptom, Integer... places) {
    return (scenario, clean) -> scenario.suffering(GreyFault.from(clean / 5, symptom, places));
  }

  static Faults wipingEvery(long gapMicros) {
    return (scenario, _) -> scenario.losingSteadily(gapMicros, 2 * HOUR, gapMicros, RESTART);
  }

  /** Loses this part of the workers, evenly over the second half of the clean time. */
  static Faults losingLate(double part, long replacedAfterMicros) {
    return (scenario, clean) -> {
      long gap = clean / 2 / Math.round(part * scenario.workers());
      return scenario.losingSteadily(clean / 2 + gap / 2, clean, gap, replacedAfterMicros);
    };
  }

  /** One job of 110 stages, on six disks that it all but fills if its scans run first. */
  static Scenario walk(long seed) {
    return Scenario.of(seed, 6, 1, List.of(Workloads.walk(36)))
        .on(Hardware.cramped(WALK_DISK_BYTES));
  }

  /** Copying one worker's part of a stage then takes most of the time between two wipes. */
  static Scenario walkOnSlowDisks(long seed) {
    Scenario walk = walk(seed);
    return walk.on(walk.hardware().with(new Hardware.Disk(30e6, 20_000, WALK_DISK_BYTES)));
  }

  /** The recorded night, shrunk to 20 s on six small workers. */
  static Scenario shortNight(long seed) {
    return Scenario.of(seed, 6, 1, recorded("night", seed, 0.07))
        .on(Hardware.cramped(Long.MAX_VALUE).withMemory(900 << 20, 100 << 20));
  }

  /** The recorded night with private tables, grown to ten minutes on 20 capped disks. */
  static Scenario diskBoundNight(long seed) {
    return Scenario.of(seed, 20, 2, recorded("private", seed, 4))
        .on(Hardware.tunnelled(8).tight().with(Hardware.Disk.CAPPED));
  }

  /** So many rounds of that night at half its size, on disks that are far slower than the cores. */
  static Scenario nightsOnSlowDisks(long seed, int rounds) {
    List<JobSpec> jobs = new ArrayList<>();
    for (int round = 0; round < rounds; round++) {
      for (JobSpec job : recorded("private", seed, 0.5)) {
        List<JobSpec.StageSpec> stages =
            job.stages().stream().map(JobSpec.StageSpec::unshared).toList();
        jobs.add(job.of(job.id() + "-" + round, stages).submittedAt(jobs.size() * 50 * MILLI));
      }
    }
    return Scenario.of(seed, 20, 2, jobs)
        .on(Hardware.tunnelled(6).tight().with(new Hardware.Disk(24e6, 3000)));
  }

  private static List<JobSpec> recorded(String night, long seed, double size) {
    return new RecordedNight(night).jobs(seed).stream().map(job -> job.times(size)).toList();
  }

  static void steady(int seeds) {
    Map<String, Faults> wipes = new LinkedHashMap<>(Map.of("Clean", NONE));
    wipes.put("A wipe every 100 s", wipingEvery(100 * SECOND));
    wipes.put("A wipe every 25 s", wipingEvery(25 * SECOND));
    rows(table("A long job on six nearly full disks", seeds), FaultContests::walk, wipes);
    rows(table("The same on disks of 30 MB/s", seeds), FaultContests::walkOnSlowDisks, wipes);
    Map<String, Faults> late = new LinkedHashMap<>(Map.of("Clean", NONE));
    late.put("5% lost", losingLate(0.05, Scenario.NEVER));
    late.put("30% lost", losingLate(0.3, Scenario.NEVER));
    late.put("30% lost and replaced", losingLate(0.3, RESTART));
    rows(table("A disk-bound night on 20 workers", seeds), FaultContests::diskBoundNight, late);
    rows(
        table("Six nights at once on slow disks", seeds), seed -> nightsOnSlowDisks(seed, 6), late);
  }

  static void grey(int seeds) {
    Map<String, Faults> faults = new LinkedHashMap<>();
    faults.put("One disk reads at 2 MB/s", CRAWLING_DISK);
    faults.put("One link sends at 20 Mbit/s", THIN_LINK);
    faults.put("One lossy link receives 5 MB/s", LOSSY_LINK);
    faults.put("One worker runs a tenth of the time", SLOW_WORKER);
    faults.put("Two workers cannot fetch from two others", ONE_WAY_CUT);
    rows(greyTable("A short night on 6 workers", seeds), FaultContests::shortNight, faults);
    rows(
        greyTable("A disk-bound night on 20 workers", seeds),
        FaultContests::diskBoundNight,
        faults);
  }

  /** Each task reads from one server, whichever job it is of. */
  static void slowStores(int seeds) {
    Map<String, Faults> faults = new LinkedHashMap<>(Map.of("Clean", NONE));
    faults.put(
        "One store in ten at a tenth of its speed",
        (scenario, _) ->
            scenario.suffering(
                GreyFault.from(
                    0,
                    new GreyFault.SlowStore(0.1),
                    IntStream.range(0, scenario.hardware().store().servers() / 10)
                        .boxed()
                        .toArray(Integer[]::new))));
    rows(
        table("The night with private tables, on 36 workers and 10 stores", seeds),
        seed -> Scenario.of(seed, 36, 2, recorded("private", seed, 1)).on(Hardware.tunnelled(10)),
        faults);
  }

  private static Table<Ordeal> table(String title, int seeds) {
    return new Table<Ordeal>(title, seeds)
        .column("Seconds", "%.0f", Ordeal::seconds)
        .column("Over clean", "%.2f", Ordeal::overClean)
        .column("Over ideal", "%.2f", Ordeal::overIdeal)
        .column("Jobs failed", "%.0f", ordeal -> ordeal.tally().failures.size())
        .column("Done, %", "%.0f", Ordeal::percentDone)
        .column("Longest stall, s", "%.0f", Ordeal::longestStallSeconds)
        .column("Peak disk, GB", "%.1f", ordeal -> ordeal.tally().peakDiskBytes / 1e9);
  }

  private static Table<Ordeal> greyTable(String title, int seeds) {
    return table(title, seeds).column("Named after, s", "%.0f", Ordeal::secondsUntilNamed);
  }

  private static void rows(
      Table<Ordeal> table, LongFunction<Scenario> scenario, Map<String, Faults> faultsByName) {
    Map<Long, Tally> clean = new ConcurrentHashMap<>();
    faultsByName.forEach(
        (name, faults) ->
            table.row(
                name,
                seed -> {
                  Scenario plain = scenario.apply(seed);
                  return Ordeal.run(
                      plain, clean.computeIfAbsent(seed, _ -> ModelPool.run(plain)), faults);
                }));
  }
}
