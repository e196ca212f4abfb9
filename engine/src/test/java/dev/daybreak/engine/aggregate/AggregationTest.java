package dev.daybreak.engine.aggregate;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.column.BatchStream;
import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.column.Columns;
import dev.daybreak.engine.column.RandomRows;
import dev.daybreak.engine.memory.MemoryPool;
import dev.daybreak.engine.memory.TaskContext;
import dev.daybreak.plan.AggregateCall;
import dev.daybreak.plan.AggregateFunction;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.Type;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class AggregationTest {
  @TempDir Path folder;

  /** One call over random keys and arguments. */
  private static final class Case {
    final RandomRows data;
    final List<Symbol> keys;
    final List<Symbol> layout;
    final AggregateCall call;
    List<List<Object>> rows;

    Case(long seed, AggregateFunction function, int rowCount, int keyCount, int distinctKeys) {
      data = new RandomRows(seed);
      keys = data.symbols(data.types(keyCount));
      List<Supplier<Object>> columns = new ArrayList<>();
      keys.forEach(key -> columns.add(data.values(key.type(), distinctKeys)));
      Type any = data.anyType();
      List<Type> args =
          switch (function) {
            case COUNT -> data.types(data.oneOf(0, 1));
            case SUM, TRY_SUM -> List.of(any.bytes() ? Type.DOUBLE : any);
            case MIN, MAX -> List.of(any);
            case BIT_AND, BIT_OR, BIT_XOR -> List.of(Type.BIGINT);
            case VAR_SAMP, VAR_POP -> List.of(Type.DOUBLE);
            case COVAR_SAMP, COVAR_POP, CORR -> List.of(Type.DOUBLE, Type.DOUBLE);
            case ARG_MIN, ARG_MAX -> data.types(2);
            case STRING_AGG, STRING_AGG_DESC ->
                List.of(Type.VARCHAR, Type.VARCHAR, any).subList(0, data.oneOf(2, 3));
          };
      args.forEach(type -> columns.add(data.values(type, data.oneOf(3, 1000))));
      if (function.name().startsWith("STRING_AGG")) {
        columns.set(keyCount + 1, () -> ", ");
      } else if (function.name().contains("VAR") || function == AggregateFunction.CORR) {
        for (int i = keyCount; i < columns.size(); i++) {
          int spread = data.oneOf(1, 80);
          double mean = data.oneOf(0.0, 1e9);
          columns.set(
              i,
              () ->
                  data.random.nextInt(9) == 0
                      ? null
                      : mean
                          + Math.scalb(
                              data.random.nextGaussian(), data.random.nextInt(-spread, spread)));
        }
      }
      Type result =
          switch (function) {
            case COUNT -> Type.BIGINT;
            case SUM, TRY_SUM -> args.getFirst().floating() ? Type.DOUBLE : Type.decimal(38, 2);
            default -> args.getFirst();
          };
      call = AggregateCall.of(data.symbol(result), function, data.symbols(args), false);
      layout = Nodes.concat(keys, call.args());
      rows = new ArrayList<>(data.rows(rowCount, columns));
    }

    List<List<Object>> expected() {
      Map<List<Object>, List<List<Object>>> groups = new HashMap<>();
      if (keys.isEmpty()) {
        groups.put(List.of(), new ArrayList<>());
      }
      for (List<Object> row : rows) {
        groups
            .computeIfAbsent(row.subList(0, keys.size()), _ -> new ArrayList<>())
            .add(row.subList(keys.size(), row.size()));
      }
      List<List<Object>> expected = new ArrayList<>();
      groups.forEach(
          (key, args) -> {
            expected.add(new ArrayList<>(key));
            expected.getLast().add(PlainAggregates.of(call.function(), args));
          });
      return expected;
    }

    /** Runs the call in the given steps, of which all but the last are partial. */
    BatchStream open(TaskContext task, AggregateCall.Step... steps) {
      Node node = RandomRows.leaf(layout);
      BatchStream stream = data.stream(Columns.types(layout), rows);
      List<Symbol> args = call.args();
      for (AggregateCall.Step step : steps) {
        Symbol output = step.writesStates() ? data.symbol(call.stateType()) : call.output();
        var stepCall =
            new AggregateCall(output, call.function(), args, call.argTypes(), false, step);
        var aggregate = new Node.Aggregate(node, keys, List.of(stepCall), step.writesStates());
        stream = Aggregation.open(aggregate, stream, task);
        node = aggregate;
        args = List.of(output);
      }
      return stream;
    }

    void check(TaskContext task) {
      List<Type> types = Columns.types(Nodes.concat(keys, List.of(call.output())));
      List<List<Object>> expected = expected();
      RandomRows.assertSameRows(
          expected, RandomRows.collect(types, open(task, AggregateCall.Step.VALUES_TO_RESULT)));
      BatchStream inSteps =
          open(
              task,
              AggregateCall.Step.VALUES_TO_STATE,
              AggregateCall.Step.STATES_TO_STATE,
              AggregateCall.Step.STATES_TO_RESULT);
      RandomRows.assertSameRows(expected, RandomRows.collect(types, inSteps));
      assertEquals(0, task.reservedBytes());
    }
  }

  @ParameterizedTest
  @EnumSource
  void agreesWithPlainArithmeticInOneStepOrThree(AggregateFunction function) {
    int[] rowCounts = {0, 1, 40, 3000};
    for (int seed = 0; seed < 36; seed++) {
      new Case(
              100L * function.name().hashCode() + seed, function, rowCounts[seed % 4], seed % 3, 50)
          .check(new MemoryPool(1 << 28, 1).openTask(folder));
    }
  }

  @ParameterizedTest
  @EnumSource
  void spillsAndBypassesWithoutChangingTheAnswer(AggregateFunction function) {
    for (int seed = 0; seed < 2; seed++) {
      TaskContext task = new MemoryPool(1 << 17, 1).openTask(folder);
      new Case(100L * function.name().hashCode() + seed, function, 15_000, 2, 15_000).check(task);
      assertTrue(task.spilledBytes() > 0);
    }
  }

  @ParameterizedTest
  @EnumSource
  void combiningGroupsGivesRunningResults(AggregateFunction function) {
    int count = 60;
    int[] later = IntStream.range(1, count).toArray();
    for (int seed = 0; seed < 12; seed++) {
      Case test = new Case(seed, function, count, 0, 1);
      List<Type> types = test.call.argTypes();
      Column[] args = new Column[types.size()];
      Arrays.setAll(
          args,
          i ->
              RandomRows.column(
                  types.get(i), test.rows.stream().map(row -> row.get(i)).toList(), false));
      Accumulator accumulator = Accumulator.of(function, types);
      accumulator.ensureCapacity(count);
      for (int round = 0; round < 2; round++) {
        accumulator.clear(0, count);
        accumulator.addValues(Batch.ALL_ROWS, args, count);
        accumulator.combine(later, Batch.ALL_ROWS, count - 1);
        Column results = accumulator.results(0, count);
        for (int row = 0; row < count; row++) {
          assertEquals(
              PlainAggregates.of(function, test.rows.subList(0, row + 1)),
              RandomRows.valueAt(results, row, test.call.output().type()));
        }
      }
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"COUNT", "SUM", "MIN", "STRING_AGG"})
  void groupsThatOutgrowTheCacheAreDeferredAndStillCombined(AggregateFunction function) {
    Case test = new Case(7, function, 150_000, 2, 400);
    List<Supplier<Object>> keys =
        test.keys.stream().map(key -> test.data.values(key.type(), 60_000)).toList();
    List<List<Object>> distinct = test.data.rows(60_000, keys);
    test.rows.replaceAll(
        row ->
            Stream.concat(
                    distinct.get(test.data.random.nextInt(distinct.size())).stream(),
                    row.stream().skip(2))
                .toList());
    TaskContext task = new MemoryPool(1 << 29, 1).openTask(folder);
    List<Type> types = Nodes.concat(Columns.types(test.keys), List.of(test.call.stateType()));

    test.check(task);
    assertEquals(
        test.expected().size(),
        RandomRows.collect(types, test.open(task, AggregateCall.Step.VALUES_TO_STATE)).size());
  }

  @ParameterizedTest
  @EnumSource
  void aTasksNextBucketReusesTheTableAndSeesNothingOfTheLast(AggregateFunction function) {
    for (int seed = 0; seed < 6; seed++) {
      Case test =
          new Case(100L * function.name().hashCode() + seed, function, 9000, seed % 3, 4000);
      var node =
          new Node.Aggregate(RandomRows.leaf(test.layout), test.keys, List.of(test.call), false);
      TaskContext task = new MemoryPool(1 << 29, 1).openTask(folder);
      List<List<Object>> all = test.rows;
      for (int[] range : new int[][] {{0, 40}, {20, 8000}, {0, 0}, {7900, 9000}}) {
        test.rows = all.subList(range[0], range[1]);
        BatchStream output =
            Aggregation.open(node, test.data.stream(Columns.types(test.layout), test.rows), task);
        RandomRows.assertSameRows(
            test.expected(), RandomRows.collect(Columns.types(node.outputs()), output));
      }
      assertTrue(task.pool().cachedBytes() > 0 || test.keys.isEmpty());
      task.close();
      assertEquals(0, task.pool().cachedBytes());
    }
  }

  @Test
  void aKeyThatTurnsHotLateIsCollapsedWhileOthersBypass() {
    RandomRows data = new RandomRows(0);
    List<Symbol> keys = data.symbols(List.of(Type.BIGINT));
    List<List<Object>> rows =
        IntStream.range(0, 800_000)
            .mapToObj(i -> List.<Object>of(BigInteger.valueOf(i > 200_000 && i % 2 == 0 ? -1 : i)))
            .toList();
    var node = new Node.Aggregate(RandomRows.leaf(keys), keys, List.of(), true);
    MemoryPool pool = new MemoryPool(1 << 28, 1);
    BatchStream output =
        Aggregation.open(node, data.stream(Columns.types(keys), rows), pool.openTask(folder));

    List<List<Object>> passed = RandomRows.collect(Columns.types(keys), output);
    assertTrue(Collections.frequency(passed, List.of(BigInteger.valueOf(-1))) < 35_000);
    assertEquals(new HashSet<>(rows), new HashSet<>(passed));
    assertTrue(pool.peakBytes() < 8 << 20, "the table stayed small");
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 10})
  void aHotKeyAmongDeferredRowsLeavesOneRow(int hotOneIn) {
    RandomRows data = new RandomRows(0);
    List<Symbol> keys = data.symbols(List.of(Type.BIGINT));
    List<List<Object>> rows =
        IntStream.range(0, 400_000)
            .map(i -> i % hotOneIn == 0 ? -1 : data.random.nextInt(100_000))
            .mapToObj(key -> List.<Object>of(BigInteger.valueOf(key)))
            .toList();
    var node = new Node.Aggregate(RandomRows.leaf(keys), keys, List.of(), true);
    TaskContext task = new MemoryPool(1 << 28, 1).openTask(folder);
    BatchStream output = Aggregation.open(node, data.stream(Columns.types(keys), rows), task);

    List<List<Object>> passed = RandomRows.collect(Columns.types(keys), output);
    assertEquals(new HashSet<>(rows), new HashSet<>(passed));
    assertEquals(new HashSet<>(rows).size(), passed.size());
  }

  @ParameterizedTest
  @ValueSource(doubles = {0, MemoryPool.NETWORK_BYTE_NANOS})
  void keysThatSeldomRepeatAreCombinedOnlyForANetwork(double byteNanos) {
    RandomRows data = new RandomRows(0);
    List<Symbol> keys = data.symbols(List.of(Type.BIGINT));
    List<List<Object>> rows =
        IntStream.range(0, 100_000)
            .mapToObj(_ -> List.<Object>of(BigInteger.valueOf(data.random.nextInt(700_000))))
            .toList();
    var node = new Node.Aggregate(RandomRows.leaf(keys), keys, List.of(), true);
    TaskContext task = new MemoryPool(1 << 28, 1, byteNanos).openTask(folder);
    BatchStream output = Aggregation.open(node, data.stream(Columns.types(keys), rows), task);

    int passed = RandomRows.collect(Columns.types(keys), output).size();
    assertEquals(byteNanos > 0, passed == new HashSet<>(rows).size());
  }

  @Test
  void onlyTheFinalTotalOfASumCanOverflow() {
    Type type = Type.decimal(38, 0);
    BigInteger most = BigInteger.TEN.pow(38).subtract(BigInteger.ONE);
    List<Object> values = new ArrayList<>(Collections.nCopies(9, most));
    values.addAll(Collections.nCopies(8, most.negate()));
    assertEquals(most, sum(type, values));
    values.add(BigInteger.ONE);
    assertEquals(
        ErrorCode.OVERFLOW, assertThrows(JobException.class, () -> sum(type, values)).code());
  }

  @Test
  void doubleSumsAreRoundedOnceAtTheEdges() {
    double max = Double.MAX_VALUE;
    double infinity = Double.POSITIVE_INFINITY;
    assertEquals(1.0, sum(Type.DOUBLE, List.of(max, max, 1.0, -max, -max)));
    assertEquals(infinity, sum(Type.DOUBLE, List.of(max, max)));
    assertEquals(-infinity, sum(Type.DOUBLE, List.of(-infinity, max)));
    assertEquals(Double.NaN, sum(Type.DOUBLE, List.of(-infinity, infinity)));
    assertEquals(Double.NaN, sum(Type.DOUBLE, List.of(1.0, Double.NaN)));
    assertEquals(0.0, sum(Type.DOUBLE, List.of(-1.5, 1.5)));
    assertEquals(
        -2 * Double.MIN_VALUE, sum(Type.DOUBLE, List.of(-Double.MIN_VALUE, -Double.MIN_VALUE)));
    assertEquals(1.0, sum(Type.DOUBLE, List.of(1.0, 0x1p-53)));
    assertEquals(Math.nextUp(1.0), sum(Type.DOUBLE, List.of(1.0, 0x1p-53, Double.MIN_VALUE)));
  }

  @Test
  void aSumOfVeryUnequalValuesIsExactAtEveryStep() {
    ExactSums sums = new ExactSums();
    sums.ensureCapacity(2);
    BigDecimal expected = BigDecimal.ZERO;
    Random random = new Random(3);
    for (int i = 0; i < 2000; i++) {
      double value = Math.scalb(random.nextGaussian(), random.nextInt(-200, 200));
      sums.add(1, value);
      expected = expected.add(new BigDecimal(value));

      assertEquals(expected.doubleValue(), sums.round(1));
    }
    assertEquals(0, sums.round(0));
  }

  private static Object sum(Type type, List<?> values) {
    Accumulator accumulator = Accumulator.of(AggregateFunction.SUM, List.of(type));
    accumulator.ensureCapacity(1);
    Column[] args = {RandomRows.column(type, values, false)};
    accumulator.addValues(new int[values.size()], args, values.size());
    return RandomRows.valueAt(accumulator.results(0, 1), 0, type);
  }

  @ParameterizedTest
  @EnumSource(names = {"COUNT", "SUM", "MIN", "MAX", "BIT_XOR"})
  void rowsThatComeInRunsOfEqualKeysGiveTheSameAnswers(AggregateFunction function) {
    for (int seed = 0; seed < 40; seed++) {
      int keys = 1 + seed % 2;
      Case test = new Case(seed, function, 6000, keys, keys == 1 ? 300 : 20);
      // In two halves, so that a key's run comes again.
      for (int from : new int[] {0, 3000}) {
        test.rows
            .subList(from, from + 3000)
            .sort(Comparator.comparing(row -> row.subList(0, keys).hashCode()));
      }
      test.check(new MemoryPool(1 << 28, 2).openTask(folder));
    }
  }
}
