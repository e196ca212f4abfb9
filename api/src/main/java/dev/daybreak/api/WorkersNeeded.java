package dev.daybreak.api;

/**
 * The size of pool that the unfinished jobs' deadlines call for.
 *
 * @param workers the fewest on which they are forecast to be met, with some time to spare. It is 0
 *     only if no job is unfinished, and no less than today's while one with a deadline cannot be
 *     forecast
 * @param jobsBeyondHelp those that would be late on any pool. They count only for the workers that
 *     keep them from being later still
 */
public record WorkersNeeded(int workers, int jobsBeyondHelp) {
  public static final int MOST = 5000;
  public static final WorkersNeeded NONE = new WorkersNeeded(0, 0);

  public WorkersNeeded atLeast(int least) {
    return new WorkersNeeded(Math.max(workers, least), jobsBeyondHelp);
  }
}
