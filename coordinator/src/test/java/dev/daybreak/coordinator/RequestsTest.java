package dev.daybreak.coordinator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.api.Api;
import dev.daybreak.api.Explanation;
import dev.daybreak.api.Grants;
import dev.daybreak.api.JobLimits;
import dev.daybreak.api.JobState;
import dev.daybreak.api.JobStatus;
import dev.daybreak.api.Rates;
import dev.daybreak.api.Submission;
import dev.daybreak.api.TableDefinition;
import dev.daybreak.api.Token;
import dev.daybreak.api.Watch;
import dev.daybreak.api.client.Client;
import dev.daybreak.coordinator.leader.Planning;
import dev.daybreak.coordinator.witness.Member;
import dev.daybreak.protocol.ToLeader;
import dev.daybreak.protocol.ToWorker;
import dev.daybreak.storage.store.ObjectStore;
import dev.daybreak.storage.store.ObjectStores;
import dev.daybreak.wire.Link;
import dev.daybreak.wire.NodeCredentials;
import dev.daybreak.wire.Transport;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Requests that come twice, come late, or outlast the rights under which they began. */
@Timeout(120)
class RequestsTest {
  @TempDir private static Path root;
  private static final Member MEMBER = TestCluster.newMember("only");
  private static volatile Consumer<String> afterStoreCall = _ -> {};
  private static volatile Runnable beforePlanning = () -> {};
  private static Coordinator coordinator;
  private static final HttpClient HTTP = HttpClient.newHttpClient();
  private static Client operator;

  private final String team = "t" + UUID.randomUUID();
  private final Path folder = root.resolve(team);
  private final Grants grants = new Grants(List.of(folder + "/in"), List.of(folder.toString()));

  @BeforeAll
  static void start() {
    NodeCredentials.create(root.resolve("credentials"), List.of());
    var config =
        new CoordinatorConfig(
            "only",
            root.resolve("node"),
            List.of(MEMBER),
            root.resolve("state").toString(),
            root.resolve("credentials"),
            TestCluster.TOKEN,
            List.of(root.toString()),
            TestCluster.marked(root),
            List.of(),
            Rates.UNKNOWN,
            null);
    ObjectStore store =
        FaultyStore.of(
            ObjectStores.fromEnvironment(),
            (_, url, real) -> {
              Object result = real.get();
              afterStoreCall.accept(url);
              return result;
            });
    var fake = new FakePlanning();
    var planning =
        (Planning)
            Proxy.newProxyInstance(
                Planning.class.getClassLoader(),
                new Class<?>[] {Planning.class},
                (_, method, arguments) -> {
                  beforePlanning.run();
                  return method.invoke(fake, arguments);
                });
    coordinator = Coordinator.start(config, store, planning);
    operator = client(TestCluster.TOKEN);
    operator.pool();
  }

  @AfterAll
  static void stop() {
    coordinator.close();
  }

  private static Client client(String token) {
    return new Client(List.of(MEMBER.url(false)), token, null, Duration.ofMinutes(1));
  }

  private static int statusOf(Member member, String path, String token) {
    var request =
        HttpRequest.newBuilder(URI.create(member.url(false) + path))
            .header("Authorization", "Bearer " + token);
    return HTTP.sendAsync(request.build(), HttpResponse.BodyHandlers.discarding())
        .join()
        .statusCode();
  }

  private static CompletableFuture<HttpResponse<String>> begin(
      String method, String path, String token, String name, HttpRequest.BodyPublisher body) {
    var request =
        HttpRequest.newBuilder(URI.create(MEMBER.url(false) + path))
            .method(method, body)
            .header("Authorization", "Bearer " + token)
            .header("Idempotency-Key", name);
    return HTTP.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString());
  }

  private static HttpRequest.BodyPublisher json(Object body) {
    return HttpRequest.BodyPublishers.ofByteArray(Api.JSON.writeValueAsBytes(body));
  }

  private HttpResponse<String> send(String method, String path, Object body) {
    return begin(method, path, TestCluster.TOKEN, team, json(body)).join();
  }

  private Submission job() {
    return Submission.of("SELECT 1", Map.of(), folder + "/out.csv").withKey("k");
  }

  @Test
  void aLateCopyOfAChangeUndoesNoLaterOne() {
    String grant = "/v1/teams/" + team + "/grant";
    String table = "/v1/teams/" + team + "/tables/t";
    send("POST", grant, grants);
    send("PUT", table, TableDefinition.of(folder + "/old"));
    operator.revoke(team, grants);
    operator.declareTable(team, "t", TableDefinition.of(folder + "/new"));

    assertThat(send("POST", grant, grants).statusCode()).isEqualTo(200);
    assertThat(send("PUT", table, TableDefinition.of(folder + "/old")).statusCode()).isEqualTo(200);
    assertThat(operator.grants()).doesNotContainKey(team);
    assertThat(operator.tables(team).get("t").path()).endsWith("new");
  }

  @Test
  void everyCopyOfARequestGetsTheFirstAnswer() {
    String made = send("POST", Api.TOKENS, new Token.Request(team, null)).body();
    assertThat(send("POST", Api.TOKENS, new Token.Request(team, null)).body()).isEqualTo(made);
    assertThat(operator.tokens()).filteredOn(token -> token.team().equals(team)).hasSize(1);
    Token token = Api.JSON.readValue(made, Token.class);
    assertThat(client(token.secret()).identity().team()).isEqualTo(team);

    operator.grant(team, grants);
    for (int copy = 0; copy < 2; copy++) {
      assertThat(send("DELETE", "/v1/tokens/" + token.id(), Map.of()).statusCode()).isEqualTo(200);
      assertThat(send("POST", "/v1/teams/" + team + "/revoke", grants).statusCode()).isEqualTo(200);
    }
  }

  @Test
  void aLateCopyOfARefusedRequestIsRefusedToo() throws IOException {
    String revoke = "/v1/teams/" + team + "/revoke";
    Path output = Files.createFile(Files.createDirectories(folder).resolve("out.csv"));
    assertThat(send("POST", revoke, grants).statusCode()).isEqualTo(400);
    assertThat(send("POST", Api.JOBS, job()).statusCode()).isEqualTo(409);
    operator.grant(team, grants);
    Files.delete(output);

    assertThat(send("POST", revoke, grants).statusCode()).isEqualTo(400);
    assertThat(send("POST", Api.JOBS, job()).statusCode()).isEqualTo(409);
    assertThat(operator.submit(job()).id()).isNotNull();
  }

  @ParameterizedTest
  @ValueSource(strings = {"token", "grant"})
  void aSubmissionIsJudgedByTheRightsThatAreLeftWhenItIsLogged(String revoked) throws Exception {
    Token token = operator.createToken(team);
    operator.grant(team, grants);
    var preparing = new CountDownLatch(1);
    var go = new CompletableFuture<Boolean>();
    afterStoreCall =
        url -> {
          if (url.startsWith(folder.toString())) {
            preparing.countDown();
            go.join();
          }
        };
    var reply = begin("POST", Api.JOBS, token.secret(), team, json(job()));
    preparing.await();
    if (revoked.equals("token")) {
      operator.revokeToken(token.id());
    } else {
      operator.revoke(team, grants);
    }
    go.complete(true);
    assertThat(reply.join().statusCode()).isEqualTo(revoked.equals("token") ? 401 : 403);
    assertThat(operator.jobs(Map.of("team", team)).jobs()).isEmpty();
  }

  @Test
  void anExplanationIsNotGivenToATokenThatWasRevokedMeanwhile() throws Exception {
    Token token = operator.createToken(team);
    var planning = new CountDownLatch(1);
    var go = new CompletableFuture<Boolean>();
    beforePlanning =
        () -> {
          planning.countDown();
          go.join();
        };
    var request = new Explanation.Request("SELECT 1", Map.of(), Map.of(), null);
    var reply = begin("POST", Api.EXPLAIN, token.secret(), team, json(request));
    try {
      TestCluster.await(() -> planning.getCount() == 0);
      operator.revokeToken(token.id());
    } finally {
      go.complete(true);
    }
    assertThat(reply.join().statusCode()).isEqualTo(401);
  }

  @Test
  void aLongPollIsNotAnsweredToATokenThatWasRevokedMeanwhile() {
    Token token = operator.createToken(team);
    operator.grant(team, grants);
    String id = client(token.secret()).submit(job()).id();
    var watch = new Watch(List.of(id), Api.MAX_WAIT_MS);
    var reply = begin("POST", Api.WATCH, token.secret(), team, json(watch));
    // Nothing shows that the poll has begun to wait. One that has not is refused all the same.
    LockSupport.parkNanos(Duration.ofSeconds(2).toNanos());
    operator.revokeToken(token.id());
    operator.cancel(id);
    assertThat(reply.join().statusCode()).isEqualTo(401);
  }

  @Test
  void aChangeOfOneLimitLeavesTheOthers() {
    operator.amendLimits(team, new JobLimits(1.0, 2.0, null));
    operator.amendLimits(team, new JobLimits(null, 3.0, 4L));
    assertThat(operator.limits()).containsEntry(team, new JobLimits(1.0, 3.0, 4L));
  }

  @Test
  void aJobLooksAgainAtAnOutputThatWasPublishedWhileItWasPrepared() throws Exception {
    Path output = Path.of(job().output());
    var looked = new CountDownLatch(1);
    var go = new CompletableFuture<Boolean>();
    var second =
        new Submission(
            "SELECT 2",
            Map.of(),
            Map.of(),
            output.toString(),
            true,
            null,
            null,
            null,
            null,
            List.of());
    try (var _ = startWorker()) {
      afterStoreCall =
          url -> {
            if (url.equals(output.toString()) && looked.getCount() > 0) {
              looked.countDown();
              go.join();
            }
          };
      var later = CompletableFuture.supplyAsync(() -> operator.submit(second));
      looked.await();
      assertSucceeds(operator.submit(job().withKey(team)));
      go.complete(true);
      assertSucceeds(later.join());
    }
  }

  private static void assertSucceeds(JobStatus job) {
    TestCluster.await(() -> operator.status(job.id()).state().ended());
    assertThat(operator.status(job.id()).state()).isEqualTo(JobState.SUCCEEDED);
  }

  private static Transport startWorker() {
    var fake = new FakeWorker(ObjectStores.fromEnvironment());
    var worker =
        new Transport(NodeCredentials.load(root.resolve("credentials")), FakeWorker.NAME, 1);
    worker.keepConnected(
        new InetSocketAddress(MEMBER.host(), MEMBER.workerPort()),
        ToWorker.class,
        new Link.Listener<ToWorker, ToLeader>() {
          @Override
          public void opened(Link<ToLeader> link) {}

          @Override
          public void received(Link<ToLeader> link, ToWorker message) {
            fake.answer(message).forEach(link::send);
          }

          @Override
          public void closed(Link<ToLeader> link) {}
        });
    return worker;
  }

  /** Sends the head of a request, and none of its body. */
  private static Socket headOf(String route, String token, int length) throws IOException {
    var socket = new Socket(MEMBER.host(), MEMBER.httpPort());
    String head =
        "%s HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n";
    socket.getOutputStream().write(head.formatted(route, token, length).getBytes(UTF_8));
    return socket;
  }

  @Test
  void aTeamsWaitingBodiesHaveABudgetAndEndWithItsToken() throws IOException {
    Token token = operator.createToken(team);
    // Their list is larger than any room that the bodies leave.
    Map<String, String> wide = Map.of("x".repeat(40_000), "INT");
    for (int i = 0; i * 40_000 < 3 * Api.MAX_REQUEST_BYTES; i++) {
      operator.declareTable(
          team, "t" + i, new TableDefinition(folder + "/t", null, wide, Map.of()));
    }
    String tables = "/v1/teams/" + team + "/tables";
    assertThat(statusOf(MEMBER, tables, token.secret())).isEqualTo(200);
    byte[] body = new byte[Api.MAX_REQUEST_BYTES];
    Arrays.fill(body, (byte) ' ');
    byte[] watch = "{\"ids\": []}".getBytes(UTF_8);
    System.arraycopy(watch, 0, body, 0, watch.length);
    List<Socket> waiting = new ArrayList<>();
    try {
      var whole = HttpRequest.BodyPublishers.ofByteArray(body);
      long budget = Runtime.getRuntime().maxMemory() / 32 / body.length;
      // A probe that comes first takes the room of one that waits, so more are added.
      do {
        assertThat(waiting).hasSizeLessThan((int) budget + 1000);
        waiting.add(headOf("POST " + Api.WATCH, token.secret(), body.length));
      } while (waiting.size() < budget
          || !begin("POST", Api.WATCH, token.secret(), team, whole)
              .join()
              .body()
              .contains("LIMIT_EXCEEDED"));
      assertThat(statusOf(MEMBER, tables, token.secret())).isEqualTo(503);
      operator.revokeToken(token.id());
      List<String> replies = new ArrayList<>();
      for (Socket socket : waiting) {
        socket.getOutputStream().write(body);
        replies.add(new String(socket.getInputStream().readNBytes(12), UTF_8));
      }
      assertThat(replies).contains("HTTP/1.1 401").doesNotContain("HTTP/1.1 200");
    } finally {
      for (Socket socket : waiting) {
        socket.close();
      }
    }
  }

  @Test
  void aCoordinatorThatHasNotJoinedAcceptsNoToken(@TempDir Path other) {
    try (var lone = new TestCluster(other, false, 1)) {
      lone.stopAll();
      lone.cutFromStore.add(0);
      lone.start(0);
      for (String path : List.of(Api.ME, Api.METRICS)) {
        assertThat(statusOf(lone.members.getFirst(), path, TestCluster.TOKEN)).isEqualTo(503);
      }
    }
  }

  @Test
  void aFollowerGivesItsMetricsOnlyOnTheLeadersWord(@TempDir Path other) {
    try (var three = new TestCluster(other, false)) {
      Token token = three.client().createToken(team);
      int follower = (three.leader() + 1) % 3;
      TestCluster.await(
          () -> statusOf(three.members.get(follower), Api.METRICS, token.secret()) == 200);
      three.stop((follower + 1) % 3);
      three.stop((follower + 2) % 3);
      assertThat(statusOf(three.members.get(follower), Api.METRICS, token.secret())).isEqualTo(503);
    }
  }
}
