package dev.daybreak.bench;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.format.DateTimeFormatter.RFC_1123_DATE_TIME;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.daybreak.api.JobState;
import dev.daybreak.api.JobStatus;
import dev.daybreak.api.Submission;
import dev.daybreak.api.TableDefinition;
import dev.daybreak.api.client.Client;
import dev.daybreak.bench.cluster.EmbeddedCatalog;
import dev.daybreak.bench.cluster.RealCluster;
import dev.daybreak.bench.faults.StoreProxy;
import dev.daybreak.bench.faults.StoreRequest;
import dev.daybreak.plan.table.TableWrite;
import dev.daybreak.plan.table.TableWrite.Mode;
import dev.daybreak.storage.iceberg.Catalog;
import dev.daybreak.storage.iceberg.CatalogSettings;
import dev.daybreak.storage.iceberg.commit.TableSweep;
import dev.daybreak.storage.store.ObjectStores;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.exceptions.NoSuchTableException;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A gateway before the catalog misleads the leader, while others change the table. */
@Timeout(value = 3, unit = TimeUnit.MINUTES)
class CatalogCommitTest {
  private static final Schema SCHEMA =
      new Schema(Types.NestedField.optional(1, "n", Types.IntegerType.get()));

  private static final String UNPUBLISHED = "daybreak_new_";

  /** What becomes of the next request that commits. */
  private static final AtomicReference<StoreProxy.Rule> NEXT_COMMIT = new AtomicReference<>();

  @TempDir static Path folder;
  private static volatile StoreProxy.Rule others = StoreRequest::pass;
  private static EmbeddedCatalog catalog;
  private static StoreProxy proxy;
  private static RealCluster cluster;
  private static Client client;

  private final String name = "lake.t" + UUID.randomUUID().toString().substring(0, 8);

  @BeforeAll
  static void start() throws Exception {
    catalog = new EmbeddedCatalog(folder.toRealPath().resolve("warehouse").toString(), "lake", 0);
    catalog.tables().createNamespace(Namespace.of("live"));
    proxy = new StoreProxy(catalog.uri());
    proxy.follow(
        request ->
            commits(request) && NEXT_COMMIT.getAndSet(null) instanceof StoreProxy.Rule rule
                ? rule.answer(request)
                : others.answer(request));
    cluster = new RealCluster(folder.resolve("cluster"), Map.of());
    cluster.up(
        "--coordinators", 1, "--workers", 1, "--memory", "512m", "--catalog", proxy.endpoint());
    client = cluster.client();
  }

  @AfterEach
  void mendTheGateway() {
    others = StoreRequest::pass;
    assertThat(NEXT_COMMIT.getAndSet(null)).isNull();
  }

  @AfterAll
  static void stop() throws Exception {
    cluster.close();
    proxy.close();
    catalog.close();
  }

  /** Whether it would publish a job's rows. For a new table, that is its rename. */
  static boolean commits(StoreRequest request) {
    return (request.target().endsWith("/rename") && !withdraws(request))
        || (addsSnapshot(request) && !request.target().contains(UNPUBLISHED));
  }

  /** Whether it takes a job's own name from a table, and publishes nothing. */
  private static boolean withdraws(StoreRequest request) {
    return request.method().equals("DELETE")
        || new String(request.body(), UTF_8).matches(".*destination.*" + UNPUBLISHED + ".*");
  }

  private static boolean addsSnapshot(StoreRequest request) {
    return new String(request.body(), UTF_8).contains("add-snapshot");
  }

  private static Submission writing(String sql, String table, Mode mode) {
    return Submission.of(sql, Map.of(), table).writing(new TableWrite(mode, List.of()));
  }

  private JobStatus write(int n, Mode mode) {
    return Waiting.finish(client, writing("SELECT %d AS n".formatted(n), name, mode));
  }

  private void append(int n) {
    assertSucceeded(write(n, Mode.APPEND));
  }

  private static void assertSucceeded(JobStatus status) {
    assertThat(status.state()).as(status.reason()).isEqualTo(JobState.SUCCEEDED);
  }

  private static List<String> rows(String table) throws IOException {
    Path answer = folder.resolve(UUID.randomUUID() + ".csv");
    assertSucceeded(
        Waiting.finish(client, Submission.of("FROM " + table, Map.of(), answer.toString())));
    return Files.readAllLines(answer).stream().skip(1).toList();
  }

  private BaseTable table() {
    return (BaseTable) catalog.tables().loadTable(TableIdentifier.parse(name));
  }

  /** Another job appends, and the snapshot before its own expires. */
  private void appendAndExpire(int n) {
    long old = table().currentSnapshot().snapshotId();
    append(n);
    TableOperations operations = table().operations();
    TableMetadata base = operations.current();
    operations.commit(base, TableMetadata.buildFrom(base).removeSnapshots(List.of(old)).build());
  }

  private String rename() {
    String other = name.replace("lake.", "live.");
    catalog.tables().renameTable(TableIdentifier.parse(name), TableIdentifier.parse(other));
    return other;
  }

  /** The next commit lands, then this is done, and then the gateway gives up on its reply. */
  private static void loseReply(int status, Runnable meanwhile) {
    NEXT_COMMIT.set(
        request -> {
          var _ = request.pass();
          meanwhile.run();
          return request.reply(status, "No server", "Retry-After: 1");
        });
  }

  /** From then on, the gateway itself answers the next few requests. */
  private static void beAway(int status, BooleanSupplier from) {
    String body = "{\"error\": {\"code\": %d, \"message\": \"No\"}}".formatted(status);
    var left = new AtomicInteger(12);
    others =
        request ->
            from.getAsBoolean() && left.getAndDecrement() > 0
                ? request.reply(status, body)
                : request.pass();
  }

  @ParameterizedTest
  @CsvSource({"1,APPEND", "1,OVERWRITE", "2,APPEND"})
  void aCommitWhoseSnapshotHasExpiredIsFoundByItsFiles(String format, Mode mode) throws Exception {
    catalog
        .tables()
        .buildTable(TableIdentifier.parse(name), SCHEMA)
        .withProperty("format-version", format)
        .withProperty("commit.manifest.min-count-to-merge", "1")
        .create();
    loseReply(504, () -> appendAndExpire(2));
    assertSucceeded(write(1, mode));
    assertThat(rows(name)).containsExactly("1", "2");
  }

  @Test
  void anAppendToTheWinnerSucceedsOnlyOnceItsOwnRenameCannotLand() throws Exception {
    NEXT_COMMIT.set(
        request -> {
          catalog.tables().buildTable(TableIdentifier.parse(name), SCHEMA).create();
          return request.reply(504, "No reply");
        });
    var drops = new AtomicInteger();
    others =
        request ->
            request.method().equals("DELETE") && drops.incrementAndGet() == 1
                ? request.reply(503, "No server")
                : request.pass();

    append(1);
    assertThat(namesOfItsFolder()).containsExactly(name);
    assertThat(rows(name)).containsExactly("1");
  }

  /** The job's rename gets no reply, and another engine takes the name. */
  private AtomicReference<StoreRequest> holdRenameAndLose() {
    var held = new AtomicReference<StoreRequest>();
    NEXT_COMMIT.set(
        request -> {
          held.set(request);
          catalog.tables().buildTable(TableIdentifier.parse(name), SCHEMA).create();
          return request.reply(504, "No reply");
        });
    return held;
  }

  @Test
  void aLoserWhoseLateRenameBeatsItsWithdrawalHasSucceeded() throws Exception {
    var held = holdRenameAndLose();
    others =
        request -> {
          if (withdraws(request) && held.getAndSet(null) instanceof StoreRequest late) {
            catalog.tables().dropTable(TableIdentifier.parse(name), false);
            var _ = late.pass();
          }
          return request.pass();
        };

    assertSucceeded(write(1, Mode.CREATE));
    assertThat(rows(name)).containsExactly("1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCreationThatLosesToARenamedTableFails(boolean unanswered) {
    var other = TableIdentifier.parse(name + "_other");
    catalog.tables().buildTable(other, SCHEMA).create().newAppend().commit();
    NEXT_COMMIT.set(
        request -> {
          catalog.tables().renameTable(other, TableIdentifier.parse(name));
          return unanswered ? request.reply(504, "No reply") : request.pass();
        });
    assertThat(write(1, Mode.CREATE).errorCode()).isEqualTo("OUTPUT_EXISTS");
  }

  @Test
  void anAppendToAWinnerThatIsThenDroppedIsNoPlainFailure() {
    var _ = holdRenameAndLose();
    var due = new AtomicBoolean(true);
    others =
        request -> {
          if (!commits(request) || !due.getAndSet(false)) {
            return request.pass();
          }
          var _ = request.pass();
          catalog.tables().dropTable(TableIdentifier.parse(name), false);
          return request.reply(504, "No reply");
        };

    assertThat(write(1, Mode.APPEND).errorCode()).isEqualTo("OUTCOME_UNKNOWN");
    assertThat(catalog.tables().tableExists(TableIdentifier.parse(name))).isFalse();
  }

  @Test
  void aLostRaceLeavesNoDoubt() throws Exception {
    append(1);
    NEXT_COMMIT.set(
        request -> {
          append(2);
          appendAndExpire(3);
          return request.pass();
        });
    append(4);
    assertThat(rows(name)).containsExactly("1", "2", "3", "4");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNewTableThatIsRenamedAfterALostReplyIsFound(boolean retaken) throws Exception {
    var renamed = new AtomicReference<String>();
    loseReply(
        504,
        () -> {
          renamed.set(rename());
          if (retaken) {
            catalog.tables().createTable(TableIdentifier.parse(name), SCHEMA);
          }
        });
    assertSucceeded(write(1, Mode.CREATE));
    assertThat(catalog.tables().tableExists(TableIdentifier.parse(name))).isEqualTo(retaken);
    assertThat(rows(renamed.get())).containsExactly("1");
  }

  @ParameterizedTest
  @ValueSource(ints = {429, 503})
  void aCommitIsNeverRepeatedUnseen(int status) throws Exception {
    append(1);
    var renamed = new AtomicReference<String>();
    loseReply(status, () -> renamed.set(rename()));
    append(2);
    assertThat(rows(renamed.get())).containsExactly("1", "2");
  }

  @ParameterizedTest
  @ValueSource(ints = {301, 302, 303})
  void aRedirectLosesNoCommit(int status) throws Exception {
    append(1);
    NEXT_COMMIT.set(
        request -> request.reply(status, "", "Location: " + catalog.uri() + request.target()));
    append(2);
    assertThat(rows(name)).containsExactly("1", "2");
  }

  @ParameterizedTest
  @CsvSource({"302, 400", "303, 403", "307, 405"})
  void aPageThatARedirectLeadsToRefusesNothing(int redirect, int status) throws Exception {
    var next =
        new AtomicReference<StoreProxy.Rule>(
            request -> request.reply(redirect, "", "Location: /maintenance"));
    others =
        request -> {
          if (new String(request.body(), UTF_8).contains("stage-create")
              && next.getAndSet(null) instanceof StoreProxy.Rule rule) {
            return rule.answer(request);
          }
          return request.target().equals("/maintenance")
              ? request.reply(status, "")
              : request.pass();
        };
    append(1);
    assertThat(next.get()).isNull();
    assertThat(rows(name)).containsExactly("1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCommitWaitsWhileTheGatewayHasNoRoute(boolean lands) throws Exception {
    append(1);
    NEXT_COMMIT.set(
        request -> {
          beAway(404, () -> true);
          return lands && request.pass().length > 0
              ? request.reply(503, "No server", "Retry-After: 1")
              : others.answer(request);
        });
    append(2);
    assertThat(rows(name)).containsExactly("1", "2");
  }

  @Test
  void aCommitWaitsWhileThePoolsSecretIsRefused() throws Exception {
    append(1);
    Path data = Path.of(table().location(), "data");
    beAway(401, () -> data.toFile().list().length > 1);
    append(2);
    assertThat(rows(name)).containsExactly("1", "2");
  }

  @Test
  void aJobIsNotRejectedWhileItsCommitCanStillLand() throws Exception {
    append(1);
    var held = new AtomicReference<StoreRequest>();
    var looks = new AtomicInteger();
    NEXT_COMMIT.set(
        request -> {
          held.set(request);
          table().updateLocation().setLocation(folder + "/moved").commit();
          others =
              look -> {
                byte[] reply = look.pass();
                if (looks.incrementAndGet() == 3) {
                  var _ = held.get().pass();
                }
                return reply;
              };
          return request.reply(504, "It is still under way");
        });
    append(2);
    assertThat(rows(name)).containsExactly("1", "2");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aViewsNameIsRefusedOrFailsTheJob(boolean unanswered) {
    Runnable makeView =
        () ->
            catalog
                .tables()
                .buildView(TableIdentifier.parse(name))
                .withSchema(SCHEMA)
                .withDefaultNamespace(Namespace.of("lake"))
                .withQuery("spark", "SELECT 1 AS n")
                .create();
    NEXT_COMMIT.set(
        request -> {
          makeView.run();
          return unanswered ? request.reply(504, "No server") : request.pass();
        });
    assertThat(write(1, Mode.CREATE).errorCode()).isEqualTo("OUTPUT_EXISTS");
    assertThatThrownBy(() -> write(1, Mode.CREATE)).hasMessageContaining("has a view");
  }

  @Test
  void nothingButItsOwnFolderMayFollowATablesName() {
    String output = write(1, Mode.CREATE).output();
    assertSucceeded(Waiting.finish(client, copying(output)));
    for (String other : List.of("catalog:" + name + "@test", "catalog:" + name + "@" + folder)) {
      assertThatThrownBy(() -> client.submit(copying(other)))
          .hasMessageContaining("catalog:NAMESPACE.TABLE");
      assertThatThrownBy(() -> client.submit(writing("SELECT 3 AS n", other, Mode.OVERWRITE)))
          .hasMessageContaining("catalog:NAMESPACE.TABLE");
    }
  }

  private static Submission copying(String table) {
    Path copy = folder.resolve(UUID.randomUUID() + ".csv");
    return Submission.of("FROM t", Map.of("t", TableDefinition.of(table)), copy.toString());
  }

  @Test
  void oneNameMeansOneTable() throws Exception {
    append(1);
    String upper = name.replace("lake.t", "lake.T");
    assertSucceeded(
        Waiting.finish(client, writing("SELECT n + 1 AS n FROM " + upper, upper, Mode.OVERWRITE)));
    assertThat(rows(name)).containsExactly("2");
  }

  /** Answers so many requests for this path with an error. */
  private static AtomicInteger fail(String path, int status, int times) {
    var left = new AtomicInteger(times);
    others =
        request ->
            request.method().equals("GET")
                    && request.target().matches(".*" + path + "(\\?.*)?")
                    && left.getAndDecrement() > 0
                ? request.reply(status, "Not now")
                : request.pass();
    return left;
  }

  @Test
  void aRenamedTableThatFailsToLoadIsNotMadeAgain() throws Exception {
    var renamed = new AtomicReference<String>();
    fail(name.replace("lake.", "live/tables/"), 500, 20);
    loseReply(504, () -> renamed.set(rename()));
    assertSucceeded(write(1, Mode.CREATE));
    assertThat(catalog.tables().tableExists(TableIdentifier.parse(name))).isFalse();
    assertThat(rows(renamed.get())).containsExactly("1");
  }

  /**
   * Nobody has touched the job's table, so its outcome may not be unknown. It needs a search only
   * without its list of sent commits.
   */
  @ParameterizedTest
  @CsvSource({"lake/tables/other,500,72", "lake/tables,403,18"})
  void aLostCreationWaitsForACatalogThatCannotBeSearched(String path, int status, int times)
      throws Exception {
    var other = TableIdentifier.of("lake", "other");
    if (!catalog.tables().tableExists(other)) {
      catalog.tables().createTable(other, SCHEMA);
    }
    AtomicInteger left = fail(path, status, times);
    NEXT_COMMIT.set(
        request -> {
          Path metadata = folder.resolve("warehouse", name.replace('.', '/'), "metadata");
          try (var lists = Files.newDirectoryStream(metadata, "*-commits.sent")) {
            Files.delete(lists.iterator().next());
          }
          return request.reply(504, "No server");
        });
    assertSucceeded(write(1, Mode.CREATE));
    assertThat(left).hasNegativeValue();
    assertThat(rows(name)).containsExactly("1");
  }

  @Test
  void aNewTableThatIsDroppedAfterALostReplyIsNotMadeAgain() {
    var table = TableIdentifier.parse(name);
    loseReply(504, () -> catalog.tables().dropTable(table, false));
    assertThat(write(1, Mode.CREATE).errorCode()).isEqualTo("OUTCOME_UNKNOWN");
    assertThat(catalog.tables().tableExists(table)).isFalse();
  }

  @Test
  void norIsItInACatalogThatKeepsNoKeys() {
    var table = TableIdentifier.parse(name);
    keepNoKeys();
    loseReply(504, () -> catalog.tables().dropTable(table, false));
    assertThat(write(1, Mode.CREATE).errorCode()).isEqualTo("OUTCOME_UNKNOWN");
    assertThat(catalog.tables().tableExists(table)).isFalse();
  }

  private static void keepNoKeys() {
    others =
        request ->
            new StoreRequest(
                    request.store(),
                    request.head().replaceAll("(?im)^Idempotency-Key.*\r\n", ""),
                    request.body())
                .pass();
  }

  @Test
  void norAreItsRowsAddedToOneThatAnotherJobHasRebuiltFromThem() throws Exception {
    keepNoKeys();
    loseReply(
        504,
        () -> {
          catalog.tables().dropTable(TableIdentifier.parse(name), false);
          append(1);
        });
    assertThat(write(1, Mode.APPEND).errorCode()).isEqualTo("OUTCOME_UNKNOWN");
    assertThat(rows(name)).containsExactly("1");
  }

  /** The names in the catalog of the tables in this test's folder. */
  private List<String> namesOfItsFolder() {
    String place = table().location();
    return catalog.tables().listTables(Namespace.of("lake")).stream()
        .filter(each -> liesAt(each, place))
        .map(TableIdentifier::toString)
        .toList();
  }

  private static boolean liesAt(TableIdentifier table, String place) {
    try {
      return catalog.tables().loadTable(table).location().equals(place);
    } catch (NoSuchTableException swept) {
      return false;
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLostRequestForTheJobsOwnNameLeavesOneTable(boolean lands) throws Exception {
    var due = new AtomicBoolean(true);
    others =
        request ->
            addsSnapshot(request) && due.getAndSet(false) && (!lands || request.pass().length > 0)
                ? request.reply(504, "No server")
                : request.pass();
    assertSucceeded(write(1, Mode.CREATE));
    assertThat(due).isFalse();
    assertThat(rows(name)).containsExactly("1");
    assertThat(namesOfItsFolder()).containsExactly(name);
  }

  @Test
  void anAppendThatLosesTheRaceToCreateLeavesOneTable() throws Exception {
    NEXT_COMMIT.set(
        request -> {
          append(1);
          return request.pass();
        });
    append(2);
    assertThat(rows(name)).containsExactly("1", "2");
    assertThat(namesOfItsFolder()).containsExactly(name);
  }

  @ParameterizedTest
  @ValueSource(strings = {"creation", "rename", "append"})
  void aLaterJobsWinLeavesNoDoubtWhicheverRequestIsLost(String lost) throws Exception {
    var due = new AtomicBoolean(true);
    others =
        request -> {
          if (!(lost.equals("creation") ? addsSnapshot(request) : commits(request))
              || !due.getAndSet(false)) {
            return request.pass();
          }
          append(1);
          if (lost.equals("append")) {
            NEXT_COMMIT.set(append -> append.reply(503, "No server"));
            return request.pass();
          }
          return request.reply(503, "No server");
        };
    append(2);
    assertThat(rows(name)).containsExactly("1", "2");
  }

  @ParameterizedTest
  @ValueSource(ints = {200, 204})
  void aGatewaysEmptySuccessIsNoRename(int status) throws Exception {
    NEXT_COMMIT.set(request -> request.reply(status, ""));
    assertSucceeded(write(1, Mode.CREATE));
    assertThat(rows(name)).containsExactly("1");
    assertThat(namesOfItsFolder()).containsExactly(name);
  }

  @Test
  void norIsItIfSomeoneDropsTheUnpublishedTable() {
    NEXT_COMMIT.set(
        request -> {
          catalog.tables().listTables(Namespace.of("lake")).stream()
              .filter(table -> table.name().startsWith(UNPUBLISHED))
              .forEach(table -> catalog.tables().dropTable(table, false));
          return request.reply(204, "");
        });

    assertThat(write(1, Mode.CREATE).errorCode()).isEqualTo("OUTCOME_UNKNOWN");
  }

  @Test
  void norDoesItWinARaceToCreate() throws Exception {
    NEXT_COMMIT.set(
        request -> {
          assertSucceeded(write(2, Mode.CREATE));
          return request.reply(204, "");
        });
    assertThat(write(1, Mode.CREATE).errorCode()).isEqualTo("OUTPUT_EXISTS");
    assertThat(rows(name)).containsExactly("2");
  }

  @Test
  void aRenameThatAProxyRepeatsIsNoFailure() throws Exception {
    var renamed = new AtomicReference<String>();
    NEXT_COMMIT.set(
        request -> {
          var _ = request.pass();
          renamed.set(rename());
          return request.pass();
        });
    assertSucceeded(write(1, Mode.CREATE));
    assertThat(rows(renamed.get())).containsExactly("1");
  }

  @Test
  void aRenamedTableIsFoundOnTheSecondPageOfEachList() throws Exception {
    String firstPage = "{\"namespaces\": [], \"identifiers\": [], \"next-page-token\": \"0\"}";
    others =
        request ->
            request.method().equals("GET") && request.target().matches(".*/(namespaces|tables)")
                ? request.reply(200, firstPage)
                : request.pass();
    var renamed = new AtomicReference<String>();
    loseReply(504, () -> renamed.set(rename()));
    assertSucceeded(write(1, Mode.CREATE));
    assertThat(catalog.tables().tableExists(TableIdentifier.parse(name))).isFalse();
    assertThat(rows(renamed.get())).containsExactly("1");
  }

  /** From now on, the catalog gives the table with this further member. */
  private void loadWith(String member) {
    others =
        request ->
            request.method().equals("GET")
                    && request.target().contains(name.replace(".", "/tables/"))
                ? request.reply(
                    200,
                    "{\"metadata\": %s, %s}"
                        .formatted(
                            TableMetadataParser.toJson(table().operations().current()),
                            member.replace('\'', '"')))
                : request.pass();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'read-restrictions': {'required-column-projections': [{'field-id': 1, 'action': 'replace-with-null'}]}",
        "'read-restrictions': {'required-row-filter': false}",
        "'config': {'scan-planning-mode': 'server'}"
      })
  void aTableThatTheCatalogRestrictsIsNotRead(String restriction) throws Exception {
    append(1);
    loadWith(restriction);
    assertThatThrownBy(() -> rows(name)).hasMessageContaining("which Daybreak cannot apply");
    append(2);
    loadWith("'read-restrictions': {'required-column-projections': []}");
    assertThat(rows(name)).containsExactly("1", "2");
  }

  @Test
  void aLostRaceToCreateLeavesNoDoubtAfterEveryDiskIsLost() throws Exception {
    var sent = new CompletableFuture<Boolean>();
    var lost = new CompletableFuture<Boolean>();
    NEXT_COMMIT.set(
        _ -> {
          sent.complete(true);
          lost.join();
          return new byte[0];
        });
    String job = client.submit(writing("SELECT 1 AS n", name, Mode.CREATE)).id();
    try {
      sent.join();
      others =
          request -> new String(request.body(), UTF_8).contains(job) ? new byte[0] : request.pass();
      assertSucceeded(write(2, Mode.CREATE));
      cluster.lose(cluster.leader());
    } finally {
      lost.complete(true);
    }
    cluster.up();
    JobStatus end = client.watch(List.of(job), Duration.ofMinutes(2)).getFirst();
    assertThat(rows(name)).containsExactly("2");
    assertThat(end.errorCode()).isEqualTo("OUTPUT_EXISTS");
  }

  /** Format 1 has no sequence numbers, so all that the first try requires holds again. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTryThatComesAfterARollbackBreaksNothing(boolean expired) throws Exception {
    catalog
        .tables()
        .buildTable(TableIdentifier.parse(name), SCHEMA)
        .withProperty("format-version", "1")
        .create();
    append(1);
    long first = table().currentSnapshot().snapshotId();
    var held = new AtomicReference<StoreRequest>();
    NEXT_COMMIT.set(
        request -> {
          held.set(request);
          return request.reply(504, "It is still under way");
        });
    JobStatus job = write(2, Mode.APPEND);
    assertSucceeded(job);
    new TableSweep(
            ObjectStores.fromEnvironment(),
            new Catalog(CatalogSettings.of(catalog.uri().toString())),
            job.output(),
            job.id(),
            _ -> {})
        .tidy();
    long own = table().currentSnapshot().snapshotId();
    TableOperations operations = table().operations();
    TableMetadata base = operations.current();
    TableMetadata.Builder back = TableMetadata.buildFrom(base).setBranchSnapshot(first, "main");
    operations.commit(base, (expired ? back.removeSnapshots(List.of(own)) : back).build());
    var _ = held.get().pass();
    assertThat(rows(name)).containsExactly("1");
  }

  @Test
  void aCommitFollowsTheCatalogsClock() throws Exception {
    Instant behind = Instant.now().minus(Duration.ofHours(2));
    String date = "Date: " + RFC_1123_DATE_TIME.format(behind.atOffset(ZoneOffset.UTC));
    others =
        request ->
            new String(request.pass(), ISO_8859_1)
                .replaceFirst("(?m)^Date: .*", date)
                .getBytes(ISO_8859_1);
    append(1);
    assertThat(Instant.ofEpochMilli(table().currentSnapshot().timestampMillis()))
        .isBefore(behind.plus(Duration.ofHours(1)));
  }
}
