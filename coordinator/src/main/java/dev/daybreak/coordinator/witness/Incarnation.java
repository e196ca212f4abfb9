package dev.daybreak.coordinator.witness;

import dev.daybreak.api.Restore;
import org.jspecify.annotations.Nullable;

/**
 * The life of a pool from one restore to the next, and where it keeps its records.
 *
 * @param number how many restores came before it
 * @param restore the one that began it, as the job log takes it; null for the first
 * @param state the URL of the state
 * @param mark the URL of its {@link MarkFolder}
 */
public record Incarnation(int number, @Nullable Restore restore, String state, String mark) {
  /** Tells apart incarnations of one number, since numbers repeat once a mark has gone back. */
  static long tagOf(@Nullable Incarnation incarnation) {
    return incarnation != null && incarnation.restore instanceof Restore began
        ? 1 + Integer.toUnsignedLong(began.incarnation().hashCode())
        : 0;
  }

  /** Takes null for the state of a release up to 0.5.0, which counts as the first. */
  public static int numberOf(@Nullable Incarnation incarnation) {
    return incarnation == null ? 0 : incarnation.number;
  }
}
