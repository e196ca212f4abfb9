package dev.daybreak.storage.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.google.common.collect.Iterables;
import dev.daybreak.storage.store.StoreException.Kind;
import dev.daybreak.testkit.EmbeddedS3;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** One contract, held by S3 and by local paths. */
class ObjectStoresTest {
  @TempDir static Path folder;
  static EmbeddedS3 s3;
  static ObjectStores store;

  @BeforeAll
  static void start() {
    s3 = EmbeddedS3.start(folder.resolve("s3"));
    store = ObjectStores.of(new S3Settings(s3.endpoint(), s3.accessKey(), s3.secretKey()));
  }

  @AfterAll
  static void stop() {
    store.close();
    s3.close();
  }

  static Stream<String> roots() {
    return Stream.of(
        s3.createBucket("bucket"),
        s3.createBucket("hadoop").replace("s3:", "s3a:"),
        folder.resolve("local").toString());
  }

  static Kind failureOf(Runnable call) {
    return catchThrowableOfType(StoreException.class, call::run).kind();
  }

  @Test
  void aMissingBucketIsToldFromAMissingKeyAndHoldsNoUpload() {
    assertThat(store.lacksBucket("s3://later/key")).isTrue();
    store.abortUpload("s3://later/key", "id");
    assertThat(store.lacksBucket(s3.createBucket("later") + "/key")).isFalse();
  }

  @ParameterizedTest
  @MethodSource("roots")
  void onlyTheFoldersDirectlyBelowAreNamed(String root) {
    for (String key : List.of("b/deep/x", "b/y", "é/x", "file")) {
      store.put(root + "/named/" + key, new byte[1], Condition.ALWAYS);
    }
    assertThat(store.folders(root + "/named")).containsExactly("b", "é");
    assertThat(store.folders(root + "/unnamed")).isEmpty();
  }

  @ParameterizedTest
  @MethodSource("roots")
  void conditionalPutsReplaceOnlyTheVersionNamed(String root) {
    String url = root + "/put/a b+c%20é";
    assertThat(failureOf(() -> store.put(url, new byte[1], new Condition.IfMatch("\"0\""))))
        .isEqualTo(Kind.CONDITION_FAILED);
    String first = store.put(url, "one".getBytes(UTF_8), Condition.IF_ABSENT);
    assertThat(failureOf(() -> store.put(url, new byte[1], Condition.IF_ABSENT)))
        .isEqualTo(Kind.CONDITION_FAILED);
    String second = store.put(url, "two".getBytes(UTF_8), new Condition.IfMatch(first));
    assertThat(failureOf(() -> store.put(url, new byte[1], new Condition.IfMatch(first))))
        .isEqualTo(Kind.CONDITION_FAILED);

    assertThat(store.get(url).orElseThrow().bytes()).asString(UTF_8).isEqualTo("two");
    assertThat(store.get(url).orElseThrow().etag()).isEqualTo(second);
    assertThat(store.list(root + "/put", 10)).extracting(ObjectInfo::url).containsExactly(url);
    store.delete(url);
    store.delete(url);
    assertThat(store.head(url)).isEmpty();
    assertThat(store.get(url)).isEmpty();
  }

  @ParameterizedTest
  @MethodSource("roots")
  void aTrialShowsWhetherADeleteSparesAnotherVersion(String root) {
    boolean honoured = new JudgedFiles(store, _ -> {}).deletesOnCondition(root + "/delete/trial");
    assertThat(store.list(root + "/delete", 10)).isEmpty();
    assertThat(honoured || !ObjectStores.isLocal(root)).isTrue();
    if (honoured) {
      String url = root + "/delete/version";
      String first = store.put(url, new byte[1], Condition.ALWAYS);
      String second = store.put(url, new byte[2], Condition.ALWAYS);
      store.delete(url, first);
      assertThat(store.head(url)).isPresent();
      store.delete(url, second);
      store.delete(url, second);
      assertThat(store.head(url)).isEmpty();
    }
  }

  @ParameterizedTest
  @MethodSource("roots")
  void aKeyIsClaimedOnce(String root) {
    String url = root + "/claim/1";
    store.claim(url, "first");
    assertThat(failureOf(() -> store.claim(url, "second"))).isEqualTo(Kind.CONDITION_FAILED);
    assertThat(store.head(url).orElseThrow().owner()).isEqualTo("first");
  }

  @ParameterizedTest
  @MethodSource("roots")
  void readsNoticeAReplacedOrDeletedObject(String root) {
    String url = root + "/read/object";
    store.put(url, "abcdef".getBytes(UTF_8), Condition.ALWAYS);
    String etag = store.list(root + "/read/", 10).getFirst().etag();
    byte[] into = "....".getBytes(UTF_8);
    store.read(url, etag, 2, into, 1, 2);
    assertThat(into).asString(UTF_8).isEqualTo(".cd.");

    store.put(url, "uvwxyz".getBytes(UTF_8), Condition.ALWAYS);
    assertThat(failureOf(() -> store.read(url, etag, 0, into, 0, 2))).isEqualTo(Kind.CHANGED);
    store.delete(url);
    assertThat(failureOf(() -> store.read(url, etag, 0, into, 0, 2))).isEqualTo(Kind.CHANGED);
  }

  @ParameterizedTest
  @MethodSource("roots")
  void listingsStayBelowTheFolder(String root) {
    for (String key : List.of("t/b/2", "t/a", "t2/c", "t.csv")) {
      store.put(root + "/list/" + key, new byte[0], Condition.ALWAYS);
    }
    assertThat(store.list(root + "/list/t", 10))
        .extracting(ObjectInfo::url)
        .containsExactly(root + "/list/t/a", root + "/list/t/b/2");
    assertThat(store.list(root + "/list", 3)).hasSize(3);
    assertThat(store.list(root + "/list/absent", 10)).isEmpty();
    assertThat(store.head(root + "/list/t")).isEmpty();
  }

  @ParameterizedTest
  @MethodSource("roots")
  void anUploadAppearsWholeWithItsOwner(String root) {
    String url = root + "/upload/out";
    int split = ObjectStore.MIN_PART_BYTES;
    byte[] content = new byte[split + 100];
    new Random(1).nextBytes(content);
    String id = store.createUpload(url, "job-1");
    assertThat(store.hasParts(url, id)).isFalse();
    String last = store.uploadPart(url, id, 2, List.of(ByteBuffer.wrap(content, split, 100)));
    String first =
        store.uploadPart(
            url,
            id,
            1,
            List.of(ByteBuffer.wrap(content, 0, 7), ByteBuffer.wrap(content, 7, split - 7)));
    assertThat(store.head(url)).isEmpty();
    assertThat(store.listUploads(url)).containsExactly(id);
    assertThat(store.hasParts(url, id)).isTrue();

    store.completeUpload(url, id, List.of(first, last), Condition.IF_ABSENT);
    store.abortUpload(url, id);
    assertThat(store.hasParts(url, id)).isFalse();

    assertThat(store.head(url).orElseThrow().owner()).isEqualTo("job-1");
    assertThat(Arrays.equals(store.get(url).orElseThrow().bytes(), content)).isTrue();
    assertThat(store.listUploads(url)).isEmpty();
    assertThat(store.list(root + "/upload", 10)).hasSize(1);
  }

  @ParameterizedTest
  @MethodSource("roots")
  void aPartMayComeThroughOneBufferThatIsFilledAgainAndAgain(String root) {
    String url = root + "/refilled/out";
    byte[] content = new byte[1 << 20];
    new Random(2).nextBytes(content);
    ByteBuffer buffer = ByteBuffer.allocate(1 << 12);
    int size = buffer.capacity();
    Iterable<ByteBuffer> blocks =
        Iterables.transform(
            IntStream.range(0, content.length / size).boxed().toList(),
            block -> buffer.put(0, content, block * size, size));
    String id = store.createUpload(url, "job-1");
    store.completeUpload(
        url, id, List.of(store.uploadPart(url, id, 1, blocks)), Condition.IF_ABSENT);
    assertThat(Arrays.equals(store.get(url).orElseThrow().bytes(), content)).isTrue();
  }

  @ParameterizedTest
  @MethodSource("roots")
  void anAbortedUploadCannotBePublished(String root) {
    String url = root + "/abort/out";
    String id = store.createUpload(url, "job-1");
    String part = store.uploadPart(url, id, 1, List.of(ByteBuffer.allocate(3)));
    store.abortUpload(url, id);
    assertThat(failureOf(() -> store.completeUpload(url, id, List.of(part), Condition.IF_ABSENT)))
        .isEqualTo(Kind.UPLOAD_GONE);
    assertThat(store.head(url)).isEmpty();
  }

  @ParameterizedTest
  @MethodSource("roots")
  void ofUploadsRacingToCreateOneWins(String root) {
    assertOneWinner(root + "/race/create", Condition.IF_ABSENT, true);
  }

  @ParameterizedTest
  @MethodSource("roots")
  void ofUploadsThatReplaceOneVersionOneWins(String root) {
    String url = root + "/race/replace";
    String etag = store.put(url, new byte[9], Condition.ALWAYS);
    // S3Proxy 4.1.0 checks If-Match and publishes in two steps, so there they only take turns.
    assertOneWinner(url, new Condition.IfMatch(etag), ObjectStores.isLocal(url));
  }

  /** Delta #91. An interrupt makes every write to a file fail. */
  @Test
  void aLocalWriteThatFailsPublishesNothing() {
    String url = folder + "/failing/out";
    String id = store.createUpload(url, "job-1");
    String part = store.uploadPart(url, id, 1, List.of(ByteBuffer.allocate(3)));
    List<Runnable> writes =
        List.of(
            () -> store.put(url, new byte[3], Condition.IF_ABSENT),
            // With no bytes to write, it is the sync that fails.
            () -> store.put(url, new byte[0], Condition.IF_ABSENT),
            () -> store.completeUpload(url, id, List.of(part), Condition.IF_ABSENT));
    for (Runnable write : writes) {
      Thread.currentThread().interrupt();
      try {
        assertThat(failureOf(write)).isEqualTo(Kind.DOUBTFUL);
      } finally {
        Thread.interrupted();
      }
      assertThat(store.head(url)).isEmpty();
    }
    store.abortUpload(url, id);
    assertThat(store.list(folder + "/failing", 10)).isEmpty();
  }

  private static void assertOneWinner(String url, Condition condition, boolean atOnce) {
    List<Runnable> completions = new ArrayList<>();
    for (int job = 0; job < 4; job++) {
      String id = store.createUpload(url, "job-" + job);
      String part = store.uploadPart(url, id, 1, List.of(ByteBuffer.allocate(1 + job)));
      completions.add(() -> store.completeUpload(url, id, List.of(part), condition));
    }
    IntStream jobs = IntStream.range(0, 4);
    List<Integer> winners =
        (atOnce ? jobs.parallel() : jobs)
            .filter(
                job ->
                    catchThrowableOfType(StoreException.class, completions.get(job)::run) == null)
            .boxed()
            .toList();
    assertThat(winners).hasSize(1);
    assertThat(store.head(url).orElseThrow().owner()).isEqualTo("job-" + winners.getFirst());
  }

  @Test
  void aPathWithNulIsRefused() {
    assertThatThrownBy(() -> ObjectStores.absolute("/a\0b")).hasMessageContaining("character NUL");
  }
}
