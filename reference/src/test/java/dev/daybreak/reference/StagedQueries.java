package dev.daybreak.reference;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.plan.Query;
import dev.daybreak.plan.stage.PoolShape;
import dev.daybreak.plan.stage.Remainder;
import dev.daybreak.plan.stage.Sink;
import dev.daybreak.plan.stage.Stage;
import dev.daybreak.plan.stage.StageSummary;
import dev.daybreak.plan.stage.Stager;
import dev.daybreak.plan.stage.Step;
import dev.daybreak.plan.table.TableSpec;
import dev.daybreak.planner.AdaptiveStager;
import dev.daybreak.planner.stage.Sizing;
import dev.daybreak.storage.store.ObjectStores;
import dev.daybreak.testkit.DuckDb;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;

/** Tables for the stager's tests, and ways to run a query on them and see its stages. */
abstract class StagedQueries {
  static final Sizing SMALL = new Sizing(256);
  static final int FACTS = 120_000;

  @TempDir static Path dir;
  static DuckDb duck;
  static final Map<String, TableSpec> TABLES = new HashMap<>();
  private static int outputs;

  /** Half of the facts have the key 7, and a fifth have none. */
  @BeforeAll
  static void makeTables() throws IOException {
    duck = DuckDb.open();
    table(
        "facts",
        """
        SELECT i AS id, CASE WHEN hash(i) %% 10 < 5 THEN 7 WHEN hash(i) %% 10 < 7 THEN NULL ELSE (hash(i, 1) %% 50000)::BIGINT END AS k,
               (hash(i, 2) %% 30000)::BIGINT AS v, (hash(i, 3) %% 20)::INTEGER AS tag
        FROM range(%d) t(i)"""
            .formatted(FACTS));
    table(
        "owners",
        "SELECT i AS k, 'owner ' || i AS name, (i % 100)::INTEGER AS region FROM range(40000) t(i)");
    table(
        "hours",
        "SELECT i AS id, TIMESTAMP '2020-01-01' + to_hours(i) AS seen FROM range(60000) t(i)");
    table("calls", "SELECT 'owner ' || hash(i) % 40000 AS name FROM range(60000) t(i)");
    table("tags", "SELECT i::INTEGER AS tag, 'tag ' || i AS label FROM range(20) t(i)");
    table("outlier", "SELECT -1 AS tag, 9000000000000000000 AS v");
    // No footer tells of the text file's row.
    Path mixed = Files.createDirectory(dir.resolve("mixed"));
    duck.execute("COPY (SELECT tag, v FROM facts) TO " + DuckDb.quote(mixed.resolve("a.parquet")));
    duck.execute("COPY outlier TO " + DuckDb.quote(mixed.resolve("b.csv")));
    duck.execute("CREATE TABLE mixed AS SELECT tag, v FROM facts UNION ALL FROM outlier");
    TABLES.put("mixed", TableSpec.of(mixed.toString()));
  }

  @AfterAll
  static void close() {
    duck.close();
  }

  static void table(String name, String query) {
    Path file = dir.resolve(name + ".parquet");
    duck.execute("CREATE TABLE " + name + " AS " + query);
    duck.execute("COPY " + name + " TO " + DuckDb.quote(file) + " (ROW_GROUP_SIZE 2048)");
    TABLES.put(name, TableSpec.of(file.toString()));
  }

  static List<String> hashKeys(List<Stage> stages) {
    return stages.stream()
        .map(stage -> stage.program().sink())
        .filter(Sink.Hash.class::isInstance)
        .map(sink -> ((Sink.Hash) sink).keys().stream().map(key -> key.name()).toList().toString())
        .toList();
  }

  static List<Stage> run(String sql) {
    return run(sql, SMALL);
  }

  static List<Stage> run(String sql, Sizing sizing) {
    List<Stage> stages = new ArrayList<>();
    Path output = write(sql, "parquet", sizing, stages);
    assertThat(duck.difference(sql, "FROM " + DuckDb.quote(output))).isEmpty();
    return stages;
  }

  /** A query's stages, and the summaries of all but the last. */
  record Run(List<Stage> stages, List<Stage> firstStep, Map<Integer, StageSummary> summaries) {
    List<Stage> labelled(String word) {
      return stages.stream().filter(stage -> stage.label().contains(word)).toList();
    }

    long rowsOf(Stage stage) {
      return summaries.get(stage.id()).rows();
    }
  }

  /** Runs a query and checks its answer, with every scan shared or with none. */
  static Run runRecorded(String sql, Sizing sizing, int workers, boolean shared) {
    Stager plain = new AdaptiveStager(sizing);
    return runRecorded(sql, sizing, workers, shared ? new SharingStager(plain) : plain);
  }

  static Run runRecorded(String sql, Sizing sizing, int workers, Stager real) {
    var run = new Run(new ArrayList<>(), new ArrayList<>(), new HashMap<>());
    Stager recording =
        new Stager() {
          @Override
          public Remainder start(Query query) {
            return real.start(query);
          }

          @Override
          public Step advance(
              Query query, Remainder rest, Map<Integer, StageSummary> complete, PoolShape pool) {
            run.summaries.putAll(complete);
            Step step = real.advance(query, rest, complete, pool);
            if (rest.nextStage() == 0) {
              run.firstStep.addAll(step.stages());
            }
            return step;
          }
        };
    Path output = dir.resolve("output" + outputs++ + ".parquet");
    Reference.Options options =
        Reference.Options.defaults()
            .withPool(workers, 2, 256 << 20)
            .withSizing(sizing)
            .withOnStage(run.stages::add);
    Reference.run(
        sql, TABLES, output.toString(), ObjectStores.fromEnvironment(), options, recording);
    assertThat(duck.difference(sql, "FROM " + DuckDb.quote(output))).isEmpty();
    return run;
  }

  static Path write(String sql, String format, Sizing sizing, List<Stage> stages) {
    return write(sql, format, sizing, 8, stages);
  }

  static Path write(String sql, String format, Sizing sizing, int workers, List<Stage> stages) {
    Path output = dir.resolve("output" + outputs++ + "." + format);
    Reference.Options options =
        Reference.Options.defaults()
            .withPool(workers, 2, 256 << 20)
            .withSizing(sizing)
            .withOnStage(stages::add);
    Reference.run(sql, TABLES, output.toString(), ObjectStores.fromEnvironment(), options);
    return output;
  }
}
