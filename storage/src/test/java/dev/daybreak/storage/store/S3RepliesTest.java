package dev.daybreak.storage.store;

import static dev.daybreak.storage.store.ObjectStoresTest.failureOf;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.storage.store.StoreException.Kind;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Locale;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Replies that prove nothing: a gateway's own, and those that end early with no length to tell. */
class S3RepliesTest {
  private static final String URL = "s3://bucket/key";
  private static final String OWN = "x-amz-request-id: 1\r\n";
  private static final String KEPT_OPEN = "Connection: keep-alive";
  private static final String TAG = "ETag: \"1\"\r\n";
  private static final String XML = "<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n";
  private static final String PAGE = "<html><body>Back soon</body></html>";
  private static final String LISTED =
      XML
          + "<ListBucketResult><IsTruncated>false</IsTruncated><Contents><Key>key/a</Key>"
          + "<Size>1</Size><ETag>1</ETag></Contents></ListBucketResult>";
  private static final String COMPLETED =
      XML + "<CompleteMultipartUploadResult><ETag>1</ETag></CompleteMultipartUploadResult>";
  private static final String HEAD = reply(200, OWN + TAG + "Content-Length: 4\r\n", "");

  private final Queue<String> script = new ConcurrentLinkedQueue<>();
  private final AtomicInteger requests = new AtomicInteger();
  private ServerSocket socket;
  private ObjectStores store;

  @BeforeEach
  void start() throws IOException {
    socket = new ServerSocket(0, 0, InetAddress.ofLiteral("127.0.0.1"));
    Thread.startVirtualThread(this::serve);
    URI endpoint = URI.create("http://127.0.0.1:" + socket.getLocalPort());
    store = ObjectStores.of(new S3Settings(endpoint, "k", "s"));
  }

  @AfterEach
  void stop() throws IOException {
    store.close();
    socket.close();
  }

  private void serve() {
    while (!socket.isClosed()) {
      try (Socket call = socket.accept()) {
        var request = new BufferedReader(new InputStreamReader(call.getInputStream(), UTF_8));
        long length = 0;
        for (String line; (line = request.readLine()) != null && !line.isEmpty(); ) {
          if (line.toLowerCase(Locale.ROOT).startsWith("content-length: ")) {
            length = Long.parseLong(line.substring(line.indexOf(' ') + 1));
          }
        }
        var _ = request.skip(length);
        requests.incrementAndGet();
        String reply = script.size() > 1 ? script.remove() : script.element();
        call.getOutputStream().write(reply.getBytes(UTF_8));
        if (reply.contains(KEPT_OPEN)) {
          // It closes all the same, just as the next request comes.
          var _ = request.read();
        }
      } catch (IOException _) {
        // The client has hung up, or the test is over.
      }
    }
  }

  private void play(String... replies) {
    requests.set(0);
    script.clear();
    script.addAll(List.of(replies));
  }

  private static String reply(int status, String headers, String body) {
    return "HTTP/1.1 %d X\r\nConnection: close\r\n%s\r\n%s".formatted(status, headers, body);
  }

  private static String whole(int status, String headers, String body) {
    return reply(status, headers + "Content-Length: " + body.length() + "\r\n", body);
  }

  private static String error(int status, String code) {
    return whole(status, OWN, "<Error><Code>%s</Code></Error>".formatted(code));
  }

  static Stream<String> noProof() {
    return Stream.of(
        reply(200, "", ""),
        whole(200, "", PAGE),
        whole(404, "", "404 page not found"),
        whole(404, "", PAGE),
        whole(403, "", PAGE),
        whole(405, "", PAGE),
        whole(301, "Location: /away\r\n", ""),
        whole(302, "Location: /away\r\n", ""));
  }

  private void complete() {
    store.completeUpload(URL, "id", List.of("e"), Condition.IF_ABSENT);
  }

  @ParameterizedTest
  @MethodSource("noProof")
  void aWriteIsLeftInDoubt(String reply) {
    for (Runnable write :
        List.<Runnable>of(
            this::complete,
            () -> store.createUpload(URL, "job"),
            () -> store.claim(URL, "job"),
            () -> store.put(URL, new byte[1], new Condition.IfMatch("\"1\"")))) {
      play(reply);
      assertThat(failureOf(write)).isEqualTo(Kind.DOUBTFUL);
      assertThat(requests).hasValue(1);
    }
  }

  @ParameterizedTest
  @MethodSource("noProof")
  void anyOtherCallIsMadeAgain(String reply) {
    play(reply, whole(200, OWN, LISTED));
    assertThat(store.list(URL, 9)).hasSize(1);

    play(reply, whole(200, OWN + TAG, "abcd"));
    assertThat(store.get(URL).orElseThrow().bytes()).asString(UTF_8).isEqualTo("abcd");

    play(reply, reply, HEAD);
    assertThat(store.head(URL).orElseThrow().size()).isEqualTo(4);

    byte[] into = new byte[2];
    play(reply, whole(206, OWN + TAG + "Content-Range: bytes 0-1/4\r\n", "ab"));
    store.read(URL, "\"1\"", 0, into, 0, 2);
    assertThat(into).asString(UTF_8).isEqualTo("ab");

    play(reply, whole(200, OWN + TAG, ""));
    assertThat(store.uploadPart(URL, "id", 1, List.of(ByteBuffer.allocate(1)))).isEqualTo("\"1\"");

    String ends = "<IsTruncated>false</IsTruncated>";
    play(reply, whole(200, OWN, "<R>" + ends + "<Part><PartNumber>1</PartNumber></Part></R>"));
    assertThat(store.hasParts(URL, "id")).isTrue();

    String upload = "<Upload><Key>key</Key><UploadId>id</UploadId></Upload>";
    play(reply, whole(200, OWN, "<R>" + ends + upload + "</R>"));
    assertThat(store.listUploads(URL)).containsExactly("id");

    play(
        reply,
        whole(200, OWN, "<R><Version><Key>key</Key><VersionId>7</VersionId></Version></R>"),
        whole(200, OWN + TAG + "x-amz-meta-daybreak-owner: job\r\n", ""));
    assertThat(store.hasVersionOf(URL, "job")).isTrue();

    for (Runnable removal :
        List.<Runnable>of(() -> store.abortUpload(URL, "id"), () -> store.delete(URL))) {
      play(reply, reply(204, "", ""));
      removal.run();
      assertThat(requests).hasValue(2);
    }

    play(reply);
    assertThat(store.lacksBucket(URL)).isFalse();
  }

  @Test
  void aResultThatIsCutAnywhereIsNotTakenForTheWhole() {
    for (int end = 0; end < COMPLETED.length(); end++) {
      play(reply(200, OWN, COMPLETED.substring(0, end)));
      assertThat(failureOf(this::complete)).as("cut at %d", end).isEqualTo(Kind.DOUBTFUL);
    }
    for (int end = 0; end < LISTED.length(); end += 3) {
      play(reply(200, OWN, LISTED.substring(0, end)), reply(200, OWN, LISTED));
      assertThat(store.list(URL, 9)).as("cut at %d", end).hasSize(1);
    }
    play(reply(404, OWN, "<Error><Co"), whole(200, OWN + TAG, "abcd"));
    assertThat(store.get(URL)).isPresent();
  }

  @Test
  void aWholeReadHasTheObjectsFullLength() {
    String full = reply(200, OWN + TAG, "abcd");
    for (String cut : List.of("", "ab")) {
      play(reply(200, OWN + TAG, cut), HEAD, full, HEAD);
      assertThat(store.get(URL).orElseThrow().bytes()).asString(UTF_8).isEqualTo("abcd");
      play(reply(200, OWN + TAG + "Content-Length: 4\r\n", cut), full, HEAD);
      assertThat(store.get(URL).orElseThrow().bytes()).asString(UTF_8).isEqualTo("abcd");
    }
  }

  @Test
  void aGatewaysPageWithAnEtagOfItsOwnIsNoChangeOfTheInput() {
    play(
        whole(200, "ETag: \"page\"\r\n", PAGE),
        whole(206, OWN + TAG + "Content-Range: bytes 0-1/4\r\n", "ab"));
    byte[] into = new byte[2];
    store.read(URL, "\"1\"", 0, into, 0, 2);
    assertThat(into).asString(UTF_8).isEqualTo("ab");
  }

  @Test
  void aStoreThatDoesNotSignItsRepliesIsBelievedByItsCodes() {
    play(reply(404, "", ""), whole(404, "", "<Error><Code>NoSuchKey</Code></Error>"));
    assertThat(store.head(URL)).isEmpty();
    play(reply(403, "", ""), whole(403, "", "<Error><Code>AccessDenied</Code></Error>"));
    assertThat(failureOf(() -> store.head(URL))).isEqualTo(Kind.REFUSED);
    play(reply(404, "", ""), whole(404, "", "<Error><Code>NoSuchBucket</Code></Error>"));
    assertThat(store.lacksBucket(URL)).isTrue();
    assertThat(failureOf(() -> store.list(URL, 1))).isEqualTo(Kind.REFUSED);
  }

  @Test
  void aWriteThatWasThrottledMayHaveTakenEffect() {
    for (String busy : List.of(error(503, "SlowDown"), error(200, "SlowDown"))) {
      for (String later : List.of(error(404, "NoSuchUpload"), error(412, "PreconditionFailed"))) {
        play(busy, later);
        assertThat(failureOf(this::complete)).isEqualTo(Kind.GIVEN_UP);
      }
      play(busy, "");
      assertThat(failureOf(this::complete)).isEqualTo(Kind.DOUBTFUL);
      play(busy, whole(200, OWN, COMPLETED));
      complete();
    }
    play(error(403, "ExpiredToken"), error(412, "PreconditionFailed"));
    assertThat(failureOf(this::complete)).isEqualTo(Kind.CONDITION_FAILED);
  }

  @Test
  void anUploadThatMayHaveBeenOpenedIsNotOpenedAgainUnseen() {
    play(error(503, "SlowDown"), whole(200, OWN, "<R><UploadId>second</UploadId></R>"));
    assertThat(failureOf(() -> store.createUpload(URL, "job"))).isEqualTo(Kind.GIVEN_UP);
    assertThat(requests).hasValue(1);
  }

  @Test
  void aConnectionThatIsClosedAfterAFailedConditionLeavesNoWriteInDoubt() {
    play(error(412, "PreconditionFailed").replace("Connection: close", KEPT_OPEN));
    for (int i = 0; i < 2; i++) {
      assertThat(failureOf(() -> store.claim(URL, "job"))).isEqualTo(Kind.CONDITION_FAILED);
      assertThat(failureOf(this::complete)).isEqualTo(Kind.CONDITION_FAILED);
    }
    assertThat(requests).hasValue(4);
  }

  @Test
  void aBucketThatHasGoneHoldsNoUpload() {
    play(error(404, "NoSuchBucket"));
    assertThat(store.hasParts(URL, "id")).isFalse();
    assertThat(store.listUploads(URL)).isEmpty();
  }

  @Test
  void aFolderThatHasOnlyItsMarkerExists() {
    script.add(reply(200, OWN, LISTED.replace("key/a", "key/")));
    assertThat(store.list(URL, 1)).isEmpty();
    assertThat(store.hasFolder(URL + "/")).isTrue();
    script.clear();
    script.add(reply(200, OWN, LISTED.replaceAll("<Contents>.*</Contents>", "")));
    assertThat(store.hasFolder(URL + "/")).isFalse();
  }
}
