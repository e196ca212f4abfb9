package dev.daybreak.reference;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Throwables;
import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import com.google.common.hash.HashCode;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.table.TableSchema;
import dev.daybreak.sql.SqlCompiler;
import dev.daybreak.sql.SqlException;
import dev.daybreak.testkit.DuckDb;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Seeded random queries give DuckDB's answer, and the same bytes in every shape of pool. {@code
 * -Drandom.count}, {@code -Drandom.seed} and {@code -Drandom.threads} size a longer run. See also
 * {@link ClusterRun}.
 */
class RandomQueriesTest {
  private static final int COUNT = Integer.getInteger("random.count", 250);
  private static final long SEED = Long.getLong("random.seed", 1);
  private static final int THREADS = Integer.getInteger("random.threads", 2);

  /**
   * What a row's values can cause. Whether that row is ever computed is up to each engine's plan.
   */
  private static final Set<ErrorCode> VALUE_ERRORS =
      Set.of(ErrorCode.OVERFLOW, ErrorCode.BAD_CAST, ErrorCode.INVALID_ARGUMENT);

  private enum Verdict {
    AGREE,
    /** DuckDB contradicts itself, and agrees once its optimizer is off. */
    AGREE_WITHOUT_OPTIMIZER,
    /** The same values, of which one is in a narrower or wider type. */
    AGREE_BUT_FOR_TYPES,
    BOTH_FAIL,
    ONLY_DUCKDB_FAILS,
    ONLY_DAYBREAK_FAILS,
    WRONG
  }

  /** The digest is null unless every shape gave an output that agrees. */
  private record Outcome(Verdict verdict, String detail, HashCode digest) {
    Outcome(Verdict verdict, String detail) {
      this(verdict, detail, null);
    }
  }

  @Test
  void agreeWithDuckDb(@TempDir Path tables, @TempDir Path scratch) throws Exception {
    check(RandomQueries::generate, tables, scratch);
  }

  @Test
  void formsAgreeWithDuckDb(@TempDir Path tables, @TempDir Path scratch) throws Exception {
    check(RandomQueries::generateForm, tables, scratch);
  }

  private static void check(LongFunction<String> generator, Path tables, Path scratch)
      throws Exception {
    Warehouse.writeSampleTables(tables, SEED);
    Multiset<Verdict> verdicts = ConcurrentHashMultiset.create();
    ClusterRun cluster = new ClusterRun(tables, scratch);
    AtomicInteger next = new AtomicInteger();
    Callable<Void> worker =
        () -> {
          try (Warehouse warehouse = new Warehouse(tables, scratch, 1)) {
            for (int number = next.getAndIncrement();
                number < COUNT;
                number = next.getAndIncrement()) {
              String sql = generator.apply(SEED * 1_000_000 + number);
              Outcome outcome = judge(warehouse, sql);
              verdicts.add(outcome.verdict);
              if (outcome.digest != null) {
                cluster.add("q" + number, sql, outcome.digest);
              }
              if (outcome.verdict == Verdict.WRONG
                  || (Boolean.getBoolean("random.verbose") && outcome.verdict != Verdict.AGREE)) {
                System.out.printf(
                    "### %s, query %d: %s%n---%n%s%n",
                    outcome.verdict, number, outcome.detail, sql);
              }
            }
          }
          return null;
        };
    try (ExecutorService pool = Executors.newFixedThreadPool(THREADS)) {
      for (Future<Void> done : pool.invokeAll(Collections.nCopies(THREADS, worker))) {
        done.get();
      }
    }
    System.out.println("Random queries: " + verdicts);
    if (ClusterRun.isWanted()) {
      cluster.check();
    }
    assertThat(verdicts.count(Verdict.WRONG)).isZero();
    assertThat(verdicts.count(Verdict.AGREE_BUT_FOR_TYPES)).isLessThanOrEqualTo(COUNT / 100);
    assertThat(verdicts.count(Verdict.AGREE)).isGreaterThan(COUNT * 3 / 4);
    assertThat(verdicts.count(Verdict.ONLY_DAYBREAK_FAILS)).isLessThanOrEqualTo(COUNT / 25);
  }

  @Test
  void duckDbIsAskedForTheExactValuesOfASetOperation() {
    String sql =
        "FROM ((SELECT sum(0.5) AS a, ')' AS b)\nUNION ALL (SELECT 0.1234, '(')) ORDER BY a";
    try (DuckDb db = DuckDb.open(1)) {
      assertThat(db.rows(sql)).containsExactly(List.of("0.1", "("), List.of("0.5", ")"));
      assertThat(db.rows(unrounded(db, sql)))
          .containsExactly(List.of("0.1234", "("), List.of("0.5000", ")"));
      String named =
          "WITH w AS (SELECT 0.5 AS x)\n(SELECT sum(x) AS a FROM w)\nUNION (SELECT 0.1234)";
      assertThat(db.rows(unrounded(db, named)))
          .containsExactlyInAnyOrder(List.of("0.1234"), List.of("0.5000"));
    }
  }

  @Test
  void damagedQueriesAreCompiledOrRefusedWithAPosition() {
    TableSchema schema = new TableSchema(RandomQueries.fields(), 0);
    Map<String, TableSchema> schemas =
        Maps.toMap(List.of("big", "mid", "few", "zero"), _ -> schema);
    Random random = new Random(SEED);
    int refused = 0;
    for (int number = 0; number < COUNT * 8; number++) {
      List<String> words =
          new ArrayList<>(
              List.of(RandomQueries.generate(number).split("(?<=[ (,\\n])|(?=[),])", -1)));
      String other = random.nextBoolean() ? "" : words.get(random.nextInt(words.size())) + " ";
      words.set(random.nextInt(words.size()), other);
      String sql = String.join("", words);
      try {
        SqlCompiler.compile(sql, schemas, Warehouse.PLAIN.environment());
      } catch (SqlException e) {
        assertThat(e.line()).as(sql).isBetween(1, (int) sql.lines().count() + 1);
        refused++;
      } catch (RuntimeException e) {
        throw new AssertionError(sql, e);
      }
    }
    assertThat(refused).isGreaterThan(COUNT);
  }

  private static Outcome judge(Warehouse warehouse, String sql) throws IOException {
    Answer expected = null;
    String theirError = "";
    String theirSql = unrounded(warehouse.db, sql);
    try {
      expected = Answer.expected(warehouse.db, theirSql);
    } catch (IllegalStateException e) {
      theirError = e.getMessage().lines().findFirst().orElse("");
    }
    List<Warehouse.Output> outputs = new ArrayList<>();
    String ourError = "";
    for (Reference.Options shape : Warehouse.SHAPES) {
      try {
        outputs.add(warehouse.run(sql, shape));
      } catch (JobException e) {
        ourError = e.code() + " " + e.getMessage();
        if (!VALUE_ERRORS.contains(e.code())
            && expected != null
            && e.code() != ErrorCode.NOT_SUPPORTED) {
          return new Outcome(Verdict.WRONG, Throwables.getStackTraceAsString(e));
        }
      } catch (RuntimeException | AssertionError | StackOverflowError e) {
        return new Outcome(Verdict.WRONG, Throwables.getStackTraceAsString(e));
      }
    }
    if (outputs.stream().map(Warehouse.Output::digest).distinct().count() > 1) {
      return new Outcome(
          Verdict.WRONG,
          "the bytes depend on the pool: "
              + outputs.stream()
                  .map(output -> outputs.getFirst().answer().difference(output.answer()))
                  .toList());
    }
    if (expected == null) {
      return new Outcome(
          outputs.isEmpty() ? Verdict.BOTH_FAIL : Verdict.ONLY_DUCKDB_FAILS, theirError);
    }
    Optional<String> difference =
        outputs.isEmpty() ? Optional.empty() : expected.difference(outputs.getFirst().answer());
    if (difference.isPresent()
        && expected.untyped().difference(outputs.getFirst().answer().untyped()).isEmpty()) {
      return new Outcome(Verdict.AGREE_BUT_FOR_TYPES, difference.get());
    }
    if (difference.isPresent()) {
      return new Outcome(
          agreesWithoutOptimizer(warehouse.db, theirSql, outputs.getFirst().answer())
              ? Verdict.AGREE_WITHOUT_OPTIMIZER
              : Verdict.WRONG,
          difference.get());
    }
    return ourError.isEmpty()
        ? new Outcome(Verdict.AGREE, "", outputs.getFirst().digest())
        : new Outcome(Verdict.ONLY_DAYBREAK_FAILS, ourError);
  }

  /** A query that overflows unless it rounds is judged as it is written. */
  private static String unrounded(DuckDb db, String sql) {
    String exact = UnroundedSets.of(db, sql);
    try {
      if (!exact.equals(sql)) {
        Answer.expected(db, exact);
      }
      return exact;
    } catch (IllegalStateException e) {
      return sql;
    }
  }

  private static boolean agreesWithoutOptimizer(DuckDb db, String sql, Answer actual) {
    db.execute("PRAGMA disable_optimizer");
    try {
      return Answer.expected(db, sql).difference(actual).isEmpty();
    } catch (IllegalStateException e) {
      return false;
    } finally {
      db.execute("PRAGMA enable_optimizer");
    }
  }
}
