package dev.daybreak.scheduler.lineage;

import dev.daybreak.plan.stage.Slice;
import dev.daybreak.plan.stage.Stage;
import dev.daybreak.protocol.Range;
import dev.daybreak.protocol.StageId;
import dev.daybreak.protocol.ToWorker;
import dev.daybreak.scheduler.blame.Suspects;
import dev.daybreak.scheduler.forecast.CpuPace;
import dev.daybreak.scheduler.forecast.Overdue;
import dev.daybreak.scheduler.forecast.Pace;
import dev.daybreak.scheduler.membership.Worker;
import dev.daybreak.scheduler.placement.KeyRepeats;
import dev.daybreak.scheduler.placement.OwnerSeats;
import dev.daybreak.scheduler.placement.SplitAffinity;
import dev.daybreak.scheduler.placement.SplitOrder;
import dev.daybreak.scheduler.placement.UploadWindow;
import dev.daybreak.scheduler.replication.StageCopies;
import dev.daybreak.scheduler.reporting.StageStats;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One stage under this leader: its splits, the runs that exist and the attempts under way. */
public final class StageState {
  /** What one worker holds of a stage. */
  public static final class Holding {
    int runs;
    public long bytes;

    /** The stage's {@link #version} when the worker last gained a run. */
    int version;
  }

  final NavigableMap<Range, Run> mutableRuns = new TreeMap<>();
  final Map<Worker, Holding> mutableHolders = new LinkedHashMap<>();
  final Set<Attempt> mutableAttempts = new LinkedHashSet<>();
  final Set<Worker> mutableDefined = new HashSet<>();

  public final Job job;
  public final StageId id;
  public final Stage plan;
  public final List<StageState> inputs;
  public final Map<Integer, StageId> inputIds;

  /** One object for all workers, so that it is encoded once. */
  final ToWorker.DefineStage definition;

  /** The number of stages on the longest path to a scan, itself included. */
  public final int depth;

  /** The inputs of which one split reads every run. Any loss in them holds up the stage. */
  private final List<StageState> readThroughout;

  public final Splits splits;
  public final long maxSplitCost;

  /** An estimate of all that its splits read of other stages, but for what they all share. */
  public final long inputBytes;

  public final Suspects suspects = new Suspects();

  public final NavigableMap<Range, Run> runs = Collections.unmodifiableNavigableMap(mutableRuns);
  public final Map<Worker, Holding> holders = Collections.unmodifiableMap(mutableHolders);

  /** Grows whenever a worker gains or loses one of its runs. */
  public int version;

  public final Set<Attempt> attempts = Collections.unmodifiableSet(mutableAttempts);
  public int running;
  public int writtenOff;

  /** The workers that have its program. */
  public final Set<Worker> defined = Collections.unmodifiableSet(mutableDefined);

  final HolderNews news = new HolderNews(this);

  /** Consumers that lack some of it. */
  final Complaints complaints = new Complaints();

  /** Of the first run that each of its splits had. */
  public long madeBytes;

  /** How many of its runs have several holders. */
  public int copiedRuns;

  public boolean wanted;
  boolean reported;

  /** The job's host has said which stages it wants since this one was reported complete. */
  boolean acknowledged;

  /** Its reader is so far off that it gets no tasks yet. */
  public boolean isEarly;

  public boolean failed;
  @Nullable SummaryRound summaryRound;

  /** When it was added, or one of its tasks was last handed out. */
  public long lastHandedMicros;

  // What each policy keeps of it.
  public final Pace pace = new Pace();

  /** Its ended tasks' time on the clock, over their {@link Attempt#coreMicros}. */
  public final Pace crowding = new Pace();

  /** How long each of its started tasks waited for its input. */
  public final Pace inputWaits = new Pace();

  public final CpuPace cpu = new CpuPace();
  public final Overdue overdue = new Overdue();
  public final SplitOrder splitOrder = new SplitOrder(this);
  public final SplitAffinity affinity = new SplitAffinity(this);
  public final KeyRepeats repeats;
  public final OwnerSeats seats;
  public final UploadWindow uploads = new UploadWindow(this);
  public final StageCopies copies = new StageCopies();
  public final StageStats stats = new StageStats();

  StageState(Job job, Stage plan, String digest) {
    this.job = job;
    this.id = new StageId(job.id, plan.id(), digest);
    this.plan = plan;
    this.repeats = new KeyRepeats(plan);
    this.seats = new OwnerSeats(plan.program().owners());
    Map<Integer, StageId> ids = new TreeMap<>();
    plan.inputs().forEach(number -> ids.put(number, job.stage(number).id));
    this.inputIds = Collections.unmodifiableMap(ids);
    this.definition = new ToWorker.DefineStage(id, plan.program(), inputIds);
    this.inputs = inputIds.keySet().stream().map(job::stage).distinct().toList();
    inputs.stream()
        .filter(input -> input.job.equals(job))
        .forEach(input -> input.stats.reader = stats);
    this.depth = 1 + inputs.stream().mapToInt(input -> input.depth).max().orElse(0);
    this.readThroughout =
        plan.splits().stream()
            .flatMap(split -> split.slices().stream())
            .filter(
                slice ->
                    slice.toSplit() - slice.fromSplit() == job.stage(slice.stage()).splits.count())
            .map(slice -> job.stage(slice.stage()))
            .distinct()
            .toList();
    this.splits = new Splits(plan.splits());
    this.maxSplitCost = IntStream.range(0, splits.count()).mapToLong(splits::cost).max().orElse(1);
    this.inputBytes =
        plan.splits().stream()
            .flatMap(split -> split.slices().stream())
            .filter(slice -> !slice.whole())
            .mapToLong(Slice::bytes)
            .sum();
  }

  /**
   * The worker has its program from an earlier session. That of a shared stage does not count, for
   * it may number its inputs as another borrower did.
   */
  public void definedOn(Worker worker) {
    if (job.shared == null) {
      mutableDefined.add(worker);
    }
  }

  /** Whether every split that anything needs of it has a run. */
  public boolean satisfied() {
    return splits.missingCost() == 0;
  }

  public boolean inputsReady() {
    for (StageState input : inputs) {
      if (!input.satisfied()) {
        return false;
      }
    }
    return true;
  }

  /** Whether every run that the split reads exists, though other splits' may be lost. */
  public boolean inputsReady(int split) {
    return inputsReady()
        || plan.splits().get(split).slices().stream()
            .noneMatch(
                slice ->
                    slice.fromSplit() < slice.toSplit()
                        && job.stage(slice.stage())
                            .splits
                            .anyMissing(new Range(slice.fromSplit(), slice.toSplit())));
  }

  boolean runnable() {
    return !isEarly
        && splits.pendingCost() > 0
        && readThroughout.stream().allMatch(StageState::satisfied);
  }

  /** Whether it brings rows from the store, perhaps beside copies of small stages. */
  public boolean isScan() {
    return inputs.isEmpty() || !plan.splits().getFirst().parts().isEmpty();
  }

  /** Whether its reader may be about to be added. */
  public boolean awaitsPlanner() {
    return wanted && !acknowledged;
  }

  /** Of all its runs: by those that were made, or else by the planner's estimate. */
  public double expectedBytes() {
    int made = splits.everDoneCount();
    return made == 0 ? (double) plan.outputBytes() : (double) madeBytes * splits.count() / made;
  }

  /** Whether it was complete once, so that what it lacks now holds up later stages. */
  public boolean isRepair() {
    return reported || !wanted;
  }

  /** The slot time that work of this estimated cost is expected to take. */
  public double micros(long cost) {
    return cost * pace.rate(job.estimate.rate(), (double) meanSplitCost());
  }

  /** That of all its splits. */
  public double totalMicros() {
    return micros(splits.totalCost());
  }

  /** How long its tasks have taken to fetch their input; 0 until one has started. */
  public double usualFetchMicros() {
    return inputWaits.rate(0, 1);
  }

  /** What a split reads of other stages, on average. */
  public double splitInputBytes() {
    return (double) inputBytes / splits.count();
  }

  public long meanSplitCost() {
    return splits.totalCost() / splits.count();
  }

  /** The runs that share a split with the range, each before those that are nested in it. */
  public List<Run> runsOverlapping(Range range) {
    int earliest = range.start() & -plan.maxRange();
    List<Run> found = new ArrayList<>();
    for (Run run : runs.tailMap(new Range(earliest, Integer.MAX_VALUE)).values()) {
      if (run.range.start() >= range.end()) {
        break;
      }
      if (run.range.overlaps(range)) {
        found.add(run);
      }
    }
    return found;
  }

  /** Whether a task could have had this range. */
  public boolean fits(Range range) {
    int width = Integer.highestOneBit(2 * range.size() - 1);
    return range.end() <= splits.count()
        && width <= plan.maxRange()
        && range.equals(Range.aligned(range.start(), width, splits.count()));
  }

  /** Whether none of its work is lost, stuck or under suspicion. */
  public boolean isUntroubled() {
    return !isRepair() && writtenOff == 0 && suspects.isolated().isEmpty();
  }
}
