package dev.daybreak.api;

/**
 * A coordinator or a worker, as the leader sees it.
 *
 * @param storedBytes in runs on its disk
 */
public record NodeStatus(
    String name,
    Role role,
    State state,
    boolean leader,
    String address,
    int slots,
    int tasksRunning,
    long storedBytes) {

  /** What a node is for. */
  public enum Role {
    COORDINATOR,
    WORKER
  }

  /** Whether a node can be used. */
  public enum State {
    UP,

    /** A silent worker, whose work goes elsewhere until it returns. */
    SUSPECT,
    DRAINING,
    /** A worker that can be stopped without costing any work. */
    DRAINED,
    DOWN
  }
}
