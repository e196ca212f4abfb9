package dev.daybreak.storage.store;

import static dev.daybreak.storage.store.ObjectStoresTest.failureOf;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.collect.Iterables;
import com.google.common.util.concurrent.Uninterruptibles;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import dev.daybreak.plan.JobException;
import dev.daybreak.storage.store.StoreException.Kind;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.endpoints.S3EndpointParams;
import software.amazon.awssdk.utils.DateUtils;

/** The S3 client against a server that plays a script of replies. */
class S3FaultsTest {
  private static final String URL = "s3://bucket/key";
  private static final Duration STALL = Duration.ofSeconds(3);
  private static final HttpHandler LOST_REPLY = HttpExchange::close;
  private static final HttpHandler SILENCE = _ -> {};

  private final Queue<HttpHandler> script = new ConcurrentLinkedQueue<>();
  private final AtomicInteger requests = new AtomicInteger();
  private HttpServer server;
  private ObjectStores store;

  @BeforeEach
  void start() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          exchange.getRequestBody().readAllBytes();
          requests.incrementAndGet();
          (script.size() > 1 ? script.remove() : script.element()).handle(exchange);
        });
    server.start();
    URI endpoint = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    store = ObjectStores.of(new S3Settings(endpoint, "key", "top-secret", STALL));
  }

  @AfterEach
  void stop() {
    store.close();
    server.stop(0);
  }

  private void play(HttpHandler... replies) {
    requests.set(0);
    script.clear();
    script.addAll(List.of(replies));
  }

  private static HttpHandler reply(int status, String range, int statedLength, String body) {
    return exchange -> {
      exchange.getResponseHeaders().set("x-amz-request-id", "1");
      exchange.getResponseHeaders().set("ETag", "\"1\"");
      exchange.getResponseHeaders().set("Content-Range", range);
      exchange.sendResponseHeaders(status, statedLength);
      exchange.getResponseBody().write(body.getBytes(UTF_8));
      exchange.getResponseBody().flush();
      exchange.close();
    };
  }

  private static HttpHandler error(int status, String code) {
    String body = "<Error><Code>%s</Code><Message>top-secret</Message></Error>".formatted(code);
    return reply(status, "", body.length(), body);
  }

  @Test
  void aReadOutlastsThrottlingErrorsStallsAndShortOrWrongBodies() {
    play(
        error(503, "SlowDown"),
        error(500, "InternalError"),
        LOST_REPLY,
        SILENCE,
        reply(206, "bytes 2-5/9", 4, "xx"),
        reply(206, "bytes 0-3/9", 4, "abcd"),
        reply(206, "bytes 2-5/9", 4, "cdef"));
    byte[] into = new byte[4];
    store.read(URL, "\"1\"", 2, into, 0, 4);
    assertThat(into).asString(UTF_8).isEqualTo("cdef");
  }

  /** After the first, reads leave out the SDK's pipeline, which is what names itself. */
  @Test
  void laterReadsAskForTheSameAndMeetFaultsAlike() {
    List<String> asked = new CopyOnWriteArrayList<>();
    List<Boolean> throughPipeline = new CopyOnWriteArrayList<>();
    HttpHandler good =
        exchange -> {
          var headers = exchange.getRequestHeaders();
          asked.add(
              exchange.getRequestURI() + headers.getFirst("Range") + headers.getFirst("If-Match"));
          throughPipeline.add(headers.containsKey("amz-sdk-invocation-id"));
          reply(206, "bytes 2-5/9", 4, "cdef").handle(exchange);
        };
    byte[] into = new byte[4];
    Runnable read = () -> store.read("s3://bucket/a b/%é+=?.parquet", "\"1\"", 2, into, 0, 4);
    play(good);
    read.run();
    read.run();
    assertThat(throughPipeline).containsExactly(true, false);
    assertThat(asked.getLast()).isEqualTo(asked.getFirst());

    for (HttpHandler fault :
        List.of(
            error(503, "SlowDown"),
            LOST_REPLY,
            reply(206, "bytes 2-5/9", 4, "xx"),
            reply(206, "bytes 0-3/9", 4, "abcd"))) {
      play(fault, good);
      Arrays.fill(into, (byte) 0);
      read.run();
      assertThat(into).asString(UTF_8).isEqualTo("cdef");
    }
    play(good);
    assertThat(failureOf(() -> store.read(URL, "\"2\"", 2, into, 0, 4))).isEqualTo(Kind.CHANGED);
    play(error(412, "PreconditionFailed"));
    assertThat(failureOf(read::run)).isEqualTo(Kind.CHANGED);

    throughPipeline.clear();
    play(good);
    read.run();
    read.run();
    assertThat(throughPipeline).as("after a refusal").containsExactly(true, true);
  }

  @Test
  void aFullStoreFailsNoCallAsLongAsItServesSome() {
    HttpHandler good = reply(206, "bytes 0-0/9", 1, "a");
    var turn = new AtomicInteger();
    play(each -> (turn.incrementAndGet() % 3 == 0 ? good : error(429, "Busy")).handle(each));
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      var reads =
          Stream.generate(
                  () -> threads.submit(() -> store.read(URL, "\"1\"", 0, new byte[1], 0, 1)))
              .limit(16)
              .toList();
      assertThat(reads).allSatisfy(Future::get);
    }
    assertThat(store.outage().takeThrottled()).isTrue();
    assertThat(store.outage().takeThrottled()).isFalse();
    List<HttpHandler> longWait = new ArrayList<>(Collections.nCopies(10, error(429, "Busy")));
    longWait.add(reply(200, "", -1, ""));
    play(longWait.toArray(HttpHandler[]::new));
    assertThat(store.put(URL, new byte[1], Condition.IF_ABSENT)).isEqualTo("\"1\"");
  }

  @Test
  void aFolderThatServesNothingIsProbedByOneCallAtATimeAndThenGivenUp() {
    URI endpoint = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    play(error(503, "SlowDown"));
    try (var quick = ObjectStores.of(new S3Settings(endpoint, "k", "s", Duration.ofMillis(400)));
        var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      Callable<Kind> read = () -> failureOf(() -> quick.read(URL, "1", 0, new byte[1], 0, 1));
      var reads = Stream.generate(() -> threads.submit(read)).limit(40).toList();
      assertThat(reads).allSatisfy(each -> assertThat(each.get()).isEqualTo(Kind.TRY_AGAIN));
      assertThat(requests).hasValueLessThan(3 * reads.size());

      play(error(503, "SlowDown"));
      assertThatThrownBy(() -> quick.get(URL)).hasMessageContaining("keeps answering 503");
      assertThat(requests).hasValue(1);
    }
  }

  @Test
  void aReadThatStandsStillGoesOnFromWhereItWasButOnlyOneInTwenty() {
    URI endpoint = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    HttpHandler whole = reply(206, "bytes 2-5/9", 4, "cdef");
    HttpHandler half =
        exchange -> {
          exchange.getResponseHeaders().set("Content-Range", "bytes 2-5/9");
          exchange.sendResponseHeaders(206, 4);
          exchange.getResponseBody().write("cd".getBytes(UTF_8));
          exchange.getResponseBody().flush();
        };
    try (var patient = ObjectStores.of(new S3Settings(endpoint, "k", "s", Duration.ofHours(1)))) {
      byte[] into = new byte[4];
      Runnable read = () -> patient.read(URL, "\"1\"", 2, into, 0, 4);
      play(whole);
      IntStream.range(0, 20).forEach(_ -> read.run());
      Arrays.fill(into, (byte) 0);
      play(half, reply(206, "bytes 4-5/9", 2, "EF"));
      read.run();
      assertThat(into).asString(UTF_8).isEqualTo("cdEF");

      play(
          exchange -> {
            Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(1));
            whole.handle(exchange);
          });
      read.run();
      assertThat(requests).hasValue(1);
    }
  }

  @Test
  void aStoreThatKeepsFailingMayBeTriedAgain() {
    play(error(500, "InternalError"));
    assertThat(failureOf(() -> store.get(URL))).isEqualTo(Kind.TRY_AGAIN);
    assertThat(requests).hasValueGreaterThan(1);
  }

  /** Trino #14118. */
  @Test
  void aConditionalWriteIsNeverRepeatedOnceItMayHaveTakenEffect() {
    for (HttpHandler doubt :
        List.of(LOST_REPLY, SILENCE, reply(503, "", -1, ""), error(200, "InternalError"))) {
      play(doubt, error(412, "PreconditionFailed"));
      assertThat(
              failureOf(() -> store.completeUpload(URL, "id", List.of("e"), Condition.IF_ABSENT)))
          .isEqualTo(Kind.DOUBTFUL);
      assertThat(requests).hasValue(1);
    }
    play(error(500, "InternalError"), error(412, "PreconditionFailed"));
    assertThat(failureOf(() -> store.completeUpload(URL, "id", List.of("e"), Condition.IF_ABSENT)))
        .isEqualTo(Kind.GIVEN_UP);
    assertThat(requests).hasValue(1);
    play(LOST_REPLY, error(412, "PreconditionFailed"));
    assertThat(failureOf(() -> store.put(URL, new byte[1], Condition.IF_ABSENT)))
        .isEqualTo(Kind.DOUBTFUL);
  }

  @Test
  void aThrottledWriteAndALostPartAreSentAgain() {
    play(error(503, "SlowDown"), error(403, "RequestTimeTooSkewed"), reply(200, "", -1, ""));
    assertThat(store.put(URL, new byte[1], Condition.IF_ABSENT)).isEqualTo("\"1\"");
    play(LOST_REPLY, reply(200, "", -1, ""));
    assertThat(store.uploadPart(URL, "id", 1, List.of(ByteBuffer.allocate(9)))).isEqualTo("\"1\"");
  }

  @Test
  void aStoreMayBeSilentWhileItJoinsManyParts() {
    String body = "<CompleteMultipartUploadResult><ETag>1</ETag></CompleteMultipartUploadResult>";
    play(
        exchange -> {
          Uninterruptibles.sleepUninterruptibly(STALL.plusSeconds(1));
          reply(200, "", body.length(), body).handle(exchange);
        });
    store.completeUpload(URL, "id", Collections.nCopies(100, "e"), Condition.IF_ABSENT);
    assertThat(requests).hasValue(1);
  }

  @Test
  void aStoreThatIsSlowerThanTheFirstWaitIsWaitedFor() {
    play(
        exchange ->
            Thread.startVirtualThread(
                () -> {
                  Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(700));
                  try {
                    reply(200, "", 1, "x").handle(exchange);
                  } catch (IOException _) {
                    // The client has given up on this try.
                  }
                }));
    URI endpoint = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    try (var hasty = ObjectStores.of(new S3Settings(endpoint, "k", "s", Duration.ofMillis(200)))) {
      assertThat(hasty.get(URL)).isPresent();
      int tries = 0;
      while (catchThrowable(() -> hasty.put(URL + requests.get(), new byte[1], Condition.IF_ABSENT))
          != null) {
        assertThat(++tries).isLessThan(Patience.MOST_DOUBLINGS);
      }
    }
  }

  @Test
  void aBucketIsNamedInTheHostAtAwsAndInThePathElsewhere() {
    var aws = S3EndpointParams.builder().region(Region.EU_WEST_1).bucket("lake").build();
    var other = aws.toBuilder().endpoint("https://store.test").build();
    BiFunction<String, S3EndpointParams, String> url =
        (style, params) ->
            S3Clients.endpoints(style).resolveEndpoint(params).join().url().toString();
    assertThat(url.apply(null, aws)).isEqualTo("https://lake.s3.eu-west-1.amazonaws.com");
    assertThat(url.apply(null, other)).isEqualTo("https://store.test/lake");
    assertThat(url.apply("virtual", other)).isEqualTo("https://lake.store.test");
    assertThat(url.apply("path", aws)).isEqualTo("https://s3.eu-west-1.amazonaws.com/lake");
  }

  @Test
  void aDeletedVersionShowsWhoseItWas() {
    String versions =
        "<ListVersionsResult><DeleteMarker><Key>key</Key></DeleteMarker>"
            + "<Version><Key>key</Key><VersionId>7</VersionId></Version></ListVersionsResult>";
    HttpHandler owned =
        exchange -> {
          assertThat(exchange.getRequestURI().getQuery()).isEqualTo("versionId=7");
          exchange.getResponseHeaders().set("x-amz-meta-daybreak-owner", "job");
          exchange.getResponseHeaders().set("Content-Length", "1");
          reply(200, "", -1, "").handle(exchange);
        };
    for (String job : List.of("job", "another")) {
      play(reply(200, "", versions.length(), versions), owned);
      assertThat(store.hasVersionOf(URL, job)).isEqualTo(job.equals("job"));
    }
    play(error(403, "AccessDenied"));
    assertThat(store.hasVersionOf(URL, "job")).isFalse();
  }

  @Test
  void aStoreWithoutConditionalWritesIsRefused() {
    play(error(501, "NotImplemented"));
    assertThat(failureOf(() -> store.put(URL, new byte[1], Condition.IF_ABSENT)))
        .isEqualTo(Kind.REFUSED);
  }

  @Test
  void aListingThatBreaksOffIsNotTakenForTheWhole() {
    String body = "<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>";
    play(reply(200, "", body.length(), body));
    assertThat(failureOf(() -> store.list(URL, 10))).isEqualTo(Kind.REFUSED);
  }

  /** The JDK's server always sends the true date, so this store speaks HTTP by itself. */
  @ParameterizedTest
  @ValueSource(strings = {"", "x-amz-request-id: 1\r\n"})
  void aHeadOutlastsAnyJumpsOfTheClock(String ofRefusal) throws IOException {
    Queue<Integer> hoursAhead = new ConcurrentLinkedQueue<>(List.of(60, -60, 30, -1, 0));
    try (var socket = new ServerSocket(0, 0, InetAddress.ofLiteral("127.0.0.1"));
        var jumping =
            ObjectStores.of(
                new S3Settings(
                    URI.create("http://127.0.0.1:" + socket.getLocalPort()), "k", "s"))) {
      Thread.startVirtualThread(() -> answerHeads(socket, hoursAhead, ofRefusal));
      assertThat(jumping.head(URL)).isEmpty();
      assertThat(requests).hasValue(6);
    }
  }

  /** Refuses a request that was signed an hour or more from its own time, and finds no key. */
  private void answerHeads(ServerSocket socket, Queue<Integer> hoursAhead, String ofRefusal) {
    int hours = 0;
    var signedAt = DateTimeFormatter.ofPattern("'X-Amz-Date: 'yyyyMMdd'T'HHmmssX");
    while (!socket.isClosed()) {
      try (Socket call = socket.accept()) {
        List<String> head =
            new BufferedReader(new InputStreamReader(call.getInputStream(), UTF_8))
                .lines()
                .takeWhile(line -> !line.isEmpty())
                .toList();
        // A refusal that does not show who sent it is followed by a GET, at the same time of day.
        if (!ofRefusal.isEmpty() || head.getFirst().startsWith("HEAD")) {
          requests.incrementAndGet();
          hours = hoursAhead.size() > 1 ? hoursAhead.remove() : hoursAhead.element();
        }
        var now = OffsetDateTime.now(ZoneOffset.UTC).plusHours(hours);
        boolean timely =
            head.stream()
                .filter(line -> line.startsWith("X-Amz-Date"))
                .map(line -> OffsetDateTime.parse(line, signedAt))
                .anyMatch(signed -> Duration.between(signed, now).abs().toMinutes() < 15);
        String reply =
            "HTTP/1.1 %d X\r\nDate: %s\r\n%sConnection: close\r\n\r\n"
                .formatted(
                    timely ? 404 : 403,
                    DateUtils.formatRfc1123Date(now.toInstant()),
                    timely ? "x-amz-request-id: 1\r\n" : ofRefusal);
        call.getOutputStream().write(reply.getBytes(UTF_8));
      } catch (IOException closed) {
        return;
      }
    }
  }

  @Test
  void aRefusalWithNoCodeFromAStoreOnTheSameClockIsBelieved() {
    play(reply(403, "", -1, ""));
    assertThat(failureOf(() -> store.head(URL))).isEqualTo(Kind.REFUSED);
    assertThat(requests).as("the HEAD, and one GET for its reason").hasValue(2);
  }

  @Test
  void aBareRefusalIsBelievedOnlyIfAGetExplainsIt() {
    HttpHandler bare =
        exchange -> {
          exchange.sendResponseHeaders(403, -1);
          exchange.close();
        };
    play(bare, error(403, "AccessDenied"));
    assertThat(failureOf(() -> store.head(URL))).isEqualTo(Kind.REFUSED);
    assertThat(requests).hasValue(2);
    play(bare);
    assertThat(failureOf(() -> store.head(URL))).isEqualTo(Kind.TRY_AGAIN);
  }

  @ParameterizedTest
  @CsvSource({"403,InvalidTokenId", "400,InvalidToken", "403,InvalidSecurity"})
  void aSessionTokenThatTheStoreRefusesIsTheFaultOfTheKeys(int status, String code) {
    play(error(status, code));
    assertThatThrownBy(() -> store.delete(URL)).hasMessageContaining(JobException.BAD_KEYS);
  }

  /** AWS answers 400 to both, and the reply to a HEAD has no body. */
  @ParameterizedTest
  @CsvSource({"InvalidToken,REFUSED", "ExpiredToken,TRY_AGAIN"})
  void aTokenThatAHeadIsRefusedForIsTheFaultOfTheKeysAndAnOutage(String code, Kind kind) {
    play(
        exchange ->
            (exchange.getRequestMethod().equals("HEAD") ? reply(400, "", -1, "") : error(400, code))
                .handle(exchange));
    assertThatThrownBy(() -> store.head(URL)).hasMessageContaining(JobException.BAD_KEYS);
    assertThat(failureOf(() -> store.head(URL))).isEqualTo(kind);
    assertThat(store.outage().length()).isPositive();
  }

  @Test
  void refusedKeysAreNotTakenForALookThatAPolicyDenies() {
    play(error(400, "InvalidToken"));
    assertThatThrownBy(() -> store.hasVersionOf(URL, "job"))
        .hasMessageContaining(JobException.BAD_KEYS);
    assertThatThrownBy(() -> Outputs.requireRoomFor(store, URL))
        .hasMessageContaining(JobException.BAD_KEYS);
    play(error(403, "AccessDenied"));
    assertThat(store.hasVersionOf(URL, "job")).isFalse();
  }

  @Test
  void keysThatTheStoreDoesNotKnowAreNamedEvenByAHeadAndCountAsAnOutage() {
    play(error(403, "InvalidAccessKeyId"));
    for (int looks = 0; looks < 2; looks++) {
      assertThatThrownBy(() -> store.head(URL)).hasMessageContaining(JobException.BAD_KEYS);
    }
    assertThat(store.outage().length()).isPositive();
  }

  @Test
  void aPartThatWasHeldUpIsNotFinishedOnceItsUploadHasGone() {
    var wholeParts = new AtomicInteger();
    server.createContext(
        "/late/",
        exchange -> {
          exchange.getRequestBody().readAllBytes();
          wholeParts.addAndGet(exchange.getRequestMethod().equals("PUT") ? 1 : 0);
          error(404, "NoSuchUpload").handle(exchange);
        });
    Iterable<ByteBuffer> paused =
        Iterables.transform(
            List.of(0, 1100),
            millis -> {
              Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(millis));
              return ByteBuffer.allocate(9);
            });
    assertThat(failureOf(() -> store.uploadPart("s3://late/key", "id", 1, paused)))
        .isEqualTo(Kind.UPLOAD_GONE);
    assertThat(wholeParts).hasValue(0);
  }

  @Test
  void aRefusalIsNotRetriedAndQuotesNoSecret() {
    play(error(403, "SignatureDoesNotMatch"));
    assertThatThrownBy(() -> store.get(URL))
        .hasMessageContainingAll(
            "403 SignatureDoesNotMatch", URL, "credentials", JobException.BAD_KEYS)
        .hasMessageNotContaining("top-secret")
        .hasNoCause();
    assertThat(requests).hasValue(1);
  }
}
