package dev.daybreak.reference.kernels;

import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.column.BatchGatherer;
import dev.daybreak.engine.column.BatchStream;
import dev.daybreak.engine.column.Bytes;
import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.column.Columns;
import dev.daybreak.engine.column.Dictionary;
import dev.daybreak.engine.column.DictionaryColumn;
import dev.daybreak.engine.column.Gatherer;
import dev.daybreak.engine.column.LongColumn;
import dev.daybreak.engine.column.Reals;
import dev.daybreak.engine.column.RowBuffer;
import dev.daybreak.engine.column.StringColumn;
import dev.daybreak.engine.column.ValueOrder;
import dev.daybreak.engine.column.WideColumn;
import dev.daybreak.engine.expr.Constants;
import dev.daybreak.engine.hash.KeyTable;
import dev.daybreak.engine.memory.Reservation;
import dev.daybreak.engine.memory.TaskContext;
import dev.daybreak.engine.spill.SpillFile;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.SortKey;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

import dev.daybreak.engine.aggregate.Accumulator;
import dev.daybreak.engine.column.Int128;
import dev.daybreak.engine.expr.Evaluator;
import dev.daybreak.engine.expr.Projection;
import dev.daybreak.engine.expr.Result;
import dev.daybreak.engine.sort.RowOrder;
import dev.daybreak.engine.sort.SortedRows;
import dev.daybreak.engine.sort.Sorter;
import dev.daybreak.engine.spill.PagedSpill;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.WindowCall;
import dev.daybreak.plan.WindowCall.Bound;
import dev.daybreak.plan.WindowCall.Frame;
import dev.daybreak.plan.WindowCall.Side;
import dev.daybreak.plan.WindowFunction;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.BitSet;
import dev.daybreak.engine.aggregate.Aggregation;
import dev.daybreak.engine.expr.FilterOperator;
import dev.daybreak.engine.expr.ProjectOperator;
import dev.daybreak.engine.expr.Predicate;
import dev.daybreak.engine.memory.MemoryPool;
import dev.daybreak.engine.sort.SortOperator;
import dev.daybreak.engine.sort.RangeFinder;
import dev.daybreak.engine.sort.TopPerGroupOperator;
import dev.daybreak.engine.text.TextParser;
import dev.daybreak.engine.text.TextWriter;
import dev.daybreak.engine.window.WindowOperator;
import dev.daybreak.plan.Field;
import dev.daybreak.plan.Select;
import dev.daybreak.plan.table.TableSchema;
import dev.daybreak.sql.Environment;
import dev.daybreak.sql.SqlCompiler;
import dev.daybreak.testkit.DuckDb;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigInteger;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Collections;
import java.util.Iterator;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

/** Each expression must give DuckDB's value for every row, and fail on just the rows it fails on. */
class ScalarKernelsTest {
  private static DuckDb db;
  private static MemoryTable table;

  @BeforeAll
  static void makeTable() throws IOException {
    db = DuckDb.open(1);
    db.execute(MemoryTable.lines("scalar-table.sql").collect(Collectors.joining("\n")));
    table = MemoryTable.copyOf(db);
  }

  @AfterAll
  static void closeDatabase() {
    db.close();
  }

  static Stream<String> expressions() throws IOException {
    return MemoryTable.lines("scalars.txt").flatMap(line -> Stream.of(line.split(" ;; ", -1)));
  }

  @ParameterizedTest
  @MethodSource("expressions")
  void agreesWithDuckDb(String line) {
    boolean approximate = line.startsWith("~");
    String expr = approximate ? line.substring(1) : line;
    Select select = table.compile("SELECT " + expr + " FROM t");
    List<List<String>> oracle =
        db.rows("SELECT TRY(%s), t::VARCHAR FROM t ORDER BY id".formatted(expr));
    List<List<Literal>> passing = new ArrayList<>();
    List<List<String>> values = new ArrayList<>();
    List<String> ids = new ArrayList<>(List.of("-1"));
    for (int id = 0; id < oracle.size(); id++) {
      List<Literal> row = table.rows().get(id);
      String actual = null;
      try {
        actual = table.withRows(List.of(row)).run(select, null).getFirst().getFirst();
        passing.add(row);
        values.add(Collections.singletonList(actual));
        ids.add(String.valueOf(id));
      } catch (JobException e) {
        assertThat(e.code().fault()).isEqualTo(ErrorCode.Fault.USER);
      }
      String expected = canonical(oracle.get(id).getFirst());
      if (!(approximate && close(expected, actual))) {
        assertThat(actual).as("%s of %s", expr, oracle.get(id).getLast()).isEqualTo(expected);
      }
    }
    assertThat(passing).isNotEmpty();
    db.execute("CREATE OR REPLACE TABLE ok AS FROM t WHERE id IN (" + String.join(",", ids) + ")");
    assertThat(db.rows("SELECT " + expr + " FROM ok")).hasSameSizeAs(passing);

    // Whole batches take the vectorised paths, and several of them reuse their arrays.
    MemoryTable many = table.withRows(repeated(passing));
    assertThat(many.run(select, null)).as(expr).isEqualTo(repeated(values));
    assertThat(many.withDictionaries().run(select, null)).as(expr).isEqualTo(repeated(values));
    if (select.columns().getFirst().type().equals(Type.BOOLEAN)) {
      assertThat(many.run(table.compile("SELECT id FROM t WHERE " + expr), null))
          .isEqualTo(repeated(db.rows("SELECT id FROM ok WHERE (" + expr + ") IS TRUE ORDER BY id")));
    }
  }

  @Test
  void errorsNameTheValue() {
    Select sum = table.compile("SELECT id + 9223372036854775807 FROM t");
    assertThatThrownBy(() -> table.run(sum, null))
        .hasMessageContaining("ADD(1, 9223372036854775807) overflows BIGINT");
    Select cast = table.compile("SELECT CAST('x' || id AS DATE) FROM t");
    assertThatThrownBy(() -> table.run(cast, null))
        .hasMessageContaining("Cannot cast the VARCHAR 'x0' to DATE");
    Select huge = table.compile("SELECT repeat('x', 2000000000 + id) FROM t");
    assertThatThrownBy(() -> table.run(huge, null)).hasMessageContaining("limit of 64 MiB");
  }

  private static <T> List<T> repeated(List<T> rows) {
    return Collections.nCopies(6, rows).stream().flatMap(List::stream).toList();
  }

  /** Daybreak has one zero and one NaN. */
  private static String canonical(String value) {
    return "-0.0".equals(value) || "-nan".equals(value) ? value.substring(1) : value;
  }

  /** StrictMath and the C library may round the last digit differently. */
  private static boolean close(String expected, String actual) {
    if (expected == null || actual == null || (expected + actual).contains("n")) {
      return false;
    }
    double wanted = Double.parseDouble(expected);
    return Math.abs(wanted - Double.parseDouble(actual)) <= 2 * Math.ulp(wanted);
  }
}
