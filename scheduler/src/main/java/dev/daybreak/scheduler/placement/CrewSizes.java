package dev.daybreak.scheduler.placement;

import dev.daybreak.scheduler.Tuning;
import dev.daybreak.scheduler.core.State;
import dev.daybreak.scheduler.lineage.Job;
import dev.daybreak.scheduler.membership.Pool;
import dev.daybreak.scheduler.sharing.Tier;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;

/** Gives each job its part of the pool among its rivals: all of it alone, one worker in a crowd. */
public final class CrewSizes {

  /**
   * The coordinators' system property sets it. With the pool's size no crew is narrowed for its
   * requests, which gains only a figure to compare with: see journal/elastic-crews.md.
   */
  private static final int CHEAP_CREW = Integer.getInteger("daybreak.cheapCrew", Tuning.CHEAP_CREW);

  private CrewSizes() {}

  public static void set(List<Job> jobs, State state) {
    Pool pool = state.pool;
    int workers = Math.max(1, pool.usable.size());
    double owedMicros = remainingIn(Tier.OWED, jobs);
    double allMicros =
        jobs.stream()
            .filter(job -> job.standing.tier != Tier.HOGGING)
            .mapToDouble(job -> job.estimate.remainingMicros)
            .sum();
    var crowd = new Crowd(jobs, allMicros, state);
    Map<Job, Double> ofShortJobs = partsOfShortJobs(jobs);
    for (Job job : jobs) {
      double left = job.estimate.remainingMicros + 1;
      double part =
          switch (job.standing.tier) {
            case DEADLINE, BRIEF, CRITICAL, LATE, HOGGING -> 1;
            // A job that is passing others gets more than its part, to find slots sooner.
            case SHORT -> Tuning.MARGIN * ofShortJobs.getOrDefault(job, 1.0);
            case OWED -> Tuning.CREW_SPARE * left / (owedMicros + 1);
            case ORDINARY -> Tuning.CREW_SPARE * left / (allMicros + 1);
            case FLOODING -> left / (allMicros + 1);
          };
      double width = Math.min(workers * part, StageWidth.mostFor(job, pool));
      if (!job.standing.tier.goesAhead()) {
        double toEndInTime =
            Tuning.MARGIN * workers * job.estimate.remainingMicros / (allMicros + 1);
        width =
            Math.min(
                width, Math.max(toEndInTime, thriftyWidth(job, pool, crowd.workerMemoryBytes)));
      }
      width = Math.max(width, job.disk.leastWorkers);
      OptionalDouble confined =
          job.disk.leastWorkers > 1 ? OptionalDouble.empty() : crowd.confinedWidth(job);
      job.crew.dropUnusable();
      job.crew.setWidth(
          job.shared != null
              ? workers
              : Math.clamp((long) Math.ceil(Math.min(width, confined.orElse(width))), 1, workers));
      job.crew.confine(confined.isPresent(), job.stages.values(), state.now);
    }
  }

  /**
   * Each one's part among those that are not far larger, which wait for it. It goes by whole sizes,
   * or a job would have ever fewer workers for its last stages.
   */
  private static Map<Job, Double> partsOfShortJobs(List<Job> jobs) {
    List<Job> bySize =
        jobs.stream()
            .filter(job -> job.standing.tier == Tier.SHORT)
            .sorted(Comparator.comparingDouble(Job::sizeMicros))
            .toList();
    Map<Job, Double> parts = new HashMap<>();
    double rivalsMicros = 1;
    int rivals = 0;
    for (Job job : bySize) {
      while (rivals < bySize.size()
          && bySize.get(rivals).sizeMicros() <= Tuning.FAR * job.sizeMicros()) {
        rivalsMicros += bySize.get(rivals++).sizeMicros();
      }
      parts.put(job, (job.sizeMicros() + 1) / rivalsMicros);
    }
    return parts;
  }

  /**
   * The most workers that a job should have while other jobs can use the rest. It depends on the
   * job, and not on the pool. Each task asks each holder, so requests grow with the square of a
   * crew. But runs that a narrow crew cannot keep in memory would cost more than the requests.
   */
  private static double thriftyWidth(Job job, Pool pool, double workerMemoryBytes) {
    return Math.max(
        Math.max(CHEAP_CREW, StageWidth.mostFor(job, pool) / Tuning.THRIFT),
        Crowd.largestOutputBytes(job) / (Tuning.SIGNIFICANT * workerMemoryBytes));
  }

  private static double remainingIn(Tier tier, List<Job> jobs) {
    return jobs.stream()
        .filter(job -> job.standing.tier == tier)
        .mapToDouble(job -> job.estimate.remainingMicros)
        .sum();
  }
}
