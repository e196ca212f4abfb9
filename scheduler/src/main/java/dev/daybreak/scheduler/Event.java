package dev.daybreak.scheduler;

import dev.daybreak.plan.stage.Stage;
import dev.daybreak.protocol.ToLeader;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What the scheduler's host tells it. Events about a job that it does not have are ignored. */
public sealed interface Event {
  /** What the last leader logged. It comes before all else. */
  record Inherited(LeaderHandoff handoff) implements Event {}

  /**
   * A job is live. A new leader adds every live job, with its logged stages, before any event about
   * a worker, or else names it in {@link JobsLoading}: runs of other jobs and stages are deleted.
   *
   * @param deadlineMicros on the clock that is passed to {@link Scheduler#step}
   * @param inherited whether an earlier leader may have run some of it, so that it must wait until
   *     the workers have said what they hold
   * @param counted the stages whose bytes an earlier leader has counted as written
   */
  record JobAdded(
      String job,
      String team,
      @Nullable Long deadlineMicros,
      boolean inherited,
      Set<Integer> counted)
      implements Event {
    public JobAdded(String job, String team, @Nullable Long deadlineMicros, boolean inherited) {
      this(job, team, deadlineMicros, inherited, Set.of());
    }
  }

  /** These inherited jobs, and no others, have yet to be added. Their runs are kept until then. */
  record JobsLoading(Set<String> jobs) implements Event {}

  /**
   * Stages have been logged, each after those that it reads.
   *
   * @param wanted every stage of the job, old or new, that must be complete and stay so: the
   *     remainder's inputs, or in the end the current upload stage. Each is reported complete once.
   *     Any other stage runs only as far as a wanted one needs it, so leaving a stage out retires
   *     it. Those that are needed soonest come first. The host says them again after each that
   *     completes, even if it adds no stage.
   * @param laterCostMicros an estimate of the slot time of the stages that are still to be added
   * @param outputBytes an estimate of what those will write to the store
   */
  record StagesAdded(
      String job,
      List<LoggedStage> stages,
      List<Integer> wanted,
      long laterCostMicros,
      long outputBytes)
      implements Event {
    public StagesAdded(
        String job, List<LoggedStage> stages, List<Integer> wanted, long laterCostMicros) {
      this(job, stages, wanted, laterCostMicros, 0);
    }
  }

  /**
   * A stage, with the digest of the decisions behind it.
   *
   * @param shared whether it runs once for all jobs that add a stage with this digest
   */
  record LoggedStage(Stage stage, String digest, boolean shared) {
    public LoggedStage(Stage stage, String digest) {
      this(stage, digest, false);
    }
  }

  /** Gives a live job a new deadline, or none. */
  record DeadlineSet(String job, @Nullable Long deadlineMicros) implements Event {}

  /** A stage that has failed may run again, once it is next said to be wanted. */
  record StageRetried(String job, int stage) implements Event {}

  /** The job's end is logged, however it ended. Everything of it is stopped and deleted. */
  record JobEnded(String job) implements Event {}

  /** Sets a team's weight, which is 1 until then. */
  record TeamWeighted(String team, double weight) implements Event {}

  /** A link to the worker is open: a new one, or one that was open when this leader began. */
  record WorkerConnected(String worker) implements Event {}

  /** The worker's link has broken. Nothing more from that link may be passed on. */
  record WorkerDisconnected(String worker) implements Event {}

  /** A message on the worker's current link. */
  record Received(String worker, ToLeader message) implements Event {}

  /** The answer to {@link Command.PollLinks}. */
  record LinksPolled() implements Event {}

  /** Starts or stops moving all work and needed runs off a worker. */
  record Drain(String worker, boolean draining) implements Event {}
}
