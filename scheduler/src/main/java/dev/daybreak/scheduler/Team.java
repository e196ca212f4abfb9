package dev.daybreak.scheduler;

/** A team's account. Times are slot time. */
final class Team {
  final String name;
  double weight = 1;
  int jobs;
  int running;
  long usedMicros;

  /** Used since the shares were last brought up to date. */
  long unbilledMicros;

  /** The part of that which went before other jobs for being short, or for a deadline. */
  long unbilledAheadMicros;

  /** How far the time that it took ahead of others is beyond its share. */
  double debtMicros;

  /** Its fair share of the night so far, less what it has used. */
  double lagMicros;

  /** What its live jobs are expected to need still. */
  double remainingMicros;

  Team(String name) {
    this.name = name;
  }
}
