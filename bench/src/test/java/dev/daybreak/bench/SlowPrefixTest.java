package dev.daybreak.bench;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.api.Account;
import dev.daybreak.api.Submission;
import dev.daybreak.api.TableDefinition;
import dev.daybreak.bench.cluster.RealCluster;
import dev.daybreak.bench.faults.StoreProxy;
import dev.daybreak.testkit.DuckDb;
import dev.daybreak.testkit.EmbeddedS3;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** One table lies on a server that answers one read at a time, and slowly. */
@Timeout(value = 5, unit = TimeUnit.MINUTES)
class SlowPrefixTest {
  private static final int FILES = 120;

  @Test
  void aJobThatDoesNotReadItIsNotHeldUp(@TempDir Path folder) throws Exception {
    try (var s3 = EmbeddedS3.start(folder.resolve("store"));
        var proxy = new StoreProxy(s3.endpoint());
        var cluster = new RealCluster(folder.resolve("cluster"), proxy.before(s3.environment()))) {
      write(s3.fileOf(s3.createBucket("lake") + "/slow"), FILES);
      write(s3.fileOf("s3://lake/quick"), 2 * FILES);
      cluster.up("--coordinators", 1, "--workers", 1, "--slots", 1, "--memory", "512m");
      var server = new Semaphore(1, true);
      var ailing = new AtomicBoolean(true);
      var slowReads = new AtomicInteger();
      proxy.follow(
          request -> {
            // Footers are read from a file's end, and chunks from its fifth byte.
            if (request.target().startsWith("/lake/slow/")
                && request.header("Range").orElse("").startsWith("bytes=4-")) {
              server.acquire();
              Thread.sleep(ailing.get() ? 700 : 0);
              slowReads.incrementAndGet();
              server.release();
            }
            return request.pass();
          });

      String slow = submit(cluster, "slow");
      while (slowReads.get() < 3) {
        Thread.sleep(50);
      }
      String quick = submit(cluster, "quick");
      assertThat(cluster.run("wait", quick).orThrow()).isEqualTo("succeeded");
      assertThat(slowReads).hasValueLessThan(FILES / 2);

      ailing.set(false);
      assertThat(cluster.run("wait", slow).orThrow()).isEqualTo("succeeded");
      assertThat(s3.fileOf("s3://lake/slow.csv")).hasContent("n\n" + FILES * 50_000);
      assertThat(s3.fileOf("s3://lake/quick.csv")).hasContent("n\n" + 2 * FILES * 50_000);
      Account scan =
          requireNonNull(cluster.client().detail(slow).profile().stages().getFirst().account());
      assertThat(scan.storeCalls()).isGreaterThanOrEqualTo(FILES / 2);
      assertThat(List.of(scan.storeCallS(), scan.storeQueueS())).allMatch(seconds -> seconds > 0);
    }
  }

  private static String submit(RealCluster cluster, String table) {
    return cluster
        .client()
        .submit(
            Submission.of(
                "SELECT count(*) AS n FROM t WHERE h % 7 < 9",
                Map.of("t", TableDefinition.of("s3://lake/" + table)),
                "s3://lake/" + table + ".csv"))
        .id();
  }

  private static void write(Path table, int files) throws Exception {
    Path first = Files.createDirectories(table).resolve("0.parquet");
    try (DuckDb db = DuckDb.open()) {
      db.execute(
          "COPY (SELECT (hash(i) >> 40)::INTEGER AS h FROM range(50000) r(i)) TO %s"
              .formatted(DuckDb.quote(first)));
    }
    for (int file = 1; file < files; file++) {
      Files.copy(first, table.resolve(file + ".parquet"));
    }
  }
}
