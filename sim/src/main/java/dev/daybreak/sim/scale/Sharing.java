package dev.daybreak.sim.scale;

import static dev.daybreak.sim.Timeline.MILLI;
import static dev.daybreak.sim.Timeline.MINUTE;
import static dev.daybreak.sim.Timeline.SECOND;

import dev.daybreak.scheduler.Tuning;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/** Scenarios in which teams and deadlines compete. */
final class Sharing {
  private static final int WORKERS = 60;
  private static final int SLOTS = 8;
  private static final double SPARE = 1.15;

  private Sharing() {}

  /**
   * Half of a night's jobs get deadlines that one schedule is known to meet: it runs them one at a
   * time in a random order, each as fast as its barriers allow.
   */
  static Scenario deadlines(long seed) {
    var random = new SplittableRandom(seed);
    List<JobSpec> jobs = new ArrayList<>(Workloads.night(seed, 0.1, 1));
    Collections.shuffle(jobs, random);
    long end = 0;
    for (int i = 0; i < jobs.size() / 2; i++) {
      JobSpec job = jobs.get(i);
      // A stage's last wave takes a whole split's time, and splits vary by a fifth.
      end +=
          job.shortestMicros(WORKERS * SLOTS)
              + job.stages().size() * job.stages().getFirst().splitMicros() / 2;
      jobs.set(i, job.dueAt((long) (SPARE * end)));
    }
    return pool(seed, jobs);
  }

  /** Beside splits of 15 s, ten reviews a second would only cost the model time. */
  private static Scenario pool(long seed, List<JobSpec> jobs) {
    return Scenario.of(seed, WORKERS, SLOTS, jobs).with(Tuning.DEFAULT.withReviewsEvery(SECOND));
  }

  /** Teams of weights 3 and 1 have eight like jobs each, so the first should end at two thirds. */
  static Scenario weights(long seed) {
    var random = new SplittableRandom(seed);
    List<JobSpec> jobs = new ArrayList<>();
    for (int i = 0; i < 16; i++) {
      jobs.add(Workloads.chain("j" + i, i % 2 == 0 ? "light" : "heavy", 200, 200 * MILLI, random));
    }
    return Scenario.of(seed, 8, 2, jobs).weighing(Map.of("heavy", 3.0));
  }

  /** The larger jobs are there from the start, and the smaller 70% arrive through the night. */
  static Scenario trickle(long seed) {
    var random = new SplittableRandom(seed);
    List<JobSpec> jobs = new ArrayList<>(Workloads.night(seed, 0.1, 1));
    jobs.sort(Comparator.comparingLong(JobSpec::totalMicros));
    long busyMicros = (long) (0.85 * Scenario.of(seed, WORKERS, SLOTS, jobs).packedMicros());
    for (int i = 0; i < jobs.size() * 7 / 10; i++) {
      jobs.set(i, jobs.get(i).submittedAt(random.nextLong(busyMicros)));
    }
    return pool(seed, jobs);
  }

  /**
   * The part of the pool that one large job gets while another team keeps it full of small ones.
   */
  static double shareUnderFlood(long seed, boolean withDeadlines) {
    var random = new SplittableRandom(seed);
    JobSpec victim = Workloads.chain("victim", "quiet", 20_000, 15 * SECOND, random);
    List<JobSpec> jobs = new ArrayList<>(List.of(victim));
    for (long work = 0; work < 3 * victim.totalMicros(); work += jobs.getLast().totalMicros()) {
      JobSpec small = Workloads.chain("flood" + jobs.size(), "loud", 100, 15 * SECOND, random);
      long at = work / (WORKERS * SLOTS) / 2;
      jobs.add(
          withDeadlines ? small.submittedAt(at).dueAt(at + 3 * MINUTE) : small.submittedAt(at));
    }
    Tally tally = ModelPool.run(pool(seed, jobs));
    return (double) victim.totalMicros() / tally.latency(victim) / (WORKERS * SLOTS);
  }
}
