package dev.daybreak.sim.faults;

import static dev.daybreak.sim.Timeline.MILLI;
import static java.util.Objects.requireNonNull;

import dev.daybreak.api.Grants;
import dev.daybreak.api.Submission;
import dev.daybreak.coordinator.leader.Planning;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.OutputFormat;
import dev.daybreak.plan.Query;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.stage.PoolShape;
import dev.daybreak.plan.stage.Program;
import dev.daybreak.plan.stage.Remainder;
import dev.daybreak.plan.stage.SharedExchange;
import dev.daybreak.plan.stage.Sharing;
import dev.daybreak.plan.stage.Sink;
import dev.daybreak.plan.stage.Slice;
import dev.daybreak.plan.stage.Split;
import dev.daybreak.plan.stage.Stage;
import dev.daybreak.plan.stage.StageSummary;
import dev.daybreak.plan.stage.Step;
import dev.daybreak.plan.stage.TableUse;
import dev.daybreak.sim.faults.Recipe.Operator;
import dev.daybreak.testkit.StandInPlanning;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Cuts recipes into stages, one for each operator. It cuts differently each time that it is asked,
 * as a real stager may, so a decision that is used before it is logged shows as a wrong answer.
 */
final class RecipePlanning extends StandInPlanning implements Planning {
  static final Sink.Hash BY_KEY = new Sink.Hash(List.of(), Recipe.KEYS);

  private static final Program COMBINING =
      new Program(
          new Node.TopPerGroup(
              NOTHING, List.of(new Symbol(0, "key", Type.BIGINT)), List.of(), 1, true),
          BY_KEY,
          Map.of());

  /** Its owners fold it, and it suits no wide task. */
  private static final Node FOLDING =
      new Node.TopPerGroup(new Node.Read(0, 0, false, List.of()), List.of(), List.of(), 1, true);

  private final World world;

  RecipePlanning(World world) {
    this.world = world;
  }

  @Override
  public Query compile(Submission submission, Instant at, @Nullable Grants grants) {
    Query query = super.compile(submission, at, grants);
    return world.table == null
        ? query
        : new Query(query.select(), query.tables(), OutputFormat.PARQUET, SimTable.OUTPUT);
  }

  @Override
  public Remainder start(Query query) {
    List<TableUse> uses = new ArrayList<>();
    for (Operator operator : world.recipe(textOf(query)).operators()) {
      if (operator.table() instanceof InputTable table) {
        uses.add(table.useBy(operator));
      }
    }
    Sharing sharing = uses.isEmpty() ? null : new Sharing(uses, List.of(), Map.of());
    return new Remainder(NOTHING, List.of(), 0, 0, 0, sharing, null);
  }

  /** The remainder's {@code nextId} has a bit for each operator that has been cut. */
  @Override
  public Step advance(
      Query query, Remainder remainder, Map<Integer, StageSummary> complete, PoolShape pool) {
    return new Cutting(world.recipe(textOf(query)), remainder, complete).step();
  }

  /** The making of one step. */
  private final class Cutting {
    private final Recipe recipe;
    private final Sharing sharing;
    private final Map<Integer, StageSummary> complete;
    private final Map<Integer, Remainder.Input> inputs = new TreeMap<>();
    private final Map<Integer, Sharing.Source> shared;
    private final List<Stage> stages = new ArrayList<>();

    /** The id of the first operator's stage. Shared stages have the ids just below it. */
    private final int base;

    private int cut;

    Cutting(Recipe recipe, Remainder remainder, Map<Integer, StageSummary> complete) {
      this.recipe = recipe;
      this.complete = complete;
      sharing = remainder.shared();
      shared = new TreeMap<>(sharing.stages());
      remainder.inputs().forEach(input -> inputs.put(input.stage(), input));
      if (inputs.isEmpty()) {
        int first =
            Math.ceilDiv(remainder.nextStage(), Recipe.IDS_PER_START) * Recipe.IDS_PER_START;
        base = first + (sharing.offered().isEmpty() ? 0 : Recipe.IDS_PER_START);
      } else {
        base = remainder.nextStage() - Recipe.IDS_PER_START;
        cut = remainder.nextId();
        complete.forEach(
            (id, summary) -> world.promises.summarized(recipe, id, rowsOf(id), summary));
      }
    }

    private long[] rowsOf(int stage) {
      return shared.get(stage) instanceof Sharing.Source source
          ? world.inputTables.get(source.rows().id()).scan().scanAll()
          : recipe.rowsOf(stage - base);
    }

    Step step() {
      List<Operator> operators = recipe.operators();
      int last = base + operators.size() - 1;
      if (complete.containsKey(last)) {
        return new Step(List.of(upload(input(last))), null);
      }
      Set<Integer> stillRead = new HashSet<>(Set.of(last));
      long laterMicros = 0;
      for (int index = 0; index < operators.size(); index++) {
        Operator operator = operators.get(index);
        if ((cut >> index & 1) == 1) {
          continue;
        }
        List<Integer> reads = new ArrayList<>();
        operator.reads().forEach(read -> reads.add(base + read));
        Remainder.Input exchange = exchangeFor(index);
        if (exchange != null) {
          reads.add(exchange.stage());
        }
        if (complete.keySet().containsAll(reads)) {
          cut |= 1 << index;
          add(stage(base + index, operator, exchange, read -> input(base + read)));
        } else {
          stillRead.addAll(reads);
          laterMicros += operator.micros();
        }
      }
      inputs.keySet().retainAll(stillRead);
      return new Step(
          stages,
          new Remainder(
              NOTHING,
              List.copyOf(inputs.values()),
              laterMicros,
              base + Recipe.IDS_PER_START,
              cut,
              sharing.uses().isEmpty()
                  ? null
                  : new Sharing(sharing.uses(), sharing.offered(), shared),
              null));
    }

    /** The later of the shared stages that a scan reads, once those that can be cut have been. */
    private Remainder.@Nullable Input exchangeFor(int index) {
      Operator operator = recipe.operators().get(index);
      if (!(operator.table() instanceof InputTable table)) {
        return null;
      }
      TableUse use = table.useBy(operator);
      SharedExchange exchange =
          sharing.offered().stream().filter(each -> each.serves(use)).findFirst().orElse(null);
      if (exchange == null) {
        return null;
      }
      var cuts = new SharedCuts(table, exchange, world.hasOwners);
      var source = new Sharing.Source(exchange, cuts.rows());
      int scan = base - 2 * (index + 1);
      if (shared.putIfAbsent(scan, source) == null) {
        add(cuts.scan(scan));
      } else if (complete.containsKey(scan) && shared.putIfAbsent(scan + 1, source) == null) {
        add(cuts.gather(scan + 1, scan, input(scan).splits()));
      }
      return input(shared.containsKey(scan + 1) ? scan + 1 : scan);
    }

    private Remainder.Input input(int stage) {
      return requireNonNull(inputs.get(stage));
    }

    private void add(Stage stage) {
      stages.add(stage);
      Sink sink = stage.program().sink();
      int splits = stage.splits().size();
      inputs.put(
          stage.id(),
          new Remainder.Input(
              stage.id(), List.of(), sink, splits, stage.maxRange(), 0, List.of(), false));
    }
  }

  private Stage stage(
      int id,
      Operator operator,
      Remainder.@Nullable Input gathered,
      IntFunction<Remainder.Input> inputs) {
    List<List<Slice>> slices = new ArrayList<>();
    List<Split.@Nullable Rows> rows = new ArrayList<>();
    if (gathered != null) {
      slices = inPlace(gathered);
      slices.forEach(_ -> rows.add(null));
    } else if (operator.inputs().isEmpty()) {
      int most = operator.combines() ? 1 : (int) world.between(1, 8);
      for (int skip = 0, take; skip < operator.records(); skip += take) {
        take = Math.min(operator.records() - skip, 1 + world.random.nextInt(most));
        slices.add(new ArrayList<>());
        rows.add(new Split.Rows(skip, take));
      }
    } else {
      slices = exchange(operator.inputs().stream().map(inputs::apply).toList());
      slices.forEach(_ -> rows.add(null));
    }
    List<Split> splits = new ArrayList<>();
    for (int split = 0; split < slices.size(); split++) {
      if (operator.broadcast() >= 0) {
        Remainder.Input shared = inputs.apply(operator.broadcast());
        slices
            .get(split)
            .add(new Slice(1, shared.stage(), 0, Recipe.KEYS, 0, shared.splits(), true, 1));
      }
      long micros = operator.micros() / slices.size() * (world.chance(0.05) ? 6 : 1);
      splits.add(new Split(List.of(), slices.get(split), 1, micros, rows.get(split)));
    }
    int maxRange = (operator.combines() ? 16 : 1) << world.random.nextInt(5);
    Program program = operator.combines() ? COMBINING : programOf(BY_KEY);
    if (world.hasOwners && world.chance(0.8)) {
      Node root = operator.combines() || world.chance(0.3) ? program.root() : FOLDING;
      program = new Program(root, BY_KEY.ownedBy(1 + world.random.nextInt(8)), program.tables());
    }
    return new Stage(id, "", program, splits, maxRange, operator.bytes());
  }

  /** Each split reads buckets of one gathered run. */
  private List<List<Slice>> inPlace(Remainder.Input gathered) {
    List<List<Slice>> splits = new ArrayList<>();
    int keysPerRun = Recipe.KEYS / gathered.splits();
    int keys = keysPerRun >> world.random.nextInt(2);
    for (int from = 0; from < Recipe.KEYS; from += keys) {
      int run = from / keysPerRun;
      var slice = new Slice(0, gathered.stage(), from, from + keys, run, run + 1, false, 1 << 16);
      splits.add(new ArrayList<>(List.of(slice)));
    }
    return splits;
  }

  /** Ranges of buckets, of which some are read by producer range, as a hot bucket is. */
  private List<List<Slice>> exchange(List<Remainder.Input> inputs) {
    List<List<Slice>> splits = new ArrayList<>();
    int most = (int) world.between(1, 2 * Recipe.KEYS);
    for (int from = 0, to; from < Recipe.KEYS; from = to) {
      to = Math.min(Recipe.KEYS, from + 1 + world.random.nextInt(most));
      boolean hot = world.chance(0.15);
      List<Slice> together = new ArrayList<>();
      for (Remainder.Input input : inputs) {
        int step =
            hot ? input.maxRange() * (1 + input.splits() / input.maxRange() / 6) : input.splits();
        for (int start = 0; start < input.splits(); start += step) {
          int end = Math.min(input.splits(), start + step);
          together.add(new Slice(0, input.stage(), from, to, start, end, false, 1 << 16));
        }
      }
      if (hot) {
        together.forEach(slice -> splits.add(new ArrayList<>(List.of(slice))));
      } else {
        splits.add(together);
      }
    }
    return splits;
  }

  private Stage upload(Remainder.Input rows) {
    int keys = Recipe.KEYS >> world.random.nextInt(3);
    List<Split> splits = new ArrayList<>();
    for (int from = 0; from < Recipe.KEYS; from += keys) {
      Slice slice = new Slice(0, rows.stage(), from, from + keys, 0, rows.splits(), false, 1 << 16);
      splits.add(new Split(List.of(), List.of(slice), 1, 30 * MILLI, null));
    }
    return new Stage(rows.stage() + 1, "", programOf(UPLOAD), splits, 2, 0);
  }
}
