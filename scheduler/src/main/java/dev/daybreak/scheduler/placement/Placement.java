package dev.daybreak.scheduler.placement;

import dev.daybreak.protocol.Priorities;
import dev.daybreak.protocol.Range;
import dev.daybreak.protocol.TaskKind;
import dev.daybreak.scheduler.Tuning;
import dev.daybreak.scheduler.core.Pacer;
import dev.daybreak.scheduler.core.State;
import dev.daybreak.scheduler.lineage.Attempt;
import dev.daybreak.scheduler.lineage.Attempts;
import dev.daybreak.scheduler.lineage.Job;
import dev.daybreak.scheduler.lineage.Splits;
import dev.daybreak.scheduler.lineage.StageState;
import dev.daybreak.scheduler.membership.Worker;
import dev.daybreak.scheduler.sharing.Tier;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Hands pending splits to workers, once a step.
 *
 * <p>Repairs go anywhere, first. Then jobs, by rank, take free cores, and fill their crews' idle
 * slots; any slots that are still idle are lent, within each stage's {@link StageWidth}; and last
 * the crews' queues are filled, a little ahead of need. A stage with a {@link SplitAffinity} has
 * the whole pool as its crew.
 */
public final class Placement {
  /** Why a worker can take a task. */
  private enum Opening {
    QUEUE,
    /** It has a slot with nothing else to do. */
    IDLE_SLOT,
    /** It has one that no job would take as such. See {@link LargeInputs}. */
    UNWANTED_SLOT,
    /** See {@link StoreStalls}. */
    STALLED_SLOT
  }

  private final State state;
  private final Attempts attempts;
  private final TaskSize taskSize;
  private final OwnedSplits owners;
  private final WideTasks wide;
  private final StoreStalls stalls;
  private final LargeInputs largeInputs;
  private final SpareSlots spareSlots;
  private final Pacer urgentLooks = new Pacer();

  /** In this pass, no worker had room for a task of this priority, and so none has for a later. */
  private int noRoomFromPriority;

  public Placement(State state, Attempts attempts, TaskSize taskSize) {
    this.state = state;
    this.attempts = attempts;
    this.taskSize = taskSize;
    owners = new OwnedSplits(state);
    wide = new WideTasks(state, taskSize);
    stalls = new StoreStalls(state, attempts);
    largeInputs = new LargeInputs(state);
    spareSlots = new SpareSlots(state, taskSize);
  }

  /** Places what it can. Urgent jobs, and those that have just become runnable, pass the queues. */
  public void place(Collection<Job> newlyRunnable) {
    fillQueues(newlyRunnable);
    fillSlotsOfStalledTasks();
  }

  /** The task has long waited for the store. */
  public void stalled(Attempt attempt) {
    stalls.reported(attempt);
  }

  private void fillSlotsOfStalledTasks() {
    Set<Worker> open = new LinkedHashSet<>(stalls.workersIfDue());
    open.removeIf(worker -> !stalls.lacksStandIn(worker));
    if (open.isEmpty()) {
      return;
    }
    taskSize.survey();
    Predicate<StageState> moving = stage -> stalls.mayStandIn(stage) && soonerAway(stage);
    byRank(
        open,
        job -> job.runnable.stream().anyMatch(moving),
        job -> {
          for (Worker worker : List.copyOf(open)) {
            while (open.contains(worker)
                && job.crew.mayUse(worker)
                && tryHandOut(job, worker, moving, Opening.STALLED_SLOT)) {
              if (!stalls.lacksStandIn(worker)) {
                open.remove(worker);
              }
            }
          }
        });
  }

  private void fillQueues(Collection<Job> newlyRunnable) {
    newlyRunnable.forEach(this::gatherCrew);
    List<Job> urgent = urgentIfDue();
    if (state.jobs.runnable.isEmpty()
        || (state.vacancies.roomy.isEmpty() && newlyRunnable.isEmpty() && urgent.isEmpty())) {
      return;
    }
    taskSize.survey();
    largeInputs.survey();
    owners.forgetBacklogs();
    state.jobs.runnable.forEach(
        job -> job.runnable.forEach(stage -> stage.affinity.forgetBusiest()));
    for (Job job : state.jobs.repairing) {
      repair(job, newlyRunnable.contains(job));
    }
    Set<Worker> free = state.vacancies.withFreeCore;
    byRank(free, this::hasUnownedWork, job -> fillCrew(job, free));
    byRank(free, job -> !job.crew.isConfined() && hasUnownedWork(job), this::borrowCores);
    byRank(state.vacancies.idle, job -> fillCrew(job, state.vacancies.idle));
    byRank(state.vacancies.idle, job -> !job.crew.isConfined(), this::borrow);
    byRank(state.vacancies.idle, job -> job.crew.isConfined(), this::borrow);
    byRank(
        state.vacancies.idle, largeInputs::mayHoldBack, job -> borrow(job, Opening.UNWANTED_SLOT));
    byRank(state.vacancies.roomy, job -> fillCrew(job, state.vacancies.roomy));
    noRoomFromPriority = Integer.MAX_VALUE;
    urgent.forEach(this::overtake);
    newlyRunnable.forEach(this::overtake);
  }

  private void gatherCrew(Job job) {
    for (StageState stage : job.runnable) {
      if (stage.stats.startedMicros == null && !stage.isRepair()) {
        job.crew.gatherRound(stage, state.tuning);
      }
    }
  }

  /** Each costs a look at its whole crew, so a large pool looks less often. */
  private List<Job> urgentIfDue() {
    if (!urgentLooks.isDue(state.now)) {
      return List.of();
    }
    List<Job> urgent =
        state.jobs.runnable.stream()
            .takeWhile(job -> job.standing.tier.goesAhead())
            .limit(Tuning.JOBS_SURVEYED)
            .filter(this::hasWork)
            .toList();
    urgentLooks.charge(
        state.now, urgent.isEmpty() ? 0 : state.pool.usable.size() * Tuning.LOOK_MICROS);
    return urgent;
  }

  /**
   * Gives work that needs no peer to the slots that stand empty while their workers' tasks wait for
   * the network: scans, and urgent jobs' splits whose input lies there.
   */
  public void fillStalledSlots() {
    taskSize.survey();
    state.jobs.runnable.stream()
        .takeWhile(job -> job.standing.tier.goesAhead())
        .limit(Tuning.JOBS_SURVEYED)
        .toList()
        .forEach(this::reachOwners);
    for (Worker worker : List.copyOf(state.pool.usable)) {
      int stalled = worker.queue.stalledSlots(state.now);
      for (Iterator<Job> jobs = state.jobs.runnable.iterator(); stalled > 0 && jobs.hasNext(); ) {
        Job job = jobs.next();
        while (stalled > 0
            && job.crew.mayUse(worker)
            && tryHandOut(job, worker, stage -> stage.inputs.isEmpty())) {
          stalled--;
        }
      }
    }
  }

  /** An owner's queue may be full of other urgent tasks, which all wait for their peers. */
  private void reachOwners(Job job) {
    for (StageState stage : List.copyOf(job.runnable)) {
      deal(
          job,
          stage.affinity.awaitedOwners(state.pool),
          owner ->
              owner.queue.wouldStart(job.standing.priority, state.now)
                  && startsAtOnce(stage, owner),
          stage::equals);
    }
  }

  private boolean startsAtOnce(StageState stage, Worker worker) {
    return stage.inputs.isEmpty() || stage.affinity.hasInputOn(worker);
  }

  private void byRank(Set<Worker> open, Consumer<Job> action) {
    byRank(open, _ -> true, action);
  }

  private void byRank(Set<Worker> open, Predicate<Job> chosen, Consumer<Job> action) {
    for (Job job : state.jobs.runnable) {
      if (open.isEmpty()) {
        return;
      }
      if (chosen.test(job) && hasWork(job)) {
        action.accept(job);
      }
    }
  }

  /** Spreads lost work thin, since the rest of the job waits for the last of it. */
  private void repair(Job job, boolean fresh) {
    Predicate<StageState> repairs = StageState::isRepair;
    deal(job, state.vacancies.idle, state.vacancies.idle::contains, repairs);
    deal(job, state.vacancies.roomy, state.vacancies.roomy::contains, repairs);
    if (fresh) {
      deal(
          job,
          state.pool.usable,
          worker -> worker.queue.hasRoomAhead(Tier.REPAIR_PRIORITY),
          repairs);
    }
  }

  /** Gives the workers one task each in turn. */
  private void deal(
      Job job,
      Collection<Worker> workers,
      Predicate<Worker> hasRoom,
      Predicate<StageState> allowed) {
    List<Worker> turn = new ArrayList<>(workers);
    while (!turn.isEmpty() && hasWork(job)) {
      turn.removeIf(worker -> !hasRoom.test(worker) || !tryHandOut(job, worker, allowed));
    }
  }

  private void dealToPool(Job job, Collection<Worker> workers, Predicate<Worker> hasRoom) {
    Predicate<StageState> ofPool = stage -> hasOwners(stage) || StageWidth.spreadsThin(stage);
    if (job.runnable.stream().anyMatch(ofPool)) {
      deal(job, workers, hasRoom, ofPool);
    }
  }

  private boolean hasOwners(StageState stage) {
    return stage.affinity.applies();
  }

  private void fillCrew(Job job, Set<Worker> open) {
    Crew crew = job.crew;
    List<Worker> ready =
        crew.members().size() < open.size()
            ? crew.members().stream().filter(open::contains).toList()
            : open.stream().filter(crew::contains).toList();
    dealToPool(job, open, open::contains);
    deal(job, ready, open::contains, _ -> true);
    if (crew.hasVacancy()) {
      recruit(job, open);
    }
  }

  /** Adds workers one at a time, each filled before the next, so a small job needs only one. */
  private void recruit(Job job, Set<Worker> open) {
    for (Worker worker : firstOf(open, job)) {
      if (!job.crew.hasVacancy() || !hasWork(job)) {
        return;
      }
      while (open.contains(worker) && tryHandOut(job, worker, _ -> true)) {
        job.crew.add(worker);
      }
    }
  }

  private boolean hasUnownedWork(Job job) {
    return job.runnable.stream().anyMatch(s -> s.splits.pendingCost() > 0 && !hasOwners(s));
  }

  /** Two tasks on one core take twice as long, so whole cores are lent first, the fastest first. */
  private void borrowCores(Job job) {
    Set<Worker> free = state.vacancies.withFreeCore;
    List<Worker> fastestFirst =
        free.stream()
            .filter(worker -> reaches(job, worker))
            .sorted(Comparator.comparingDouble(worker -> worker.speed.slowness()))
            .toList();
    deal(job, fastestFirst, free::contains, stage -> !hasOwners(stage) && soonerAway(stage));
  }

  private void borrow(Job job) {
    borrow(job, Opening.IDLE_SLOT);
  }

  private void borrow(Job job, Opening opening) {
    Set<Worker> idle = state.vacancies.idle;
    for (Worker worker : firstOf(idle, job)) {
      boolean more = true;
      while (more && idle.contains(worker)) {
        more = tryHandOut(job, worker, this::soonerAway, opening);
      }
    }
  }

  /** Enough of the open workers for the job's splits, without copying a large pool for each job. */
  private List<Worker> firstOf(Set<Worker> open, Job job) {
    long splits = 0;
    for (StageState stage : job.runnable) {
      splits += stage.splits.count() - stage.splits.coveredCount() + stage.writtenOff;
      splits += stage.suspects.isolated().isEmpty() ? 0 : open.size();
    }
    return open.stream()
        .filter(worker -> job.mayUse(worker, state.now) && reaches(job, worker))
        .limit(splits)
        .toList();
  }

  private boolean reaches(Job job, Worker worker) {
    for (StageState stage : job.runnable) {
      if (stage.splits.pendingCost() > 0 && admits(stage, worker)) {
        return true;
      }
    }
    return false;
  }

  private boolean admits(StageState stage, Worker worker) {
    return hasOwners(stage)
        || (StageWidth.admits(stage, worker) && !SlowWorkers.wouldEndLast(stage, worker, state));
  }

  private void overtake(Job job) {
    if (job.standing.priority >= noRoomFromPriority) {
      return;
    }
    Predicate<Worker> hasRoom = worker -> worker.queue.hasRoomAhead(job.standing.priority);
    deal(job, job.crew.members(), hasRoom, _ -> true);
    if (!job.standing.tier.goesAhead()) {
      return;
    }
    dealToPool(job, state.pool.usable, hasRoom);
    if (job.crew.hasVacancy() && hasUnownedWork(job)) {
      recruitAhead(job, hasRoom);
    }
  }

  /** In order of name, every urgent job would fill the same few workers. */
  private void recruitAhead(Job job, Predicate<Worker> hasRoom) {
    List<Worker> leastBusyFirst = new ArrayList<>(state.pool.usable);
    leastBusyFirst.removeIf(hasRoom.negate());
    if (leastBusyFirst.isEmpty()) {
      noRoomFromPriority = job.standing.priority;
    }
    leastBusyFirst.sort(
        Comparator.comparingDouble(worker -> worker.queue.microsToEnd(Tuning.GUESS_MICROS)));
    for (Worker worker : leastBusyFirst) {
      if (!job.crew.hasVacancy() || !hasWork(job)) {
        return;
      }
      while (hasRoom.test(worker) && tryHandOut(job, worker, _ -> true)) {
        job.crew.add(worker);
      }
    }
  }

  /** Whether an idle slot would be given the splits of a task that is taken back. */
  boolean worthMoving(Attempt attempt) {
    StageState stage = attempt.stage;
    if (stalls.holdsUp(stage)) {
      // It has asked the slow store for its input already.
      return false;
    }
    if (stage.affinity.owner(attempt.range.start()) != null) {
      return owners.worthMoving(attempt);
    }
    return soonerAway(stage)
        && state.vacancies.idle.stream()
            .anyMatch(worker -> admits(stage, worker) && !spareSlots.wouldEndLast(worker));
  }

  /** Whether a split would end sooner away from its crew's bytes than by waiting for the crew. */
  private boolean soonerAway(StageState stage) {
    List<Worker> crew = stage.job.crew.members();
    if (stage.inputs.isEmpty() || crew.isEmpty() || hasOwners(stage)) {
      return true;
    }
    double splitMicros = stage.micros(stage.meanSplitCost());
    double crewSlots = crew.size() * crew.getFirst().slots;
    double waitMicros = stage.micros(stage.splits.pendingCost()) / crewSlots + splitMicros / 2;
    double localBytes = (double) stage.inputBytes / stage.splits.count() / crew.size();
    // The crew may be busy with longer tasks of other jobs, so no wait is trusted for long.
    long waited = state.now - stage.lastHandedMicros;
    return Math.max(waitMicros, (double) waited) >= state.tuning.moveMicros(localBytes);
  }

  private boolean hasWork(Job job) {
    if (job.mayGrow(state.now)) {
      for (StageState stage : job.runnable) {
        if (stage.splits.pendingCost() > 0 && stage.uploads.hasRoom()) {
          return true;
        }
      }
    }
    return false;
  }

  private boolean tryHandOut(Job job, Worker worker, Predicate<StageState> allowed) {
    return tryHandOut(job, worker, allowed, Opening.QUEUE);
  }

  private boolean tryHandOut(
      Job job, Worker worker, Predicate<StageState> allowed, Opening opening) {
    if (!job.mayGrow(state.now) || !job.mayUse(worker, state.now)) {
      return false;
    }
    if (job.standing.priority == Priorities.BACKGROUND && !worker.queue.hasUnwantedSlot()) {
      return false;
    }
    for (StageState stage : job.runnable) {
      if (stage.splits.pendingCost() == 0
          || !stage.uploads.hasRoom()
          || !admits(stage, worker)
          || !allowed.test(stage)
          || worker.queue.isBlockedOn(stage)
          || (opening != Opening.UNWANTED_SLOT && largeInputs.holdsBack(stage, worker))) {
        continue;
      }
      boolean standsIn = opening == Opening.STALLED_SLOT;
      int priority = stage.isRepair() ? Tier.REPAIR_PRIORITY : job.standing.priority;
      if (!standsIn && spareSlots.declines(worker, stage, priority)) {
        continue;
      }
      if (choose(stage, worker, opening == Opening.IDLE_SLOT)
              instanceof WideTasks.Grant(Range range, TaskKind kind)
          && !(standsIn && (kind == TaskKind.WIDE || stage.suspects.anyIsolated(range)))) {
        taskSize.handedOut(stage, range);
        Attempt attempt =
            attempts.handOut(worker, stage, range, priority, standsIn ? TaskKind.STAND_IN : kind);
        if (standsIn) {
          stalls.stoodIn(attempt);
        }
        return true;
      }
    }
    return false;
  }

  private WideTasks.@Nullable Grant choose(StageState stage, Worker worker, boolean idle) {
    boolean narrowest = stage.job.disk.isNarrowest(worker);
    if (!narrowest
        && wide.governs(stage, worker)
        && !hasOwners(stage)
        && stage.job.store.failedSplit(stage) == Splits.NONE) {
      WideTasks.Grant grant = wide.next(stage, worker);
      return grant != null && suits(stage, grant.range().start(), worker) ? grant : null;
    }
    int split = chooseSplit(stage, worker, idle);
    if (split == Splits.NONE) {
      return null;
    }
    Range range = narrowest ? new Range(split, split + 1) : taskSize.around(stage, split, worker);
    return new WideTasks.Grant(range, TaskKind.ORDINARY);
  }

  private int chooseSplit(StageState stage, Worker worker, boolean idle) {
    boolean onTrial = stage.suspects.onTrial();
    if (onTrial && stage.attempts.stream().anyMatch(a -> a.alone && !a.writtenOff)) {
      return Splits.NONE;
    }
    for (int suspect : stage.suspects.isolated()) {
      if (stage.splits.pending(suspect) && suits(stage, suspect, worker)) {
        return suspect;
      }
      if (onTrial && stage.splits.pending(suspect)) {
        return Splits.NONE;
      }
    }
    int failed = stage.job.store.failedSplit(stage);
    if (failed != Splits.NONE && suits(stage, failed, worker)) {
      return failed;
    }
    int split = hasOwners(stage) ? owners.next(stage, worker, idle) : inSplitOrder(stage, worker);
    return split != Splits.NONE
            && suits(stage, split, worker)
            && (stage.affinity.owner(split) == worker
                || !SlowWorkers.wouldEndLast(stage, worker, state))
        ? split
        : Splits.NONE;
  }

  private int inSplitOrder(StageState stage, Worker worker) {

    List<Worker> among = stage.inputs.isEmpty() ? state.pool.usable : stage.job.crew.members();
    return stage.splitOrder.next(worker, among);
  }

  /**
   * A split waits for its inputs. It goes where it has not failed and is not stuck, as long as
   * there is such a worker.
   */
  private boolean suits(StageState stage, int split, Worker worker) {
    if (!stage.inputsReady(split)) {
      return false;
    }
    if (stage.writtenOff == 0 && stage.suspects.isolated().isEmpty()) {
      return true;
    }
    if (stage.suspects.isolated().contains(split) && isSoonerAloneElsewhere(stage, split, worker)) {
      return false;
    }
    return !tried(stage, split, worker)
        || state.pool.usable.stream()
            .allMatch(other -> tried(stage, split, other) || !stage.job.store.admits(other));
  }

  /**
   * Whether a split that must run alone would wait for this worker's tasks, and for none of
   * another's.
   */
  boolean isSoonerAloneElsewhere(StageState stage, int split, Worker worker) {
    return worker.running > 0
        && state.vacancies.idle.stream()
            .anyMatch(
                other ->
                    other.attempts.isEmpty()
                        && stage.job.mayUse(other, state.now)
                        && admits(stage, other)
                        && !tried(stage, split, other));
  }

  private static boolean tried(StageState stage, int split, Worker worker) {
    Range range = new Range(split, split + 1);
    return stage.suspects.failedAloneOn(split).contains(worker.name())
        || worker.attempts.stream().anyMatch(a -> a.stage == stage && a.range.contains(range));
  }
}
