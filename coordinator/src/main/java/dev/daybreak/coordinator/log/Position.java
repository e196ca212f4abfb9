package dev.daybreak.coordinator.log;

/**
 * How far a job log has got.
 *
 * @param epoch of the leader that made the last change
 * @param version the number of changes since the cluster began
 */
public record Position(long epoch, long version) {
  public static final Position START = new Position(0, 0);

  /** Raft's rule: a log that is not before another holds all that the other had committed. */
  public boolean isBefore(Position other) {
    return epoch != other.epoch ? epoch < other.epoch : version < other.version;
  }
}
