package dev.daybreak.scheduler.replication;

import dev.daybreak.scheduler.lineage.Job;
import dev.daybreak.scheduler.lineage.Run;
import org.jspecify.annotations.Nullable;

/** Whether a stage's runs are to have second copies. */
public final class StageCopies {
  public @Nullable Checkpoint checkpoint;

  /** Set for a checkpoint, and for any other stage whose runs are all copied while needed. */
  @Nullable Checkpoint partners;

  /** It stays set once the checkpoint's runs have been deleted. */
  boolean wasCheckpoint;

  /** Whether a later checkpoint has shielded it. Its lost copies are then not made again. */
  boolean superseded;

  /** The work that a loss of its runs repeats, over their own; 0 until it is worked out. */
  double timesOwnWork;

  /** When its runs may next be searched for those that lack a copy. */
  long nextSearchMicros = Long.MIN_VALUE;

  /** Whether the run is of a current checkpoint, and on one worker only. */
  static boolean lacksCopy(Run run) {
    StageCopies copies = run.stage.copies;
    return copies.checkpoint != null && !copies.superseded && run.holders.size() == 1;
  }

  /** How many of the job's stages have been made a checkpoint. */
  static int checkpointsOf(Job job) {
    return (int) job.stages.values().stream().filter(stage -> stage.copies.wasCheckpoint).count();
  }
}
