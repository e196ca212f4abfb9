package dev.daybreak.sim.faults;

import dev.daybreak.coordinator.log.Batch;
import dev.daybreak.coordinator.witness.Generation;
import dev.daybreak.coordinator.witness.Mark;
import dev.daybreak.coordinator.witness.Testimony;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A coordinator's folder, or an image of one.
 *
 * @param generation null if it is empty
 * @param term the latest that it has voted or followed in
 * @param witnessed the version that it has noted the witness to hold
 * @param incarnation the one that it has noted; null for the first
 */
record RaftFolder(
    @Nullable Generation generation,
    long term,
    List<Entry> entries,
    long witnessed,
    @Nullable String incarnation) {
  static final RaftFolder EMPTY = new RaftFolder(null, 0, List.of(), 0, null);

  /** A leader's first has no batch. */
  record Entry(long term, @Nullable Batch batch) {}

  Mark last() {
    return new Mark(entries.isEmpty() ? 0 : entries.getLast().term, entries.size());
  }

  boolean hasRunIn(Generation other) {
    return generation != null && generation.group().equals(other.group());
  }

  boolean isAheadOf(Generation other) {
    return generation != null && generation.number() >= other.number() && !hasRunIn(other);
  }

  boolean bearsOut(Testimony testimony, String member) {
    return !(testimony.marks().get(member) instanceof Mark known)
        || (hasRunIn(testimony.generation()) && last().compareTo(known) >= 0);
  }

  RaftFolder following(long leadersTerm, List<Entry> log) {
    return new RaftFolder(generation, leadersTerm, log, witnessed, incarnation);
  }

  RaftFolder noting(long version, @Nullable String current) {
    return new RaftFolder(generation, term, entries, version, current);
  }

  @Override
  public String toString() {
    return generation == null
        ? "empty"
        : "generation %d, term %d, %s".formatted(generation.number(), term, last());
  }
}
