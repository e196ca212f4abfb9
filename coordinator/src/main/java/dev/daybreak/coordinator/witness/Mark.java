package dev.daybreak.coordinator.witness;

/** A committed entry of the Raft log that a member is known to have had on its disk. */
public record Mark(long term, long index) implements Comparable<Mark> {
  @Override
  public int compareTo(Mark other) {
    return term != other.term ? Long.compare(term, other.term) : Long.compare(index, other.index);
  }
}
