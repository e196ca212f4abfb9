package dev.daybreak.coordinator.forecast;

/**
 * The slots that a forecast counts on. A worker that has just gone is usually being replaced, so
 * the count falls only once the pool has stayed smaller for a while.
 */
public final class ExpectedSlots {
  private static final long REPLACEMENT_MICROS = 15_000_000;

  private int slots;
  private long seenMicros;

  /** Call it often, with the slots that there are, and whether any job wants them. */
  public void note(int present, boolean wanted, long nowMicros) {
    boolean mayReturn = wanted && present > 0 && nowMicros - seenMicros < REPLACEMENT_MICROS;
    if (present >= slots || !mayReturn) {
      slots = present;
      seenMicros = nowMicros;
    }
  }

  public int count() {
    return slots;
  }
}
