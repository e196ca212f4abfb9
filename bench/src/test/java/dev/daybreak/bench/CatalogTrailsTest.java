package dev.daybreak.bench;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.daybreak.api.Submission;
import dev.daybreak.coordinator.log.Change;
import dev.daybreak.coordinator.trails.Announcement;
import dev.daybreak.coordinator.trails.TrailPlaces;
import dev.daybreak.coordinator.trails.Trails;
import dev.daybreak.script.Footprint;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A leader can only infer the folder of a REST catalog, in which trails lie. */
class CatalogTrailsTest {
  @TempDir private Path scratch;

  @Test
  void aCatalogThatIsBusyIsNotTakenForOneWithNoFolder() throws Exception {
    try (var rig = new ScriptRig(ScriptRig.Kind.REST, scratch)) {
      failStaging(rig, 500);
      assertThat(rig.catalog.rootFolder()).isEmpty();
      failStaging(rig, 503);
      assertThatThrownBy(rig.catalog::rootFolder).hasMessageContaining("503");
      rig.proxy.heal();
      assertThat(rig.catalog.rootFolder()).contains(rig.folder);
    }
  }

  @Test
  void aKeyIsFoundThoughALaterLeaderInfersAnotherFolder() throws Exception {
    var commit = new Announcement("first-1", 0, "at5");
    try (var before =
            new ScriptRig(ScriptRig.Kind.REST, Files.createDirectory(scratch.resolve("a")));
        var after =
            new ScriptRig(ScriptRig.Kind.REST, Files.createDirectory(scratch.resolve("b")))) {
      Trails trails = trailsOf(before);
      trails.announce(script("first", trails).trail(), commit);
      Trails later = trailsOf(after);
      assertThat(later.underKeyOf(script("again", later), Footprint.CATALOG))
          .containsExactly(commit);
    }
  }

  @Test
  void aPassingInternalErrorCostsNoScriptItsTrail() throws Exception {
    try (var rig = new ScriptRig(ScriptRig.Kind.REST, scratch)) {
      var errors = new AtomicInteger(2);
      rig.proxy.follow(
          request ->
              new String(request.body(), UTF_8).contains("stage-create")
                      && errors.getAndDecrement() > 0
                  ? request.reply(500, "No")
                  : request.pass());
      assertThat(script("s", trailsOf(rig)).trail().vouchesForCatalog()).isTrue();
    }
  }

  @Test
  void norDoesALongOneOnceALeaderHasFoundTheFolder() throws Exception {
    try (var rig = new ScriptRig(ScriptRig.Kind.REST, scratch)) {
      script("first", trailsOf(rig));
      failStaging(rig, 500);
      assertThat(script("s", trailsOf(rig)).trail().vouchesForCatalog()).isTrue();
    }
  }

  @Test
  void aScriptThatWasAcceptedDuringALongOneAnnouncesInTheCatalogAfterIt() throws Exception {
    try (var rig = new ScriptRig(ScriptRig.Kind.REST, scratch)) {
      failStaging(rig, 500);
      Change.Submitted script = script("s", trailsOf(rig));
      rig.proxy.heal();
      trailsOf(rig).announce(script.trail(), new Announcement("s-1", 0, "at5"));
      assertThat(rig.stores.list(rig.folder + "/" + Trails.FOLDER, 10)).hasSize(1);
    }
  }

  private static void failStaging(ScriptRig rig, int status) {
    rig.proxy.follow(
        request ->
            new String(request.body(), UTF_8).contains("stage-create")
                ? request.reply(status, "No")
                : request.pass());
  }

  private Trails trailsOf(ScriptRig rig) {
    return new Trails(
        rig.stores, new TrailPlaces(scratch + "/pool/state", rig.catalog, url -> url));
  }

  private static Change.Submitted script(String id, Trails trails) {
    var bare =
        new Change.Submitted(
            id,
            Submission.of("", Map.of(), "").withKey("monday"),
            "",
            null,
            Instant.EPOCH,
            false,
            null,
            null,
            new Change.Submitted.Script(1, null),
            null);
    return bare.with(trails.begin(bare, Footprint.CATALOG));
  }
}
