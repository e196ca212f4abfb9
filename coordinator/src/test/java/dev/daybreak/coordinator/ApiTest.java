package dev.daybreak.coordinator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.daybreak.api.Api;
import dev.daybreak.api.ApiError;
import dev.daybreak.api.Grants;
import dev.daybreak.api.JobDetail;
import dev.daybreak.api.JobList;
import dev.daybreak.api.JobState;
import dev.daybreak.api.JobStatus;
import dev.daybreak.api.Rates;
import dev.daybreak.api.Submission;
import dev.daybreak.api.TableDefinition;
import dev.daybreak.api.TeamSettings;
import dev.daybreak.api.Token;
import dev.daybreak.api.TokenSeal;
import dev.daybreak.api.client.Client;
import dev.daybreak.api.client.RefusedException;
import dev.daybreak.coordinator.witness.Member;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Field;
import dev.daybreak.plan.OutputFormat;
import dev.daybreak.plan.Type;
import dev.daybreak.storage.output.OutputEncoder;
import dev.daybreak.wire.NodeCredentials;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** The API of one real coordinator, with real planning and no workers. */
@Timeout(120)
class ApiTest {
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  @TempDir private static Path root;
  private static Path open;
  private static Member member;
  private static Coordinator coordinator;
  private static Client operator;
  private static Map<String, TableDefinition> tables;

  @BeforeAll
  static void start() throws IOException {
    open = Files.createDirectories(root.resolve("open"));
    NodeCredentials.create(open.resolve("credentials"), List.of());
    member = TestCluster.newMember("only");
    coordinator =
        Coordinator.start(
            new CoordinatorConfig(
                "only",
                open.resolve("node"),
                List.of(member),
                open.resolve("state").toString(),
                open.resolve("credentials"),
                TestCluster.TOKEN,
                List.of(open.toString()),
                TestCluster.marked(open),
                List.of(),
                Rates.UNKNOWN,
                null));
    operator = client(TestCluster.TOKEN);
    tables =
        Map.of("t", TableDefinition.of(table(open.resolve("t/a.parquet")).getParent().toString()));
    table(root.resolve("closed/a.parquet"));
    operator.pool();
  }

  @AfterAll
  static void stop() {
    coordinator.close();
  }

  private static Path table(Path file) throws IOException {
    OutputEncoder encoder =
        OutputEncoder.of(OutputFormat.PARQUET, List.of(new Field("k", Type.BIGINT)));
    Files.createDirectories(file.getParent());
    Files.write(file, encoder.header());
    return Files.write(file, encoder.footer(List.of()), StandardOpenOption.APPEND);
  }

  private static Client client(String token) {
    return new Client(List.of(member.url(false)), token, null, PATIENCE);
  }

  private static String output() {
    return open.resolve(UUID.randomUUID() + ".csv").toString();
  }

  private static Submission job(String sql) {
    return Submission.of(sql, tables, output());
  }

  private static Submission reading(Object path) {
    return Submission.of(
        "SELECT * FROM t", Map.of("t", TableDefinition.of(path.toString())), output());
  }

  private static void assertRefused(ErrorCode code, String words, ThrowingCallable call) {
    assertThatThrownBy(call)
        .hasMessageContaining(words)
        .isInstanceOfSatisfying(
            RefusedException.class, e -> assertThat(e.code()).isEqualTo(code.name()));
  }

  private static HttpResponse<String> http(String method, String path, String token, String body) {
    var request =
        HttpRequest.newBuilder(URI.create(member.url(false) + path))
            .method(method, HttpRequest.BodyPublishers.ofString(body));
    if (token != null) {
      request.header("Authorization", "Bearer " + token);
    }
    try (var client = HttpClient.newHttpClient()) {
      return client.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString()).join();
    }
  }

  @Test
  void whatIsWrongWithAJobIsRefusedAtSubmission() throws IOException {
    assertRefused(ErrorCode.SYNTAX_ERROR, "Line 1", () -> operator.submit(job("SELEC 1")));
    assertRefused(ErrorCode.UNKNOWN_NAME, "kk", () -> operator.submit(job("SELECT kk FROM t")));
    assertRefused(
        ErrorCode.TABLE_NOT_FOUND,
        "nothing",
        () -> operator.submit(reading(open.resolve("nothing"))));
    Submission taken = job("SELECT 1");
    Files.writeString(Path.of(taken.output()), "old");
    assertRefused(ErrorCode.OUTPUT_EXISTS, "--overwrite", () -> operator.submit(taken));
    assertRefused(
        ErrorCode.INVALID_ARGUMENT,
        ".parquet or .csv",
        () -> operator.submit(Submission.of("SELECT 1", Map.of(), open + "/a.txt")));
    assertRefused(ErrorCode.JOB_NOT_FOUND, "j0", () -> operator.status("j0"));
  }

  @Test
  void aKeyGivesOneJobHoweverManyAskAtOnce() throws IOException {
    Submission job = job("SELECT k FROM t").withKey("tonight");
    List<String> ids =
        IntStream.range(0, 16).parallel().mapToObj(_ -> operator.submit(job).id()).toList();
    assertThat(Set.copyOf(ids)).hasSize(1);
    Files.writeString(Path.of(job.output()), "as if it had finished");
    assertThat(operator.submit(job).id()).isEqualTo(ids.getFirst());
    assertRefused(
        ErrorCode.INVALID_ARGUMENT,
        ids.getFirst(),
        () -> operator.submit(job("SELECT 2").withKey("tonight")));
  }

  /** SPARK-33402 */
  @Test
  void jobsSubmittedAtOnceGetDifferentIds() {
    assertThat(
            IntStream.range(0, 64).parallel().mapToObj(_ -> operator.submit(job("SELECT 1")).id()))
        .doesNotHaveDuplicates();
  }

  @Test
  void jobsCannotReachClosedFoldersOrTheClustersOwn() throws IOException {
    Path closed = root.resolve("closed");
    Path link = Files.createSymbolicLink(open.resolve("link"), closed);
    Path mixed = table(open.resolve("mixed/a.parquet")).getParent();
    Files.createSymbolicLink(mixed.resolve("b.parquet"), closed.resolve("a.parquet"));
    for (Object path : List.of(closed, link, mixed, open + "/../closed", open + "/l*/a.parquet")) {
      assertRefused(ErrorCode.ACCESS_DENIED, "outside", () -> operator.submit(reading(path)));
    }
    assertRefused(
        ErrorCode.ACCESS_DENIED,
        "outside",
        () -> operator.submit(Submission.of("SELECT 1", Map.of(), link + "/new/out.csv")));
    for (String own : List.of("state", "node", "credentials")) {
      Path folder = open.resolve(own);
      assertRefused(ErrorCode.ACCESS_DENIED, "own files", () -> operator.submit(reading(folder)));
      assertRefused(
          ErrorCode.ACCESS_DENIED,
          "own files",
          () -> operator.submit(Submission.of("SELECT 1", Map.of(), folder + "/out.csv")));
    }
  }

  @Test
  void aReplyTellsWhetherItsRequestMayHaveActed() {
    String token = operator.createToken("green").secret();
    assertThat(http("POST", Api.JOBS, token, "{}").headers().firstValue(ApiError.BEGUN))
        .isPresent();
    assertThat(http("POST", Api.JOBS, "other", "{}").headers().firstValue(ApiError.BEGUN))
        .isEmpty();
  }

  @Test
  void aTeamsTokenActsForThatTeamUntilItIsRevoked() {
    Token token = operator.createToken("red");
    Client red = client(token.secret());
    operator.grant("red", new Grants(List.of(), List.of(open.toString())));
    JobStatus own = red.submit(job("SELECT 1"));
    JobStatus other = operator.submit(job("SELECT 1"));
    assertThat(List.of(own.team(), other.team())).containsExactly("red", "default");
    var forBlue =
        new Submission(
            "SELECT 1", Map.of(), Map.of(), output(), false, "blue", null, null, null, List.of());
    List.<ThrowingCallable>of(
            () -> red.submit(forBlue),
            () -> red.cancel(other.id()),
            () -> red.detail(other.id()),
            () -> red.tables("blue"),
            () -> red.createToken("red"),
            () -> red.grant("red", Grants.NONE),
            () -> red.revoke("blue", Grants.NONE),
            () -> red.setTeam("red", new TeamSettings(9)),
            () -> red.setDraining("worker", true))
        .forEach(call -> assertRefused(ErrorCode.ACCESS_DENIED, "token", call));
    assertThat(red.cancel(own.id()).reason()).isEqualTo("Cancelled by team red.");
    assertThat(operator.tokens()).extracting(Token::secret).containsOnlyNulls();
    operator.revokeToken(token.id());
    assertRefused(ErrorCode.UNAUTHENTICATED, "revoked", red::identity);
  }

  @Test
  void namedTablesAndParametersNeedNoTextToBePasted() {
    operator.declareTable("green", "Named", tables.get("t"));
    String text = "'; SELECT 1 --";
    var job =
        new Submission(
            "SELECT k, $label AS label FROM named WHERE k > $least",
            Map.of(),
            Map.of("label", text, "least", "3"),
            output(),
            false,
            "green",
            null,
            null,
            null,
            List.of());
    JobDetail detail = operator.detail(operator.submit(job).id());
    assertThat(detail.submission().tables()).containsOnlyKeys("named");
    assertThat(detail.submission().parameters()).containsEntry("label", text);
    operator.dropTable("green", "named");
    assertThat(operator.tables("green")).isEmpty();
    assertRefused(ErrorCode.UNKNOWN_NAME, "named", () -> operator.submit(job));
  }

  @Test
  void aLongPollEndsWithItsJob() {
    String id = operator.submit(job("SELECT 1")).id();
    assertThat(operator.watch(List.of(id), Duration.ofMillis(1)).getFirst().state().ended())
        .isFalse();
    var watching = CompletableFuture.supplyAsync(() -> operator.watch(List.of(id), PATIENCE));
    operator.cancel(id);
    assertThat(watching.join().getFirst().state()).isEqualTo(JobState.CANCELLED);
  }

  @Test
  void listingsComeInPages() {
    Client team = client(operator.createToken("paged").secret());
    operator.grant("paged", new Grants(List.of(), List.of(open.toString())));
    List<String> ids = Stream.generate(() -> team.submit(job("SELECT 1")).id()).limit(3).toList();
    JobList first = team.jobs(Map.of("team", "paged", "limit", "2"));
    JobList second = team.jobs(Map.of("team", "paged", "limit", "2", "before", first.next()));
    assertThat(Stream.concat(first.jobs().stream(), second.jobs().stream()).map(JobStatus::id))
        .containsExactlyElementsOf(ids.reversed());
    assertThat(second.next()).isNull();
    assertRefused(ErrorCode.INVALID_ARGUMENT, "running", () -> team.jobs(Map.of("state", "odd")));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "null",
        "[]",
        "{}",
        "{\"sql\": 1",
        "{\"sql\": \"SELECT 1\", \"ouptut\": \"/a.csv\"}",
        "{\"sql\": \"SELECT 1\", \"output\": \"a.csv\"}",
        "{\"sql\": \"SELECT 1\", \"output\": \"s3://b/../a.csv\"}",
        "{\"sql\": \"SELECT 1\", \"output\": \"/a.csv\", \"after\": [null]}",
        "{\"sql\": \"SELECT 1\", \"output\": \"/a.csv\", \"team\": \"a\\nb\"}",
        "{\"sql\": \"SELECT 1\", \"output\": \"/a.csv\", \"tables\": {\"t\": null}}",
        "{\"sql\": \"SELECT 1\", \"output\": \"/a.csv\", \"deadline\": \"six\"}"
      })
  void aMalformedBodyIsTheClientsFault(String body) {
    HttpResponse<String> reply = http("POST", Api.JOBS, TestCluster.TOKEN, body);
    assertThat(reply.statusCode()).as(reply.body()).isEqualTo(400);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "\"name\": \"\\ud800\"",
        "\"parameters\": {\"\\udc00\": \"\"}",
        "\"sql\": \"SELECT 2\""
      })
  void brokenTextOrARepeatedFieldIsRefusedAndTheLeaderStays(String field) {
    long term = operator.pool().term();
    String body = "{\"sql\": \"SELECT 1\", \"output\": \"%s\", %s}".formatted(output(), field);
    assertThat(http("POST", Api.JOBS, TestCluster.TOKEN, body).statusCode()).isEqualTo(400);
    assertThat(operator.pool().term()).isEqualTo(term);
  }

  @Test
  void halfASurrogatePairInALiteralIsRefused() {
    assertRefused(
        ErrorCode.SYNTAX_ERROR, "Unicode", () -> operator.submit(job("SELECT E'\\ud800'")));
  }

  @Test
  void aBodyOverTheLimitIsRefused() {
    String body = " ".repeat(Api.MAX_REQUEST_BYTES) + "{}";
    assertThat(http("POST", Api.JOBS, TestCluster.TOKEN, body).body()).contains("LIMIT_EXCEEDED");
  }

  @Test
  void everyDescribedRouteButHealthNeedsAToken() {
    JsonNode document = Api.JSON.readTree(http("GET", Api.OPENAPI, null, "").body());
    Set<String> open = new TreeSet<>();
    document
        .get("paths")
        .forEachEntry(
            (path, operations) -> {
              for (String method : operations.propertyNames()) {
                String url = path.replaceAll("[{}]", "");
                if (http(method.toUpperCase(Locale.ROOT), url, null, "").statusCode() != 401) {
                  open.add(path);
                }
              }
            });
    assertThat(open).containsExactly(Api.HEALTH, Api.READY);
  }

  @Test
  void aSealedTokenIsGoodForOneRequestToOneProcess() throws Exception {
    String digest = TokenSeal.digest(TestCluster.TOKEN.getBytes(UTF_8));
    String proof = call(TokenSeal.CHALLENGE + TokenSeal.idOf(digest), "GET", Api.PROOF, "").body();
    String process = Api.JSON.readValue(proof, TokenSeal.Proof.class).process();
    String path = "/v1/teams/sealed";
    String body = "{\"weight\": 2}";
    byte[] bytes = body.getBytes(UTF_8);
    TokenSeal seal = TokenSeal.of(TestCluster.TOKEN, process, "PUT " + path, bytes);

    assertThat(put(seal, path, body)).isEqualTo(200);
    assertThat(put(seal, "/v1/teams/other", body)).isEqualTo(401);
    assertThat(put(seal, path, "{\"weight\": 3}")).isEqualTo(401);
    assertThat(put(TokenSeal.of(TestCluster.TOKEN, "earlier", "PUT " + path, bytes), path, body))
        .isEqualTo(401);
  }

  private static int put(TokenSeal seal, String path, String body) throws Exception {
    return call(seal.header(), "PUT", path, body).statusCode();
  }

  private static HttpResponse<String> call(
      String authorization, String method, String path, String body) throws Exception {
    var request =
        HttpRequest.newBuilder(URI.create(member.url(false) + path))
            .header("Authorization", authorization)
            .method(method, HttpRequest.BodyPublishers.ofString(body));
    try (var http = HttpClient.newHttpClient()) {
      return http.send(request.build(), HttpResponse.BodyHandlers.ofString());
    }
  }

  @Test
  void theOpenApiDocumentDescribesWhatIsSent() {
    JsonNode document = Api.JSON.readTree(http("GET", Api.OPENAPI, null, "").body());
    assertThat(document.findValues("$ref"))
        .isNotEmpty()
        .noneMatch(reference -> document.at(reference.asString().substring(1)).isMissingNode());
    String id = operator.submit(job("SELECT 1")).id();
    JsonNode status =
        Api.JSON.readTree(http("GET", "/v1/jobs/" + id, TestCluster.TOKEN, "").body());
    JsonNode described = document.at("/components/schemas/JobStatus/properties");
    assertThat(described.propertyNames())
        .containsExactlyInAnyOrderElementsOf(status.propertyNames());
    assertThat(described.at("/state/enum")).contains(status.get("state"));
    assertThat(document.at("/components/schemas/Submission/required").toString())
        .isEqualTo("[\"output\",\"sql\"]");
  }

  @Test
  void theAlertRulesUseOnlyMetricsThatExist() throws IOException {
    String metrics = http("GET", Api.METRICS, TestCluster.TOKEN, "").body();
    String rules = Files.readString(Path.of("../dist/prometheus/alerts.yml"));
    assertThat(Pattern.compile("daybreak_\\w+").matcher(rules).results())
        .isNotEmpty()
        .allMatch(name -> metrics.contains("# TYPE " + name.group() + " "));
  }
}
