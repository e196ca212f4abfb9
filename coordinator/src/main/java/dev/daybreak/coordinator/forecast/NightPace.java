package dev.daybreak.coordinator.forecast;

import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * How the slot time that work takes tonight compares with what it took last time. Warmer workers,
 * other machines or a slower store change that for all jobs alike.
 */
public final class NightPace {
  /** Last time's pace counts as much as having timed this part of the work that it is to scale. */
  private static final double PRIOR = 0.05;

  private final Set<String> counted = new HashSet<>();
  private double todayS;
  private double lastTimeS;

  /** Takes in some work. That of a shared stage counts once, whoever names it. */
  public void add(@Nullable String shared, double tookS, double expectedS) {
    if (shared == null || counted.add(shared)) {
      todayS += tookS;
      lastTimeS += expectedS;
    }
  }

  /** By what to multiply work that took this long last time. */
  public double factorFor(double workS) {
    double priorS = PRIOR * workS + 1;
    return (todayS + priorS) / (lastTimeS + priorS);
  }

  /**
   * The same pace, with the weight of at most this much work, so that a pool which is never idle
   * does not live in its past.
   */
  public NightPace worthAtMost(double workS) {
    double part = Math.min(1, workS / Math.max(lastTimeS, Double.MIN_VALUE));
    var less = new NightPace();
    less.add(null, part * todayS, part * lastTimeS);
    return less;
  }
}
