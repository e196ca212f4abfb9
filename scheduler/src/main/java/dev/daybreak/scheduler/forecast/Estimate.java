package dev.daybreak.scheduler.forecast;

import dev.daybreak.scheduler.JobView;
import dev.daybreak.scheduler.Tuning;

/** What {@link Forecast} expects of one job. */
public final class Estimate {

  public final Pace pace = new Pace();
  private final Pace poolPace;

  /** The slot time that it still needs. */
  public double remainingMicros;

  /** The least time in which it could end, with the pool to itself. */
  public double spanMicros;

  /** The time after its last computing in which its output may still be on its way to the store. */
  public double tailMicros;

  /** The slot time that its present stages still need, with the shared ones that it waits for. */
  public double presentMicros;

  /** The least time that its later stages and its upload will take once those have ended. */
  public double afterMicros;

  /** About how many stages it has yet to wait for a slot for. */
  public int barriers;

  /** As {@link #remainingMicros}, by which jobs are ranked, but slower to trust its own pace. */
  double likelyMicros;

  /** How long its tasks would keep their workers busy, with the pool to itself. */
  double busyMicros;

  /** What it will lose at those barriers, while the last tasks end. */
  double drainingMicros;

  /** Whether these figures were worked out before enough of it had been timed. */
  public boolean guessed = true;

  /** What it needs on a pool of any size. */
  public JobView.Left left = new JobView.Left(0, 0, 0);

  /** The part of its slot time that is in stages of which a task has ended. */
  double timedMicros;

  /** The longest split of each stage that it has yet to run, added up. */
  double leastMicros;

  /** When it should end. */
  public long forecastMicros;

  public Estimate(Pace poolPace) {
    this.poolPace = poolPace;
  }

  /** The slot time of later stages. The pace of far smaller ones says little about them. */
  double laterMicros(long cost) {
    return cost * pace.rate(poolRate(), Math.max(Tuning.GUESS_MICROS, cost));
  }

  private double poolRate() {
    return poolPace.rate(1, Tuning.GUESS_MICROS);
  }

  /** Microseconds of slot time for a unit of the planner's cost. */
  public double rate() {
    return pace.rate(poolRate(), Tuning.GUESS_MICROS);
  }
}
