package dev.daybreak.coordinator.witness;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Chooses among the testimonies that were offered for one number, if its claim names none. */
final class Contenders {
  private Contenders() {}

  /**
   * One that holds all that the winner did, and nothing that was not committed: those of one
   * generation tell of one log, from the same version on, unless one is a checkpoint, and a
   * founding adds nothing to that log. Empty if none fits.
   *
   * @param next the testimony that follows, if one does
   */
  static Optional<Testimony> choose(List<Testimony> offered, @Nullable Testimony next) {
    return offered.stream()
        .filter(testimony -> next == null || mayPrecede(testimony, next))
        .max(
            Comparator.comparingLong((Testimony testimony) -> testimony.position().version())
                .thenComparingLong(Testimony::epoch));
  }

  private static boolean mayPrecede(Testimony testimony, Testimony next) {
    if (next.checkpoint() != next.number() && next.checkpoint() != testimony.checkpoint()) {
      return false;
    }
    return next.generation().foundedAt() == next.number()
        ? testimony.position().equals(next.position())
        : testimony.generation().equals(next.generation())
            && !next.position().isBefore(testimony.position());
  }
}
