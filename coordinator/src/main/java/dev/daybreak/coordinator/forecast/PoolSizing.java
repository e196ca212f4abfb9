package dev.daybreak.coordinator.forecast;

import dev.daybreak.api.WorkersNeeded;
import java.util.List;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;

/** Finds the fewest workers on which the unfinished jobs meet their deadlines. */
public final class PoolSizing {
  /** Jobs are to end within this part of the time that is left, since forecasts err. */
  private static final double USABLE = 0.85;

  /** A job with no deadline is to end so long after its submission, if that wastes few slots. */
  private static final double UNHURRIED_S = 3600;

  /** Or so long from now, so that an old one causes no rush. */
  private static final double LEAST_UNHURRIED_S = 900;

  private PoolSizing() {}

  /**
   * A pool with no workers is taken to have one, since any job needs that.
   *
   * @param ageS by position, how long ago each job was submitted
   */
  public static WorkersNeeded of(
      Playback night, int workers, double slotsEach, IntToDoubleFunction ageS) {
    List<Playback.Job> jobs = night.jobs();
    double[] today = night.endsOn((int) Math.round(Math.max(1, workers) * slotsEach));
    double[] best = night.endsOn((int) (WorkersNeeded.MOST * slotsEach));
    double[] targets = new double[jobs.size()];
    int beyondHelp = 0;
    for (int i = 0; i < targets.length; i++) {
      double due = jobs.get(i).dueS();
      if (Double.isInfinite(due)) {
        targets[i] =
            Math.max(Math.max(UNHURRIED_S - ageS.applyAsDouble(i), LEAST_UNHURRIED_S), 2 * best[i]);
      } else if (best[i] > due) {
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
