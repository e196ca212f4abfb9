package dev.daybreak.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.daybreak.api.Explanation;
import dev.daybreak.api.JobState;
import dev.daybreak.api.NodeStatus.Role;
import dev.daybreak.api.PoolEvent;
import dev.daybreak.api.Submission;
import dev.daybreak.api.TableDefinition;
import dev.daybreak.api.client.Client;
import dev.daybreak.api.client.RefusedException;
import dev.daybreak.bench.cluster.RealCluster;
import dev.daybreak.bench.faults.StoreProxy;
import dev.daybreak.bench.faults.StoreRequest;
import dev.daybreak.cli.io.ClusterFile;
import dev.daybreak.cli.io.ClusterFile.Node;
import dev.daybreak.plan.JobException;
import dev.daybreak.testkit.EmbeddedS3;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Real nodes work through a proxy that is slow, or as strict as S3 can be. */
@Timeout(value = 5, unit = TimeUnit.MINUTES)
class StoreTroubleTest {
  private static final Duration PATIENCE = Duration.ofMinutes(4);

  @TempDir static Path folder;
  private static EmbeddedS3 s3;
  private static StoreProxy proxy;
  private static RealCluster cluster;

  @BeforeAll
  static void start() throws Exception {
    s3 = EmbeddedS3.start(folder.resolve("store"));
    for (String bucket : List.of("home", "abroad")) {
      Path table = Files.createDirectories(s3.fileOf(s3.createBucket(bucket) + "/t"));
      Files.writeString(table.resolve("a\u0001 b+c%20.csv"), "n\n1\n2\n");
    }
    proxy = new StoreProxy(s3.endpoint());
    cluster = new RealCluster(folder.resolve("cluster"), proxy.before(s3.environment()));
    cluster.up("--workers", 1, "--slots", 2, "--memory", "512m", "--state", "s3://home/state");
  }

  @AfterEach
  void heal() throws Exception {
    proxy.heal();
    cluster.up();
  }

  @AfterAll
  static void stop() throws Exception {
    cluster.close();
    proxy.close();
    s3.close();
  }

  private static Submission total(String bucket, String name) {
    return Submission.of(
        "SELECT sum(n) AS total FROM t",
        Map.of("t", TableDefinition.of(bucket + "/t")),
        bucket + "/" + name + ".csv");
  }

  private static String submit(String name) {
    return cluster.client().submit(total("s3://home", name)).id();
  }

  private static void assertSucceeds(String job) throws Exception {
    assertThat(cluster.run("wait", job).orThrow()).isEqualTo("succeeded");
    assertThat(s3.fileOf(cluster.client().status(job).output())).hasContent("total\n3\n");
  }

  private static long elections() {
    return cluster.client().pool().events().stream()
        .filter(event -> event.kind() == PoolEvent.Kind.LEADER_ELECTED)
        .count();
  }

  private static void delay(Predicate<StoreRequest> slow, long millis) {
    proxy.follow(
        request -> {
          Thread.sleep(slow.test(request) ? millis : 0);
          return request.pass();
        });
  }

  @Test
  void aSlowStoreCostsNoLeaderAndKeepsNoneFromStarting() throws Exception {
    long before = elections();
    Node leader = cluster.leader();
    delay(_ -> true, 3000);
    String job = submit("slow");
    assertThat(elections()).isEqualTo(before);
    delay(_ -> true, 1500);
    cluster.kill(leader);
    assertSucceeds(job);
  }

  /** The slow job has more splits than the worker takes tasks. */
  @Test
  void aTableThatIsHardlyServedHoldsUpOnlyItsOwnJob() throws Exception {
    Path table = Files.createDirectories(s3.fileOf(s3.createBucket("slow") + "/t"));
    for (int file = 0; file < 16; file++) {
      Files.writeString(table.resolve(file + ".csv"), "n\n" + "1\n".repeat(1_000_000));
    }
    Submission job = total("s3://slow", "sum");
    // The pin remembers its samples, so only scans read the table from here on.
    var _ =
        cluster.client().explain(new Explanation.Request(job.sql(), job.tables(), Map.of(), null));
    var asked = new Semaphore(0);
    var served = new CountDownLatch(1);
    proxy.follow(
        request -> {
          if (request.method().equals("GET") && request.target().matches("/slow/t/.*\\.csv")) {
            asked.release();
            served.await();
          }
          return request.pass();
        });
    String slow = cluster.client().submit(job).id();
    asked.acquire(2);

    for (String other : List.of(submit("beside-1"), submit("beside-2"), submit("beside-3"))) {
      assertSucceeds(other);
    }
    assertThat(cluster.client().status(slow).state()).isEqualTo(JobState.RUNNING);

    served.countDown();
    assertThat(cluster.run("wait", slow).orThrow()).isEqualTo("succeeded");
    assertThat(s3.fileOf("s3://slow/sum.csv")).hasContent("total\n16000000\n");
  }

  @Test
  void anUploadThatTakesLongToCompleteIsMadeOnce() throws Exception {
    var opened = new AtomicInteger();
    delay(
        request -> {
          opened.addAndGet(request.opensUpload() ? 1 : 0);
          return request.completesUpload();
        },
        6000);
    assertSucceeds(submit("long"));
    assertThat(opened).hasValue(1);
  }

  /** As MinIO does, the proxy locks a key while a conditional write's body is awaited. */
  @Test
  void aLeaderThatFallsSilentAsItWritesToTheWitnessLocksNoKey() throws Exception {
    Node leader = cluster.leader();
    var silenced = new AtomicBoolean();
    Set<String> locked = ConcurrentHashMap.newKeySet();
    proxy.follow(
        request -> {
          if (request.target().contains("/witness/")
              && request.method().equals("PUT")
              && !silenced.getAndSet(true)) {
            if (request.body().length > 0) {
              locked.add(request.target());
            }
            cluster.kill(leader);
            return new byte[0];
          }
          Thread.sleep(locked.contains(request.target()) ? PATIENCE : Duration.ZERO);
          return request.pass();
        });
    assertSucceeds(submit("silent"));
    assertThat(silenced).isTrue();
    assertThat(locked).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"307, TemporaryRedirect", "400, TokenRefreshRequired"})
  void everyRequestOutlastsOnePassingRefusal(int status, String code) throws Exception {
    Set<String> refused = ConcurrentHashMap.newKeySet();
    proxy.follow(
        request ->
            refused.add(request.method() + request.target())
                ? request.error(status, code)
                : request.pass());
    assertSucceeds(submit(code));
  }

  /** The job that waits looks at its output only once the first has ended. */
  @ParameterizedTest
  @CsvSource({"InvalidToken", "ExpiredToken"})
  void aJobOutlastsATokenThatIsRefusedForAWhile(String code) throws Exception {
    Submission plain = total("s3://home", code);
    assertSucceeds(submit(code));
    var refusals = new AtomicInteger();
    String job;
    try (var _ = s3.holdParts()) {
      List<String> after = List.of(submit("before-" + code));
      var waiting =
          new Submission(
              plain.sql(),
              plain.tables(),
              Map.of(),
              plain.output(),
              true,
              null,
              null,
              null,
              null,
              after);
      job = cluster.client().submit(waiting).id();
      proxy.follow(
          request ->
              request.target().startsWith("/home/" + code) && refusals.incrementAndGet() <= 12
                  ? request.error(400, code, "x-amz-request-id: 1")
                  : request.pass());
    }
    assertSucceeds(job);
    assertThat(refusals).hasValueGreaterThan(12);
  }

  @ParameterizedTest
  @CsvSource({"403, InvalidAccessKeyId", "400, InvalidToken"})
  void aRequestIsToldToTryAgainWhileTheLeadersKeysAreRefused(int status, String code)
      throws Exception {
    Submission job = total("s3://abroad", code);
    var refusals = new AtomicInteger();
    proxy.follow(
        request ->
            request.target().startsWith("/abroad") && refusals.incrementAndGet() <= 12
                ? request.error(status, code, "x-amz-request-id: 1")
                : request.pass());
    var explain = new Explanation.Request(job.sql(), job.tables(), Map.of(), null);
    assertThat(cluster.client().explain(explain).plan()).isNotEmpty();
    refusals.set(0);
    assertSucceeds(cluster.client().submit(job).id());
  }

  @Test
  void butIsRefusedAtOnceIfTheStoreHasNeverAcceptedThem() throws Exception {
    var mistyped = new HashMap<>(s3.environment());
    mistyped.put("AWS_SECRET_ACCESS_KEY", "mistyped");
    try (var fresh = new RealCluster(folder.resolve("mistyped"), mistyped)) {
      fresh.up("--coordinators", 1, "--workers", 1, "--slots", 1, "--memory", "256m");
      Submission job = total("s3://abroad", "mistyped");
      var explain = new Explanation.Request(job.sql(), job.tables(), Map.of(), null);
      for (Runnable request :
          List.<Runnable>of(
              () -> fresh.client().explain(explain), () -> fresh.client().submit(job))) {
        assertThatThrownBy(request::run)
            .isInstanceOfSatisfying(
                RefusedException.class, e -> assertThat(e.code()).isEqualTo("ACCESS_DENIED"))
            .hasMessageContaining(JobException.BAD_KEYS);
      }
    }
  }

  @Test
  void aLockedBucketInAnotherRegionIsReadAndWrittenByHadoopsName() throws Exception {
    proxy.follow(
        request -> {
          if (!request.target().startsWith("/abroad")) {
            return request.pass();
          }
          if (!request.header("Authorization").orElseThrow().contains("/eu-west-1/")) {
            return request.error(301, "PermanentRedirect", "x-amz-bucket-region: eu-west-1");
          }
          boolean unchecked =
              request.method().equals("PUT") && request.header("Content-MD5").isEmpty();
          boolean unencoded =
              request.target().contains("prefix=")
                  && !request.target().contains("encoding-type=url");
          return unchecked || unencoded ? request.error(400, "InvalidRequest") : request.pass();
        });
    assertSucceeds(cluster.client().submit(total("s3a://abroad", "locked")).id());
  }

  @Test
  void theBucketCanBeNamedInTheHost() throws Exception {
    Path hosts = Files.writeString(folder.resolve("hosts"), "127.0.0.1 localhost home.localhost\n");
    var environment = new HashMap<>(s3.environment());
    environment.put("AWS_ENDPOINT_URL", "http://localhost:" + proxy.endpoint().getPort());
    environment.put("DAYBREAK_S3_ADDRESSING", "virtual");
    environment.put("DAYBREAK_OPTS", "-Djdk.net.hosts.file=" + hosts);
    Set<String> asked = ConcurrentHashMap.newKeySet();
    proxy.follow(
        request -> {
          if (!request.header("Host").orElseThrow().startsWith("home.localhost:")) {
            return request.pass();
          }
          asked.add(request.target());
          return request.error(403, "AccessDenied");
        });
    Path sql = Files.writeString(folder.resolve("one.sql"), "SELECT 1 AS one");
    new RealCluster(folder.resolve("none"), environment)
        .run("reference", sql, "--output", "s3://home/hosted.csv");
    assertThat(asked)
        .contains("/hosted.csv")
        .allMatch(target -> target.startsWith("/hosted.csv") || target.startsWith("/?list-type="));
  }

  @Test
  void aSubmissionThatOutlastsTheClientsPatienceIsWaitedFor() throws Exception {
    delay(request -> request.target().contains("prefix=t"), 4000);
    Client hasty = ClusterFile.connect(cluster.clusterFile(), Duration.ofSeconds(1));
    assertSucceeds(hasty.submit(total("s3://home", "patient")).id());
  }

  @Test
  void aLeaderWithJobsAndNoWorkerStays() throws Exception {
    cluster.kill(cluster.nodes(Role.WORKER).getFirst());
    long before = elections();
    String job = submit("queued");
    // A leader that reaches no worker looks for a better one after 10 s.
    assertThat(
            cluster.client().watch(List.of(job), Duration.ofSeconds(15)).getFirst().state().ended())
        .isFalse();
    assertThat(elections()).isEqualTo(before);
    cluster.up();
    assertSucceeds(job);
  }
}
