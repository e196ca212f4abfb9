package dev.daybreak.sim.faults;

import static dev.daybreak.sim.Timeline.MILLI;
import static dev.daybreak.sim.Timeline.SECOND;

import dev.daybreak.plan.Node;
import dev.daybreak.plan.stage.Program;
import dev.daybreak.scheduler.Tuning;
import dev.daybreak.sim.Timeline;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One seed's cluster, clock and dice. Everything random comes from here, in a fixed order. */
final class World {
  final Timeline time = new Timeline();
  final SplittableRandom random;
  final Set<Fault> faults = EnumSet.noneOf(Fault.class);
  final Network network = new Network();
  final Store store = new Store(this);
  final Promises promises = new Promises(this);
  Consensus consensus = new OneLog(this);
  final List<SimWorker> workers = new ArrayList<>();
  final List<SimCoordinator> coordinators = new ArrayList<>();
  final List<Recipe> recipes = new ArrayList<>();

  /** Empty unless the seed's jobs have tables in common. */
  final List<InputTable> inputTables = new ArrayList<>();

  /** The numbers of the jobs whose tasks the store throttles, and of those that it denies. */
  final Set<Integer> throttled = new HashSet<>();

  final Set<Integer> denied = new HashSet<>();

  /** Whether every task of a shared stage throws. */
  boolean sharingBroken;

  /** Whether most exchanges have owners, which take in their runs early. */
  boolean hasOwners;

  /** If not null, jobs write to this in place of objects. */
  @Nullable SimTable table;

  /** If not null, every job is a script. */
  @Nullable SimScripts scripts;

  /** If not null, backups are taken and put back. */
  @Nullable Restores restores;

  final Tuning tuning;

  private final @Nullable Consumer<String> tracer;
  private long fingerprint;

  World(long seed, @Nullable Consumer<String> tracer) {
    this.random = new SplittableRandom(seed);
    this.tracer = tracer;
    // Jobs this short are not copied, unless the scheduler assumes extremes.
    Tuning copying = Tuning.DEFAULT.withLossRate(pick(List.of(0.0, 0.01, 1e9)));
    // Nor do so few workers merge each other's summaries, unless the leader takes only two.
    tuning = seed % 2 == 0 ? copying.withCountsPerStage(2 * Recipe.KEYS) : copying;
  }

  boolean chance(double probability) {
    return random.nextDouble() < probability;
  }

  <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  /** Spread evenly over the orders of magnitude between the two. */
  long between(long least, long most) {
    return (long) (least * StrictMath.pow((double) most / least, random.nextDouble()));
  }

  /** A network's or a disk's delay: mostly brief, now and then long enough to reorder things. */
  long latency() {
    return chance(0.01) ? between(10 * MILLI, 150 * MILLI) : between(100, 3 * MILLI);
  }

  SimWorker worker(String name) {
    return workers.stream().filter(worker -> worker.name.equals(name)).findAny().orElseThrow();
  }

  Recipe recipe(String jobOrSql) {
    return recipes.get(Recipe.numberIn(jobOrSql));
  }

  /** The table of a shared stage; null for any other. */
  @Nullable InputTable tableOf(Program program) {
    return program.root() instanceof Node.Scan scan ? inputTables.get(scan.id()) : null;
  }

  void trace(String who, Object what) {
    fingerprint = 31 * (31 * fingerprint + time.now()) + who.hashCode();
    if (tracer != null) {
      tracer.accept("%10.6f %-3s %s".formatted((double) time.now() / SECOND, who, what));
    }
  }

  /** Differs between two runs unless the same things happened at the same times. */
  long fingerprint() {
    return fingerprint;
  }
}
