package dev.daybreak.coordinator.trails;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.daybreak.api.Submission;
import dev.daybreak.coordinator.FaultyStore;
import dev.daybreak.coordinator.log.Change;
import dev.daybreak.coordinator.log.Trail;
import dev.daybreak.coordinator.submit.PathGuard;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.script.Footprint;
import dev.daybreak.storage.iceberg.Catalog;
import dev.daybreak.storage.store.ObjectStore;
import dev.daybreak.storage.store.ObjectStores;
import dev.daybreak.storage.store.StoreException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TrailsTest {
  private static final Announcement COMMIT = new Announcement("s-2", 1, "at5");

  private final ObjectStore store = ObjectStores.fromEnvironment();
  @TempDir private Path root;

  private TrailPlaces places(String warehouse) {
    var guard = new PathGuard(List.of(root.toString()), List.of());
    return new TrailPlaces(
        root + "/pool/state",
        Catalog.warehouse(store, root + warehouse),
        url -> guard.checkWrite(url, null));
  }

  private static Change.Submitted script(Trails trails, String id, int day) {
    return script(trails, id, day, Footprint.CATALOG);
  }

  static Change.Submitted script(Trails trails, String id, int day, Footprint changes) {
    var bare =
        new Change.Submitted(
            id,
            Submission.of("", Map.of(), "").withKey("monday"),
            "",
            null,
            at(day),
            false,
            null,
            null,
            new Change.Submitted.Script(1, null),
            null);
    return bare.with(trails.begin(bare, changes));
  }

  private static Instant at(int day) {
    return Instant.EPOCH.plus(Duration.ofDays(day));
  }

  @Test
  void theNamesThatHaveBeenStoredAreRead() throws IOException {
    Path folder = Files.createDirectories(root.resolve("lake/.daybreak-trails/ab/cd"));
    Files.createFile(folder.resolve("0.s"));
    Files.createFile(folder.resolve("0.s.s-2.1.at5"));
    var job =
        Change.Submitted.of("s", Submission.of("", Map.of(), ""), null, at(0))
            .with(new Trail(root + "/lake", "ab/cd/0.s", false));
    assertThat(new Trails(store, places("/lake")).read(job))
        .isEqualTo(new Trails.Reading(true, List.of(COMMIT)));
  }

  @Test
  void aTrailInThePoolsFolderVouchesOnlyForItsWarehouse() {
    Trail inside = script(new Trails(store, places("/pool/lake")), "s", 0).trail();
    assertThat(inside.vouchesForCatalog()).isTrue();
    assertThat(inside.vouchesFor("iceberg:" + root + "/pool/lake/a/t")).isTrue();
    assertThat(inside.vouchesFor("s3://lake/out.csv")).isFalse();
    assertThat(
            script(new Trails(store, places("/pool2")), "s", 0)
                .trail()
                .vouchesFor("s3://lake/out.csv"))
        .isFalse();
  }

  @Test
  void aKeyIsFoundInEitherPlaceUntilItHasExpired() throws IOException {
    Path obstacle = Files.createFile(root.resolve("lake"));
    var trails = new Trails(store, places("/lake"));
    Trail first = script(trails, "s", 0).trail();
    assertThat(first.vouchesForCatalog()).isFalse();
    trails.announce(first, COMMIT);
    Files.delete(obstacle);

    assertThat(trails.underKeyOf(script(trails, "soon", 34), Footprint.CATALOG))
        .containsExactly(COMMIT);
    assertThat(trails.underKeyOf(script(trails, "late", 35), Footprint.CATALOG)).isEmpty();
  }

  @Test
  void onlyOldTrailsOfUnknownJobsAreSwept() {
    TrailPlaces places = places("/lake");
    var trails = new Trails(store, places);
    List<Change.Submitted> jobs =
        List.of(script(trails, "old", 0), script(trails, "known", 0), script(trails, "young", 2));
    trails.announce(jobs.getFirst().trail(), COMMIT);
    var sweeper = new TrailSweeper(store, places, -7);
    for (int n = 0; n < TrailObject.SHARDS; n++) {
      sweeper.sweep(at(36), "known"::equals);
    }
    assertThat(jobs.stream().map(job -> trails.read(job).whole()))
        .containsExactly(false, true, true);
    assertThat(store.list(root + "/lake", 10)).hasSize(2);
  }

  @Test
  void aPassingFaultCostsNoJobItsTrail() {
    var faults = new AtomicInteger(2);
    ObjectStore faulty =
        FaultyStore.of(
            store,
            (_, url, real) -> {
              if (!url.endsWith("/") && faults.getAndDecrement() > 0) {
                throw new StoreException(StoreException.Kind.DOUBTFUL, "504");
              }
              return real.get();
            });
    assertThat(script(new Trails(faulty, places("/lake")), "s", 0).trail())
        .extracting(Trail::place)
        .isEqualTo(root + "/lake");
  }

  private Trails failingIn(String folder, StoreException.Kind fault) {
    return new Trails(
        FaultyStore.of(
            store,
            (_, url, real) -> {
              if (url.startsWith(root + folder)) {
                throw new StoreException(fault, "Not now.");
              }
              return real.get();
            }),
        places("/lake"));
  }

  @Test
  void norDoesALongerOneLeaveItWithATrailThatProvesLess() {
    assertThatThrownBy(() -> script(failingIn("/lake/", StoreException.Kind.TRY_AGAIN), "s", 0))
        .isInstanceOfSatisfying(
            JobException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.STORE_UNAVAILABLE));
  }

  @Test
  void aKeyIsFoundByAScriptThatHasNoTrail() {
    var trails = new Trails(store, places("/lake"));
    trails.announce(script(trails, "s", 0).trail(), COMMIT);
    assertThat(trails.underKeyOf(script(trails, "again", 1).with(null), Footprint.CATALOG))
        .containsExactly(COMMIT);
  }

  @Test
  void aKeyIsFoundWithoutAWarehouseThatTheScriptDoesNotUse() {
    Trails trails = failingIn("/lake/", StoreException.Kind.TRY_AGAIN);
    Footprint export = Footprint.of(root + "/out/day");
    trails.announce(script(trails, "s", 0, export).trail(), COMMIT);
    assertThat(trails.underKeyOf(script(trails, "again", 1, export), export))
        .containsExactly(COMMIT);
  }

  @Test
  void theWarehouseTakesATrailThatTheOutputsStoreRefuses() {
    Trails trails = failingIn("/" + Trails.FOLDER, StoreException.Kind.REFUSED);
    Footprint export = Footprint.of(root + "/out/day");
    Trail trail = script(trails, "s", 0, export).trail();
    assertThat(trail.place()).isEqualTo(root + "/lake");
    trails.announce(trail, COMMIT);
    assertThat(trails.underKeyOf(script(trails, "again", 1, export), export))
        .containsExactly(COMMIT);
  }

  @Test
  void poolsThatShareOnlyADiskShareNoKeys() {
    Footprint export = Footprint.of(root + "/out/day");
    var trails = new Trails(store, places("/lake"));
    trails.announce(script(trails, "s", 0, export).trail(), COMMIT);
    var others =
        new Trails(
            store,
            new TrailPlaces(
                root + "/pool/state",
                () -> new Origin("new", List.of()),
                Catalog.NONE,
                url -> url));
    assertThat(others.underKeyOf(script(others, "again", 1, export), export)).isEmpty();
  }

  @Test
  void aLocalTrailAboveAnOutputVouchesOnlyForWhatGoesBackWithIt() {
    Trail trail =
        script(new Trails(store, places("/lake")), "s", 0, Footprint.of(root + "/out/day")).trail();
    assertThat(trail.vouchesFor(root + "/out/day/a.csv")).isTrue();
    assertThat(trail.vouchesFor("iceberg:/data/t")).isFalse();
    assertThat(trail.vouchesFor("iceberg:s3://lake/t")).isFalse();
  }

  @Test
  void trailsAboveOutputsAreSweptToo() {
    TrailPlaces places = places("/lake");
    script(new Trails(store, places), "old", 0, Footprint.of(root + "/out/day"));
    assertThat(store.list(root + "/" + Trails.FOLDER, 10)).hasSize(1);
    var sweeper = new TrailSweeper(store, places, 0);
    for (int n = 0; n < TrailObject.SHARDS; n++) {
      sweeper.sweep(at(36), _ -> false);
    }
    assertThat(store.list(root + "/" + Trails.FOLDER, 10)).isEmpty();
  }

  @Test
  void aKeyIsFoundAfterTheStateHasMoved() {
    var trails = new Trails(store, places("/lake"));
    trails.announce(script(trails, "s", 0).trail(), COMMIT);
    var moved =
        new Trails(
            store,
            new TrailPlaces(
                root + "/other/state", Catalog.warehouse(store, root + "/lake"), url -> url));
    assertThat(moved.underKeyOf(script(moved, "again", 1), Footprint.CATALOG))
        .containsExactly(COMMIT);
  }

  @Test
  void aPlaceThatMayNotBeListedGetsNoTrail() {
    ObjectStore faulty =
        FaultyStore.of(
            store,
            (_, url, real) -> {
              if (url.endsWith("/")) {
                throw new StoreException(StoreException.Kind.REFUSED, "403");
              }
              return real.get();
            });
    assertThat(script(new Trails(faulty, places("/lake")), "s", 0).trail()).isNull();
  }

  @Test
  void butOneThatHasTakenTrailsIsExpectedBack() {
    var refuses = new AtomicBoolean();
    ObjectStore faulty =
        FaultyStore.of(
            store,
            (_, _, real) -> {
              if (refuses.get()) {
                throw new StoreException(StoreException.Kind.REFUSED, "403");
              }
              return real.get();
            });
    var trails = new Trails(faulty, places("/lake"));
    script(trails, "before", 0);
    refuses.set(true);
    assertThatThrownBy(() -> script(trails, "during", 1))
        .isInstanceOfSatisfying(
            JobException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.STORE_UNAVAILABLE));
    assertThat(script(trails, "dayAfter", 2).trail()).isNull();

    refuses.set(false);
    script(trails, "mended", 3);
    refuses.set(true);
    assertThatThrownBy(() -> script(trails, "anew", 4)).hasMessageContaining("trail");
  }

  @Test
  void noJobMayUseATrail() {
    var guard = new PathGuard(List.of(), List.of());
    assertThatThrownBy(() -> guard.checkWrite("iceberg:s3://lake/.daybreak-trails", null))
        .hasMessageContaining("closed to jobs");
    assertThatThrownBy(() -> guard.checkRead("s3://lake/.daybreak-trails/ab/x.csv", null))
        .hasMessageContaining("closed to jobs");
  }
}
