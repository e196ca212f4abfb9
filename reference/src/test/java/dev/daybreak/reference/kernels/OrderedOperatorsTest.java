package dev.daybreak.reference.kernels;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.column.Columns;
import dev.daybreak.engine.column.LongColumn;
import dev.daybreak.engine.memory.MemoryPool;
import dev.daybreak.engine.memory.TaskContext;
import dev.daybreak.engine.sort.Contenders;
import dev.daybreak.engine.sort.RangeFinder;
import dev.daybreak.engine.sort.RowOrder;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Select;
import dev.daybreak.plan.SortKey;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.Type;
import dev.daybreak.testkit.DuckDb;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Sorts, windows and the first rows of groups against DuckDB, in memory and when they spill. */
class OrderedOperatorsTest {
  private static final long AMPLE_BYTES = 1L << 30;
  private static final long SCANT_BYTES = 1L << 19;

  @TempDir static Path spillFolder;
  private static DuckDb db;
  private static MemoryTable table;

  @BeforeAll
  static void makeTable() throws IOException {
    db = DuckDb.open();
    db.execute(MemoryTable.lines("ordered-table.sql").collect(Collectors.joining("\n")));
    table = MemoryTable.copyOf(db).shuffled(1);
  }

  @AfterAll
  static void closeDatabase() {
    db.close();
  }

  static Stream<String> windows() throws IOException {
    return MemoryTable.lines("windows.txt");
  }

  static Stream<String> orders() {
    return Stream.of(
        "k",
        "big DESC",
        "x NULLS FIRST, k DESC",
        "w DESC NULLS FIRST",
        "s, big",
        "s DESC NULLS FIRST, few",
        "few DESC, hot, x DESC");
  }

  @ParameterizedTest
  @MethodSource("windows")
  void windowAgreesWithDuckDb(String calls) {
    String sql = "SELECT id, " + calls + " FROM t ORDER BY id";
    Select select = table.compile(sql);
    check(select, db.rows(sql));
  }

  @ParameterizedTest
  @MethodSource("orders")
  void sortBreaksTiesOnTheOtherColumns(String order) {
    for (String limit : List.of("", " LIMIT 1", " LIMIT 70 OFFSET 2100")) {
      Select select = table.compile("SELECT * FROM t ORDER BY " + order + limit);
      check(select, db.rows("FROM t ORDER BY " + order + ", id" + limit));
    }
  }

  @ParameterizedTest
  @MethodSource("orders")
  void topPerGroupAgreesWithRowNumber(String order) {
    for (String groups : List.of("hot", "s, few")) {
      for (int limit : List.of(1, 3)) {
        String over = "row_number() OVER (PARTITION BY %s ORDER BY %s".formatted(groups, order);
        Select all = table.compile("SELECT * FROM t ORDER BY " + groups + ", " + order);
        int keys = groups.split(",", -1).length;
        List<Symbol> partition = all.order().stream().limit(keys).map(SortKey::symbol).toList();
        List<SortKey> within = all.order().subList(keys, all.order().size());
        Node partial = new Node.TopPerGroup(all.root(), partition, within, limit, true);
        Node top = new Node.TopPerGroup(partial, partition, within, limit, false);
        List<Symbol> id = all.columns().subList(0, 1);
        check(
            new Select(top, id, List.of("id"), List.of(SortKey.ascending(id.getFirst())), 0),
            db.rows("SELECT id FROM t QUALIFY %s, id) <= %d ORDER BY id".formatted(over, limit)));
      }
    }
  }

  @ParameterizedTest
  @MethodSource("orders")
  void rangeIsTheNumberOfBoundsNotAfterTheRow(String order) {
    Select select = table.compile("SELECT * FROM t ORDER BY " + order);
    List<Symbol> layout = select.root().outputs();
    int[] keys = Columns.positions(select.order().stream().map(SortKey::symbol).toList(), layout);
    Comparator<List<Literal>> comparator = RangeFinder.comparator(select.order());
    List<List<Literal>> values =
        table.rows().stream().map(row -> Arrays.stream(keys).mapToObj(row::get).toList()).toList();
    List<List<Literal>> bounds = values.subList(0, 37).stream().sorted(comparator).toList();
    int[] ranges = new int[Batch.MAX_ROWS];
    Batch batch = table.open(select.root(), null).next();
    new RangeFinder(select.order(), layout, bounds).find(batch, ranges);
    for (int row = 0; row < batch.rows(); row++) {
      List<Literal> value = values.get(row);
      assertThat(ranges[row])
          .isEqualTo(bounds.stream().filter(b -> comparator.compare(b, value) <= 0).count());
    }
  }

  @Test
  void tiedContendersAreCutEvenWhenAnEmptyGroupEvensTheCount() {
    List<Symbol> layout =
        List.of(new Symbol(0, "key", Type.BIGINT), new Symbol(1, "id", Type.BIGINT));
    RowOrder order = RowOrder.total(List.of(SortKey.ascending(layout.getFirst())), layout);
    Contenders contenders = new Contenders(Columns.types(layout), order, 1);
    Column[] rows = {
      new LongColumn(new long[] {5, 5}, null), new LongColumn(new long[] {9, 8}, null)
    };
    contenders.offer(new Batch(2, rows), new int[] {0, 1}, 2, new int[] {1, 1}, 2);
    Batch first = contenders.finish().next();
    assertThat(first.rows()).isOne();
    assertThat(((LongColumn) first.column(1)).values()[0]).isEqualTo(8);
  }

  @Test
  void windowTiesBreakOnTheOtherColumns() {
    String sql = "SELECT id, lag(big) OVER (PARTITION BY few ORDER BY k%s) FROM t ORDER BY id";
    Select select = table.compile(sql.formatted(""));
    check(select, db.rows(sql.formatted(", id")));
  }

  private static void check(Select query, List<List<String>> expected) {
    for (long bytes : List.of(AMPLE_BYTES, SCANT_BYTES)) {
      MemoryPool pool = new MemoryPool(bytes, 1);
      try (TaskContext task = pool.openTask(spillFolder)) {
        List<List<String>> actual =
            (bytes == AMPLE_BYTES ? table.withDictionaries() : table).run(query, task);
        for (int row = 0; row < Math.min(actual.size(), expected.size()); row++) {
          if (!actual.get(row).equals(expected.get(row))) {
            assertThat(actual.get(row)).as("in %d bytes", bytes).isEqualTo(expected.get(row));
          }
        }
        assertThat(actual.size()).isEqualTo(expected.size());
        assertThat(pool.reservedBytes()).isZero();
        if (bytes == SCANT_BYTES && expected.size() == table.rows().size()) {
          assertThat(task.spilledBytes()).isPositive();
        }
      }
    }
  }
}
