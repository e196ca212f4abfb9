package dev.daybreak.sim.scale;

import static dev.daybreak.sim.Timeline.MILLI;
import static dev.daybreak.sim.Timeline.MINUTE;
import static dev.daybreak.sim.Timeline.SECOND;

import dev.daybreak.sim.scale.JobSpec.Input;
import dev.daybreak.sim.scale.JobSpec.StageSpec;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** The jobs that the contests run. */
final class Workloads {
  private static final long MEGABYTE = 1 << 20;
  private static final int LARGEST_SCAN = 300_000;
  private static final int TEAMS = 30;

  // What the real night with private tables gets through in a second of its stages' CPU.
  private static final double SCANNED_BYTES = 170e6;
  private static final double SCANS_WRITE_BYTES = 98e6;
  private static final double LATER_READ_BYTES = 147e6;

  private static final long SCAN_SPLIT_BYTES = 128 * MEGABYTE;
  private static final long LATER_SPLIT_BYTES = 64 * MEGABYTE;

  /** Of 200 million keys. */
  private static final double LARGEST_OUTPUT_BYTES = 5e9;

  private interface Kind {
    JobSpec job(String id, String team, int splits, SplittableRandom random);
  }

  private Workloads() {}

  static String team(SplittableRandom random) {
    return "t" + random.nextInt(TEAMS);
  }

  static double estimateError(SplittableRandom random) {
    return StrictMath.pow(1.5, random.nextDouble(-1, 1));
  }

  static List<JobSpec> equalJobs(long seed, int count, int splits, long splitMicros) {
    var random = new SplittableRandom(seed);
    return IntStream.range(0, count)
        .mapToObj(i -> chain("j" + i, "t" + i % TEAMS, splits, splitMicros, random))
        .toList();
  }

  /** Four equal stages of one-minute splits, which take 4,800 slots five hours. */
  static JobSpec fiveHourJob() {
    StageSpec stage = new StageSpec(75 * 4800, MINUTE, 32 * MEGABYTE, 1);
    return new JobSpec("long", "team", 0, null, 1, Collections.nCopies(4, stage));
  }

  /** Equal stages that keep a pool busy for 20 minutes, and write 100 MB a slot-second. */
  static JobSpec deepJob(int slots, int stages) {
    long splitMicros = 20 * MINUTE / stages / 8;
    StageSpec stage =
        new StageSpec(8 * slots, splitMicros, 100 * MEGABYTE * splitMicros / SECOND, 1);
    return new JobSpec("deep", "team", 0, null, 1, Collections.nCopies(stages, stage));
  }

  /**
   * The benchmark's long job at scale 1.3. Each round joins all visits to a scan of its own of the
   * pages, and then spreads them again for a window.
   */
  static JobSpec walk(int rounds) {
    StageSpec pages =
        new StageSpec(8, 150 * MILLI, 173_000_000 / 8, 1).scanning(12 * MEGABYTE).reading();
    StageSpec visits = new StageSpec(48, 290 * MILLI, 1_050_000_000 / 48, 1);
    List<StageSpec> stages = new ArrayList<>(List.of(visits.scanning(18 * MEGABYTE)));
    for (int round = 0; round <= rounds; round++) {
      int last = stages.size() - 1;
      stages.add(pages);
      StageSpec join =
          visits.reading(
              new Input(last, visits.outputBytes(), false),
              new Input(last + 1, pages.outputBytes(), false));
      stages.addAll(round < rounds ? List.of(join, visits) : List.of(join.writing(0)));
    }
    return new JobSpec("walk", "team", 0, null, 1, stages);
  }

  /** The largest job scans 40 TB. */
  static List<JobSpec> fullNight(long seed, long arrivalMicros) {
    return night(seed, 1, arrivalMicros, Workloads::scan);
  }

  /**
   * Jobs that take 15 s over a split and move few bytes, so that only slots count.
   *
   * @param size 1 for as many splits as the full night has
   */
  static List<JobSpec> night(long seed, double size, long arrivalMicros) {
    return night(
        seed,
        size,
        arrivalMicros,
        (id, team, n, random) -> chain(id, team, n, 15 * SECOND, random));
  }

  /**
   * Eighty jobs of 30 teams. The largest scans 300,000 splits, and sizes fall from there by four
   * orders of magnitude.
   */
  private static List<JobSpec> night(long seed, double size, long arrivalMicros, Kind kind) {
    var random = new SplittableRandom(seed);
    List<JobSpec> jobs = new ArrayList<>();
    for (int i = 0; i < 80; i++) {
      double fraction = i == 0 ? 1 : StrictMath.pow(1e-4, random.nextDouble());
      int splits = (int) Math.ceil(LARGEST_SCAN * size * fraction);
      jobs.add(
          kind.job("j" + i, team(random), splits, random)
              .submittedAt(random.nextLong(arrivalMicros)));
    }
    return jobs;
  }

  /** A scan and two or three redistributions, each of which keeps about a fifth of its bytes. */
  static JobSpec scan(String id, String team, int splits, SplittableRandom random) {
    double seconds = SCAN_SPLIT_BYTES / SCANNED_BYTES;
    long written = (long) (random.nextDouble(0.5, 1.5) * SCANS_WRITE_BYTES * seconds);
    List<StageSpec> stages = new ArrayList<>();
    stages.add(
        new StageSpec(splits, (long) (seconds * SECOND), written, 1).scanning(SCAN_SPLIT_BYTES));
    for (int left = 2 + random.nextInt(2); left > 0; left--) {
      long bytes = stages.getLast().outputBytes();
      int count = Math.clamp(bytes / LATER_SPLIT_BYTES, 1, JobSpec.BUCKETS);
      long micros = (long) (bytes / LATER_READ_BYTES * SECOND / count);
      double kept = random.nextDouble(0.1, 0.3) * bytes;
      double hot = random.nextInt(4) == 0 ? 4 : 1;
      stages.add(
          left > 1
              ? new StageSpec(count, micros, (long) (kept / count), hot)
              : new StageSpec(count, micros, 0, hot)
                  .uploading((long) (Math.min(kept, LARGEST_OUTPUT_BYTES) / count)));
    }
    return new JobSpec(id, team, 0, null, estimateError(random), stages);
  }

  /**
   * A scan and two or three redistributions, which shrink. Estimates are off by up to 1.5 times.
   */
  static JobSpec chain(
      String id, String team, int splits, long splitMicros, SplittableRandom random) {
    List<StageSpec> stages = new ArrayList<>();
    double count = splits;
    for (int left = 3 + random.nextInt(2); left > 0; left--) {
      // About 2 MB leave a slot each second, and the last stage's go to the store.
      long bytes =
          left == 1 ? 0 : (long) (random.nextDouble(1, 3) * MEGABYTE * splitMicros / SECOND);
      double hot = !stages.isEmpty() && random.nextInt(4) == 0 ? 4 : 1;
      stages.add(new StageSpec((int) Math.ceil(count), splitMicros, bytes, hot));
      count *= random.nextDouble(0.2, 0.6);
    }
    return new JobSpec(id, team, 0, null, estimateError(random), stages);
  }

  /**
   * The shape of the benchmark night: 56 small jobs, 18 of seven times their size and 6 of thirty.
   *
   * @param workMicros the slot time of them all
   */
  static List<JobSpec> benchmarkNight(long seed, long workMicros, long arrivalMicros) {
    var random = new SplittableRandom(seed);
    long splitMicros = 40 * MILLI;
    // A chain's later stages add about 60% to its scan, and the sizes add up to 362.
    double smallScan = workMicros / 1.6 / 362 / splitMicros;
    List<JobSpec> jobs = new ArrayList<>();
    for (int i = 0; i < 80; i++) {
      int size = i < 56 ? 1 : i < 74 ? 7 : 30;
      int splits = (int) Math.ceil(size * smallScan * random.nextDouble(0.5, 1.5));
      jobs.add(
          chain("j" + i, team(random), splits, splitMicros, random)
              .submittedAt(random.nextLong(arrivalMicros)));
    }
    return jobs;
  }
}
