package dev.daybreak.reference;

import static org.assertj.core.api.Assertions.assertThatCode;

import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random quantiles, ranks and distinct counts give DuckDB's answer, over columns with few enough
 * values for the rules that count ties. {@code -Drandom.count} and {@code -Drandom.seed} size a
 * longer run.
 */
class RandomGroupsTest extends StagedQueries {
  private static final int COUNT = Integer.getInteger("random.count", 30);
  private static final long SEED = Long.getLong("random.seed", 1);

  private Random random;

  @BeforeAll
  static void makeEvents() {
    table(
        "events",
        """
        SELECT i AS id, nullif(hash(i) % 4, 0)::INTEGER AS a, 'w' || nullif(hash(i, 1) % 3, 0) AS w,
               nullif(hash(i, 2) % 23, 7)::INTEGER AS b, (hash(i, 3) % 20)::INTEGER AS tag,
               ['0.5', '1.5', 'inf', '-2', NULL][1 + (hash(i, 4) % 5)::INTEGER]::DOUBLE AS x,
               CASE hash(i, 5) % 6 WHEN 0 THEN 7 WHEN 1 THEN NULL ELSE (hash(i, 6) % 9000)::BIGINT * 1000003 END AS who
        FROM range(50000) t(i)""");
  }

  static LongStream seeds() {
    return LongStream.range(0, COUNT).map(number -> SEED * 1_000_000 + number);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void agreeWithDuckDb(long seed) {
    random = new Random(seed * 0x9E3779B97F4A7C15L);
    String sql =
        switch (random.nextInt(4)) {
          case 0 -> grouped(this::quantile);
          case 1 -> grouped(this::distinct);
          case 2 -> windows();
          default -> bestRanks();
        };
    int workers = 1 + random.nextInt(6);
    boolean shared = random.nextInt(4) == 0;
    assertThatCode(() -> runRecorded(sql, SMALL, workers, shared))
        .as(sql)
        .doesNotThrowAnyException();
  }

  private String grouped(Supplier<String> call) {
    String calls = columns(() -> random.nextInt(4) == 0 ? plain() : call.get());
    boolean joined = random.nextInt(3) == 0;
    String from = joined ? rows() + pick(" JOIN", " LEFT JOIN") + " tags USING (tag)" : rows();
    String keys = joined ? pick("label", "label, a") : pick("a", "w", "a, w");
    return random.nextInt(6) == 0
        ? "SELECT %s FROM %s".formatted(calls, from)
        : "SELECT %s, %s FROM %s GROUP BY %s"
            .formatted(
                keys, calls, from, pick("%s", "%s", "ROLLUP (%s)", "CUBE (%s)").formatted(keys));
  }

  private String quantile() {
    return pick(
            "median(%s)".formatted(pick("b", "b * 2", "a")),
            "quantile_cont(b, %s)".formatted(pick("0", "0.25", "1")),
            "quantile_disc(%s, %s)".formatted(pick("b", "x", "w", "who"), pick("0", "0.3", "1")))
        + filter();
  }

  private String distinct() {
    return pick("count", "count", "sum")
        + "(DISTINCT "
        + pick("who", "who", "who", "b")
        + ")"
        + filter();
  }

  private String plain() {
    return pick("count(*)", "sum(b)", "max(w)", "min(who)", "count(x)") + filter();
  }

  private String filter() {
    return pick("", "", " FILTER (WHERE b > 9)", " FILTER (WHERE w = 'w1' AND tag < 5)");
  }

  /** Two layers of windows, often by the same key, and an aggregate that may be by it too. */
  private String windows() {
    String key = pick("who", "who", "a", "w, a");
    String lower = "SELECT *, %s AS p FROM %s".formatted(window(key, "b"), rows());
    String upper = window(pick(key, key, "w"), "p") + " AS q";
    return "SELECT %s, sum(p) AS sp, sum(q * (id %% 7)) AS sq, count(*) AS n FROM (SELECT *, %s FROM (%s) WHERE %s) GROUP BY ALL"
        .formatted(pick(key, key + ", b", "tag"), upper, lower, pick("true", "p > 3", "tag > 2"));
  }

  private String window(String key, String value) {
    return pick(
        "rank() OVER (PARTITION BY %s ORDER BY %s)".formatted(key, order()),
        "dense_rank() OVER (PARTITION BY %s ORDER BY %s)".formatted(key, order()),
        "count(%s) OVER (PARTITION BY %s ORDER BY %s)".formatted(value, key, order()),
        "max(%s) OVER (PARTITION BY %s)".formatted(value, key),
        "sum(%s) OVER (PARTITION BY %s)".formatted(value, key),
        "lag(%s) OVER (PARTITION BY %s ORDER BY id)".formatted(value, key),
        "count(*) OVER (PARTITION BY %s ORDER BY id ROWS BETWEEN 2 PRECEDING AND 1 FOLLOWING)"
            .formatted(key));
  }

  private String bestRanks() {
    return "SELECT id, %s() OVER (%s ORDER BY %s) AS r FROM %s QUALIFY r %s"
        .formatted(
            pick("rank", "dense_rank"),
            pick("", "PARTITION BY a", "PARTITION BY w, x"),
            pick(order(), order() + ", who DESC", "who NULLS FIRST"),
            rows(),
            pick("= 1", "<= 3", "= 2", "< 5 AND tag > 3"));
  }

  private String order() {
    return pick("b", "x", "tag") + pick("", " DESC") + pick(" NULLS FIRST", " NULLS LAST");
  }

  private String rows() {
    return pick("events", "events", "(FROM events WHERE tag <> 3)", "(FROM events WHERE a < 0)");
  }

  private String columns(Supplier<String> call) {
    return IntStream.rangeClosed(0, random.nextInt(3))
        .mapToObj(i -> call.get() + " AS c" + i)
        .collect(Collectors.joining(", "));
  }

  private String pick(String... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
