package dev.daybreak.sim.faults;

import dev.daybreak.coordinator.log.Batch;
import dev.daybreak.coordinator.log.JobLog;
import dev.daybreak.coordinator.witness.Mark;
import dev.daybreak.coordinator.witness.Marking;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What stands in for Raft, and for the way in which coordinators join a generation. */
sealed interface Consensus permits OneLog, Replicas {
  /** How the state's URL begins, wherever it is moved. */
  String STATE_URL = "s3://state";

  String MARK_URL = "s3://mark";

  /** What has come of a try to append. */
  enum Appended {
    COMMITTED,
    NOT_YET,
    NEVER
  }

  /** What one leader has of it. A deposed leader goes on acting until it finds out. */
  interface Term {
    long epoch();

    /** A new copy of all that was committed before it. */
    JobLog inherited();

    /** Whether no later leader has been elected. */
    boolean isLatest();

    boolean hasMajority();

    Appended append(Batch batch);

    /** By member, the last committed entry, if it has that. */
    Map<String, Mark> marks();

    Marking marking();

    /** The witness has found that the generation must end. */
    void unsound();
  }

  void start();

  @Nullable SimCoordinator leader();

  String stateUrl();

  /** The log that the latest leader has committed. */
  JobLog committed();

  /** The coordinator comes back with an old or empty disk. */
  void loseDisk(SimCoordinator coordinator);
}
