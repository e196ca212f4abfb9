package dev.daybreak.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.daybreak.bench.faults.StoreProxy;
import dev.daybreak.bench.faults.StoreRequest;
import dev.daybreak.script.Bound;
import dev.daybreak.script.CatalogChanges;
import dev.daybreak.script.CatalogIntent;
import dev.daybreak.storage.iceberg.Attempt;
import dev.daybreak.storage.iceberg.TableNeeds;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.SnapshotParser;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.UpdateRequirements;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.rest.CatalogHandlers;
import org.apache.iceberg.rest.requests.UpdateTableRequest;
import org.apache.iceberg.util.JsonUtil;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Another engine names a snapshot of a REST catalog's table while an expiry removes it. */
class RacingTagsTest {
  private static final String EXPIRE =
      "CALL system.expire_snapshots('lake.t', TIMESTAMP '2100-01-01 00:00:00')";

  @TempDir Path scratch;
  private ScriptRig rig;
  private BaseTable table;
  private CatalogIntent expiry;

  private void start(int format) throws Exception {
    rig = new ScriptRig(ScriptRig.Kind.REST, scratch);
    rig.run(
        "CREATE TABLE lake.t TBLPROPERTIES ('format-version' = '%d') AS SELECT 1 AS n"
            .formatted(format));
    for (int n = 2; n <= 4; n++) {
      rig.run("INSERT OVERWRITE lake.t VALUES (%d)".formatted(n));
    }
    table = (BaseTable) rig.server.tables().loadTable(TableIdentifier.of("lake", "t"));
    expiry = rig.intent(EXPIRE);
  }

  @AfterEach
  void stop() {
    rig.close();
  }

  /** The test server has its metadata files only in memory. Here they reach the table's folder. */
  private void follow(StoreProxy.Rule rule) {
    rig.proxy.follow(
        request -> {
          byte[] reply = rule.answer(request);
          copyMetadataFiles();
          return reply;
        });
  }

  private void copyMetadataFiles() throws IOException {
    for (var earlier : table.operations().refresh().previousFiles()) {
      try (var in = table.io().newInputFile(earlier.file()).newStream()) {
        Files.write(Path.of(earlier.file()), in.readAllBytes());
      }
    }
  }

  private void tag() {
    var all = table.operations().current().snapshots();
    table
        .manageSnapshots()
        .createTag("first", all.get(0).snapshotId())
        .createTag("same", all.get(0).snapshotId())
        .createBranch("second", all.get(1).snapshotId())
        .commit();
  }

  private void requireTags() {
    assertThat(rig.run("SELECT * FROM lake.t VERSION AS OF 'first'")).containsExactly("1");
    assertThat(rig.run("SELECT * FROM lake.t VERSION AS OF 'same'")).containsExactly("1");
    assertThat(rig.run("SELECT * FROM lake.t VERSION AS OF 'second'")).containsExactly("2");
    assertThat(rig.run("SELECT * FROM lake.t")).containsExactly("4");
    assertThat(dataFiles()).isEqualTo(3);
  }

  private long dataFiles() {
    return rig.files("t").stream().filter(name -> name.endsWith(".parquet")).count();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void aTagThatIsMadeJustBeforeTheCommitKeepsItsRows(int format) throws Exception {
    start(format);
    var posts = new AtomicInteger();
    follow(
        request -> {
          if (request.method().equals("POST") && posts.incrementAndGet() == 1) {
            tag();
          }
          return request.pass();
        });
    rig.apply(expiry, "job", false);
    requireTags();
    rig.run("INSERT OVERWRITE lake.t VALUES (4);" + EXPIRE);
    requireTags();

    table.refresh();
    table.manageSnapshots().removeTag("first").removeTag("same").removeBranch("second").commit();
    rig.apply(expiry, "job", true);
    rig.run(EXPIRE);
    assertThat(dataFiles()).isEqualTo(1);
  }

  @ParameterizedTest
  @CsvSource({"1,true", "2,false", "2,true"})
  void theNextLeaderPutsItBack(int unanswered, boolean lands) throws Exception {
    start(2);
    var posts = new AtomicInteger();
    follow(
        request -> {
          int n = request.method().equals("POST") ? posts.incrementAndGet() : 0;
          if (n == 1) {
            tag();
          }
          byte[] reply = n != unanswered || lands ? request.pass() : null;
          return n == unanswered ? request.reply(504, "No reply") : reply;
        });
    assertThatThrownBy(() -> rig.apply(expiry, "job", false)).hasMessageContaining("504");
    table.updateProperties().set("team", "pricing").commit();
    rig.apply(expiry, "job", true);
    requireTags();
  }

  @Test
  void aRequestThatComesAfterTheStatementsEndTakesNoTag() throws Exception {
    start(2);
    List<StoreRequest> held = new CopyOnWriteArrayList<>();
    follow(
        request ->
            request.method().equals("POST") && held.add(request)
                ? request.reply(504, "Late")
                : request.pass());
    assertThatThrownBy(() -> rig.apply(expiry, "job", false)).hasMessageContaining("504");
    follow(StoreRequest::pass);
    tag();
    rig.apply(expiry, "job", true);
    var _ = held.getFirst().pass();
    requireTags();
  }

  @Test
  void noFileIsDeletedIfTheVersionBeforeTheCommitCannotBeRead() throws Exception {
    start(2);
    rig.proxy.follow(
        request -> {
          if (request.method().equals("POST")) {
            tag();
          }
          return request.pass();
        });
    rig.apply(expiry, "job", false);
    assertThat(dataFiles()).isEqualTo(4);
  }

  @Test
  void filesAreDeletedThoughARacingCommitErasesTheReceipt() throws Exception {
    start(2);
    String earlier = table.properties().get("daybreak.receipts");
    follow(
        request -> {
          byte[] reply = request.pass();
          if (request.method().equals("POST")) {
            table.updateProperties().set("daybreak.receipts", "insert," + earlier).commit();
          }
          return reply;
        });
    rig.apply(expiry, "job", false);
    assertThat(dataFiles()).isEqualTo(1);
  }

  @Test
  void aTagIsPutBackThoughItsTableHasJustBeenRenamed() throws Exception {
    start(2);
    var posts = new AtomicInteger();
    rig.proxy.follow(
        request -> {
          if (!request.method().equals("POST") || posts.incrementAndGet() > 1) {
            return request.pass();
          }
          tag();
          byte[] reply = request.pass();
          copyMetadataFiles();
          rig.server
              .tables()
              .renameTable(TableIdentifier.of("lake", "t"), TableIdentifier.of("lake", "u"));
          return reply;
        });
    rig.apply(expiry, "job", false);
    assertThat(rig.run("SELECT * FROM lake.u VERSION AS OF 'first'")).containsExactly("1");
  }

  @Test
  void anEarlierTablesNoteMeansNothingToTheNext() throws Exception {
    start(2);
    rig.run("ALTER TABLE lake.t ADD PARTITION FIELD n; INSERT INTO lake.t VALUES (5)");
    table.refresh();
    long partitioned = table.currentSnapshot().snapshotId();
    rig.run("INSERT INTO lake.t VALUES (6)");
    var posts = new AtomicInteger();
    follow(
        request -> {
          if (request.method().equals("POST") && posts.incrementAndGet() == 1) {
            table.manageSnapshots().createTag("first", partitioned).commit();
          }
          return request.pass();
        });
    rig.run(EXPIRE);
    rig.proxy.heal();
    rig.run(
        "DROP TABLE lake.t; CREATE TABLE lake.t AS SELECT 7 n; INSERT OVERWRITE lake.t SELECT 8;"
            + EXPIRE);
    assertThat(rig.run("SELECT count(*) FROM lake.t.snapshots")).containsExactly("1");
  }

  @Test
  void theReplyStandsForTheVersionAfterIt() throws Exception {
    start(2);
    rig.proxy.follow(
        request -> {
          byte[] reply = request.pass();
          if (request.method().equals("POST")) {
            table.updateProperties().set("team", "pricing").commit();
          }
          return reply;
        });
    rig.apply(expiry, "job", false);
    assertThat(dataFiles()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"SELECT 1", "ALTER TABLE lake.t RENAME TO lake.u", "DROP TABLE lake.t"})
  void aFileThatIsPinnedDuringTheCommitIsSweptOnceItsReaderHasEnded(String next) throws Exception {
    start(2);
    follow(StoreRequest::pass);
    Function<String, TableNeeds> use = pinnedDuringTheCommit();
    var attempt = new Attempt("job", false);
    var resources = rig.resourcesOver(rig.stores);
    CatalogChanges.apply(expiry, attempt, resources, use);
    assertThat(attempt.needsSweep()).isTrue();
    rig.run(next);
    assertThat(CatalogChanges.sweep(expiry, "job", resources, use)).isTrue();
    assertThat(dataFiles()).isEqualTo(2);
    assertThat(CatalogChanges.sweep(expiry, "job", resources, _ -> TableNeeds.NONE)).isFalse();
    assertThat(dataFiles()).isEqualTo(1);
  }

  private Function<String, TableNeeds> pinnedDuringTheCommit() {
    var reader =
        (Bound.Rows)
            rig.bind("SELECT * FROM lake.t VERSION AS OF " + table.currentSnapshot().parentId());
    var asked = new AtomicInteger();
    return folder ->
        asked.incrementAndGet() == 1
            ? TableNeeds.NONE
            : TableNeeds.of(Stream.of(reader.query()), folder);
  }

  @Test
  void aSweepRevivesNoTagThatWasPutBackAndThenDropped() throws Exception {
    start(2);
    var posts = new AtomicInteger();
    follow(
        request -> {
          if (request.method().equals("POST") && posts.incrementAndGet() == 1) {
            tag();
          }
          return request.pass();
        });
    Function<String, TableNeeds> use = pinnedDuringTheCommit();
    var resources = rig.resourcesOver(rig.stores);
    CatalogChanges.apply(expiry, new Attempt("job", false), resources, use);
    table.refresh();
    table.manageSnapshots().removeTag("first").removeTag("same").removeBranch("second").commit();
    rig.run(EXPIRE);
    var _ = CatalogChanges.sweep(expiry, "job", resources, use);
    table.refresh();
    assertThat(table.refs()).containsOnlyKeys("main");
  }

  /** Runs an expiry that takes a tag, and this just before it puts the tag back. */
  private void whileATagIsAway(Runnable between) {
    long tagged = table.currentSnapshot().snapshotId();
    rig.run("INSERT INTO lake.t VALUES (5)");
    CatalogIntent first = rig.intent(EXPIRE);
    var posts = new AtomicInteger();
    follow(
        request -> {
          int n = request.method().equals("POST") ? posts.incrementAndGet() : 0;
          if (n == 1) {
            table.manageSnapshots().createTag("first", tagged).commit();
          } else if (n == 2) {
            between.run();
          }
          return request.pass();
        });
    rig.apply(first, "job", false);
    assertThat(rig.run("SELECT * FROM lake.t VERSION AS OF 'first'")).containsExactly("4");
  }

  /** With a short log, the second expiry cannot see the tag. */
  @ParameterizedTest
  @ValueSource(ints = {100, 1})
  void aSecondExpiryLeavesTheFilesOfATagThatIsBeingPutBack(int logged) throws Exception {
    start(1);
    table.updateProperties().set("write.metadata.previous-versions-max", "" + logged).commit();
    whileATagIsAway(() -> rig.run("INSERT OVERWRITE lake.t VALUES (6);" + EXPIRE));
  }

  @Test
  void soItDoesIfItsOverwriteMakesThatCommitFail() throws Exception {
    start(2);
    whileATagIsAway(() -> rig.run("INSERT OVERWRITE lake.t VALUES (6);" + EXPIRE));

    table.refresh();
    table.manageSnapshots().removeTag("first").commit();
    rig.run(EXPIRE);
    assertThat(dataFiles()).isEqualTo(1);
    assertThat(rig.files("t")).noneMatch(name -> name.startsWith("expiring-"));
  }

  @Test
  void anExpiryAddsNoSnapshotThatAnotherEngineWouldTakeForTheNewest() throws Exception {
    start(2);
    var posts = new AtomicInteger();
    List<String> newest = new CopyOnWriteArrayList<>();
    follow(
        request -> {
          int n = request.method().equals("POST") ? posts.incrementAndGet() : 0;
          byte[] reply = request.pass();
          if (n == 1) {
            long id = table.operations().refresh().snapshots().getLast().snapshotId();
            newest.addAll(rig.run("SELECT * FROM lake.t VERSION AS OF " + id));
          }
          return reply;
        });
    rig.apply(expiry, "job", false);
    assertThat(newest).containsExactly("4");
  }

  @Test
  void anExpiryFailsNoAppendThatIsUnderWay() throws Exception {
    start(2);
    var before = table.operations().current();
    var append =
        JsonUtil.parse(SnapshotParser.toJson(before.currentSnapshot()), ObjectNode.class::cast)
            .put("snapshot-id", 1)
            .put("parent-snapshot-id", before.currentSnapshot().snapshotId())
            .put("sequence-number", before.nextSequenceNumber());
    var after =
        TableMetadata.buildFrom(before)
            .setBranchSnapshot(SnapshotParser.fromJson(append.toString()), "main")
            .build();
    follow(StoreRequest::pass);
    rig.apply(expiry, "job", false);
    var request =
        new UpdateTableRequest(
            UpdateRequirements.forUpdateTable(before, after.changes()), after.changes());
    var reply =
        CatalogHandlers.updateTable(rig.server.tables(), TableIdentifier.of("lake", "t"), request);
    assertThat(reply.tableMetadata().snapshots()).hasSize(2);
  }
}
