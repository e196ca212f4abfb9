package dev.daybreak.coordinator.trails;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.daybreak.coordinator.FaultyStore;
import dev.daybreak.coordinator.log.Change;
import dev.daybreak.script.Footprint;
import dev.daybreak.storage.iceberg.Catalog;
import dev.daybreak.storage.store.ObjectStore;
import dev.daybreak.storage.store.ObjectStores;
import dev.daybreak.storage.store.StoreException;
import dev.daybreak.testkit.KnownIssue;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A state moves from the bucket a to the bucket b, and its trails stay. */
class FormerStatesTest {
  private static final Announcement COMMIT = new Announcement("s-2", 1, "abc");
  private static final Footprint EXPORT = Footprint.of("s3://lake/out");

  private final MemoryBuckets buckets = new MemoryBuckets();
  private volatile Runnable atEachCallToA = () -> {};
  private volatile Consumer<String> atEachWriteToA = _ -> {};
  private final ObjectStore store =
      FaultyStore.of(
          ObjectStores.fromEnvironment(),
          (method, url, _) -> {
            if (url.startsWith("s3://a/")) {
              atEachCallToA.run();
              if (method.equals("put")) {
                atEachWriteToA.accept(url);
              }
            }
            return buckets.answer(method, url);
          });
  private final Change.Submitted queued = TrailsTest.script(after("a"), "s", 0, EXPORT);

  /** Those of a state that has been in each of these buckets, and is in the last. */
  private Trails after(String... path) {
    List<String> states = Stream.of(path).map(bucket -> "s3://" + bucket + "/state").toList();
    return new Trails(
        store,
        new TrailPlaces(states.getLast(), () -> new Origin("pool", states), Catalog.NONE, u -> u));
  }

  private static List<Announcement> foundUnderKey(Trails trails) {
    return trails.underKeyOf(TrailsTest.script(trails, "again", 1, EXPORT), EXPORT);
  }

  private void fail(StoreException.Kind kind, int times) {
    var left = new AtomicInteger(times);
    atEachCallToA =
        () -> {
          if (left.getAndDecrement() > 0) {
            throw new StoreException(kind, "Not here.");
          }
        };
  }

  @Test
  void aCommitAfterTheMoveIsKnownWhereverTheBackupIsRestored() {
    after("a", "b").announce(queued.trail(), COMMIT);
    assertThat(after("a").read(queued).announced()).containsExactly(COMMIT);
    assertThat(after("a", "c").read(queued).announced()).containsExactly(COMMIT);
  }

  @Test
  void soIsTheKeyOfALaterScript() {
    Trails moved = after("a", "b");
    moved.announce(TrailsTest.script(moved, "later", 0, EXPORT).trail(), COMMIT);
    assertThat(foundUnderKey(after("a"))).containsExactly(COMMIT);
  }

  @Test
  void aSlowListingIsNotTakenForAnEmptyOne() {
    after("a").announce(queued.trail(), COMMIT);
    atEachCallToA = () -> Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(2500));
    assertThat(foundUnderKey(after("a", "b"))).containsExactly(COMMIT);
  }

  @Test
  void norIsOneThatFailsOnce() {
    after("a").announce(queued.trail(), COMMIT);
    fail(StoreException.Kind.TRY_AGAIN, 1);
    assertThat(foundUnderKey(after("a", "b"))).containsExactly(COMMIT);
  }

  @ParameterizedTest
  @EnumSource(names = {"REFUSED", "TRY_AGAIN"})
  void aBucketThatIsGoneForGoodStopsNoJob(StoreException.Kind kind) {
    fail(kind, Integer.MAX_VALUE);
    Trails moved = after("a", "b");
    moved.announce(queued.trail(), COMMIT);
    assertThat(moved.read(queued).announced()).containsExactly(COMMIT);
  }

  @Test
  void oneThatTakesNoWritesIsWaitedForOnceThoughItAnswersListings() {
    var back = new CountDownLatch(1);
    var triesOfSecond = new Semaphore(0);
    atEachWriteToA =
        url -> {
          triesOfSecond.release(url.endsWith(".second") ? 1 : 0);
          Uninterruptibles.awaitUninterruptibly(back);
        };
    Trails moved = after("a", "b");
    try {
      moved.announce(queued.trail(), COMMIT);
      assertThat(moved.read(queued).announced()).containsExactly(COMMIT);
      moved.announce(queued.trail(), new Announcement("s-3", 1, "second"));
      triesOfSecond.acquireUninterruptibly();
      // A write that is waited for is tried again.
      assertThat(triesOfSecond.availablePermits()).isZero();
    } finally {
      back.countDown();
    }
  }

  @Test
  void oneThatComesBackDoesNotClearAJobThatHasRunMeanwhile() {
    fail(StoreException.Kind.REFUSED, Integer.MAX_VALUE);
    after("a", "b").announce(queued.trail(), COMMIT);
    atEachCallToA = () -> {};
    Trails.Reading reading = after("a").read(queued);
    KnownIssue.shows(
        "restored-elsewhere-forgets-keys",
        "whole=true",
        () -> assertThat(reading).isNotEqualTo(new Trails.Reading(true, List.of())));
  }
}
