package dev.daybreak.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.daybreak.api.JobState;
import dev.daybreak.coordinator.FakePlanning;
import dev.daybreak.coordinator.FaultyStore;
import dev.daybreak.coordinator.log.Upload;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.storage.store.ObjectInfo;
import dev.daybreak.storage.store.ObjectStore;
import dev.daybreak.storage.store.ObjectStores;
import dev.daybreak.storage.store.StoreException;
import dev.daybreak.storage.store.StoreException.Kind;
import dev.daybreak.testkit.KnownIssue;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A commit that cannot work ends its job, and a fault that passes or is the pool's does not. */
class HopelessCommitTest {
  private static final String JOB = "job";
  private static final long SECOND = 1_000_000;

  private final ObjectStore store = ObjectStores.fromEnvironment();
  private final AtomicInteger opened = new AtomicInteger();
  @TempDir private Path root;
  private boolean mended;

  private ObjectStore failing(Kind kind, String... methods) {
    return FaultyStore.of(
        store,
        (method, _, real) -> {
          opened.addAndGet(method.equals("createUpload") ? 1 : 0);
          if (!mended && Set.of(methods).contains(method)) {
            throw new StoreException(kind, "The store says no.");
          }
          return real.get();
        });
  }

  private World runFor(long micros, ObjectStore leaders, ObjectStore workers) {
    var world = new World(leaders, workers, root.resolve("state"));
    world.submit(JOB, World.job(root.resolve("out/result.csv")), null);
    world.runUntil(() -> world.isSettled() || world.micros() > micros);
    return world;
  }

  private void assertFailed(World world, ErrorCode code) {
    assertThat(world.status(JOB).state()).isEqualTo(JobState.FAILED);
    assertThat(world.logged(JOB).ending().code()).isEqualTo(code);
    assertThat(root.resolve("out")).isEmptyDirectory();
  }

  @ParameterizedTest
  @CsvSource({"FULL,DISK_FULL", "UPLOAD_GONE,UPLOAD_GONE", "CONDITION_FAILED,OUTPUT_EXISTS"})
  void aCompletionThatIsAlwaysTurnedDownFailsTheJob(Kind kind, ErrorCode code) {
    assertFailed(runFor(200 * SECOND, failing(kind, "completeUpload"), store), code);
  }

  @Test
  void soDoesAStoreThatFindsNoUploadForAnyPart() {
    World world = runFor(200 * SECOND, store, failing(Kind.UPLOAD_GONE, "uploadPart"));
    assertFailed(world, ErrorCode.UPLOAD_GONE);
  }

  @Test
  void soDoesAFolderThatHasNoRoomForTheParts() {
    ObjectStore full =
        FaultyStore.of(
            store,
            (_, _, _) -> {
              throw new StoreException(Kind.TRY_AGAIN, "It is full. " + JobException.NO_ROOM);
            });
    World world = runFor(200 * SECOND, store, full);
    assertFailed(world, ErrorCode.DISK_FULL);
    assertThat(world.micros()).isGreaterThan(60 * SECOND);
  }

  @Test
  void soDoesANameThatCanBeNeitherWrittenNorLookedAt() {
    World world = runFor(200 * SECOND, failing(Kind.REFUSED, "completeUpload", "head"), store);
    assertFailed(world, ErrorCode.ACCESS_DENIED);
  }

  @ParameterizedTest
  @CsvSource({"FULL,40", "UPLOAD_GONE,50", "TRY_AGAIN,200"})
  void aFaultThatPassesOnlyCostsTime(Kind kind, int seconds) {
    World world = runFor(seconds * SECOND, failing(kind, "completeUpload"), store);
    mended = true;
    world.settle();
    assertThat(world.status(JOB).state()).isEqualTo(JobState.SUCCEEDED);
    if (kind == Kind.FULL) {
      assertThat(opened).as("a second upload would need more room").hasValue(1);
    }
  }

  @Test
  void aCancellationBetweenTwoUploadsWins() {
    var world =
        new World(failing(Kind.UPLOAD_GONE, "completeUpload"), store, root.resolve("state"));
    world.submit(JOB, World.job(root.resolve("out/result.csv")), null);
    world.runUntil(() -> world.logged(JOB).upload().attempt() > 0);
    assertThat(world.logged(JOB).upload().publishable()).isFalse();
    world.askToCancel(JOB);
    mended = true;
    world.settle();
    KnownIssue.shows(
        "cancel-loses-between-uploads",
        "cancelled.*but was: succeeded",
        () -> assertThat(world.status(JOB).state()).isEqualTo(JobState.CANCELLED));
  }

  @Test
  void aFolderThatHasTakenTheNameInABucketIsNotHidden() {
    ObjectStore bucket =
        FaultyStore.of(
            store,
            (method, url, _) ->
                switch (method) {
                  case "list" -> List.of(new ObjectInfo(url + "part-0.csv", 1, "1", null));
                  case "head" -> Optional.empty();
                  default -> throw new AssertionError(method);
                });
    var upload = new Upload(0, "id", List.of("e"), true, null, List.of(), false);
    var call =
        new BlockingCall.Publish(JOB, "s3://lake/t.csv", upload, BlockingCall.Doubt.NONE, null);
    assertThat(new Publishing(bucket).publish(call))
        .isInstanceOfSatisfying(
            BlockingCall.Unpublished.class,
            result -> assertThat(result.cause().code()).isEqualTo(ErrorCode.OUTPUT_EXISTS));
  }

  @ParameterizedTest
  @CsvSource({"s3://,STORE_UNAVAILABLE", "s3://lake/out,ACCESS_DENIED"})
  void aLeaderThatIsRefusedItsOwnFolderBlamesNoJob(String refused, ErrorCode code) {
    ObjectStore bucket =
        FaultyStore.of(
            store,
            (method, url, _) -> {
              if (url.startsWith(refused) || method.equals("put")) {
                throw new StoreException(Kind.REFUSED, "The store answered 403.");
              }
              return List.of();
            });
    var calls = new BlockingCalls(bucket, "s3://lake/state", new FakePlanning(), _ -> {});
    assertThat(codeOf(calls.run(new BlockingCall.Open(JOB, "s3://lake/out.csv", false))))
        .isEqualTo(code);
    assertThatThrownBy(() -> calls.keep(JOB, random()))
        .isInstanceOfSatisfying(
            StoreException.class, e -> assertThat(e.kind()).isEqualTo(Kind.TRY_AGAIN));
  }

  /** Too long for the log, however it is packed. */
  private static String random() {
    byte[] bytes = new byte[200_000];
    new Random(1).nextBytes(bytes);
    return HexFormat.of().formatHex(bytes);
  }

  private static ErrorCode codeOf(BlockingCall.Result result) {
    return ((BlockingCall.Failed) result).code();
  }
}
