package dev.daybreak.engine.join;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.column.BatchStream;
import dev.daybreak.engine.column.Columns;
import dev.daybreak.engine.column.RandomRows;
import dev.daybreak.engine.column.Sieve;
import dev.daybreak.engine.column.StreamSequence;
import dev.daybreak.engine.expr.FilterOperator;
import dev.daybreak.engine.memory.MemoryPool;
import dev.daybreak.engine.memory.TaskContext;
import dev.daybreak.plan.Call;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.JoinKind;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.Type;
import java.math.BigInteger;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class JoinTest {
  @TempDir Path folder;

  /** A pair with any of the later left rows would fail the cast. */
  @ParameterizedTest
  @EnumSource(names = {"RIGHT_SEMI", "RIGHT_ANTI"})
  void aRightRowThatHasMatchedIsNotTriedAgain(JoinKind kind) {
    RandomRows data = new RandomRows(1);
    List<Type> types = List.of(Type.BIGINT, Type.VARCHAR);
    List<Symbol> lefts = data.symbols(types);
    List<Symbol> rights = data.symbols(types);
    List<List<Object>> rows =
        IntStream.range(0, 10_000)
            .mapToObj(i -> List.<Object>of(BigInteger.valueOf(i % 5), i < 100 ? "" + i : "late"))
            .toList();
    Expr number = Call.of(Function.CAST, Type.BIGINT, lefts.getLast());
    var join =
        new Node.Join(
            kind,
            RandomRows.leaf(lefts),
            RandomRows.leaf(rights),
            List.of(new Node.Join.Key(lefts.getFirst(), rights.getFirst(), false)),
            List.of(Call.of(Function.NOT_EQUAL, Type.BOOLEAN, number, rights.getFirst())),
            rights);
    int given = 0;
    try (TaskContext task = new MemoryPool(64 << 20, 1).openTask(folder);
        BatchStream joined =
            Joins.open(join, data.stream(types, rows), data.stream(types, rows), task)) {
      for (Batch batch; (batch = joined.next()) != null; ) {
        given += batch.rows();
      }
    }
    assertEquals(kind == JoinKind.RIGHT_SEMI ? rows.size() : 0, given);
  }

  /** Two sides of keys, a number for the residual, and a payload. */
  private static final class Case {
    final RandomRows data;
    final int keyCount;
    final List<Type> types;
    final Node.Join join;
    List<List<Object>> left;
    List<List<Object>> right;

    Case(long seed, JoinKind kind, int keyCount, int leftRows, int rightRows, int distinct) {
      this.data = new RandomRows(seed);
      this.keyCount = keyCount;
      types = Nodes.concat(data.types(keyCount), List.of(Type.INTEGER, data.anyType()));
      List<Symbol> lefts = data.symbols(types);
      List<Symbol> rights = data.symbols(types);
      List<List<Object>> rows =
          new ArrayList<>(
              data.rows(
                  leftRows + rightRows,
                  types.stream().map(type -> data.values(type, distinct)).toList()));
      Collections.shuffle(rows, data.random);
      left = rows.subList(0, leftRows);
      right = rows.subList(leftRows, rows.size());
      Expr less = Call.of(Function.LESS, Type.BOOLEAN, lefts.get(keyCount), rights.get(keyCount));
      join =
          new Node.Join(
              kind,
              RandomRows.leaf(lefts),
              RandomRows.leaf(rights),
              IntStream.range(0, keyCount)
                  .mapToObj(
                      i ->
                          new Node.Join.Key(lefts.get(i), rights.get(i), data.random.nextBoolean()))
                  .toList(),
              seed % 2 == 0 ? List.of() : List.of(less),
              Nodes.concat(
                  kind.emitsRight() ? rights : List.of(), kind.emitsLeft() ? lefts : List.of()));
    }

    boolean matches(List<Object> leftRow, List<Object> rightRow) {
      return IntStream.range(0, keyCount)
              .allMatch(i -> leftRow.get(i) != null || join.keys().get(i).nullsMatch())
          && (join.residual().isEmpty()
              || (leftRow.get(keyCount) instanceof BigInteger a
                  && rightRow.get(keyCount) instanceof BigInteger b
                  && a.compareTo(b) < 0));
    }

    List<List<Object>> expected() {
      JoinKind kind = join.kind();
      Map<List<Object>, List<Integer>> byKey =
          IntStream.range(0, right.size())
              .boxed()
              .collect(Collectors.groupingBy(row -> right.get(row).subList(0, keyCount)));
      boolean pairs = kind.emitsLeft() && kind.emitsRight();
      List<Object> absent = Collections.nCopies(pairs ? types.size() : 0, null);
      List<List<Object>> rows = new ArrayList<>();
      BitSet rightMatched = new BitSet();
      for (List<Object> leftRow : left) {
        boolean matched = false;
        for (int row : byKey.getOrDefault(leftRow.subList(0, keyCount), List.of())) {
          if (matches(leftRow, right.get(row))) {
            matched = true;
            rightMatched.set(row);
            if (pairs) {
              rows.add(concat(right.get(row), leftRow));
            }
          }
        }
        if (matched ? kind == JoinKind.SEMI : kind.keepsUnmatchedLeft()) {
          rows.add(concat(absent, leftRow));
        }
      }
      for (int row = 0; row < right.size(); row++) {
        if (rightMatched.get(row) ? kind == JoinKind.RIGHT_SEMI : kind.keepsUnmatchedRight()) {
          rows.add(concat(right.get(row), absent));
        }
      }
      return rows;
    }

    void check(TaskContext task) {
      // The second run gets the first one's spare arrays.
      for (int run = 0; run < 2; run++) {
        check(Joins.open(join, data.stream(types, left), data.stream(types, right), task));
      }
      assertEquals(0, task.reservedBytes());
    }

    void check(BatchStream output) {
      RandomRows.assertSameRows(
          expected(), RandomRows.collect(Columns.types(join.outputs()), output));
    }
  }

  private static List<Object> concat(List<Object> first, List<Object> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }

  @ParameterizedTest
  @EnumSource
  void agreesWithNestedLoops(JoinKind kind) {
    int[] sizes = {0, 1, 30, 150, 150};
    for (int seed = 0; seed < 100; seed++) {
      Case test = new Case(seed, kind, seed % 3, sizes[seed % 5], sizes[seed / 5 % 5], 1 + seed);
      if (seed % 7 < 3) {
        Set<List<Object>> seen = new HashSet<>();
        test.right =
            test.right.stream().filter(row -> seen.add(row.subList(0, test.keyCount))).toList();
      }
      test.check(new MemoryPool(1 << 28, 1).openTask(folder));
    }
  }

  @ParameterizedTest
  @EnumSource
  void spillsByKey(JoinKind kind) {
    for (int seed = 0; seed < 4; seed++) {
      TaskContext task = new MemoryPool(1 << 17, 1).openTask(folder);
      Case test = new Case(seed, kind, 2, 6000, 12_000, 5000);
      test.check(task);
      assertTrue(task.spilledBytes() > 0);
    }
  }

  @ParameterizedTest
  @EnumSource
  void finishesWhenOneKeyOrNoKeyIsLargerThanMemory(JoinKind kind) {
    for (int seed = 0; seed < 4; seed++) {
      MemoryPool pool = new MemoryPool(1 << 17, 1);
      TaskContext task = pool.openTask(folder);
      new Case(seed, kind, seed / 2, 6, 12_000, 2).check(task);
      assertTrue(task.spilledBytes() > 0);
    }
  }

  @Test
  void threadsShareOneTable() {
    Case test = new Case(5, JoinKind.LEFT, 2, 8000, 8000, 3000);
    MemoryPool pool = new MemoryPool(1 << 28, 4);
    JoinTable table =
        JoinTable.tryBuild(
            test.join, test.data.stream(test.types, test.right), pool.newReservation());
    assertEquals(table.retainedBytes(), pool.reservedBytes());
    Stream.generate(() -> test.data.stream(test.types, test.left))
        .limit(4)
        .toList()
        .parallelStream()
        .forEach(left -> test.check(Joins.probe(test.join, left, table, pool.openTask(folder))));
  }

  @Test
  void aTableThatDoesNotFitIsRefusedAndHoldsNothing() {
    Case test = new Case(5, JoinKind.INNER, 1, 0, 20_000, 3000);
    MemoryPool pool = new MemoryPool(1 << 18, 1);
    assertNull(
        JoinTable.tryBuild(
            test.join, test.data.stream(test.types, test.right), pool.newReservation()));
    assertEquals(0, pool.reservedBytes());
  }

  @ParameterizedTest
  @ValueSource(ints = {1 << 16, 1 << 20})
  void aKeyFilterKeepsEveryMatchAndDropsMostElse(int bits) {
    RandomRows data = new RandomRows(bits);
    List<Symbol> keys = data.symbols(List.of(Type.VARCHAR));
    List<Type> types = Columns.types(keys);
    List<List<Object>> all =
        IntStream.range(0, 50_000).mapToObj(i -> List.<Object>of("k" + i)).toList();
    List<List<Object>> wanted = IntStream.range(0, 5000).mapToObj(i -> all.get(10 * i)).toList();
    var build =
        new Node.BuildKeyFilter(RandomRows.leaf(keys), keys, bits, null, data.symbol(Type.BINARY));
    TaskContext task = new MemoryPool(1 << 26, 1).openTask(folder);
    KeyFilter filter =
        KeyFilter.read(
            new StreamSequence(
                5,
                part ->
                    KeyFilter.build(
                        build,
                        data.stream(types, wanted.subList(1000 * part, 1000 * part + 1000)),
                        task),
                () -> {}));

    List<List<Object>> passed = sifted(filter.sieve(keys), data.stream(types, all));
    assertTrue(new HashSet<>(passed).containsAll(wanted));
    assertTrue(passed.size() < 5000 + 45_000 / 50);
    KeyFilter empty = KeyFilter.read(KeyFilter.build(build, data.stream(types, List.of()), task));
    assertEquals(List.of(), sifted(empty.sieve(keys), data.stream(types, all)));
  }

  @ParameterizedTest
  @ValueSource(longs = {-70_000, 0, 1L << 40})
  void aFilterOfNumbersKeepsExactlyItsKeys(long least) {
    RandomRows data = new RandomRows(least);
    List<Symbol> keys = data.symbols(List.of(Type.BIGINT));
    List<Type> types = Columns.types(keys);
    int bits = 1 << 18;
    List<List<Object>> wanted =
        numbers(LongStream.of(0, 63, 64, 200_000, bits - 2).map(i -> least + i));
    var build =
        new Node.BuildKeyFilter(RandomRows.leaf(keys), keys, bits, least, data.symbol(Type.BINARY));
    TaskContext task = new MemoryPool(1 << 26, 1).openTask(folder);
    KeyFilter filter = KeyFilter.read(KeyFilter.build(build, data.stream(types, wanted), task));
    List<List<Object>> all =
        numbers(
            LongStream.concat(
                LongStream.range(least - 100, least + bits + 100),
                LongStream.of(Long.MIN_VALUE, Long.MAX_VALUE, least - bits)));
    assertEquals(wanted, sifted(filter.sieve(keys), data.stream(types, all)));
  }

  private static List<List<Object>> numbers(LongStream values) {
    return values.mapToObj(value -> List.<Object>of(BigInteger.valueOf(value))).toList();
  }

  private static List<List<Object>> sifted(Sieve sieve, BatchStream input) {
    return RandomRows.collect(
        Columns.types(sieve.columns()),
        new FilterOperator(sieve, sieve.columns(), sieve.columns(), input));
  }
}
