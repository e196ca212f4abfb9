package dev.daybreak.reference;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.plan.JobException;
import dev.daybreak.plan.table.TableSpec;
import dev.daybreak.sql.Environment;
import dev.daybreak.sql.syntax.Language;
import dev.daybreak.storage.store.ObjectStores;
import dev.daybreak.testkit.DuckDb;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Queries over more rows than the JVM's whole heap holds. Unlike a small pool in a large heap, this
 * also finds memory that no operator counts.
 */
class SmallHeapTest {
  private static final String HEAP = "-Xmx160m";
  private static final long POOL_BYTES = 64 << 20;

  /** About 230 MB. Half of the rows have one key. */
  private static final String ROWS =
      "SELECT i AS id, if(i % 2 = 0, 0, i) AS k, md5(i::VARCHAR) || repeat('x', 180) AS s FROM range(1000000) r(i)";

  private static final List<String> QUERIES =
      List.of(
          "SELECT count(*), max(n) FROM (SELECT count(*) AS n FROM t GROUP BY s)",
          "SELECT count(*), max(a.s), min(b.s) FROM t a FULL JOIN t b ON a.id = b.k",
          "SELECT max(before), sum(n) FROM (SELECT lag(s) OVER w AS before, rank() OVER w AS n FROM t WINDOW w AS (PARTITION BY k ORDER BY s))",
          "SELECT id FROM (SELECT id FROM t ORDER BY s LIMIT 10 OFFSET 900000)",
          "SELECT max(md5(v)) FROM (SELECT repeat(s, 2000) AS v FROM t WHERE id < 1000 ORDER BY v LIMIT 3)",
          "SELECT count(*) FROM (SELECT count(*) FROM t WHERE id < 100 GROUP BY CUBE (id, k, s, id + 1, id + 2, id + 3, id + 4, id + 5, id + 6, id + 7))",
          "SELECT max(md5(before)) FROM (SELECT lag(v) OVER (ORDER BY v) AS before FROM (SELECT repeat(s, 5000) AS v FROM t WHERE id < 150))",
          "SELECT id % 7, "
              + repeated(1000, "sum(CASE WHEN k % 5000 = # THEN id + # ELSE 0 END)", ", ")
              + " FROM t WHERE id < 50000 GROUP BY 1",
          "SELECT "
              + repeated(1000, "max(c#)", ", ")
              + " FROM (SELECT "
              + repeated(1000, "sum(k + #) AS c#", ", ")
              + " FROM t WHERE id < 20000 GROUP BY id % 9001)",
          "SELECT "
              + repeated(200, "max(length(repeat(s, 10) || '#'))", ", ")
              + " FROM t WHERE id < 4000",
          "SELECT count(*) FROM t WHERE id < 50000 AND ("
              + repeated(900, "(id % 1000 = # AND k + 1 > # AND k % 7 + 1 <> #)", " OR ")
              + ")");

  /** Lists of two million items, in Spark's dialect. A string for each would take 100 MB. */
  private static final String LONG_LISTS =
      """
      SELECT assert_true(length(get_json_object(x, '$.a[*]')) = 4000003 AND get_json_object(x, '$.a[0]') = '0'
                         AND json_array_length(get_json_object(x, '$.a')) = 2000001 AND find_in_set('1]}', x) = 2000001) IS NULL AS ok
      FROM (SELECT '{"a":[' || repeat('0,', 2000000 + int(id)) || '1]}' AS x FROM t WHERE id = 0)""";

  /** Each of its rows needs 600 MB at once. */
  private static final String GREEDY =
      "SELECT " + repeated(200, "max(length(repeat(s, 15000 + #)))", ", ") + " FROM t";

  /** Its frames add up to 100 TB. */
  private static final String HOPELESS =
      "SELECT max(v) FROM (SELECT string_agg(s) OVER (ORDER BY id) AS v FROM t)";

  @Test
  void queriesFinishOrFailCleanly(@TempDir Path tables, @TempDir Path outputs)
      throws IOException, InterruptedException {
    Path table = Files.createDirectory(tables.resolve("t"));
    try (DuckDb db = DuckDb.open(1)) {
      db.execute(
          "COPY (%s) TO %s (ROW_GROUP_SIZE 20000)"
              .formatted(ROWS, DuckDb.quote(table.resolve("1.parquet"))));
    }
    Path log = outputs.resolve("log");
    Process child =
        ChildJvm.start(
            List.of(HEAP, "-XX:+UseSerialGC", "-XX:+ExitOnOutOfMemoryError"),
            Child.class,
            log,
            table,
            outputs);
    try {
      int exit = child.waitFor();
      assertThat(exit).as(Files.readString(log)).isZero();
    } finally {
      child.destroyForcibly();
    }
    assertThat(log)
        .content()
        .contains("LIMIT_EXCEEDED The frames of STRING_AGG pass", "LIMIT_EXCEEDED One stage needs");
    try (Warehouse warehouse = Warehouse.overFiles(tables, outputs)) {
      for (int i = 0; i < QUERIES.size(); i++) {
        Answer actual = Answer.read(warehouse.db, outputs.resolve(i + ".parquet"));
        assertThat(Answer.expected(warehouse.db, QUERIES.get(i)).difference(actual))
            .as(QUERIES.get(i))
            .isEmpty();
      }
    }
  }

  /** So many copies, each with its number in place of #. */
  private static String repeated(int count, String template, String separator) {
    return IntStream.range(0, count)
        .mapToObj(i -> template.replace("#", Integer.toString(i)))
        .collect(Collectors.joining(separator));
  }

  /** Takes the table's folder, and one for the outputs. */
  static final class Child {
    private Child() {}

    public static void main(String[] args) {
      Map<String, TableSpec> tables = Map.of("t", TableSpec.of(args[0]));
      Reference.Options options = Reference.Options.defaults().withPool(1, 2, POOL_BYTES);
      try (ObjectStores stores = ObjectStores.fromEnvironment()) {
        for (int i = 0; i < QUERIES.size(); i++) {
          System.out.println(QUERIES.get(i));
          Reference.run(QUERIES.get(i), tables, args[1] + "/" + i + ".parquet", stores, options);
        }
        Reference.run(
            LONG_LISTS,
            tables,
            args[1] + "/lists.parquet",
            stores,
            options.withEnvironment(
                new Environment(Instant.EPOCH, ZoneOffset.UTC, Map.of(), Language.SPARK)));
        for (String sql : List.of(HOPELESS, GREEDY)) {
          try {
            Reference.run(sql, tables, args[1] + "/hopeless.parquet", stores, options);
          } catch (JobException e) {
            System.out.println(e.code() + " " + e.getMessage());
          }
        }
      }
    }
  }
}
