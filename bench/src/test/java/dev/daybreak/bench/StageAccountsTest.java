package dev.daybreak.bench;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.daybreak.api.Account;
import dev.daybreak.api.Api;
import dev.daybreak.api.Floor;
import dev.daybreak.api.StageProfile;
import dev.daybreak.bench.cluster.RealCluster;
import dev.daybreak.cli.night.NightReport;
import dev.daybreak.testkit.DuckDb;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What real workers charge to a job's stages agrees with the sizes of its files and runs. */
@Timeout(value = 3, unit = TimeUnit.MINUTES)
class StageAccountsTest {
  @TempDir Path folder;

  @Test
  void eachByteIsChargedToTheStageThatNeededIt() throws Exception {
    Path table = folder.resolve("t.parquet");
    try (DuckDb db = DuckDb.open()) {
      db.execute(
          "COPY (SELECT md5(i::VARCHAR) AS s FROM range(3000000) r(i)) TO %s (ROW_GROUP_SIZE 20000)"
              .formatted(DuckDb.quote(table)));
    }
    Files.writeString(folder.resolve("q.sql"), "SELECT count(DISTINCT s) AS n FROM t");
    Path night =
        Files.writeString(
            folder.resolve("night.json"),
            """
            {"tables": {"t": "t.parquet"}, "jobs": [{"name": "q", "team": "a", "sql": "q.sql", "submit_at_s": 0}]}""");
    Path dir = folder.resolve("pool");
    try (RealCluster first = new RealCluster(dir, Map.of())) {
      first.up("--workers", 2, "--slots", 1, "--memory", "256m", "--coordinators", 1);
    }
    Path pool = dir.resolve("pool.json");
    Files.writeString(
        pool, Files.readString(pool).replaceFirst("\\{", "{\"rates\": {\"link_mb_per_s\": 0.5},"));

    try (RealCluster cluster = new RealCluster(dir, Map.of())) {
      cluster.up();
      Path file = folder.resolve("report.json");
      String printed =
          cluster
              .run("night", night, "--data", folder, "--output", folder, "--report", file)
              .orThrow();
      NightReport report = Api.JSON.readValue(file, NightReport.class);
      String id = requireNonNull(report.jobs().getFirst().id());
      List<StageProfile> stages = cluster.client().detail(id).profile().stages();
      Account scan = requireNonNull(stages.getFirst().account());
      long runBytes = requireNonNull(stages.getFirst().bytes());
      long size = Files.size(table);
      List<Account> all = report.stages().stream().map(NightReport.Stage::account).toList();
      Account total = requireNonNull(report.account());

      assertThat(scan.storeReadBytes()).isBetween(size * 9 / 10, 2 * size);
      assertThat(scan.diskWrittenBytes()).isPositive();
      assertThat(all).hasSameSizeAs(stages);
      assertThat(all.get(1).storeReadBytes()).isZero();
      assertThat(all.get(1).diskReads()).isPositive();
      assertThat(sum(all, Account::peerBytes)).isBetween(runBytes / 4, 2 * runBytes);
      assertThat(all.get(1).peerRequests()).isPositive();
      assertThat(all.get(1).peerBlocks()).isPositive();
      assertThat(cluster.client().pool().account().leaderBytes()).isPositive();
      assertThat(total.admissionS()).isPositive();
      assertThat(sum(all, Account::storeWrittenBytes))
          .isGreaterThanOrEqualTo(Files.size(folder.resolve("q.parquet")));
      assertThat(total.storeReadBytes()).isGreaterThanOrEqualTo(sum(all, Account::storeReadBytes));
      assertThat(total.cpuS()).isGreaterThan(scan.cpuS());
      assertThat(scan.cpuS()).isPositive();

      Floor floor = requireNonNull(stages.getFirst().floor());
      assertThat(floor.setBy()).isEqualTo(Floor.Resource.LINK);
      assertThat(floor.timeS())
          .isCloseTo((scan.storeReadBytes() + scan.peerBytes()) / 1e6, within(0.001));
      assertThat(floor.diskS()).isNull();
      assertThat(List.of(printed, cluster.run("status", id).orThrow()))
          .allSatisfy(
              text ->
                  assertThat(text)
                      .contains("DISK READS", "(link)", "link declared, disk not declared"));
    }
  }

  private static long sum(List<Account> accounts, ToLongFunction<Account> figure) {
    return accounts.stream().mapToLong(figure).sum();
  }
}
