package dev.daybreak.scheduler.sharing;

/** A team's account. Times are slot time. */
public final class Team {
  public final String name;
  public double weight = 1;
  public int jobs;
  public int running;
  public long usedMicros;

  /** Used since the shares were last brought up to date. */
  public long unbilledMicros;

  /** What its short jobs have used of this night. */
  public long shortMicros;

  /** Its fair share of the night so far, less what it has used. */
  double lagMicros;

  /** Whether its tasks that do not end hold more than its share of the slots. */
  public boolean hogs;

  /** What its live jobs are expected to need still. */
  double remainingMicros;

  public Team(String name) {
    this.name = name;
  }
}
