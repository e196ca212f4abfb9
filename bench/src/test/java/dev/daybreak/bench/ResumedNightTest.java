package dev.daybreak.bench;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.api.JobState;
import dev.daybreak.api.JobStatus;
import dev.daybreak.api.NodeStatus.Role;
import dev.daybreak.bench.cluster.RealCluster;
import dev.daybreak.bench.cluster.RealCluster.Result;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Nights fail or lose their client, and are run again under their key. */
@Timeout(300)
class ResumedNightTest {
  @TempDir static Path root;
  private static RealCluster cluster;
  @TempDir private Path night;

  @BeforeAll
  static void start() throws Exception {
    cluster = new RealCluster(root.resolve("cluster"), Map.of());
    cluster.up(
        "--coordinators",
        1,
        "--workers",
        1,
        "--memory",
        "512m",
        "--warehouse",
        root.resolve("lake"));
  }

  @AfterAll
  static void stop() throws Exception {
    cluster.close();
  }

  private static List<String> rows(String sql) throws Exception {
    return cluster.run("sql", "--dialect", "spark", sql).orThrow().lines().skip(1).toList();
  }

  /** The job {@code next} counts what the script has written. */
  private void write(String table, String script, String options) throws IOException {
    Files.writeString(night.resolve("load.sql"), script);
    Files.writeString(night.resolve("next.sql"), "SELECT count(*) AS n FROM default." + table);
    Files.writeString(
        night.resolve("night.json"),
        """
        {"tables": {}, "jobs": [
          {"name": "load", "team": "%1$s", "sql": "load.sql", "dialect": "spark", "submit_at_s": 0%2$s},
          {"name": "next", "team": "%1$s", "sql": "next.sql", "dialect": "spark", "submit_at_s": 0, "after": ["load"]}]}
        """
            .formatted(table, options));
  }

  private Object[] command(String day) {
    return new Object[] {
      "night",
      night.resolve("night.json"),
      "--data",
      night,
      "--output",
      night.resolve("out"),
      "--format",
      "csv",
      "--key",
      "monday",
      "--param",
      "day=" + day
    };
  }

  private static List<JobStatus> attempts(String team) {
    return cluster.client().jobs(Map.of("team", team, "name", "load")).jobs();
  }

  @Test
  void aScriptGoesOnAfterItsLastEffectWithItsSession() throws Exception {
    String start =
        """
        CREATE TABLE a (n INT);
        DECLARE VARIABLE had INT;
        SET VAR had = (SELECT count(*) FROM a);
        CACHE TABLE kept AS SELECT 7 AS n;
        INSERT INTO a VALUES (${day});
        """;
    String end = "INSERT INTO a SELECT n + had FROM v UNION ALL SELECT n FROM kept";
    write("a", start + "CREATE TEMPORARY VIEW v AS SELECT 1 DIV 0 AS n;" + end, "");
    assertThat(cluster.run(command("1")).exitCode()).isOne();

    write(
        "a",
        start.replace("(${day})", "(5)") + "CREATE TEMPORARY VIEW v AS SELECT 20 AS n;" + end,
        "");
    assertRefused(cluster.run(command("1")), "statement 5 has run, and has been changed");
    write("a", start + "CREATE TEMPORARY VIEW v AS SELECT 20 AS n;" + end, "");
    assertRefused(cluster.run(command("2")), "another value of day");

    cluster.run(command("1")).orThrow();
    cluster.run(command("1")).orThrow();
    assertRefused(cluster.run(command("2")), "whose day was different");
    Path file = night.resolve("night.json");
    Files.writeString(file, Files.readString(file).replace("spark", "duckdb"));
    assertRefused(cluster.run(command("1")), "whose dialect was different");
    assertThat(rows("SELECT n FROM a")).containsExactlyInAnyOrder("1", "7", "20");
    assertThat(night.resolve("out/next.csv")).hasContent("n\n3");
    assertThat(attempts("a")).hasSize(2);
  }

  @Test
  void aTableBehindAStoredViewMayNotChangeOnceItIsRead() throws Exception {
    for (String file : List.of("one", "two")) {
      Files.writeString(night.resolve(file + ".csv"), "n\n1\n");
    }
    cluster
        .run(
            "sql",
            "--dialect",
            "spark",
            "--table",
            "feed=" + night.resolve("one.csv"),
            "CREATE VIEW fed AS SELECT * FROM feed")
        .orThrow();
    String start = "CREATE TABLE g AS SELECT * FROM fed; INSERT INTO g SELECT ";
    write("g", start + "1 DIV 0", "");
    assertThat(runWithTables("one", "one").exitCode()).isOne();

    write("g", start + "2", "");
    assertRefused(runWithTables("two", "one"), "another value of feed");
    runWithTables("one", "two").orThrow();
    assertRefused(runWithTables("two", "two"), "whose feed was different");
    runWithTables("one", "one").orThrow();
    assertThat(rows("SELECT n FROM g")).containsExactlyInAnyOrder("1", "2");
  }

  @Test
  void aTableThatIsAddedOrRemovedChangesTheJobsThatLookedUpItsName() throws Exception {
    Files.writeString(night.resolve("own.csv"), "n\n7\n");
    Files.writeString(night.resolve("teams.csv"), "n\n8\n");
    rows("CREATE TABLE stock AS SELECT 1 AS n; CREATE VIEW shelf AS SELECT 2 AS n");
    rows("CREATE TABLE h (n INT)");
    cluster.run("table", "set", "rates", night.resolve("teams.csv")).orThrow();
    cluster.run("table", "set", "fees", night.resolve("teams.csv")).orThrow();
    Files.writeString(night.resolve("q.sql"), "SELECT * FROM rates r(a), fees f(b)");
    Files.writeString(
        night.resolve("s.sql"),
        """
        DECLARE VARIABLE part = 'she';
        INSERT INTO h SELECT a.n + b.n FROM IDENTIFIER(part || 'lf') a, costs b, stock
        """);
    runOwn("", "rates", "costs").orThrow();
    runOwn("", "rates", "costs", "unused").orThrow();

    for (String added : List.of("STOCK", "fees", "shelf", "h")) {
      assertRefused(runOwn("", "rates", "costs", added), "whose " + added + " was different");
    }
    assertRefused(runOwn("", "costs"), "whose rates was different");
    assertRefused(runOwn("", "rates"), "whose costs was different");
    assertRefused(
        runOwn(", \"after\": [\"s\"]", "rates", "costs"), "whose \"after\" was different");
    assertRefused(
        runOwn(", \"params\": {\"daybreak_seed\": \"1\"}", "rates", "costs"),
        "whose daybreak_seed was different");
    runOwn(", \"retries\": 1, \"deadline_s\": 60", "rates", "costs").orThrow();
    assertThat(rows("SELECT n FROM h")).containsExactly("9");
  }

  @Test
  void aScriptDoesNotGoOnIfATableNowHidesOneThatItHasRead() throws Exception {
    Files.writeString(night.resolve("own.csv"), "n\n7\n");
    rows("CREATE TABLE parts AS SELECT 1 AS n");
    Files.writeString(night.resolve("q.sql"), "SELECT 1 AS n");
    Files.writeString(
        night.resolve("s.sql"),
        "CREATE TABLE i AS SELECT n FROM parts, gone g(m); INSERT INTO i SELECT n FROM mended");
    assertThat(runOwn("", "gone").exitCode()).isOne();

    assertRefused(runOwn("", "gone", "mended", "parts"), "another value of parts");
    assertRefused(runOwn("", "mended"), "another value of gone");
    runOwn("", "gone", "mended").orThrow();
    assertThat(rows("SELECT n FROM i")).containsExactlyInAnyOrder("1", "7");
  }

  /** A night of a query and a script, under a key of this test's own. */
  private Result runOwn(String ofQuery, String... tables) throws Exception {
    Files.writeString(
        night.resolve("night.json"),
        """
        {"tables": {%s}, "jobs": [
          {"name": "q", "sql": "q.sql", "dialect": "spark", "submit_at_s": 0%s},
          {"name": "s", "sql": "s.sql", "dialect": "spark", "submit_at_s": 0}]}
        """
            .formatted(
                Stream.of(tables).map("\"%s\": \"own.csv\""::formatted).collect(joining(", ")),
                ofQuery));
    return cluster.run(
        Stream.of(command("1")).map(word -> word.equals("monday") ? night : word).toArray());
  }

  private Result runWithTables(String feed, String unused) throws Exception {
    Path file = night.resolve("night.json");
    String tables =
        "\"tables\": {\"feed\": {\"path\": \"%s.csv\"}, \"unused\": {\"path\": \"%s.csv\"}}, \"jobs";
    Files.writeString(
        file,
        Files.readString(file).replaceFirst("\"tables.*\"jobs", tables.formatted(feed, unused)));
    return cluster.run(command("1"));
  }

  private static void assertRefused(Result run, String why) {
    assertThat(run.err()).contains(why);
    assertThat(run.exitCode()).isEqualTo(2);
  }

  @Test
  void eachRetryRunsOnlyWhatIsLeft() throws Exception {
    write(
        "b",
        "CREATE TABLE b (n INT); INSERT INTO b VALUES (1); INSERT INTO b SELECT n FROM late; INSERT INTO b SELECT n FROM later",
        ", \"retries\": 2, \"retry_delay_s\": 0");
    assertThat(cluster.run(command("1")).exitCode()).isOne();
    assertThat(attempts("b")).hasSize(3);

    rows("CREATE TABLE late AS SELECT 2 AS n");
    Files.writeString(
        night.resolve("night.json"),
        Files.readString(night.resolve("night.json"))
            .replace("2, \"retry_delay_s\": 0", "500, \"retry_delay_s\": 0.2"));
    Process running = cluster.command(command("1")).start();
    while (attempts("b").size() < 5) {
      Thread.sleep(50);
    }
    rows("CREATE TABLE later AS SELECT 3 AS n");
    assertThat(running.waitFor()).isZero();
    assertThat(rows("SELECT n FROM b")).containsExactlyInAnyOrder("1", "2", "3");
    assertThat(night.resolve("out/next.csv")).hasContent("n\n3");
  }

  @Test
  void theFillingOfALazyCacheIsNoEffect() throws Exception {
    String start =
        "CREATE TABLE d (n INT); CACHE LAZY TABLE c AS SELECT 0 AS n; INSERT INTO d SELECT ";
    write("d", start + "1 DIV n FROM c", "");
    assertThat(cluster.run(command("1")).exitCode()).isOne();
    write("d", start + "1 + n FROM c", "");
    cluster.run(command("1")).orThrow();
    assertThat(rows("SELECT n FROM d")).containsExactly("1");
  }

  @Test
  void anInsertIntoSeveralTablesThatIsHalfDoneIsNotRepeated() throws Exception {
    write(
        "e",
        "CREATE TABLE e (n INT); CREATE TABLE f (n INT); FROM range(2) INSERT INTO e SELECT id INSERT INTO f SELECT 1 DIV id",
        ", \"retries\": 1, \"retry_delay_s\": 0");
    assertRefused(cluster.run(command("1")), "statement 3 has acted, at least in part");
    assertThat(rows("SELECT n FROM e")).containsExactlyInAnyOrder("0", "1");
  }

  @Test
  void aSecondRunWaitsForTheJobsOfOneThatDied() throws Exception {
    write("c", "CREATE TABLE c (n INT); INSERT INTO c SELECT id FROM range(4)", "");
    cluster.kill(cluster.nodes(Role.WORKER).getFirst());
    Process first = cluster.command(command("1")).start();
    while (attempts("c").isEmpty()) {
      Thread.sleep(50);
    }
    first.destroyForcibly().waitFor();
    Process second = cluster.command(command("1")).start();
    cluster.up();
    assertThat(second.waitFor()).isZero();
    assertThat(attempts("c")).extracting(JobStatus::state).containsExactly(JobState.SUCCEEDED);
    assertThat(night.resolve("out/next.csv")).hasContent("n\n4");
  }
}
