package dev.daybreak.scheduler;

import static dev.daybreak.scheduler.core.Micros.MILLI;
import static dev.daybreak.scheduler.core.Micros.MINUTE;
import static dev.daybreak.scheduler.core.Micros.SECOND;

import dev.daybreak.plan.stage.PoolShape;

/**
 * Every number that tunes the scheduler, with its unit and its source. None can change an answer,
 * and none depends on the size of the pool. The files that are named are in {@code journal/}.
 *
 * @param lossesPerWorkerHour what is assumed until more losses than that have been seen
 * @param networkBytesPerSecond what moving data is assumed to achieve for one slot's time
 * @param countsPerStage the counts of buckets that all answers about one stage may have. The
 *     default takes about 3 MB: leader-load.md
 * @param reviewMicros how often tasks and ranks are looked at when nothing has changed. Only a
 *     model of long tasks does so less often than each tick: simulator.md
 */
public record Tuning(
    double lossesPerWorkerHour,
    double networkBytesPerSecond,
    int countsPerStage,
    long reviewMicros) {
  public static final Tuning DEFAULT =
      new Tuning(0.01, PoolShape.MOVED_BYTES_PER_MICRO * SECOND, 1 << 20, Tuning.TICK_MICROS);

  // The leader's own time.

  /** How often time is looked at, and jobs are ranked. A guess. */
  public static final long TICK_MICROS = 100 * MILLI;

  /**
   * The pause that a pass earns for each worker, task or run that it looks at. Simulated on 1,000
   * workers: large-pools.md.
   */
  public static final long LOOK_MICROS = 100;

  /** The same for each job that is ranked. Simulated with 5,000 jobs. */
  public static final long RANK_MICROS = 10;

  /**
   * A rule that is asked at each step looks at no more jobs than this, which is above a night's 80.
   */
  public static final int JOBS_SURVEYED = 100;

  // Ratios that many rules share. No measurement has told those rules' values apart.

  /** A part that can be ignored. */
  public static final double NEGLIGIBLE = 0.02;

  /** A part that is not worth acting on. */
  public static final double MINOR = 0.1;

  /** A part that is. */
  public static final double SIGNIFICANT = 0.2;

  /** The factor by which an estimate may be off. */
  public static final double MARGIN = 2;

  /** One quantity far outweighs another at this factor. */
  public static final double FAR = 4;

  // Crowds of jobs that share nothing: private-tables.md.

  /** So many live jobs are a crowd. */
  public static final int CROWD_JOBS = 16;

  /** Fewer short jobs than this keep the crews that end them soonest. */
  public static final int CROWD_SHORT_JOBS = 8;

  /** A wider crew would save little, and leave a large job's runs behind a few links. */
  public static final int CONFINED_WORKERS = 2;

  /** The part of their memory that workers fill with runs before they write any. */
  public static final double CONFINED_MEMORY = 0.75;

  /** The most that a crew may take over its job, and so that a team can fall behind by it. */
  public static final long CONFINED_MICROS = MINUTE;

  /** How long a confined job waits for a worker whose tasks do not change. A guess. */
  public static final long CONFINED_PATIENCE_MICROS = 5 * SECOND;

  // Silence and failure. These are guesses that the fault drills bear out.

  /** Between pings. */
  public static final long PING_MICROS = 500 * MILLI;

  /** A worker that gives no sign of life during so many is given up: crash-or-kill.md. */
  public static final int SILENT_PINGS = 6;

  /** One that leaves no more than these was alive just now. */
  public static final int PINGS_IN_FLIGHT = 2;

  /** A job's first pause after a fault of its surroundings. It doubles. */
  public static final long FIRST_RETRY_MICROS = 25 * MILLI;

  /** A report this soon after an event may have crossed with it. */
  public static final long CROSSING_MICROS = 250 * MILLI;

  /** What has not moved for so long is no longer waited for. */
  public static final long STUCK_MICROS = SECOND;

  /** Faults this close together are one. It is also the first quarantine. */
  public static final long HITCH_MICROS = 2 * SECOND;

  /** How much longer a new process takes over its first tasks: cold-replacements.md. */
  public static final long COLD_START_MICROS = 2 * SECOND;

  /** And this for each peer, with which it shakes hands. */
  public static final long COLD_PEER_MICROS = 15 * MILLI;

  /** A job keeps off a full disk, or a worker that was denied, for so long. */
  public static final long RETRY_MICROS = 5 * SECOND;

  /** What was last heard so long ago says nothing of the present. */
  public static final long STALE_MICROS = 10 * SECOND;

  /** What has gone or failed may be back within this. */
  public static final long RETURN_MICROS = 30 * SECOND;

  /** A fault that lasts so long will not pass by itself. */
  public static final long PATIENCE_MICROS = MINUTE;

  /** A worker's fault is remembered for so long. */
  public static final long MEMORY_MICROS = 10 * MINUTE;

  /** The longest quarantine. */
  public static final long MAX_QUARANTINE_MICROS = 30 * MINUTE;

  /** Failures of one kind after which their common cause is blamed. The promises name it. */
  public static final int STRIKES = 3;

  /** One crash may be anyone's fault. After this many, a split runs alone. */
  public static final int CRASHES_BEFORE_ALONE = 2;

  /** Failed parts in a row, over {@link #PATIENCE_MICROS}, that condemn an upload. */
  public static final int UPLOAD_TRIES = 8;

  /** With one worker in so many away, the rest do not show what the pool can do. */
  public static final int DEPLETED_RATIO = 16;

  // Pace and lateness. These are guesses.

  /** Tasks that must have ended, or gaps between losses, before a rate is trusted. */
  public static final int SAMPLES = 3;

  /** The weight of the latest task in a recent pace. */
  public static final double SMOOTHING = 0.25;

  /** A machine's speed is that of about so many of its last tasks: uneven-load.md. */
  public static final int SPEED_TASKS = 32;

  /** A pace forgets half of its past each time that so many tasks have ended. */
  public static final int HALF_LIFE_TASKS = 4096;

  /** The pool's pace counts as this much of a job's own work. */
  public static final long GUESS_MICROS = SECOND;

  /** The barriers that a job is taken to have ahead, since the stager does not say. */
  public static final int LATER_STAGES = 3;

  /** Pauses of the collector and cold code make any task this much late now and then. */
  public static final long GRACE_MICROS = 500 * MILLI;

  /** Times its allowance at which a wide task is duplicated, or an upload stops widening. */
  public static final double SLIGHTLY_LATE = 1.5;

  /** Times its allowance at which a task is late. */
  public static final double LATE = 2.5;

  /** Times its allowance at which it is duplicated even on a busy pool. */
  public static final double VERY_LATE = 10;

  // Sharing. From the contests and drills in sharing.md and scheduler-shape.md.

  /**
   * How much later than by its share a job may end, for one that goes out of turn: fair-order.md.
   */
  public static final double SHARE_GRACE = 0.07;

  /** A job of under this part of the night's slot time is short. */
  public static final double SHORT_OF_NIGHT = 0.01;

  /**
   * Stages of under this part of the slot time that the night has left are brief (idle-pool.md).
   */
  public static final double BRIEF_OF_BACKLOG = 0.02;

  /** The part of the night that a team's short jobs may take whatever it owes. */
  public static final double SHORT_ALLOWANCE = 0.03;

  /** The part of the other teams' work that they may hold up beyond that. */
  public static final double SHORT_CREDIT = 0.05;

  /** The part of it that one team's deadlines may. */
  public static final double DEADLINE_CREDIT = 0.4;

  /** A team with this many jobs at once may be ahead of its share by next to nothing. */
  public static final int FLOOD_JOBS = 16;

  /** How much of the shortest job's length is forgotten at each ranking. */
  public static final double FORGETTING = 0.002;

  /** A short job may be kept on one worker if that takes no longer. */
  public static final long SINGLE_WORKER_MICROS = SECOND;

  // Tasks and their places. From the races in placement.md, unless another file is named.

  /** Tasks this short would end before the leader could send the next. */
  public static final long ROUND_TRIP_MICROS = 5 * MILLI;

  /** Below this, a task's fixed costs matter more than its share of a tail. */
  public static final long MIN_TASK_MICROS = 20 * MILLI;

  /** The CPU time to write, serve and read a block, beside its rows: elastic-crews.md. */
  public static final double BLOCK_MICROS = 4;

  /** How short tasks are made, at most, for the sake of urgent jobs: sharing.md. */
  public static final long YIELDING_TASK_MICROS = 90 * MILLI;

  /** A task may always be this long. */
  public static final long BRIEF_TASK_MICROS = 400 * MILLI;

  /** In a long night it may be this part of it. */
  public static final double TASK_OF_NIGHT = 1.0 / 300;

  /** The most work that is put at risk in one run, unless one split is more. */
  public static final long MAX_TASK_MICROS = MINUTE;

  /**
   * An ordinary job's crew is this many times its part of the pool. It may be the last to end, and
   * the whole pool then reads its runs through that crew's links: losses.md.
   */
  public static final double CREW_SPARE = 16;

  /** Among so many workers, requests cost a job little: elastic-crews.md. */
  public static final int CHEAP_CREW = 32;

  /** A stage's best width on an idle pool, over that at which requests are about 2% of its work. */
  public static final double THRIFT = 8;

  /** The part of its memory in which a worker could keep a table for the next job. A guess. */
  public static final double CACHED_OF_MEMORY = 0.5;

  /** The part of a file's bytes that a scan needs, by the columns that it reads. A guess. */
  public static final double READ_OF_PIECE = 0.5;

  /** In a crowd, sharing a scan with fewer other jobs saves less than spreading its rows costs. */
  public static final int SHARERS_IN_CROWD = 3;

  /** The parts of one output that the whole pool sends at once, to begin with: output-path.md. */
  public static final int FIRST_PARTS = 12;

  // Combining for a whole worker. From wide-tasks.md.

  /** The fewest splits whose keys are sketched. One in so many of a worker's share is. */
  public static final int LEAST_PROBES = 8;

  /** The most. */
  public static final int MOST_PROBES = 32;

  /** The part of a worker's pool that merged rows may fill, and leave room for fresh ones. */
  public static final double COMBINED_OF_MEMORY = 0.35;

  /** How many times fewer bytes a wide task must be expected to write than narrow ones. */
  public static final double LEAST_COMBINING = 1.5;

  /** Times an even share that a range may be, since what is cut off it is not combined. */
  public static final double WIDE_OVERRUN = 1.3;

  /** The longest that other jobs wait for a worker, and the most that its death can cost. */
  public static final long MAX_WIDE_MICROS = 2 * MINUTE;

  // Disks and copies. From checkpoints.md, or guesses.

  /** A disk that is fuller than this takes no copies, and keeps no runs that nothing needs. */
  public static final double TIGHT_DISK = 0.75;

  /** While jobs take turns, one needs a turn to hold more than this part of the disks. */
  public static final double LIGHT_OF_DISKS = 0.05;

  /** The crew's work after which a checkpoint is due, however rare losses are. */
  public static final long CHECKPOINT_MICROS = MINUTE;

  /** The most that a checkpoint may be of the bytes that were written since the last. */
  public static final double CHECKPOINT_OF_BYTES = 0.11;

  /** Times as often as a steady one, a spot machine is assumed to go without notice. A guess. */
  public static final double SPOT_LOSSES = 10;

  /** The second is for when both copies of a run are lost. */
  public static final int KEPT_CHECKPOINTS = 2;

  /** The requests for copies that one holder serves at once. */
  public static final int COPY_REQUESTS = 2;

  /** The runs in one. */
  public static final int RUNS_PER_COPY = 8;

  public Tuning withLossRate(double perWorkerHour) {
    return new Tuning(perWorkerHour, networkBytesPerSecond, countsPerStage, reviewMicros);
  }

  public Tuning withCountsPerStage(int counts) {
    return new Tuning(lossesPerWorkerHour, networkBytesPerSecond, counts, reviewMicros);
  }

  public Tuning withReviewsEvery(long micros) {
    return new Tuning(lossesPerWorkerHour, networkBytesPerSecond, countsPerStage, micros);
  }

  /** One object may go to one server, which takes it at about half the rate of a move. */
  double uploadMicros(double bytes) {
    return 2 * moveMicros(bytes);
  }

  public double moveMicros(double bytes) {
    return bytes / networkBytesPerSecond * SECOND;
  }
}
