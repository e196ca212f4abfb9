package dev.daybreak.protocol;

/** How a worker runs a task. Its run means the same whichever it is. */
public enum TaskKind {
  ORDINARY,

  /** An ordinary task that may start in any slot which one that waits for the store has lent. */
  STAND_IN,

  /** It sends {@link ToLeader.KeysSeen} before it finishes. */
  PROBE,

  /**
   * It starts when one slot is free, takes the others as they come free, and combines the rows of
   * all its splits. The stage's program must have keys to combine by.
   */
  WIDE;

  /** How many of a worker's slots such a task fills. */
  public int slotsOf(int workerSlots) {
    return this == WIDE ? workerSlots : 1;
  }
}
