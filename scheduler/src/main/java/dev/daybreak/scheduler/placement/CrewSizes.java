package dev.daybreak.scheduler.placement;

import dev.daybreak.scheduler.Tuning;
import dev.daybreak.scheduler.core.State;
import dev.daybreak.scheduler.lineage.Job;
import dev.daybreak.scheduler.membership.Pool;
import dev.daybreak.scheduler.sharing.Tier;
import java.util.List;
import java.util.OptionalDouble;

/** Gives each job its part of the pool among its rivals: all of it alone, one worker in a crowd. */
public final class CrewSizes {

  /**
   * The coordinators' system property sets it. With the pool's size no crew is narrowed for its
   * requests, which gains only a figure to compare with: see journal/elastic-crews.md.
   */
  private static final int CHEAP_CREW = Integer.getInteger("daybreak.cheapCrew", Tuning.CHEAP_CREW);

  private CrewSizes() {}

  public static void set(List<Job> smallestFirst, State state) {
    Pool pool = state.pool;
    int workers = Math.max(1, pool.usable.size());
    double shortMicros = remainingIn(Tier.SHORT, smallestFirst);
    double owedMicros = remainingIn(Tier.OWED, smallestFirst);
    double allMicros =
        smallestFirst.stream()
            .filter(job -> job.standing.tier != Tier.HOGGING)
            .mapToDouble(job -> job.estimate.remainingMicros)
            .sum();
    var crowd = new Crowd(smallestFirst, allMicros, state);
    double similarMicros = 0;
    int similar = 0;
    for (Job job : smallestFirst) {
      // Far larger jobs wait for one that is passing, and are no rivals.
      while (similar < smallestFirst.size()
          && smallestFirst.get(similar).estimate.remainingMicros
              <= Tuning.FAR * job.estimate.remainingMicros) {
        similarMicros += smallestFirst.get(similar++).estimate.remainingMicros;
      }
      double rivalsMicros =
          switch (job.standing.tier) {
            case DEADLINE, BRIEF, CRITICAL, LATE -> job.estimate.remainingMicros;
            // A job that is passing others gets more than its part, to find slots sooner.
            case SHORT -> Math.min(similarMicros, shortMicros) / Tuning.MARGIN;
            case OWED -> owedMicros / Tuning.CREW_SPARE;
            case ORDINARY -> allMicros / Tuning.CREW_SPARE;
            case FLOODING -> allMicros;
            case HOGGING -> job.estimate.remainingMicros;
          };
      double part = (job.estimate.remainingMicros + 1) / (rivalsMicros + 1);
      double width = Math.min(workers * part, StageWidth.mostFor(job, pool));
      if (!job.standing.tier.goesAhead()) {
        double toEndInTime =
            Tuning.MARGIN * workers * job.estimate.remainingMicros / (allMicros + 1);
        width =
            Math.min(
                width, Math.max(toEndInTime, thriftyWidth(job, pool, crowd.workerMemoryBytes)));
      }
      OptionalDouble confined = crowd.confinedWidth(job);
      job.crew.dropUnusable();
      job.crew.setWidth(
          job.shared != null
              ? workers
              : Math.clamp((long) Math.ceil(Math.min(width, confined.orElse(width))), 1, workers));
      job.crew.confine(confined.isPresent(), job.stages.values(), state.now);
    }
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
