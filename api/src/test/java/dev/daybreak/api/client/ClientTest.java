package dev.daybreak.api.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import dev.daybreak.api.Api;
import dev.daybreak.api.ApiError;
import dev.daybreak.api.Grants;
import dev.daybreak.api.Submission;
import dev.daybreak.api.TokenSeal;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ClientTest {
  private static final String TOKEN = "the-secret";
  private static final String JOB = "{\"id\": \"j1\", \"state\": \"running\"}";
  private static final Submission SUBMISSION = Submission.of("SELECT 1", Map.of(), "/o.csv");

  private final List<HttpServer> servers = new ArrayList<>();

  @AfterEach
  void stopServers() {
    servers.forEach(server -> server.stop(0));
  }

  @Test
  void aSubmissionWhoseReplyIsLostIsRepeatedWithTheSameKey() throws IOException {
    List<String> keys = new CopyOnWriteArrayList<>();
    String dying =
        serve(
            exchange -> {
              keys.add(Api.JSON.readValue(exchange.getRequestBody(), Submission.class).key());
              exchange.close();
            });
    String next =
        serve(
            exchange -> {
              keys.add(Api.JSON.readValue(exchange.getRequestBody(), Submission.class).key());
              reply(exchange, 200, JOB);
            });

    assertThat(client(dying, next).submit(SUBMISSION).id()).isEqualTo("j1");
    assertThat(keys).hasSizeGreaterThan(1).doesNotContainNull().containsOnly(keys.getFirst());
  }

  /** A try with no reply may have made a job that the restore has since forgotten. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNewKeyNamesTheIncarnationOnlyIfNoEarlierTryMayHaveActed(boolean replyLost)
      throws IOException {
    String restored =
        serve(
            exchange -> {
              if (exchange.getRequestURI().getPath().equals(Api.RESTORE)) {
                reply(exchange, 200, "{\"incarnation\": \"two\", \"reopened\": []}");
              } else if ("incarnation=two".equals(exchange.getRequestURI().getQuery())) {
                reply(exchange, 200, JOB);
              } else {
                reply(exchange, 400, "{\"code\": \"KEY_IN_DOUBT\", \"message\": \"Restored.\"}");
              }
            });
    Client client =
        replyLost ? client(serve(exchange -> exchange.close()), restored) : client(restored);
    if (replyLost) {
      assertThatThrownBy(() -> client.submit(SUBMISSION)).hasMessage("Restored.");
    }
    assertThat(client.submit(SUBMISSION).id()).isEqualTo("j1");
    assertThatThrownBy(() -> client.submit(SUBMISSION.withKey("monday"))).hasMessage("Restored.");
  }

  @Test
  void followersThatPointAtEachOtherDoNotHideTheLeader() throws IOException {
    AtomicReference<String> second = new AtomicReference<>();
    String first = serve(exchange -> redirect(exchange, second.get()));
    second.set(serve(exchange -> redirect(exchange, first)));
    String leader = serve(exchange -> reply(exchange, 200, JOB));

    assertThat(client(first, second.get(), leader).status("j1").id()).isEqualTo("j1");
  }

  @Test
  void aPausedLeaderIsLeftForTheNextOne() throws IOException {
    String paused = serve(_ -> {});
    String leader = serve(exchange -> reply(exchange, 200, JOB));

    assertThat(client(paused, leader).status("j1").id()).isEqualTo("j1");
  }

  @Test
  void aSilentCoordinatorThatDoesNotLeadIsGivenUp() throws IOException {
    String deposed =
        serve(
            exchange -> {
              if (exchange.getRequestURI().getPath().equals(Api.HEALTH)) {
                reply(exchange, 200, "{\"leading\": false}");
              }
            });
    assertThatThrownBy(() -> new Client(List.of(deposed), TOKEN, null, Duration.ZERO).nodes())
        .hasMessageContaining("no reply");
  }

  @Test
  void aRefusalIsFinal() throws IOException {
    String leader = serve(e -> reply(e, 400, "{\"code\": \"SYNTAX_ERROR\", \"message\": \"No.\"}"));
    String other = serve(exchange -> reply(exchange, 200, JOB));

    assertThatThrownBy(() -> client(leader, other).submit(SUBMISSION))
        .isInstanceOf(RefusedException.class)
        .hasMessage("No.");
  }

  @Test
  void givingUpNamesWhatEachCoordinatorSaid() throws IOException {
    String alone = serve(e -> reply(e, 503, "{\"code\": \"X\", \"message\": \"No majority.\"}"));

    assertThatThrownBy(() -> new Client(List.of(alone), TOKEN, null, Duration.ZERO).nodes())
        .isInstanceOf(UnreachableException.class)
        .hasMessageContaining(alone + ": No majority.");
  }

  @Test
  void anIdStaysOnePathSegment() throws IOException {
    AtomicReference<String> path = new AtomicReference<>();
    String leader =
        serve(
            exchange -> {
              path.set(exchange.getRequestURI().getRawPath());
              reply(exchange, 200, JOB);
            });

    client(leader).status("a/b c?$1");
    assertThat(path).hasValue("/v1/jobs/a%2Fb%20c%3F%241");
  }

  @Test
  void theTriesOfOneChangeShareANameAndNoOtherHasIt() throws IOException {
    List<String> names = new CopyOnWriteArrayList<>();
    String leader =
        serve(
            exchange -> {
              names.add(exchange.getRequestHeaders().getFirst("Idempotency-Key"));
              boolean first = names.size() == 1;
              reply(exchange, first ? 503 : 200, first ? "{\"message\": \"Later.\"}" : "{}");
            });
    Client client = client(leader);
    client.revokeToken("t");
    client.revokeToken("t");
    assertThat(names).hasSize(3).doesNotContainNull();
    assertThat(names.get(1)).isEqualTo(names.get(0)).isNotEqualTo(names.get(2));
  }

  @Test
  void aTokenThatEndsAfterAnUnansweredTryLeavesTheOutcomeOpen() throws IOException {
    String dying = serve(HttpExchange::close);
    String next = serve(e -> reply(e, 401, "{\"code\": \"X\", \"message\": \"Expired.\"}"));
    assertThatThrownBy(() -> client(dying, next).submit(SUBMISSION))
        .isInstanceOf(UnreachableException.class)
        .hasMessageContaining("may have taken effect");
  }

  @Test
  void aCodeThatIsNotThePoolsRefusesNoRequestThatMayHaveActed() throws IOException {
    String dying = serve(HttpExchange::close);
    String gateway = serve(e -> reply(e, 404, error("NOT_FOUND")));
    String leader = serve(exchange -> reply(exchange, 200, JOB));
    assertThat(client(dying, gateway, leader).submit(SUBMISSION).id()).isEqualTo("j1");

    String busy = serve(e -> reply(e, 503, error("SERVICE_UNAVAILABLE")));
    assertThat(client(busy, gateway, leader).submit(SUBMISSION).id()).isEqualTo("j1");

    String refusing = serve(e -> reply(e, 400, error("SYNTAX_ERROR")));
    assertThatThrownBy(() -> client(dying, refusing, leader).submit(SUBMISSION))
        .isInstanceOf(RefusedException.class);
    assertThatThrownBy(() -> client(gateway, leader).submit(SUBMISSION))
        .as("it may be a later version's")
        .isInstanceOf(RefusedException.class);
  }

  @Test
  void aTokenThatEndsAfterALeaderFellLeavesTheOutcomeOpen() throws IOException {
    String deposed =
        serve(
            exchange -> {
              exchange.getResponseHeaders().set("Daybreak-Begun", "true");
              reply(exchange, 503, error("NO_LEADER"));
            });
    String follower = serve(e -> reply(e, 503, error("NO_LEADER")));
    String next = serve(e -> reply(e, 401, error("UNAUTHENTICATED")));
    assertThatThrownBy(() -> client(deposed, next).submit(SUBMISSION))
        .isInstanceOf(UnreachableException.class)
        .hasMessageContaining("may have taken effect");
    assertThatThrownBy(() -> client(follower, next).submit(SUBMISSION))
        .isInstanceOf(RefusedException.class);
  }

  @Test
  void aRedirectIsNoSuccess() throws IOException {
    String gateway =
        serve(
            exchange -> {
              exchange.getResponseHeaders().set("Location", "/elsewhere");
              reply(exchange, 308, "{}");
            });
    assertThatThrownBy(() -> client(gateway).revokeToken("t")).hasMessageContaining("/elsewhere");
  }

  @Test
  void aGatewaysOwnPageIsNoSuccess() throws IOException {
    for (String page : List.of("", "<html>Log in</html>", "{\"status\": \"ok\"}")) {
      var client = new Client(List.of(serve(e -> reply(e, 200, page))), TOKEN, null, Duration.ZERO);
      assertThatThrownBy(() -> client.revokeToken("t")).hasMessageContaining("not the API's");
      assertThatThrownBy(() -> client.revoke("a", Grants.NONE))
          .hasMessageContaining("not the API's");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          504 | {"message": "Endpoint request timed out"}
          504 | {"code": 504, "message": "upstream request timeout"}
          502 | {"code": "BAD_GATEWAY", "message": "No upstream"}
          500 | {"code": "INTERNAL_SERVER_ERROR", "message": "No upstream"}
          429 | {"code": "THROTTLED", "message": "Later"}
          404 | {"code": "NotFound", "message": "No route"}
          403 | {"message": "Forbidden"}
          400 | {"code": "BAD_REQUEST"}
          500 | null
          """)
  void aGatewaysErrorIsALostReply(int status, String body) throws IOException {
    List<String> keys = new CopyOnWriteArrayList<>();
    String gateway =
        serve(
            exchange -> {
              keys.add(Api.JSON.readValue(exchange.getRequestBody(), Submission.class).key());
              boolean first = keys.size() == 1;
              reply(exchange, first ? status : 200, first ? body : JOB);
            });
    assertThat(client(gateway).submit(SUBMISSION).id()).isEqualTo("j1");
    assertThat(keys).hasSize(2).containsOnly(keys.getFirst());
  }

  @Test
  void aSubmissionWithNoAnswerTellsTheKeyThatMakesAnotherTrySafe() throws IOException {
    List<String> keys = new CopyOnWriteArrayList<>();
    String gateway =
        serve(
            exchange -> {
              keys.add(Api.JSON.readValue(exchange.getRequestBody(), Submission.class).key());
              reply(exchange, 504, "");
            });
    var hasty = new Client(List.of(gateway), TOKEN, null, Duration.ZERO);
    assertThatThrownBy(() -> hasty.submit(SUBMISSION))
        .isInstanceOf(UnreachableException.class)
        .satisfies(e -> assertThat(e).hasMessageContaining(keys.getFirst()));
  }

  @Test
  void aFaultOfTheCoordinatorsIsFinal() throws IOException {
    String leader = serve(e -> reply(e, 500, "{\"code\": \"INTERNAL_ERROR\", \"message\": \"!\"}"));
    assertThatThrownBy(() -> client(leader).nodes()).isInstanceOf(RefusedException.class);
  }

  @Test
  void aStrangerOnThePortGetsNeitherTokenNorRequest() throws IOException {
    List<String> heard = new CopyOnWriteArrayList<>();
    List<HttpHandler> strangers =
        List.of(
            e -> reply(e, 200, JOB),
            e -> reply(e, 400, error("SYNTAX_ERROR")),
            e -> prove(e, "a guess", e.getLocalAddress().getPort()),
            e -> prove(e, TOKEN, e.getLocalAddress().getPort() + 1));
    for (HttpHandler stranger : strangers) {
      String url =
          listen(
              e -> {
                heard.add(e.getRequestURI() + " " + e.getRequestHeaders().entrySet());
                stranger.handle(e);
              });
      assertThatThrownBy(
              () -> new Client(List.of(url), TOKEN, null, Duration.ZERO).submit(SUBMISSION))
          .hasMessageContaining("does not prove that it knows this token");
      assertThat(client(url, serve(e -> reply(e, 200, JOB))).status("j1").id()).isEqualTo("j1");
    }
    assertThat(heard)
        .hasSize(2 * strangers.size())
        .allSatisfy(
            text ->
                assertThat(text).startsWith(Api.PROOF).doesNotContain(TOKEN, "Bearer", "Sealed"));
  }

  @Test
  void nothingThatAStrangerSaysKeepsAClientFromTheLeader() throws IOException {
    String leader = serve(e -> reply(e, 200, JOB));
    String refusing = listen(e -> reply(e, 401, error("UNAUTHENTICATED")));
    String moving =
        listen(
            e -> {
              e.getResponseHeaders().set("Location", "/elsewhere");
              reply(e, 302, "{}");
            });
    List<String> strangers = new ArrayList<>(List.of(refusing, moving));
    for (String hint : List.of(refusing, moving, "no URL", "http://127.0.0.1:99999")) {
      strangers.add(listen(e -> redirect(e, hint)));
    }
    for (String stranger : strangers) {
      assertThat(client(stranger, leader).submit(SUBMISSION).id()).isEqualTo("j1");
    }
  }

  @Test
  void anUnknownTokenIsRefusedByTheOneThatOthersSayLeads() throws IOException {
    String leader = listen(e -> reply(e, 401, error("UNAUTHENTICATED")));
    String follower = listen(e -> redirect(e, leader));
    for (Client client :
        List.of(
            client(leader), client(follower), client(leader, follower), client(follower, leader))) {
      assertThatThrownBy(client::nodes).isInstanceOf(RefusedException.class);
    }
  }

  @Test
  void aStrangersHintDoesNotLeadToTls() throws IOException {
    String elsewhere = listen(HttpExchange::close).replace("http:", "https:");
    String stranger = listen(exchange -> redirect(exchange, elsewhere));
    assertThatThrownBy(
            () -> new Client(List.of(stranger, stranger), TOKEN, null, Duration.ZERO).nodes())
        .hasMessageContaining(stranger)
        .hasMessageNotContaining(elsewhere);
  }

  private static String error(String code) {
    return Api.JSON.writeValueAsString(new ApiError(code, "No.", null));
  }

  private static Client client(String... coordinators) {
    return new Client(List.of(coordinators), TOKEN, null, Client.DEFAULT_PATIENCE);
  }

  /** A listener that proves that it knows the token, and leaves all else to the handler. */
  private String serve(HttpHandler handler) throws IOException {
    return listen(
        exchange -> {
          if (exchange.getRequestURI().getPath().equals(Api.PROOF)) {
            prove(exchange, TOKEN, exchange.getLocalAddress().getPort());
          } else {
            handler.handle(exchange);
          }
        });
  }

  private static void prove(HttpExchange exchange, String token, int port) throws IOException {
    String nonce = exchange.getRequestURI().getQuery().replaceFirst(".*nonce=", "");
    var proof = TokenSeal.Proof.of(TokenSeal.digest(token.getBytes(UTF_8)), "p", port, nonce);
    reply(exchange, 200, Api.JSON.writeValueAsString(proof));
  }

  private String listen(HttpHandler handler) throws IOException {
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", handler);
    server.start();
    servers.add(server);
    return "http://127.0.0.1:" + server.getAddress().getPort();
  }

  private static void redirect(HttpExchange exchange, String leader) throws IOException {
    reply(exchange, 503, Api.JSON.writeValueAsString(new ApiError("X", "Not me.", leader)));
  }

  private static void reply(HttpExchange exchange, int status, String body) throws IOException {
    try (exchange) {
      exchange.sendResponseHeaders(status, 0);
      exchange.getResponseBody().write(body.getBytes(UTF_8));
    }
  }
}
