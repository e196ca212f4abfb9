package dev.daybreak.coordinator.forecast;

import dev.daybreak.api.WorkersNeeded;
import java.util.List;
import java.util.stream.IntStream;

/** Finds the fewest workers on which the unfinished jobs meet their deadlines. */
public final class PoolSizing {
  /** Jobs are to end within this part of the time that is left, since forecasts err. */
  private static final double USABLE = 0.85;

  private PoolSizing() {}

  /** Takes every worker to have as many slots as today's have on average. */
  public static WorkersNeeded of(Playback night, int workers, int slots) {
    double slotsEach = (double) slots / workers;
    List<Playback.Job> jobs = night.jobs();
    if (jobs.stream().allMatch(job -> Double.isInfinite(job.dueS()))) {
      return WorkersNeeded.NONE;
    }
    double[] today = night.endsOn(slots);
    double[] best = night.endsOn((int) (WorkersNeeded.MOST * slotsEach));
    double[] targets = new double[jobs.size()];
    int beyondHelp = 0;
    for (int i = 0; i < targets.length; i++) {
      double due = jobs.get(i).dueS();
      if (best[i] > due) {
        // It asks for no more workers, but must not lose those that it is using.
        beyondHelp += jobs.get(i).statement() ? 0 : 1;
        targets[i] = Math.max(today[i], best[i] / USABLE);
      } else {
        targets[i] = best[i] + USABLE * (due - best[i]);
      }
    }
    int tooFew = 0;
    int enough = WorkersNeeded.MOST;
    while (enough - tooFew > 1) {
      int tried = (tooFew + enough) / 2;
      double[] ends = night.endsOn((int) Math.round(tried * slotsEach));
      if (IntStream.range(0, ends.length).allMatch(i -> ends[i] <= targets[i])) {
        enough = tried;
      } else {
        tooFew = tried;
      }
    }
    return new WorkersNeeded(enough, beyondHelp);
  }
}
