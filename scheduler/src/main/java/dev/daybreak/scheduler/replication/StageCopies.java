package dev.daybreak.scheduler.replication;

import dev.daybreak.scheduler.lineage.Job;
import dev.daybreak.scheduler.lineage.Run;
import dev.daybreak.scheduler.lineage.StageState;
import dev.daybreak.scheduler.membership.Member;
import dev.daybreak.scheduler.membership.Worker;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Whether a stage's runs are to have second copies. */
public final class StageCopies {
  public @Nullable Checkpoint checkpoint;

  /** It stays set once the checkpoint's runs have been deleted. */
  boolean wasCheckpoint;

  /** Whether it has been whole, so that what lay behind it may be gone. */
  boolean established;

  /** Whether a later checkpoint has shielded it. Its lost copies are then not made again. */
  boolean superseded;

  /**
   * Whether its job has no room for many checkpoints, and losses come so often that one may strike
   * while copies are made. They are then made before the job goes on, and by every disk at once.
   */
  boolean racesLosses;

  /** When a copy of one of its runs last arrived. */
  long copiedAt = Member.NEVER;

  /** Whether the stages after it wait for its copies. */
  public boolean isAwaited;

  /** The runs of a gathered exchange that {@link Rebalancing} has given to other workers. */
  final Map<Run, Worker> movedTo = new HashMap<>();

  /** The workers that there were when the gather began, and the part of them that it lay on. */
  int poolAtStart;

  double partOfPool;

  /** The holder on which the run's readers belong, if any can be used. */
  public static @Nullable Worker readAt(Run run) {
    return run.stage.copies.movedTo.get(run) instanceof Worker to
            && to.usable()
            && run.holders.contains(to)
        ? to
        : run.holders.stream().filter(Worker::usable).findFirst().orElse(null);
  }

  /** The work that a loss of its runs repeats, over their own; 0 until it is worked out. */
  public double timesOwnWork;

  /** Its own slot time, and that of the uncopied stages behind it. */
  double summedUpMicros;

  /** When its runs may next be searched for those that lack a copy. */
  long nextSearchMicros = Long.MIN_VALUE;

  /** Whether the run is of a current checkpoint, and on one worker only. */
  static boolean lacksCopy(Run run) {
    return run.stage.copies.isLastCheckpoint() && run.holders.size() == 1;
  }

  /** Whether it is all that keeps a loss from taking its job back to the start. */
  public boolean isLastResort() {
    return isLastCheckpoint() && established;
  }

  public boolean isLastCheckpoint() {
    return checkpoint != null && !superseded;
  }

  /** How many of the job's stages have been made a checkpoint. */
  private static int checkpointsOf(Job job) {
    return (int) job.stages.values().stream().filter(stage -> stage.copies.wasCheckpoint).count();
  }

  void makeCheckpoint(Job job) {
    checkpoint = new Checkpoint(job.crew.members(), checkpointsOf(job));
    wasCheckpoint = true;
    superseded = false;
    established = false;
  }

  /** The stage, and those of its job that a loss of it may reach. */
  static Set<StageState> exposed(StageState last) {
    Set<StageState> reached = new LinkedHashSet<>(List.of(last));
    for (StageState stage : last.job.stages.descendingMap().values()) {
      if (reached.contains(stage)) {
        stage.inputs.stream()
            .filter(input -> input.job == last.job && input.copies.checkpoint == null)
            .forEach(reached::add);
      }
    }
    return reached;
  }
}
