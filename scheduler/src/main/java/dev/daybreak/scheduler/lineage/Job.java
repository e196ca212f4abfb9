package dev.daybreak.scheduler.lineage;

import dev.daybreak.plan.stage.Stage;
import dev.daybreak.scheduler.Event;
import dev.daybreak.scheduler.blame.StoreAccess;
import dev.daybreak.scheduler.disks.DiskAccess;
import dev.daybreak.scheduler.forecast.Estimate;
import dev.daybreak.scheduler.forecast.Pace;
import dev.daybreak.scheduler.membership.Worker;
import dev.daybreak.scheduler.placement.Crew;
import dev.daybreak.scheduler.reporting.JobStats;
import dev.daybreak.scheduler.sharing.Standing;
import dev.daybreak.scheduler.sharing.Team;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One live job under this leader. */
public final class Job {
  public static final Comparator<Job> BY_RANK =
      Comparator.<Job>comparingInt(job -> job.standing.rank).thenComparingLong(job -> job.sequence);

  private final NavigableMap<Integer, StageState> mutableStages = new TreeMap<>();
  final Map<Integer, SharedStage> mutableBorrowed = new TreeMap<>();
  private final Set<Integer> mutableBorrowedWanted = new TreeSet<>();
  private final Set<Worker> mutableWorkers = new LinkedHashSet<>();
  final List<StageState> mutableRunnable = new ArrayList<>();
  private final Set<StageState> mutableOrder = new LinkedHashSet<>();

  public final String id;
  final long sequence;
  public final Team team;
  public @Nullable Long deadlineMicros;

  /** Those whose bytes an earlier leader has counted as written. */
  public final Set<Integer> countedStages;

  public final boolean inherited;
  public final NavigableMap<Integer, StageState> stages =
      Collections.unmodifiableNavigableMap(mutableStages);

  /** The wanted stages in the planner's order, each after all those of the job that it rests on. */
  public final Set<StageState> inOrderOfNeed = Collections.unmodifiableSet(mutableOrder);

  /** The shared stages that it has added, by its own numbers for them. */
  public final Map<Integer, SharedStage> borrowed = Collections.unmodifiableMap(mutableBorrowed);

  /** Those of them that must be complete and stay so. */
  public final Set<Integer> borrowedWanted = Collections.unmodifiableSet(mutableBorrowedWanted);

  /** Set if it is no team's job, and only runs this. */
  public @Nullable SharedStage shared;

  /** Of all its runs, with their copies. */
  public long heldBytes;

  public long mostHeldBytes;

  public long laterCostMicros;

  public boolean ended;

  /** The workers that may keep something of it. */
  public final Set<Worker> workers = Collections.unmodifiableSet(mutableWorkers);

  /** Whether {@link Lineage} must work out again which splits are required. */
  public boolean lineageStale;

  /** Until it first has, as while a new leader waits for its workers, no run seems to be needed. */
  public boolean hasLineage;

  /**
   * The stages that had splits to hand out when the job was last settled, in the order to do so.
   */
  public final List<StageState> runnable = Collections.unmodifiableList(mutableRunnable);

  /** It gets no tasks before this time, while a fault passes or is judged. */
  public long pausedUntil = Long.MIN_VALUE;

  public int failuresInRow;
  public long failingSinceMicros;

  /** Its tasks that hold a slot, or will as soon as one is free. */
  public int active;

  public final StoreAccess store = new StoreAccess();

  // What each policy keeps of it.
  public final Standing standing = new Standing();
  public final Estimate estimate;
  public final Crew crew = new Crew();
  public final DiskAccess disk = new DiskAccess(this);
  public final JobStats stats = new JobStats();

  Job(Event.JobAdded added, long sequence, Team team, Pace poolPace) {
    this.id = added.job();
    this.sequence = sequence;
    this.team = team;
    this.deadlineMicros = added.deadlineMicros();
    this.countedStages = Set.copyOf(added.counted());
    this.inherited = added.inherited();
    this.estimate = new Estimate(poolPace);
  }

  public StageState stage(int number) {
    if (borrowed.get(number) instanceof SharedStage other) {
      return other.stage;
    }
    return Objects.requireNonNull(stages.get(number), "A stage reads one that was never added");
  }

  /** Its own stages, and then the shared ones that it has added. */
  public Stream<StageState> allStages() {
    return Stream.concat(stages.values().stream(), borrowed.keySet().stream().map(this::stage));
  }

  public StageState addStage(Stage plan, String digest) {
    StageState stage = new StageState(this, plan, digest);
    mutableStages.put(plan.id(), stage);
    return stage;
  }

  /** These stages, its own or shared, must be complete and stay so. No others need be. */
  public void want(List<Integer> wanted) {
    mutableBorrowedWanted.clear();
    wanted.stream().filter(borrowed::containsKey).forEach(mutableBorrowedWanted::add);
    stages.forEach((number, stage) -> stage.wanted = !stage.failed && wanted.contains(number));
    stages.values().forEach(stage -> stage.acknowledged = stage.reported);
    mutableOrder.clear();
    wanted.stream().filter(stages::containsKey).map(this::stage).forEach(this::addInOrder);
  }

  /** The deepest input goes first, so that a shallow one does not lie unread meanwhile. */
  private void addInOrder(StageState stage) {
    if (stage.job == this && !mutableOrder.contains(stage)) {
      List<StageState> inputs = new ArrayList<>(stage.inputs);
      inputs.sort(Comparator.comparingInt(input -> -input.depth));
      for (StageState input : inputs) {
        addInOrder(input);
      }
      mutableOrder.add(stage);
    }
  }

  /** All the slot time that it has had and is expected to need. */
  public double sizeMicros() {
    return stats.slotTime.useful() + estimate.remainingMicros;
  }

  public void keptOn(Worker worker) {
    if (mutableWorkers.add(worker)) {
      worker.keep(this);
    }
  }

  /** The worker's session has ended. */
  public void forget(Worker worker) {
    mutableWorkers.remove(worker);
    crew.remove(worker);
    disk.forget(worker);
    store.forget(worker);
    for (StageState stage : stages.values()) {
      stage.mutableDefined.remove(worker);
      stage.news.forget(worker);
    }
  }

  public void pause(long until) {
    pausedUntil = Math.max(pausedUntil, until);
  }

  /** Whether it may have another task anywhere. */
  public boolean mayGrow(long now) {
    return pausedUntil <= now && !disk.waitsForTurn && active < store.mostTasks;
  }

  public boolean mayUse(Worker worker, long now) {
    return disk.admits(worker, now) && store.admits(worker);
  }
}
