package dev.daybreak.scheduler;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Orders the jobs, and from that order sizes their crews and forecasts their ends. */
final class Ranking {
  /** Why a job goes before others. Within a tier the job with the least left goes first. */
  enum Tier {
    /** Its deadline is at risk. The earliest goes first. */
    DEADLINE,
    /** It is too small to delay anyone. */
    SHORT,
    /** Its team is behind its fair share. */
    OWED,
    /** Its deadline is out of reach, or at risk while its team has used up its credit. */
    LATE,
    /** It will decide when the night ends. The longest goes first. */
    PACING,
    ORDINARY;

 int firstPriority() { return Placement.REPAIR_PRIORITY + 1 + ordinal() * Long.SIZE; }

 boolean owns(int priority) { return priority >= firstPriority() && priority < firstPriority() + Long.SIZE; }

/** Whether it passes even the teams that are owed time. */
 boolean goesAhead() { return this == DEADLINE || this == SHORT; } }

  private static final double SHORT_OF_NIGHT = 0.01;
 private static final double SHORT_OF_OTHERS = 0.2;
 private static final double RECENT_FRACTION = 0.1;

  /** A job sets the night's pace if, alone, it would need this part of the time that is left. */
  private static final double PACING_FRACTION = 1.0 / 3;

  /** The stager does not say how many barriers are still to come. */
  private static final int LATER_STAGES = 3;

  /** Jobs up to this many times a job's size are the ones that it shares the pool with. */
  private static final double PEER_FACTOR = 4;

  /** A worker joins a crew only for at least this much work for each of its slots. */
  private static final long MIN_CREW_MICROS = 20 * Micros.MILLI;

  private static final long PERIOD_MICROS = 100 * Micros.MILLI;

  /** Bounds the share of the leader's time that ranking takes when there are very many jobs. */
  private static final long MICROS_PER_JOB = 10;

  private final State state;
  
  private final Shares shares;
  private long rankedAt;
  private boolean stale;
  private double backlogMicros;
 private long hurriedAt;
 private double hurriedMicros;
 private double tightestSlackMicros = Double.POSITIVE_INFINITY;

  Ranking(State state) {
    this.state = state;
    
    this.shares = new Shares(state.jobs);
    this.rankedAt = state.now;
 this.hurriedAt = state.now - 24 * Micros.HOUR;
  }

  /** The slot time that the live jobs are expected to need. */
  double backlogMicros() {
    return backlogMicros;
  }

  /** The slot time of the whole night, past and expected. */
  double nightMicros() {
    return shares.usedMicros() + backlogMicros;
  }

  void invalidate() {
    stale = true;
  }

  void rankIfDue() {
    int jobs = state.jobs.all().size();
    long affordable = jobs < 200 ? 0 : jobs * MICROS_PER_JOB;
    if (state.now - rankedAt >= Math.max(affordable, stale ? 0 : PERIOD_MICROS)) {
      rankedAt = state.now;
      stale = false;
      rank();
    }
  }

  private void rank() {
    shares.update();
    state.jobs.teams().forEach(team -> team.remainingMicros = 0);
    backlogMicros = 0;
    List<Job> jobs = new ArrayList<>(state.jobs.all());
    jobs.forEach(this::estimate);
 state.jobs.teams().forEach(Shares::judge);
    jobs.sort(Comparator.comparingDouble(job -> job.remainingMicros));
    List<Job> atRisk = Deadlines.atRisk(jobs, state.now, state.pool.slots());
    Set<Job> urgent = new HashSet<>(atRisk);
    double shortLimit = shortLimitMicros(jobs);
 jobs.forEach(job -> job.tier = tier(job, urgent.contains(job), shortLimit));
 noteHurry(jobs);
    sizeCrews(jobs);
    forecast(atRisk, jobs.stream().filter(job -> !urgent.contains(job)).toList());

    jobs.sort(Comparator.<Job, Tier>comparing(job -> job.tier).thenComparingDouble(Ranking::key));
    List<Job> runnable = List.copyOf(state.jobs.runnable);
    state.jobs.runnable.clear();
    for (int rank = 0; rank < jobs.size(); rank++) {
      Job job = jobs.get(rank);
 job.rank = rank;
 job.priority = priority(job);
    }
    state.jobs.runnable.addAll(runnable);
  }

  private void estimate(Job job) {
    double remaining = job.laterCostMicros * job.rate();
    double longestSplit = 0;
    for (StageState stage : job.stages.values()) {
      if (!stage.satisfied()) {
        remaining += stage.micros(stage.splits.missingCost());
        longestSplit = Math.max(longestSplit, stage.micros(stage.maxSplitCost));
      }
    }
    int barriers = job.laterCostMicros > 0 ? 1 + LATER_STAGES : 1;
    job.barriers = barriers;
 job.remainingMicros = remaining;
    job.spanMicros = remaining / state.pool.slots() + barriers * longestSplit;
    job.team.remainingMicros += remaining;
    backlogMicros += remaining;
  }

  /** Small beside the night, or beside the jobs that most of the present work belongs to. */
  private double shortLimitMicros(List<Job> jobs) {
    double sizes = jobs.stream().mapToDouble(Job::sizeMicros).sum();
    double squares = jobs.stream().mapToDouble(job -> job.sizeMicros() * job.sizeMicros()).sum();
    return Math.max(SHORT_OF_NIGHT * nightMicros(), SHORT_OF_OTHERS * squares / (sizes + 1));
  }

  private void noteHurry(List<Job> jobs) {
    tightestSlackMicros = Double.POSITIVE_INFINITY;
    for (Job job : jobs) {
      if (job.tier == Tier.DEADLINE) {
        tightestSlackMicros = Math.min(tightestSlackMicros, Deadlines.slackPerBarrier(job, state.now));
      } else if (job.tier == Tier.SHORT && job.remainingMicros > 0) {
        hurriedAt = state.now;
        hurriedMicros += 0.05 * (job.sizeMicros() / state.pool.slots() - hurriedMicros);
      }
    }
  }

  /**
   * How long the jobs that go ahead of others would lately have taken with the pool to themselves,
   * or infinity if there have been none. More like them are expected.
   */
  double hurriedJobMicros() {
    boolean lately = state.now - hurriedAt < RECENT_FRACTION * nightMicros() / state.pool.slots();
    return Math.min(tightestSlackMicros, lately ? hurriedMicros : Double.POSITIVE_INFINITY);
  }

  private Tier tier(Job job, boolean atRisk, double shortLimit) {
    
    if (atRisk) {
      return Shares.hasCreditForDeadlines(job.team, backlogMicros) ? Tier.DEADLINE : Tier.LATE;
    }
    if (job.sizeMicros() <= shortLimit && shares.hasCreditForShortJobs(job.team, backlogMicros)) {
      return Tier.SHORT;
    }
    if (job.team.owed) {
      return Tier.OWED;
    }
    if (job.deadlineMicros != null && job.forecastMicros > job.deadlineMicros) { return Tier.LATE; }
 boolean pacing = job.spanMicros >= PACING_FRACTION * backlogMicros / state.pool.slots();
    return pacing ? Tier.PACING : Tier.ORDINARY;
  }

  private static double key(Job job) {
    return switch (job.tier) {
      case DEADLINE, LATE -> (double) Deadlines.deadline(job);
      case PACING -> -job.spanMicros;
      case SHORT, OWED, ORDINARY -> job.remainingMicros;
    };
  }

  /** Priorities are coarser than ranks, so that they stay true while a task waits in a queue. */
  private static int priority(Job job) {
    int sizeClass = (Long.SIZE - Long.numberOfLeadingZeros((long) job.sizeMicros())) / 2;
 return job.tier.firstPriority() + switch (job.tier) {
   case DEADLINE -> Math.min(job.rank, Long.SIZE - 1);
   case SHORT, OWED, ORDINARY -> sizeClass;
   case LATE, PACING -> 0;
 };
  }

  /** A job gets its part of the pool among its peers: all of it alone, one worker in a crowd. */
  private void sizeCrews(List<Job> smallestFirst) {
    Pool pool = state.pool;
    int workers = Math.max(1, pool.usable.size());
    double shortMicros = remainingIn(Tier.SHORT, smallestFirst);
    double owedMicros = remainingIn(Tier.OWED, smallestFirst);
    double peersMicros = 0;
    int peers = 0;
    for (Job job : smallestFirst) {
      while (peers < smallestFirst.size()
          && smallestFirst.get(peers).remainingMicros <= PEER_FACTOR * job.remainingMicros) {
        peersMicros += smallestFirst.get(peers++).remainingMicros;
      }
      double rivalsMicros = switch (job.tier) {
   case DEADLINE, LATE, PACING -> job.remainingMicros;
   case SHORT -> Math.min(peersMicros, shortMicros);
   case OWED -> Math.min(peersMicros, owedMicros);
   case ORDINARY -> peersMicros;
 };
 double part = (job.remainingMicros + 1) / (rivalsMicros + 1);
      double useful = job.remainingMicros / (MIN_CREW_MICROS * pool.slotsPerWorker());
      double width = Math.min(state.policy.crewSpread() * workers * part, useful);
      job.crew.dropUnusable();
      job.crew.setWidth(Math.clamp((long) Math.ceil(width), 1, workers));
    }
  }

  private static double remainingIn(Tier tier, List<Job> jobs) {
    return jobs.stream()
        .filter(job -> job.tier == tier)
        .mapToDouble(job -> job.remainingMicros)
        .sum();
  }

  /** Other tiers lift a job only for a while: it ends about when it would by size. */
  private void forecast(List<Job> atRisk, List<Job> othersSmallestFirst) {
    double before = 0;
    for (List<Job> jobs : List.of(atRisk, othersSmallestFirst)) {
      for (Job job : jobs) {
        before += job.remainingMicros;
        job.forecastMicros =
            state.now + (long) Math.max(before / state.pool.slots(), job.spanMicros);
      }
    }
  }
}
