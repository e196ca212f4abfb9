package dev.daybreak.scheduler.forecast;

import dev.daybreak.scheduler.Tuning;

/**
 * How much CPU time one worker takes beside the others. It changes slowly, so it suits choices that
 * last, where {@link Slowness} would take a busy second for a slow machine.
 */
public final class CoreSpeed {

  private double slowness = 1;

  /** It starts as if a few tasks had shown it to be ordinary. */
  private int tasks = Tuning.SAMPLES;

  /** 2 for a machine that takes twice the pool's CPU time for the same work. */
  public double slowness() {
    return slowness;
  }

  void record(double timesExpected) {
    tasks = Math.min(tasks + 1, Tuning.SPEED_TASKS);
    double surprise = Math.clamp(timesExpected / slowness, 1 / Tuning.MARGIN, Tuning.MARGIN);
    slowness *= StrictMath.pow(surprise, 1.0 / tasks);
  }
}
