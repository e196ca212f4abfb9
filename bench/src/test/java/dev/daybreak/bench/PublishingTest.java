package dev.daybreak.bench;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.daybreak.api.JobState;
import dev.daybreak.api.JobStatus;
import dev.daybreak.api.NodeStatus.Role;
import dev.daybreak.bench.cluster.RealCluster;
import dev.daybreak.bench.faults.StoreProxy;
import dev.daybreak.bench.faults.StoreRequest;
import dev.daybreak.storage.store.Condition;
import dev.daybreak.storage.store.ObjectInfo;
import dev.daybreak.storage.store.ObjectStores;
import dev.daybreak.storage.store.S3Settings;
import dev.daybreak.testkit.EmbeddedS3;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Real nodes publish through a proxy that loses replies, while readers take the outputs. */
@Timeout(value = 5, unit = TimeUnit.MINUTES)
class PublishingTest {
  private static final byte[] NO_REPLY = {};
  private static final String KEY_HEADER = "x-amz-server-side-encryption-aws-kms-key-id";

  @TempDir static Path folder;
  private static EmbeddedS3 s3;
  private static ObjectStores reader;
  private static StoreProxy proxy;
  private static RealCluster cluster;

  private final AtomicInteger publications = new AtomicInteger();

  @BeforeAll
  static void start() throws Exception {
    s3 = EmbeddedS3.start(folder.resolve("store"));
    s3.createBucket("out");
    reader = ObjectStores.of(new S3Settings(s3.endpoint(), s3.accessKey(), s3.secretKey()));
    proxy = new StoreProxy(s3.endpoint());
    cluster = new RealCluster(folder.resolve("cluster"), proxy.before(s3.environment()));
    cluster.up("--workers", 1, "--slots", 2, "--memory", "512m", "--state", "s3://out/state");
  }

  @AfterAll
  static void stop() throws Exception {
    cluster.close();
    proxy.close();
    reader.close();
    s3.close();
  }

  private static JobStatus run(RealCluster on, String url, String... options) throws Exception {
    Path sql = Files.writeString(folder.resolve("one.sql"), "SELECT 1 AS one");
    Object[] words =
        Stream.concat(Stream.of("submit", sql, "--output", url), Stream.of(options)).toArray();
    String job = on.run(words).orThrow();
    on.run("wait", job);
    return on.client().status(job);
  }

  /** Puts the first call to complete an upload to the rule, and passes on all else. */
  private void atFirstCompletion(String url, StoreProxy.Rule rule) {
    var first = new AtomicBoolean(true);
    proxy.follow(
        request -> {
          if (!request.completesUpload()) {
            return request.pass();
          }
          return first.getAndSet(false) ? rule.answer(request) : passAndTake(request, url);
        });
  }

  private byte[] passAndTake(StoreRequest request, String url) throws IOException {
    byte[] reply = request.pass();
    if (reader.head(url).map(ObjectInfo::owner).isPresent()) {
      publications.incrementAndGet();
      reader.delete(url);
    }
    return reply;
  }

  @ParameterizedTest
  @CsvSource({"false,false", "true,false", "false,true"})
  void anOutputThatIsTakenBeforeTheLeaderLooksIsNeitherRepeatedNorDenied(
      boolean replaced, boolean leaderDies) throws Exception {
    String url = "s3://out/taken-%s-%s.csv".formatted(replaced, leaderDies);
    var leader = cluster.leader();
    atFirstCompletion(
        url,
        request -> {
          passAndTake(request, url);
          if (replaced) {
            reader.put(url, new byte[3], Condition.ALWAYS);
          }
          if (leaderDies) {
            cluster.kill(leader);
          }
          return NO_REPLY;
        });
    JobStatus status = run(cluster, url);
    assertThat(status.errorCode()).isEqualTo("OUTCOME_UNKNOWN");
    assertThat(status.reason()).contains("may have been published");
    assertThat(publications).hasValue(1);
    assertThat(reader.head(url).isPresent()).isEqualTo(replaced);
    cluster.up();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLeaderThatDiesAsItPublishesLeavesNoDoubt(boolean callArrives) throws Exception {
    String url = "s3://out/dies-%s.csv".formatted(callArrives);
    var leader = cluster.leader();
    atFirstCompletion(
        url,
        request -> {
          cluster.kill(leader);
          return callArrives ? request.pass() : NO_REPLY;
        });
    assertThat(run(cluster, url).state()).isEqualTo(JobState.SUCCEEDED);
    assertThat(publications.get() + (reader.head(url).isPresent() ? 1 : 0)).isOne();
    cluster.up();
  }

  @Test
  void aLocalOutputThatIsTakenAtOnceIsPublishedOnceThoughItsLeaderIsKilled() throws Exception {
    proxy.heal();
    Path output = folder.resolve("local/out.csv");
    var leader = cluster.leader();
    // The leader is held up before the witness has the success, and every disk then loses it.
    proxy.follow(
        request -> {
          if (Files.deleteIfExists(output) && publications.incrementAndGet() == 1) {
            for (var node : cluster.nodes(Role.COORDINATOR)) {
              cluster.lose(node);
            }
            cluster.up();
            return NO_REPLY;
          }
          return request.pass();
        });
    assertThat(run(cluster, output.toString()).state()).isEqualTo(JobState.SUCCEEDED);
    assertThat(publications).hasValue(1);
    assertThat(output).doesNotExist();
    assertThat(leader.process()).isEmpty();
  }

  @Test
  void overwritingKeepsTheObjectsKey() throws Exception {
    String url = "s3://out/secret.csv";
    reader.put(url, new byte[3], Condition.ALWAYS);
    var asked = new CompletableFuture<StoreRequest>();
    proxy.follow(
        request -> {
          if (request.opensUpload()) {
            asked.complete(request);
            return request.error(403, "AccessDenied");
          }
          String encrypted =
              "\r\nx-amz-server-side-encryption: aws:kms\r\n" + KEY_HEADER + ": alias/pay\r\n";
          return new String(request.pass(), ISO_8859_1)
              .replaceFirst("\r\n", encrypted)
              .getBytes(ISO_8859_1);
        });
    // A job that may not use the key fails, and does not write in the clear.
    assertThat(run(cluster, url, "--overwrite").errorCode()).isEqualTo("ACCESS_DENIED");
    assertThat(asked.get().header("x-amz-server-side-encryption")).hasValue("aws:kms");
    assertThat(asked.get().header(KEY_HEADER)).hasValue("alias/pay");
  }

  @ParameterizedTest
  @ValueSource(strings = {"If-None-Match", "If-Match"})
  void aStoreThatIgnoresAConditionOnUploadsIsRefusedAtStart(String header, @TempDir Path dir)
      throws Exception {
    try (var careless = ignoring(header);
        var other = new RealCluster(dir, careless.before(s3.environment()))) {
      assertThatThrownBy(
              () ->
                  other.up(
                      "--workers",
                      1,
                      "--coordinators",
                      1,
                      "--memory",
                      "512m",
                      "--state",
                      "s3://out/" + header))
          .hasMessageContaining("ignores " + header + " on multipart uploads");
    }
    assertThat(reader.list("s3://out/" + header, 10)).isEmpty();
  }

  @Test
  void withLocalStateSuchAStoreIsRefusedBeforeTheFirstUpload(@TempDir Path dir) throws Exception {
    try (var careless = ignoring("If-None-Match");
        var other = new RealCluster(dir, careless.before(s3.environment()))) {
      other.up("--workers", 1, "--coordinators", 1, "--memory", "512m");
      assertThat(run(other, s3.createBucket("careless") + "/out.csv").reason())
          .contains("ignores If-None-Match");
    }
    assertThat(reader.list("s3://careless", 10))
        .allMatch(object -> object.size() == 0 && object.url().contains("/.daybreak-mark-"));
  }

  /** The header is signed, so it cannot be taken out. Its refusal is made a success instead. */
  private static StoreProxy ignoring(String header) throws IOException {
    var careless = new StoreProxy(s3.endpoint());
    careless.follow(
        request ->
            request.completesUpload() && request.header(header).isPresent()
                ? request.reply(
                    200,
                    "<CompleteMultipartUploadResult><ETag>1</ETag></CompleteMultipartUploadResult>")
                : request.pass());
    return careless;
  }
}
