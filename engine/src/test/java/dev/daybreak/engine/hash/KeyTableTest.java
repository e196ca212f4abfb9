package dev.daybreak.engine.hash;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.column.BatchStream;
import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.column.LongColumn;
import dev.daybreak.engine.column.RandomRows;
import dev.daybreak.engine.column.RowBuffer;
import dev.daybreak.plan.Type;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class KeyTableTest {
  @Test
  void numbersKeysInOrderOfArrivalAndFindsExactlyThose() {
    for (int seed = 0; seed < 150; seed++) {
      RandomRows data = new RandomRows(seed);
      List<Type> types = data.types(data.oneOf(0, 1, 1, 2, 3, 5));
      List<List<Object>> rows = data.rows(types, data.oneOf(3, 900, 20_000));
      List<List<Object>> inserted = rows.subList(0, rows.size() * 2 / 3);
      Map<List<Object>, Integer> expected = new LinkedHashMap<>();
      inserted.forEach(key -> expected.putIfAbsent(key, expected.size()));

      KeyTable table = new KeyTable(types);
      assertEquals(
          inserted.stream().map(expected::get).toList(),
          ids(data.stream(types, inserted), table::insert),
          "seed " + seed);
      assertEquals(
          rows.stream().map(key -> expected.getOrDefault(key, -1)).toList(),
          ids(data.stream(types, rows), table.newFinder()::find),
          "seed " + seed);
      RowBuffer keys = new RowBuffer(types);
      for (int from = 0; from < table.size(); from += Batch.MAX_ROWS) {
        int count = Math.min(Batch.MAX_ROWS, table.size() - from);
        keys.append(new Batch(count, table.keys(from, count)));
      }
      assertEquals(List.copyOf(expected.keySet()), RandomRows.collect(types, keys.stream()));
    }
  }

  /** Among a million keys, about a hundred pairs have the same 32-bit hash. */
  @Test
  void tellsApartKeysWhoseHashesAreEqual() {
    for (int columns = 1; columns <= 2; columns++) {
      KeyTable table = new KeyTable(Collections.nCopies(columns, Type.BIGINT));
      int[] ids = new int[Batch.MAX_ROWS];
      Random random = new Random(columns);
      for (int before = 0; before < 1 << 20; before += Batch.MAX_ROWS) {
        Column[] keys = new Column[columns];
        Arrays.setAll(keys, _ -> new LongColumn(random.longs(Batch.MAX_ROWS).toArray(), null));
        table.newFinder().find(keys, Batch.MAX_ROWS, ids);
        assertEquals(-1, Arrays.stream(ids).max().orElseThrow());
        table.insert(keys, Batch.MAX_ROWS, ids);
        assertArrayEquals(IntStream.range(before, before + Batch.MAX_ROWS).toArray(), ids);
      }
    }
  }

  @Test
  void stringsThatOutliveAClearingChangeNoKey() {
    List<Type> types = List.of(Type.VARCHAR, Type.BIGINT);
    RandomRows data = new RandomRows(1);
    KeyTable table = new KeyTable(types);
    for (int round = 0; round < 25; round++) {
      List<List<Object>> rows =
          IntStream.range(1000 * round, 1000 * round + 2000)
              .mapToObj(i -> List.<Object>of("hub " + i, BigInteger.ONE))
              .toList();
      table.clear();
      assertEquals(
          IntStream.range(0, rows.size()).boxed().toList(),
          ids(data.stream(types, rows), table::insert));
      RowBuffer keys = new RowBuffer(types);
      keys.append(new Batch(rows.size(), table.keys(0, rows.size())));
      assertEquals(rows, RandomRows.collect(types, keys.stream()));
    }
  }

  @Test
  void findsNothingInAnEmptyTable() {
    List<Type> types = List.of(Type.BIGINT);
    List<List<Object>> zero = List.of(List.of(BigInteger.ZERO));
    assertEquals(
        List.of(-1),
        ids(new RandomRows(0).stream(types, zero), new KeyTable(types).newFinder()::find));
  }

  private interface Lookup {
    void apply(Column[] keys, int count, int[] ids);
  }

  private static List<Integer> ids(BatchStream keys, Lookup lookup) {
    List<Integer> all = new ArrayList<>();
    int[] ids = new int[Batch.MAX_ROWS];
    for (Batch batch = keys.next(); batch != null; batch = keys.next()) {
      lookup.apply(batch.columns(), batch.rows(), ids);
      Arrays.stream(ids, 0, batch.rows()).forEach(all::add);
    }
    return all;
  }

  @Test
  void keysThatComeTogetherGetTheIdsThatAnyInsertWouldGive() {
    for (int seed = 0; seed < 100; seed++) {
      RandomRows data = new RandomRows(seed);
      List<Type> types = data.types(data.oneOf(2, 3));
      int together = data.random.nextInt(types.size());
      KeyTable table = new KeyTable(types);
      for (int use = 0; use < 2; use++) {
        List<Supplier<Object>> columns = new ArrayList<>();
        types.forEach(type -> columns.add(data.values(type, data.oneOf(3, 40))));
        columns.set(together, data.values(types.get(together), data.oneOf(1, 30, 3000)));
        List<List<Object>> rows = new ArrayList<>(data.rows(9000, columns));
        // The last rows are in no order.
        int ordered = data.oneOf(6000, rows.size());
        rows.subList(0, ordered)
            .sort(Comparator.comparing(row -> Objects.toString(row.get(together), "\0null")));
        Map<List<Object>, Integer> expected = new HashMap<>();
        int[] ids = new int[Batch.MAX_ROWS];
        BatchStream stream = data.stream(types, rows);
        int done = 0;
        for (Batch batch = stream.next(); batch != null; batch = stream.next()) {
          if (done + batch.rows() <= ordered) {
            table.insertTogether(batch.columns(), together, batch.rows(), ids);
          } else {
            table.insert(batch.columns(), batch.rows(), ids);
          }
          for (int row = 0; row < batch.rows(); row++) {
            assertEquals(
                expected.computeIfAbsent(rows.get(done++), _ -> expected.size()), ids[row]);
          }
        }
        table.clear();
      }
    }
  }
}
