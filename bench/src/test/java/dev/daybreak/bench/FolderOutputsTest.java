package dev.daybreak.bench;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import dev.daybreak.api.JobState;
import dev.daybreak.api.JobStatus;
import dev.daybreak.api.Submission;
import dev.daybreak.bench.cluster.RealCluster;
import dev.daybreak.coordinator.log.Stored;
import dev.daybreak.planner.stage.Sizing;
import dev.daybreak.reference.Reference;
import dev.daybreak.reference.ReferenceScript;
import dev.daybreak.sql.Environment;
import dev.daybreak.sql.syntax.Language;
import dev.daybreak.storage.store.Condition;
import java.io.ByteArrayInputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.commons.compress.compressors.CompressorStreamFactory;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.io.compress.CompressionCodecFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Writes of folders of many files. */
class FolderOutputsTest {
  private static final String APPEND = "OPTIONS ('daybreak.append' 'x')";

  private static List<String> pathsIn(ScriptRig rig, String folder) {
    return rig.stores.list(folder + "/", 9999).stream()
        .filter(file -> !file.url().endsWith("/"))
        .map(
            file ->
                file.url().substring(folder.length() + 1).replaceFirst("-reference-[-0-9a-f]+", ""))
        .toList();
  }

  @ParameterizedTest
  @EnumSource(names = {"WAREHOUSE", "BUCKET"})
  void partitionsAreAddedAndReplacedAsInSpark(ScriptRig.Kind kind, @TempDir Path scratch)
      throws Exception {
    try (var rig = new ScriptRig(kind, scratch)) {
      String out = rig.folder + "/out";
      String write =
          "INSERT OVERWRITE DIRECTORY '"
              + out
              + "' USING parquet %s PARTITIONED BY (p) SELECT * FROM VALUES %s v(P, n);";
      String read = "SELECT p, n FROM parquet.`" + out + "`";
      rig.stores.put(out + "/.part-0.crc", new byte[1], Condition.ALWAYS);
      rig.run(write.formatted("", "('a/b=c', 1), ('x y', 2), ('', 3), (NULL, 4)"));
      assertThat(pathsIn(rig, out))
          .containsExactly(
              "_SUCCESS",
              "p=__HIVE_DEFAULT_PARTITION__/part-00000.c000.zstd.parquet",
              "p=a%2Fb%3Dc/part-00000.c000.zstd.parquet",
              "p=x y/part-00000.c000.zstd.parquet");
      assertThat(rig.run(write.formatted(APPEND, "('x y', 5)") + read))
          .containsExactly("a/b=c,1", "x y,2", "x y,5", ",3", ",4");
      String dynamic = "SET spark.sql.sources.partitionOverwriteMode = dynamic;";
      assertThat(rig.run(dynamic + write.formatted("", "('x y', 6), (NULL, 7)") + read))
          .containsExactly("a/b=c,1", "x y,6", ",7");
      rig.refuses(
          write.formatted("OPTIONS ('daybreak.ifExists' 'error')", "('z', 8)"),
          "already has files");
      rig.refuses(
          write.formatted("", "('z', 8)").replace("SELECT *", "SELECT p, n / (n - 8) AS n"),
          "zero");
      assertThat(pathsIn(rig, out)).hasSize(4);

      rig.run("INSERT OVERWRITE DIRECTORY '" + out + "' USING parquet " + read + " WHERE n > 9");
      assertThat(pathsIn(rig, out)).containsExactly("_SUCCESS", "part-00000.c000.zstd.parquet");
      assertThat(rig.run(read)).isEmpty();
    }
  }

  @Test
  void aLargeFileInABucketIsNotCopied(@TempDir Path scratch) throws Exception {
    try (var rig = new ScriptRig(ScriptRig.Kind.BUCKET, scratch)) {
      String out = rig.folder + "/out";
      String write =
          "INSERT OVERWRITE DIRECTORY '%s' USING csv PARTITIONED BY (p) SELECT sha1(string(id)), int(id < 9) p FROM range(40000)"
              .formatted(out);
      rig.run(write);
      assertThat(rig.run("SELECT p, count(DISTINCT _c0) FROM csv.`%s` GROUP BY p".formatted(out)))
          .containsExactly("0,39991", "1,9");
      // A copy would have the ETag of a plain object.
      assertThat(rig.stores.list(out + "/", 9))
          .map(file -> file.etag().contains("-1"))
          .containsExactly(false, true, false);
    }
  }

  @Test
  void eachCodecHoldsTheLinesInOrder(@TempDir Path scratch) throws Exception {
    try (var rig = new ScriptRig(ScriptRig.Kind.WAREHOUSE, scratch)) {
      for (String codec : List.of("gzip", "bzip2", "zstd")) {
        String out = rig.folder + "/" + codec;
        String write =
            "INSERT OVERWRITE DIRECTORY '%s' USING csv OPTIONS (compression '%s', header %s, emptyValue 'E', lineSep '\r\n') SELECT id, '' AS s FROM range(%d) ORDER BY id DESC";
        for (int rows : List.of(70_000, 0)) {
          rig.run(write.formatted(out, codec, rows > 0, rows));
          byte[] file =
              Files.readAllBytes(Path.of(out, Iterables.getOnlyElement(pathsIn(rig, out))));
          var text =
              new CompressorStreamFactory(true)
                  .createCompressorInputStream(new ByteArrayInputStream(file));
          assertThat(new String(text.readAllBytes(), UTF_8))
              .isEqualTo(
                  IntStream.range(0, rows)
                      .mapToObj(i -> rows - 1 - i + ",E\r\n")
                      .collect(Collectors.joining("", rows > 0 ? "id,s\r\n" : "", "")));
        }
      }
    }
  }

  /** The expected bytes are those of Spark 4.1.4. */
  @Test
  void anLfInAFieldOfCsvIsWrittenAsTheLineSeparator(@TempDir Path scratch) throws Exception {
    try (var rig = new ScriptRig(ScriptRig.Kind.WAREHOUSE, scratch)) {
      var expected =
          Map.of(
              "csv", "\"a\r\nb\"\r\n\"b\r\r\nc\"\r\n\"c\rd\"\r\n",
              "text", "a\nb\r\nb\r\nc\r\nc\rd\r\n");
      for (String format : expected.keySet()) {
        String out = rig.folder + "/" + format;
        rig.run(
            "INSERT OVERWRITE DIRECTORY '%s' USING %s OPTIONS (lineSep '\r\n') SELECT * FROM VALUES ('a\nb'), ('b\r\nc'), ('c\rd') t(x) ORDER BY x"
                .formatted(out, format));
        assertThat(Files.readString(Path.of(out, Iterables.getOnlyElement(pathsIn(rig, out)))))
            .isEqualTo(expected.get(format));
      }
    }
  }

  @Test
  void theFilesDoNotDependOnThePool(@TempDir Path scratch) throws Exception {
    try (var rig = new ScriptRig(ScriptRig.Kind.WAREHOUSE, scratch)) {
      List<List<String>> digests = new ArrayList<>();
      for (long laneRows : List.of(1L << 12, 1L << 22)) {
        String out = rig.folder + "/" + laneRows;
        ReferenceScript.run(
            "INSERT OVERWRITE DIRECTORY '%s' USING parquet OPTIONS (maxRecordsPerFile 500001) PARTITIONED BY (p) SELECT id * 7 %% 1000003 AS n, id %% 3 DIV 2 AS p FROM range(1300000)"
                .formatted(out),
            Map.of(),
            null,
            rig.stores,
            Reference.Options.defaults()
                .withPool(3, 2, 256L << 20)
                .withSizing(new Sizing(laneRows))
                .withEnvironment(
                    new Environment(Instant.now(), ZoneOffset.UTC, Map.of(), Language.SPARK)));
        assertThat(pathsIn(rig, out))
            .map(path -> path.replace(".zstd.parquet", ""))
            .containsExactly(
                "_SUCCESS",
                "p=0/part-00000.c000",
                "p=0/part-00000.c001",
                "p=1/part-00000.c000",
                "p=1/part-00001.c000");
        assertThat(rig.run("SELECT p, count(*) FROM parquet.`" + out + "` GROUP BY p"))
            .containsExactly("0,866667", "1,433333");
        digests.add(
            rig.stores.list(out, 9).stream()
                .skip(1)
                .map(file -> Stored.digest(rig.stores.get(file.url()).orElseThrow().bytes()))
                .toList());
      }
      assertThat(digests.getFirst()).isEqualTo(digests.getLast());
    }
  }

  @Test
  void anExternalTableIsCreatedAndFilled(@TempDir Path scratch) throws Exception {
    try (var rig = new ScriptRig(ScriptRig.Kind.WAREHOUSE, scratch)) {
      String out = scratch.toRealPath() + "/x";
      String create =
          "CREATE TABLE %s USING csv OPTIONS (header true) PARTITIONED BY (m, d) LOCATION '"
              + out
              + "' AS SELECT 1 AS m, DATE '2026-01-31' AS d, 'a' AS s;";
      String read = "; SELECT * FROM lake.x";
      assertThat(
              rig.run(create.formatted("lake.x") + create.formatted("IF NOT EXISTS lake.x") + read))
          .containsExactly("a,1,2026-01-31");
      rig.refuses(create.formatted("lake.y"), "already has files");
      rig.refuses("SELECT * FROM lake.y", "lake.y");
      assertThat(
              rig.run(
                  "INSERT INTO lake.x VALUES ('b', 2, DATE '2026-02-01'), ('c', 2, NULL)" + read))
          .hasSize(3);
      assertThat(
              rig.run(
                  "INSERT OVERWRITE lake.x PARTITION (m = '02', d) SELECT 9, DATE '2026-02-02'"
                      + read))
          .containsExactly("9,2,2026-02-02", "a,1,2026-01-31");
      assertThat(
              rig.run(
                  "INSERT OVERWRITE lake.x PARTITION (m = 1, d = '2026-01-31') SELECT 'z' WHERE false"
                      + read))
          .containsExactly("9,2,2026-02-02");
      rig.refuses("DELETE FROM lake.x", "any change but one INSERT");

      Files.move(Path.of(out, "m=2"), Path.of(out, "m=02"));
      rig.refuses("INSERT OVERWRITE lake.x PARTITION (m = 2, d) SELECT 8, NULL", "also spelt");
      assertThat(rig.run("INSERT OVERWRITE lake.x SELECT s || '!', m, d FROM lake.x" + read))
          .containsExactly("9!,2,2026-02-02");
    }
  }

  @Test
  void stringsThatSpellOneNumberAreTwoPartitions(@TempDir Path scratch) throws Exception {
    try (var rig = new ScriptRig(ScriptRig.Kind.WAREHOUSE, scratch)) {
      rig.run(
          """
          CREATE TABLE lake.x (n INT, k STRING) USING csv PARTITIONED BY (k) LOCATION '%s/out';
          INSERT INTO lake.x VALUES (1, '1'), (2, '01');
          INSERT OVERWRITE lake.x PARTITION (k = '1') VALUES (9)"""
              .formatted(rig.folder));
      assertThat(rig.run("TABLE lake.x")).containsExactly("2,01", "9,1");
      rig.refuses(
          "ALTER TABLE lake.x ADD PARTITION (k = '1') LOCATION '%s/out/k=01'".formatted(rig.folder),
          "LOCATION");
    }
  }

  @Test
  void anOverwriteLosesNoFileThatItHasNotRead(@TempDir Path scratch) throws Exception {
    try (var rig = new ScriptRig(ScriptRig.Kind.WAREHOUSE, scratch)) {
      String out = rig.folder + "/out";
      String write =
          "INSERT OVERWRITE DIRECTORY '"
              + out
              + "' USING parquet %s PARTITIONED BY (p) SELECT 0 AS p, %s";
      rig.run(write.formatted("", "1 AS n"));
      Interrupted.run(
          rig,
          write.formatted("", "n * 10 AS n FROM parquet.`" + out + "`"),
          "put .*staged",
          Interrupted.after(rig, write.formatted(APPEND, "2 AS n")));
      assertThat(rig.run("SELECT n FROM parquet.`" + out + "`")).containsExactly("10", "20");
    }
  }

  @Test
  void noTableOrLinkedFolderIsEmptied(@TempDir Path scratch) throws Exception {
    try (var rig = new ScriptRig(ScriptRig.Kind.WAREHOUSE, scratch)) {
      String write =
          "INSERT OVERWRITE DIRECTORY '%s' USING json PARTITIONED BY (p) SELECT 0 AS p, 1 AS n";
      rig.run("CREATE TABLE lake.t AS SELECT 1 AS n");
      rig.run("CREATE SCHEMA empty; CREATE SCHEMA views; CREATE VIEW views.v AS SELECT 1 AS n");
      rig.stores.put(
          rig.folder + "/delta/_delta_log/00000000000000000000.json",
          new byte[1],
          Condition.ALWAYS);
      for (String place :
          List.of(
              "lake",
              "lake/t",
              "lake/t/data",
              "lake/t/metadata",
              "delta",
              "delta/p=1",
              "empty",
              "views/v",
              "views/v/metadata")) {
        rig.refuses(write.formatted(rig.folder + "/" + place), "a table's log");
      }
      Path out = Files.createDirectory(scratch.resolve("out"));
      Files.createSymbolicLink(out.resolve("old"), Path.of(rig.folder, "lake/t/data"));
      rig.refuses(write.formatted(out), "a link leads");
      assertThat(rig.run("SELECT * FROM lake.t")).containsExactly("1");

      rig.refuses(
          write
              .formatted(scratch + "/new")
              .replace("1 AS n", "raise_error('no') || id AS n FROM range(2)"),
          "no");
      assertThat(scratch.resolve("new")).doesNotExist();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"deflate", "snappy", "lz4"})
  void hadoopReadsTextInItsOwnCodecs(String name, @TempDir Path scratch) throws Exception {
    try (var rig = new ScriptRig(ScriptRig.Kind.WAREHOUSE, scratch)) {
      for (int rows : List.of(0, 100_000)) {
        Path out = scratch.resolve("out");
        rig.run(
            "INSERT OVERWRITE DIRECTORY '%s' USING csv OPTIONS (compression '%s') SELECT id FROM range(%d)"
                .formatted(out, name, rows));
        try (var text =
            new CompressionCodecFactory(new Configuration(false))
                .getCodecByName(name)
                .createInputStream(Files.newInputStream(out.resolve("part-00000.csv." + name)))) {
          assertThat(
                  new String(text.readAllBytes(), UTF_8)
                      .lines()
                      .mapToInt(Integer::parseInt)
                      .toArray())
              .isEqualTo(IntStream.range(0, rows).toArray());
        }
        assertThat(rig.run("SELECT count(*) FROM text.`%s`".formatted(out)))
            .containsExactly("" + rows);
      }
    }
  }

  @Test
  @Timeout(value = 3, unit = TimeUnit.MINUTES)
  void aPoolWritesThemOnlyForTheTeamsThatMay(@TempDir Path scratch) throws Exception {
    try (var cluster = new RealCluster(scratch.resolve("cluster"), Map.of())) {
      cluster.up(
          "--coordinators",
          1,
          "--workers",
          1,
          "--memory",
          "512m",
          "--warehouse",
          scratch.resolve("tables"));
      Function<String, JobStatus> submit =
          sql ->
              cluster
                  .client()
                  .submit(Submission.of(sql, Map.of(), Submission.NO_OUTPUT).inDialect("spark"));
      Function<JobStatus, JobStatus> end = job -> Waiting.forEnd(cluster.client(), job);
      Path out = scratch.resolve("out");
      String create =
          "CREATE TABLE t USING parquet PARTITIONED BY (p) LOCATION '"
              + out
              + "' AS SELECT 0 AS n, 0 AS p";
      assertThat(end.apply(submit.apply(create)).reason()).contains("Iceberg", "--folder-outputs");
      assertThat(out).doesNotExist();

      var _ = cluster.run("team", "set", "default", "--folder-outputs").orThrow();
      assertThat(end.apply(submit.apply(create)).reason()).isNull();
      List<JobStatus> jobs =
          IntStream.range(0, 6)
              .mapToObj(
                  i ->
                      submit.apply(
                          i % 2 == 0
                              ? "INSERT INTO t VALUES (1, 1)"
                              : "INSERT OVERWRITE t SELECT n + 1 - p, p FROM t"))
              .toList();
      assertThat(jobs).map(end).allMatch(job -> job.state() == JobState.SUCCEEDED);
      assertThat(cluster.run("sql", "SELECT p, sum(n) FROM t GROUP BY p").orThrow().lines().skip(1))
          .containsExactly("0,3", "1,3");
      Waiting.until(() -> out.toFile().list().length == 3);
      assertThat(out.toFile().list()).containsExactlyInAnyOrder("_SUCCESS", "p=0", "p=1");

      Path dirty = Files.writeString(scratch.resolve("dirty.csv"), "1\nx\n2\ny\n");
      String load =
          "CREATE TEMP VIEW v (n INT) USING csv OPTIONS (path '%s', mode '%s'); INSERT INTO t SELECT n, 5 FROM v UNION ALL SELECT -n, 5 FROM v";
      for (String mode : List.of("PERMISSIVE", "DROPMALFORMED")) {
        assertThat(end.apply(submit.apply(load.formatted(dirty, mode))).recordsSetAside())
            .isEqualTo(2);
      }

      var _ = cluster.run("team", "set", "default", "--no-folder-outputs").orThrow();
      assertThat(
              end.apply(submit.apply("INSERT OVERWRITE DIRECTORY '" + out + "' USING csv SELECT 1"))
                  .reason())
          .contains("it has other files");
    }
  }
}
