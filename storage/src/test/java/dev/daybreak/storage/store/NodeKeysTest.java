package dev.daybreak.storage.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.daybreak.storage.store.StoreException.Kind;
import dev.daybreak.testkit.EmbeddedS3;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.awscore.exception.AwsServiceException;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;

/** Requests to an embedded store, with credentials from a service that fails. */
class NodeKeysTest {
  private static final String URL = "s3://bucket/key";
  private static final RuntimeException NONE_FOUND =
      SdkClientException.create("Unable to load credentials from any of the providers");
  private static final RuntimeException STS_FAILED =
      AwsServiceException.builder().statusCode(400).message("IDPCommunicationError").build();

  private final S3Calls calls = new S3Calls(new Throttles(Duration.ofSeconds(20)));
  private final AtomicInteger asked = new AtomicInteger();
  private volatile RuntimeException failure;
  private EmbeddedS3 s3;

  @BeforeEach
  void start(@TempDir Path folder) {
    s3 = EmbeddedS3.start(folder);
    var _ = s3.createBucket("bucket");
  }

  @AfterEach
  void stop() {
    s3.close();
  }

  @Test
  void aDeclaredServiceIsWaitedForFromTheStart() {
    try (S3Client client = client(true)) {
      failure = NONE_FOUND;
      assertFailsAs(Kind.TRY_AGAIN, client);
      failure = null;
      assertThat(list(client)).isZero();
    }
  }

  @Test
  void aServiceThatHasWorkedIsWaitedForAndNotAskedByEachAttempt() {
    try (S3Client client = client(false)) {
      assertThat(list(client)).isZero();
      failure = STS_FAILED;
      asked.set(0);
      long start = System.nanoTime();
      assertFailsAs(Kind.TRY_AGAIN, client);
      long seconds = Duration.ofNanos(System.nanoTime() - start).toSeconds();
      assertThat((long) asked.get()).isBetween(1L, 1 + seconds);
    }
  }

  @Test
  void aNodeWithNoSourceIsRefused() {
    try (S3Client client = client(false)) {
      failure = NONE_FOUND;
      assertFailsAs(Kind.REFUSED, client);
    }
  }

  private void assertFailsAs(Kind kind, S3Client client) {
    assertThatThrownBy(() -> list(client))
        .hasMessageContaining("credentials")
        .isInstanceOfSatisfying(StoreException.class, e -> assertThat(e.kind()).isEqualTo(kind));
  }

  /** It is sent as a write is, which must not be left in doubt. */
  private int list(S3Client client) {
    return calls.atMostOnce(
        URL, () -> client.listObjectsV2(call -> call.bucket("bucket")).contents().size());
  }

  private S3Client client(boolean declared) {
    return S3Client.builder()
        .httpClientBuilder(Apache5HttpClient.builder())
        .endpointOverride(s3.endpoint())
        .forcePathStyle(true)
        .region(Region.US_EAST_1)
        .credentialsProvider(new NodeKeys(this::issue, declared))
        .build();
  }

  private AwsCredentials issue() {
    asked.incrementAndGet();
    if (failure != null) {
      throw failure;
    }
    return AwsBasicCredentials.create(s3.accessKey(), s3.secretKey());
  }
}
