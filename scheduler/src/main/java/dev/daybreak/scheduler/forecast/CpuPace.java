package dev.daybreak.scheduler.forecast;

import dev.daybreak.scheduler.Tuning;

/**
 * The CPU time that a unit of one stage's cost takes on an ordinary core. Unlike slot time, it does
 * not depend on what else a worker was doing, so it tells slow machines from busy ones.
 */
public final class CpuPace {

  /** Of logarithms, so that one odd split hardly counts. */
  private double sum;

  private int tasks;

  /** Learns from a task about its stage, and about the cores that ran it. */
  public void record(long cost, long cpuMicros, CoreSpeed cores) {
    double rate = (double) cpuMicros / (double) Math.max(1, cost);
    if (isKnown() && micros(cost) >= Tuning.MIN_TASK_MICROS) {
      cores.record(rate / micros(1));
    }
    sum += StrictMath.log(rate / cores.slowness());
    tasks++;
  }

  public boolean isKnown() {
    return tasks >= Tuning.SAMPLES;
  }

  /** Call only once it {@link #isKnown}. */
  public double micros(long cost) {
    return (double) cost * StrictMath.exp(sum / tasks);
  }
}
