package dev.daybreak.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.api.JobState;
import dev.daybreak.api.Submission;
import dev.daybreak.coordinator.FakePlanning;
import dev.daybreak.coordinator.FakeTable;
import dev.daybreak.coordinator.FaultyStore;
import dev.daybreak.coordinator.log.Change;
import dev.daybreak.coordinator.log.Snapshot;
import dev.daybreak.coordinator.log.Trail;
import dev.daybreak.coordinator.trails.TrailPlaces;
import dev.daybreak.coordinator.trails.Trails;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.table.IcebergUrl;
import dev.daybreak.plan.table.TableWrite;
import dev.daybreak.plan.table.TargetTable;
import dev.daybreak.script.Footprint;
import dev.daybreak.storage.iceberg.Catalog;
import dev.daybreak.storage.iceberg.Targets;
import dev.daybreak.storage.store.Condition;
import dev.daybreak.storage.store.ObjectInfo;
import dev.daybreak.storage.store.ObjectStore;
import dev.daybreak.storage.store.ObjectStores;
import dev.daybreak.storage.store.StoreException;
import dev.daybreak.testkit.KnownIssue;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.ratis.util.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** A pool is restored from a backup in which a job had yet to publish what it then did. */
class RestoredJobTest {
  private static final String JOB = "job";

  private final ObjectStore store = ObjectStores.fromEnvironment();
  @TempDir private Path root;

  @Test
  void aJobWhoseObjectIsThereHasSucceeded() {
    String output = root.resolve("out.csv").toString();
    var world = new World(store, store, root.resolve("state"));
    world.submit(JOB, World.job(output), null);
    world.runUntil(() -> world.logged(JOB).upload().id() != null);
    String upload = world.logged(JOB).upload().id();
    String part = store.uploadPart(output, upload, 1, List.of(ByteBuffer.wrap(new byte[] {'a'})));
    store.completeUpload(output, upload, List.of(part), Condition.IF_ABSENT);
    store.discardReceipt(output, upload);
    world.settle();
    assertThat(world.status(JOB).state()).isEqualTo(JobState.SUCCEEDED);
    assertThat(Path.of(output)).hasContent("a");
  }

  @Test
  void aJobThatFindsItsObjectLeavesNoSecondUpload() {
    String output = root.resolve("out.csv").toString();
    // A bucket has no receipt. In a folder, removing that would remove the upload too.
    ObjectStore bucket =
        FaultyStore.of(
            store, (method, _, real) -> method.equals("discardReceipt") ? null : real.get());
    var world = new World(bucket, store, root.resolve("state"));
    world.submit(JOB, World.job(output), null);
    world.witnessesUnasked = true;
    world.hangs = BlockingCall.Open.class::isInstance;
    world.runUntil(() -> world.backUp().jobs().getFirst().query() != null);
    world.hangs = _ -> false;
    Snapshot backup = world.backUp();
    assertThat(backup.jobs().getFirst().upload().id()).isNull();
    world.settle();
    int sent = world.worker.partsSent();
    world.restore(backup);
    world.hangs = call -> call instanceof BlockingCall.Recall && world.worker.partsSent() == sent;
    world.settle();
    assertThat(world.status(JOB).state()).isEqualTo(JobState.SUCCEEDED);
    assertThat(store.hasParts(output, world.logged(JOB).upload().id())).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"true,", "false,OUTPUT_EXISTS"})
  void aJobWhoseObjectWasReplacedLooksForAKeptVersion(boolean kept, String code) {
    String output = root.resolve("out.csv").toString();
    ObjectStore bucket =
        FaultyStore.of(
            store, (method, _, real) -> method.equals("hasVersionOf") ? kept : real.get());
    var world = new World(bucket, store, root.resolve("state"));
    world.submit(JOB, World.job(output), null);
    world.runUntil(() -> !world.backUp().jobs().isEmpty());
    Snapshot backup = world.backUp();
    world.settle();
    store.delete(output);
    store.put(output, new byte[] {'b'}, Condition.ALWAYS);
    world.reported.clear();
    world.restore(backup);
    world.settle();
    assertThat(world.status(JOB).state()).isEqualTo(kept ? JobState.SUCCEEDED : JobState.FAILED);
    assertThat(world.status(JOB).errorCode()).isEqualTo(code);
    assertThat(Path.of(output)).hasContent("b");
    assertThat(world.logged(JOB).cleaned()).isTrue();
    assertThat(root.toFile().list()).isSubsetOf("out.csv", "state");
  }

  @Test
  void anObjectThatWasConsumedIsNotPublishedAgainIfAVersionIsKept() {
    String output = root.resolve("out.csv").toString();
    ObjectStore bucket =
        FaultyStore.of(
            store, (method, _, real) -> method.equals("hasVersionOf") ? true : real.get());
    var world = new World(bucket, store, root.resolve("state"));
    world.submit(JOB, World.job(output), null);
    Snapshot backup = world.backUp();
    world.settle();
    store.delete(output);
    world.restore(backup);
    world.settle();
    assertThat(world.status(JOB).state()).isEqualTo(JobState.SUCCEEDED);
    assertThat(Path.of(output)).doesNotExist();
  }

  private Submission job(String name, boolean table, String... after) {
    String path = root.resolve(name).toString();
    Submission job =
        World.job(table ? IcebergUrl.of(path) : path + ".csv", false, null, List.of(after));
    return table ? job.writing(new TableWrite(TableWrite.Mode.APPEND, List.of())) : job;
  }

  @Test
  void aJobWhoseListOfFilesWasLostWithTheStateCommitsAllTheSame() throws IOException {
    var world = new World(store, store, root.resolve("state"));
    world.submit(JOB, job(JOB, true), null);
    world.runUntil(() -> world.next() instanceof Effect.Run(BlockingCall.Publish _));
    FileUtils.deleteFully(root.resolve("state/plans"));
    world.crash(false);
    world.settle();
    assertThat(world.status(JOB).errorCode()).isNull();
    assertThat(FakeTable.jobsIn(store, job(JOB, true).output())).containsExactly(JOB);
  }

  @ParameterizedTest
  @CsvSource({"false,", "true,OUTCOME_UNKNOWN"})
  void butNotTwice(boolean deleted, String code) throws IOException {
    var world = withTrails(store);
    world.submit(JOB, job(JOB, true), null);
    world.runUntil(() -> world.next() instanceof Effect.Run(BlockingCall.Publish _));
    world.crash(false).forEach(world::wake);
    FileUtils.deleteFully(root.resolve("state/plans"));
    if (deleted) {
      FileUtils.deleteFully(root.resolve(JOB));
    }
    world.runUntil(() -> world.status(JOB).state().ended());
    assertThat(world.status(JOB).errorCode()).isEqualTo(code);
    assertThat(world.logged(JOB).upload().attempt()).isZero();
  }

  private Submission withLargePlan(boolean table) {
    Submission small = job(JOB, table);
    return new Submission(
        "SELECT 1",
        Map.of(),
        Map.of("files", "20000"),
        small.output(),
        false,
        "a",
        null,
        null,
        null,
        List.of(),
        small.write(),
        null);
  }

  private void losePlans(World world) throws IOException {
    FileUtils.deleteFully(root.resolve("state/plans"));
    world.crash(false);
    world.workerIsUp(true);
    world.settle();
  }

  @ParameterizedTest
  @CsvSource({"false,0", "false,1", "false,2", "false,3", "true,0", "true,1", "true,2"})
  void aJobWhosePlanWasLostWithTheStateIsPlannedAgain(boolean table, int steps) throws IOException {
    var world = new World(store, store, root.resolve("state"));
    Submission large = withLargePlan(table);
    world.submit(JOB, large, null);
    // It has two steps, and then commits.
    world.runUntil(
        () ->
            (world.logged(JOB).query() != null && world.logged(JOB).steps().size() == steps)
                || world.next() instanceof Effect.Run(BlockingCall.Publish _));
    losePlans(world);
    assertThat(world.status(JOB).state())
        .as(world.status(JOB).reason())
        .isEqualTo(JobState.SUCCEEDED);
    if (table) {
      assertThat(FakeTable.jobsIn(store, large.output())).containsExactly(JOB);
    } else {
      assertThat(Path.of(large.output())).isNotEmptyFile();
    }
  }

  @Test
  void soIsOneThatWasCommittingToATable() throws IOException {
    var world = new World(store, store, root.resolve("state"));
    world.submit(JOB, withLargePlan(true), null);
    world.runUntil(() -> world.next() instanceof Effect.Run(BlockingCall.Publish _));
    losePlans(world);
    KnownIssue.shows(
        "lost-state-loses-plans",
        "OUTCOME_UNKNOWN",
        () -> assertThat(world.status(JOB).errorCode()).isNull());
  }

  @Test
  void soIsOneThatAppendsToATableThatHasChanged() throws IOException {
    var world = new World(store, store, root.resolve("state"));
    world.submit("first", job(JOB, true), null);
    world.settle();
    world.workerIsUp(false);
    world.submit("other", job(JOB, true), null);
    world.submit(JOB, withLargePlan(true), null);
    world.runUntil(() -> world.logged(JOB).query() != null);
    world.workerIsUp(true);
    world.runUntil(() -> FakeTable.jobsIn(store, job(JOB, true).output()).contains("other"));
    losePlans(world);
    KnownIssue.shows(
        "lost-state-loses-plans",
        "INPUT_CHANGED",
        () -> assertThat(world.status(JOB).errorCode()).isNull());
  }

  /** Its upstream job is cancelled, or it is itself, before it can do its work again. */
  @ParameterizedTest
  @CsvSource({
    "false,first,true", "true,first,true", "false,job,true", "true,job,true",
    "false,first,false", "true,first,false", "false,job,false", "true,job,false"
  })
  void whateverStopsAJobItFirstLooksForItsOutput(boolean table, String cancel, boolean published) {
    var world = new World(store, store, root.resolve("state"));
    world.workerIsUp(false);
    world.submit("first", job("first", false), null);
    world.submit(JOB, job(JOB, table, "first"), null);
    Snapshot backup = world.backUp();
    if (published) {
      world.workerIsUp(true);
      world.settle();
      store.delete(root.resolve("first.csv").toString());
      world.reported.clear();
      world.workerIsUp(false);
    }
    world.restore(backup);
    world.answerTo(world.askToCancel(cancel));
    world.runUntil(() -> world.status(JOB).state().ended());
    JobState otherwise = cancel.equals(JOB) ? JobState.CANCELLED : JobState.FAILED;
    assertThat(world.status(JOB).state()).isEqualTo(published ? JobState.SUCCEEDED : otherwise);
    world.askToCancel("first");
    world.settle();
    if (published && table) {
      assertThat(FakeTable.jobsIn(store, world.logged(JOB).output())).containsExactly(JOB);
    } else if (published) {
      assertThat(root.resolve("job.csv")).exists();
    }
  }

  @Test
  void aStoreThatIsDownHoldsUpAFailureButNoCancellation() {
    ObjectStore down =
        FaultyStore.of(
            store,
            (_, _, _) -> {
              throw new StoreException(StoreException.Kind.TRY_AGAIN, "The store is down.");
            });
    var world = new World(down, store, root.resolve("state"));
    world.submit("first", job("first", false), null);
    world.submit(JOB, job(JOB, false, "first"), null);
    world.restore(world.backUp());
    world.answerTo(world.askToCancel("first"));
    world.runUntil(() -> world.micros() > 30_000_000);
    assertThat(world.status(JOB).reason()).contains("The store is down.");
    world.answerTo(world.askToCancel(JOB));
    assertThat(world.status(JOB).errorCode()).isEqualTo("OUTCOME_UNKNOWN");
    assertThat(world.status(JOB).reason()).contains("Cancelled.", "The store is down.");
  }

  @Test
  void aCancellationOutlastsALookThatFails() {
    var failures = new AtomicInteger();
    ObjectStore flaky =
        FaultyStore.of(
            store,
            (_, url, real) -> {
              if (url.endsWith("job.csv") && failures.getAndDecrement() > 0) {
                throw new StoreException(StoreException.Kind.TRY_AGAIN, "Slow down.");
              }
              return real.get();
            });
    var world = new World(flaky, store, root.resolve("state"));
    world.submit(JOB, job(JOB, false), null);
    Snapshot backup = world.backUp();
    world.settle();
    world.reported.clear();
    world.workerIsUp(false);
    world.restore(backup);
    world.hangs = call -> !(call instanceof BlockingCall.Recall);
    failures.set(3);
    world.answerTo(world.askToCancel(JOB));
    assertThat(failures).hasValueLessThan(0);
    assertThat(world.status(JOB).state()).isEqualTo(JobState.SUCCEEDED);
  }

  @ParameterizedTest
  @CsvSource({"3,", "1000,OUTCOME_UNKNOWN"})
  void aLookThatIsRefusedShowsNothing(int times, String code) {
    var refusals = new AtomicInteger();
    ObjectStore refusing =
        FaultyStore.of(
            store,
            (_, url, real) -> {
              if (url.endsWith("job.csv") && refusals.getAndDecrement() > 0) {
                throw new StoreException(StoreException.Kind.REFUSED, "Forbidden.");
              }
              return real.get();
            });
    var world = new World(refusing, store, root.resolve("state"));
    world.workerIsUp(false);
    world.submit("first", job("first", false), null);
    world.submit(JOB, job(JOB, false, "first"), null);
    Snapshot backup = world.backUp();
    world.workerIsUp(true);
    world.settle();
    store.delete(root.resolve("first.csv").toString());
    world.reported.clear();
    world.workerIsUp(false);
    world.restore(backup);
    refusals.set(times);
    world.askToCancel("first");
    world.runUntil(() -> world.status(JOB).state().ended());
    assertThat(world.status(JOB).errorCode()).isEqualTo(code);
  }

  @Test
  void aJobThatIsCancelledLeavesTheFilesThatItHadCommitted() {
    String table = IcebergUrl.of(root.resolve("table").toString());
    FakeTable.append(store, table, JOB);
    var world = new World(store, store, root.resolve("state"));
    world.submit(
        JOB, World.job(table).writing(new TableWrite(TableWrite.Mode.APPEND, List.of())), null);
    world.runUntil(() -> world.logged(JOB).upload().id() != null);
    world.askToCancel(JOB);
    world.settle();
    assertThat(world.status(JOB).state()).isEqualTo(JobState.CANCELLED);
    assertThat(FakeTable.jobsIn(store, table)).containsExactly(JOB);
  }

  @ParameterizedTest
  @EnumSource(names = {"TRY_AGAIN", "REFUSED"})
  void aJobThatNeverRanHasAKnownOutcome(StoreException.Kind fault) {
    var faulty = new AtomicBoolean(true);
    var world = withTrails(failing(faulty, fault));
    world.workerIsUp(false);
    world.submit("first", job("first", false), null);
    world.submit(JOB, job(JOB, false, "first"), null);
    // Every coordinator loses its disk, and the state is whole.
    world.crash(true);
    world.askToCancel(fault == StoreException.Kind.REFUSED ? "first" : JOB);
    world.runUntil(() -> world.micros() > 60_000_000);
    faulty.set(false);
    world.runUntil(() -> world.status(JOB).state().ended());
    assertThat(world.logged(JOB).query()).isNull();
    assertThat(world.status(JOB).errorCode()).isNotEqualTo("OUTCOME_UNKNOWN");
  }

  @Test
  void anOutputThatWasTakenIsNotPublishedAgainAfterARestore() throws IOException {
    Path output = root.resolve("taken.csv");
    var world = withTrails(store);
    world.submit(JOB, World.job(output), null);
    var backup = world.backUp();
    world.settle();
    Files.delete(output);
    world.reported.clear();
    world.restore(backup);
    world.settle();
    assertThat(output).doesNotExist();
    assertThat(world.status(JOB).errorCode()).isEqualTo("OUTCOME_UNKNOWN");
  }

  @Test
  void norIfTheWholeFolderOfTheStateWasPutBack() throws IOException {
    Path output = root.resolve("pool/taken.csv");
    var world = new World(store, store, root.resolve("pool/state"));
    world.keepsTrails = true;
    world.submit(JOB, World.job(output), null);
    Snapshot backup = world.backUp();
    List<ObjectInfo> copied = store.list(root + "/pool/" + Trails.FOLDER, 10);
    world.settle();
    Files.delete(output);
    store.list(root + "/pool/" + Trails.FOLDER, 10).stream()
        .filter(object -> !copied.contains(object))
        .forEach(object -> store.delete(object.url()));
    world.reported.clear();
    world.restore(backup);
    world.settle();
    assertThat(output).doesNotExist();
  }

  @Test
  void norIsATableWhoseFolderWasDeleted() throws IOException {
    var world = withTrails(store);
    world.submit(JOB, job(JOB, true), null);
    Snapshot backup = world.backUp();
    world.settle();
    FileUtils.deleteFully(root.resolve(JOB));
    world.reported.clear();
    world.restore(backup);
    world.settle();
    assertThat(world.status(JOB).errorCode()).isEqualTo("OUTCOME_UNKNOWN");
    assertThat(root.resolve("job/metadata/v1.metadata.json")).doesNotExist();
  }

  @Test
  void norAnAppendToAYoungerTableWhoseDropHasLeftItsManifests() {
    var world = withTrails(store);
    String table = job(JOB, true).output();
    world.workerIsUp(false);
    world.submit(JOB, job(JOB, true), null);
    Snapshot backup = world.backUp();
    FakeTable.append(store, table, "creator");
    world.workerIsUp(true);
    world.settle();
    store.list(root + "/job/metadata", 100).stream()
        .filter(file -> !file.url().endsWith(".avro"))
        .forEach(file -> store.delete(file.url()));
    world.reported.clear();
    world.restore(backup);
    world.settle();
    assertThat(FakeTable.jobsIn(store, table)).isEmpty();
    assertThat(world.status(JOB).errorCode()).isEqualTo("OUTCOME_UNKNOWN");
  }

  @Test
  void aForgottenCommitWhoseUploadIsStillOpenIsMadeAgain() {
    var world = withTrails(store);
    world.submit(JOB, job(JOB, false), null);
    Snapshot backup = world.backUp();
    world.runUntil(() -> world.next() instanceof Effect.Run(BlockingCall.Publish _));
    world.restore(backup);
    world.settle();
    assertThat(world.status(JOB).state()).isEqualTo(JobState.SUCCEEDED);
  }

  @Test
  void aDecisionInANewerBackupDoesNotRepeatWhatAnOlderOneHasLedTo() throws IOException {
    Path output = root.resolve("taken.csv");
    var world = withTrails(store);
    world.submit(JOB, World.job(output), null);
    Snapshot older = world.backUp();
    world.runUntil(() -> world.next() instanceof Effect.Run(BlockingCall.Publish _));
    Snapshot newer = world.backUp();
    world.restore(older);
    world.settle();
    Files.delete(output);
    world.reported.clear();
    world.restore(newer);
    world.settle();
    assertThat(output).doesNotExist();
  }

  @ParameterizedTest
  @CsvSource({"true", "false"})
  void aRestartAtAnyStepFailsNoJob(boolean table) {
    var world = withTrails(store);
    for (int moves = 0; moves < 60; moves++) {
      String id = JOB + moves;
      world.submit(id, job(id, table), null);
      world.run(moves);
      world.crash(true);
      world.runUntil(() -> world.status(id).state().ended());
      assertThat(world.status(id).state()).isEqualTo(JobState.SUCCEEDED);
    }
  }

  @Test
  void anAppendToATableThatWasMadeMeanwhileOutlivesARestart() {
    assertThat(endOfAppendToYoungerTable(withTrails(store))).isNull();
  }

  @Test
  void alsoWithALocalStateAndNoWarehouse() {
    var world = new World(store, store, root.resolve("pool/state"));
    world.keepsTrails = true;
    assertThat(endOfAppendToYoungerTable(world)).isNull();
  }

  private String endOfAppendToYoungerTable(World world) {
    world.workerIsUp(false);
    world.submit(JOB, job(JOB, true), null);
    world.runUntil(() -> world.logged(JOB).query() != null);
    FakeTable.append(store, job(JOB, true).output(), "outsider");
    world.crash(true);
    world.workerIsUp(true);
    world.settle();
    return world.status(JOB).errorCode();
  }

  @Test
  void aStatementIsNotRepeatedAfterItsReceiptHasBeenPushedOut() {
    Submission insert = job("t", true);
    FakeTable.append(store, insert.output(), "old");
    var bare =
        new Change.Submitted(
            "s-2",
            insert,
            "",
            null,
            Instant.EPOCH,
            false,
            Targets.versionAt(store, Catalog.NONE, insert.output(), _ -> {}),
            null);
    Trail trail = trailsIn(store).begin(bare, Footprint.CATALOG);
    var world = withTrails(store);
    Snapshot older = world.backUp();
    world.propose(bare.with(trail));
    Snapshot newer = world.backUp();
    world.restore(older);
    world.propose(Change.Submitted.of("s-2_m1x", insert, null, Instant.EPOCH).with(trail));
    world.settle();
    for (int n = 0; n < 100; n++) {
      FakeTable.append(store, insert.output(), "other" + n);
    }
    world.restore(newer);
    world.settle();
    assertThat(FakeTable.jobsIn(store, insert.output())).contains("s-2_m1x").doesNotContain("s-2");
  }

  @ParameterizedTest
  @CsvSource({"true", "false"})
  void aCommitThatMayNotBeAnnouncedFailsUnsent(boolean table) {
    var refusing = new AtomicBoolean();
    var world =
        withTrails(
            FaultyStore.of(
                store,
                (_, url, real) -> {
                  if (refusing.get() && url.contains(Trails.FOLDER)) {
                    throw new StoreException(StoreException.Kind.REFUSED, "Denied.");
                  }
                  return real.get();
                }));
    world.submit(JOB, job(JOB, table), null);
    refusing.set(true);
    world.settle();
    assertThat(world.status(JOB).errorCode()).isEqualTo("ACCESS_DENIED");
    assertThat(root.resolve(table ? "job/metadata/v1.metadata.json" : "job.csv")).doesNotExist();
  }

  @Test
  void aThrottledWarehouseHoldsUpNoJobThatWritesElsewhere() {
    var throttled = new AtomicBoolean();
    var world =
        withTrails(
            FaultyStore.of(
                store,
                (_, url, real) -> {
                  if (throttled.get() && url.startsWith(root + "/lake/")) {
                    throw new StoreException(StoreException.Kind.TRY_AGAIN, "Slow down.");
                  }
                  return real.get();
                }));
    world.submit(JOB, job(JOB, false), null);
    throttled.set(true);
    world.runUntil(() -> world.status(JOB).state().ended() || world.micros() > 60_000_000);
    assertThat(world.status(JOB).state()).isEqualTo(JobState.SUCCEEDED);
  }

  private Trails trailsIn(ObjectStore leaders) {
    return new Trails(
        leaders,
        new TrailPlaces(
            root + "/pool/state", Catalog.warehouse(leaders, root + "/lake"), url -> url));
  }

  private World withTrails(ObjectStore leaders) {
    var calls = new BlockingCalls(leaders, root + "/pool/state", new FakePlanning(), _ -> {});
    var world = new World(calls.with(trailsIn(leaders)), store);
    world.keepsTrails = true;
    return world;
  }

  @ParameterizedTest
  @EnumSource(names = {"TRY_AGAIN", "REFUSED"})
  void aTableThatCannotBeReadAtSubmissionIsNotTakenForNone(StoreException.Kind fault)
      throws IOException {
    Submission job = job(JOB, true, "first");
    String table = job.output();
    FakeTable.append(store, table, "old");
    TargetTable.Version version;
    try {
      ObjectStore faulty = failing(new AtomicBoolean(true), fault);
      version = Targets.versionAt(faulty, Catalog.NONE, table, _ -> {});
    } catch (JobException _) {
      // The job is refused, and submitted again.
      version = Targets.versionAt(store, Catalog.NONE, table, _ -> {});
    }
    var world = new World(store, store, root.resolve("state"));
    world.workerIsUp(false);
    world.submit("first", job("first", false), null);
    world.propose(new Change.Submitted(JOB, job, "", null, Instant.EPOCH, false, version, null));
    Snapshot backup = world.backUp();
    world.workerIsUp(true);
    world.settle();
    assertThat(FakeTable.jobsIn(store, table)).containsExactly(JOB, "old");
    FileUtils.deleteFully(root.resolve(JOB));
    FakeTable.append(store, table, "rebuilder");
    world.reported.clear();
    world.worker.wipe();
    world.restore(backup);
    world.settle();
    assertThat(FakeTable.jobsIn(store, table)).containsExactly("rebuilder");
    assertThat(world.status(JOB).errorCode()).isEqualTo("OUTCOME_UNKNOWN");
  }

  @ParameterizedTest
  @CsvSource({"monday,OUTPUT_EXISTS,1", "tuesday,,2"})
  void aKeyThatARestoreHasFreedAddsNoRowsTwice(String key, String code, int files) {
    var world = new World(store, store, root.resolve("state"));
    Snapshot backup = world.backUp();
    Submission append = job(JOB, true);
    world.submit(JOB, append.withKey("monday"), null);
    world.settle();
    world.restore(backup);
    world.submit("retry", append.withKey(key), null);
    world.settle();
    assertThat(world.status("retry").errorCode()).isEqualTo(code);
    assertThat(FakeTable.jobsIn(store, append.output())).hasSize(files);
  }

  private ObjectStore failing(AtomicBoolean faulty, StoreException.Kind fault) {
    return FaultyStore.of(
        store,
        (_, url, real) -> {
          if (faulty.get() && url.startsWith(root.resolve(JOB).toString())) {
            throw new StoreException(fault, "Not now.");
          }
          return real.get();
        });
  }
}
