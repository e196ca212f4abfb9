package dev.daybreak.coordinator.trails;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.coordinator.disks.StateFolder;
import dev.daybreak.script.Footprint;
import dev.daybreak.storage.iceberg.Catalog;
import dev.daybreak.storage.store.ObjectStore;
import dev.daybreak.storage.store.ObjectStores;
import dev.daybreak.testkit.KnownIssue;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A second pool is made from a copy of the first, and both run one script under one key. */
class CopiedPoolTest {
  private static final Announcement COMMIT = new Announcement("s-1", 1, "abc");

  private final ObjectStore store = ObjectStores.fromEnvironment();
  @TempDir private Path root;
  private Path noteOfCopy;
  private int runs;

  @BeforeEach
  void copy() throws IOException {
    Files.createDirectories(root.resolve("original/state"));
    var _ = originOf("original").get();
    noteOfCopy = Files.createDirectories(root.resolve("copy/state")).resolve("pool-origin");
    Files.copy(root.resolve("original/state/pool-origin"), noteOfCopy);
  }

  @Test
  void aCopyHasKeysOfItsOwn() {
    run("copy");
    List<Announcement> found = run("original");
    KnownIssue.shows("copied-pool-shares-keys", "s-1", () -> assertThat(found).isEmpty());
  }

  @ParameterizedTest
  @ValueSource(strings = {"staging\n", "staging", "staging\r\n", "eu/staging 2\n", "..\n", "\n"})
  void itHasOnceItIsNamed(String name) throws IOException {
    Files.writeString(noteOfCopy, name);
    assertThat(run("copy")).isEmpty();
    assertThat(run("original")).isEmpty();
    assertThat(run("copy")).containsExactly(COMMIT);
    assertThat(originOf("copy").get().states()).containsExactly(root + "/copy/state");
    assertThat(store.list(root + "/" + Trails.FOLDER, 10))
        .hasSize(6)
        .allMatch(object -> object.url().matches(".*-trails(/[^/]+){4}"));
  }

  /** Both have the same credentials. */
  private Supplier<Origin> originOf(String pool) {
    return OriginNote.in(store, new StateFolder(root + "/" + pool + "/state", () -> {}), "first");
  }

  /** Gives what it has found of earlier runs. */
  private List<Announcement> run(String pool) {
    var trails =
        new Trails(
            store,
            new TrailPlaces(root + "/" + pool + "/state", originOf(pool), Catalog.NONE, u -> u));
    Footprint export = Footprint.of(root + "/out/day");
    var script = TrailsTest.script(trails, "s" + runs++, 0, export);
    List<Announcement> found = trails.underKeyOf(script, export);
    trails.announce(script.trail(), COMMIT);
    return found;
  }
}
