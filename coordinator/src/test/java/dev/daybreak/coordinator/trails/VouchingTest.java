package dev.daybreak.coordinator.trails;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.daybreak.coordinator.FaultyStore;
import dev.daybreak.coordinator.log.Change;
import dev.daybreak.coordinator.log.Trail;
import dev.daybreak.coordinator.submit.PathGuard;
import dev.daybreak.script.Footprint;
import dev.daybreak.storage.iceberg.Catalog;
import dev.daybreak.storage.store.ObjectStore;
import dev.daybreak.storage.store.ObjectStores;
import dev.daybreak.storage.store.StoreException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** All that a job changes has a place that vouches for it. */
class VouchingTest {
  private static final Announcement COMMIT = new Announcement("s-2", 1, "abc");
  private static final String TABLE = "s3://lake/team/t";
  private static final Footprint IN_BUCKET = Footprint.of(TABLE);

  private final MemoryBuckets buckets = new MemoryBuckets();
  @TempDir private Path root;
  private Predicate<String> refused = _ -> false;
  private Predicate<String> throttled = _ -> false;

  /** Its buckets are in memory, and hold only empty objects. */
  private final ObjectStore store =
      FaultyStore.of(
          ObjectStores.fromEnvironment(),
          (method, url, real) -> {
            if (refused.test(url)) {
              throw new StoreException(StoreException.Kind.REFUSED, "Forbidden.");
            }
            if (throttled.test(url)) {
              throw new StoreException(StoreException.Kind.TRY_AGAIN, "Slow down.");
            }
            return ObjectStores.isLocal(url) ? real.get() : buckets.answer(method, url);
          });

  private Trails trails(String warehouse) {
    var guard = new PathGuard(List.of(root.toString()), List.of());
    return new Trails(
        store,
        new TrailPlaces(
            root + "/project/pool/state",
            warehouse == null ? Catalog.NONE : Catalog.warehouse(store, warehouse),
            url -> guard.checkWrite(url, null)));
  }

  private static Change.Submitted script(Trails trails, String id, Footprint changes) {
    return TrailsTest.script(trails, id, 0, changes);
  }

  /** As it was just after the submission. */
  private void putProjectBack() {
    TrailObject.in(store, root + "/project/")
        .filter(object -> object.announcement() != null)
        .forEach(object -> store.delete(object.url()));
  }

  private void assertOutlivesProject(Trails trails, Change.Submitted job, Footprint changes) {
    trails.announce(job.trail(), COMMIT);
    putProjectBack();
    assertThat(trails.read(job).announced()).containsOnly(COMMIT);
    assertThat(trails.underKeyOf(script(trails, "again", changes), changes)).containsOnly(COMMIT);
  }

  @ParameterizedTest
  @CsvSource({
    "ROOT/pool/state, false, s3://out/a/b.csv, s3://out",
    "ROOT/pool/state, false, ROOT/out/a/b.csv, ROOT",
    "ROOT/pool/state, false, ROOT/pool/b.csv, ROOT",
    "ROOT/pool/state, true, s3://out/a, ROOT/pool/lake",
    "ROOT/pool/state, false, s3://out, ROOT/pool/lake",
    "/elsewhere/pool/state, false, ROOT/out/a/b.csv, ROOT",
    "s3://whole, false, s3://out/a/b.csv, s3://out",
    "s3://own/state, false, s3://out/a/b.csv,",
    "s3://own/state, true, s3://out/a, ROOT/pool/lake"
  })
  void aTrailLiesInAStoreThatItsJobNeeds(
      String state, boolean catalog, String output, String place) {
    UnaryOperator<String> real = url -> url == null ? null : url.replace("ROOT", root.toString());
    var guard = new PathGuard(List.of(root.toString()), List.of());
    var places =
        new TrailPlaces(
            real.apply(state),
            Catalog.warehouse(store, root + "/pool/lake"),
            url -> guard.checkWrite(url, null));
    assertThat(
            script(
                    new Trails(store, places),
                    "s",
                    new Footprint(catalog, List.of(real.apply(output))))
                .trail()
                .place())
        .isEqualTo(real.apply(place));
  }

  @ParameterizedTest
  @CsvSource({"/project/warehouse", "/project/pool/warehouse"})
  void aCommitToABucketIsKnownThoughTheWarehouseWentBackWithTheState(String warehouse) {
    Trails trails = trails(root + warehouse);
    var changes = new Footprint(true, List.of(TABLE));
    var job = script(trails, "s", changes);
    assertOutlivesProject(trails, job, changes);
    assertThat(job.trail().vouchesFor(TABLE)).isTrue();
    assertThat(job.trail().vouchesForCatalog()).isTrue();
  }

  @Test
  void aLocalWarehouseDoesNotVouchForABucketThatRefusesTrails() {
    refused = url -> url.startsWith("s3:");
    Trail trail = script(trails(root + "/project/warehouse"), "s", IN_BUCKET).trail();
    assertThat(trail.vouchesFor(TABLE)).isFalse();
  }

  @Test
  void aFolderDoesNotVouchForAnotherDiskWithinIt() throws IOException {
    // The link stands in for a mount. That disk refuses trails, and so stays untouched.
    Path other = Path.of("/dev");
    assumeTrue(!Files.getAttribute(other, "unix:dev").equals(Files.getAttribute(root, "unix:dev")));
    String mounted = Files.createSymbolicLink(root.resolve("mounted"), other) + "/t";
    refused = url -> url.startsWith(root + "/mounted/");
    var trails = new Trails(store, new TrailPlaces(root + "/pool/state", Catalog.NONE, url -> url));
    Trail trail = script(trails, "s", new Footprint(false, List.of(root + "/t", mounted))).trail();
    assertThat(trail.vouchesFor(root + "/t")).isTrue();
    assertThat(trail.vouchesFor("iceberg:" + mounted)).isFalse();
    assertThat(trail.vouchesFor(mounted + "/part.csv")).isFalse();
  }

  @Test
  void aLocalOutputFarFromTheStateIsVouchedFor() {
    Trails trails = trails(null);
    Footprint changes = Footprint.of(root + "/data/t");
    var job = script(trails, "s", changes);
    assertThat(job.trail().vouchesFor(root + "/data/t")).isTrue();
    assertOutlivesProject(trails, job, changes);
  }

  @Test
  void soIsOneInABucketOfWhichThePoolHasOnePrefix() {
    refused = url -> url.startsWith("s3:") && !url.startsWith("s3://lake/team/");
    Trails trails = trails(null);
    var job = script(trails, "s", IN_BUCKET);
    assertOutlivesProject(trails, job, IN_BUCKET);
    assertThat(job.trail().vouchesFor(TABLE)).isTrue();
  }

  @Test
  void aThrottledWarehouseDoesNotHoldThatUp() {
    refused = url -> url.startsWith("s3://lake/.");
    throttled = url -> url.startsWith("s3://tables");
    assertThat(script(trails("s3://tables/w"), "s", IN_BUCKET).trail().vouchesFor(TABLE)).isTrue();
  }

  @Test
  void butIsWaitedForIfNoOtherPlaceIsLeft() {
    refused = url -> url.startsWith("s3://lake/");
    throttled = url -> url.startsWith("s3://tables");
    assertThatThrownBy(() -> script(trails("s3://tables/w"), "s", IN_BUCKET))
        .hasMessage("Slow down.");
  }

  @Test
  void aBriefRefusalIsWaitedOut() {
    var refusals = new AtomicInteger(4);
    refused = url -> url.startsWith("s3:") && refusals.getAndDecrement() > 0;
    assertThat(script(trails(null), "s", IN_BUCKET).trail().vouchesFor(TABLE)).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"true", "false"})
  void aPlaceThatRefusedTheSubmissionStillHearsOfTheCommit(boolean byName) {
    Trails trails = trails(byName ? "s3://tables/w" : null);
    Footprint changes = byName ? Footprint.CATALOG : IN_BUCKET;
    refused = url -> url.startsWith("s3:");
    var job = script(trails, "s", changes);
    refused = _ -> false;
    assertOutlivesProject(trails, job, changes);
    assertThat(job.trail().vouchesFor(TABLE) || job.trail().vouchesForCatalog()).isFalse();
  }

  @Test
  void aTrailThatHasLostACopyIsNotWhole() {
    Trails trails = trails(root + "/project/warehouse");
    var job = script(trails, "s", new Footprint(true, List.of(TABLE)));
    assertThat(trails.read(job).whole()).isTrue();
    buckets.clear();
    assertThat(trails.read(job).whole()).isFalse();
  }
}
