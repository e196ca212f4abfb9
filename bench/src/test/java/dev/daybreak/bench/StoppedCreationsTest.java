package dev.daybreak.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.daybreak.storage.store.StoreException;
import dev.daybreak.testkit.KnownIssue;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** In a warehouse, a version with no columns stops a creation that is under way. */
class StoppedCreationsTest {
  @TempDir Path scratch;

  @ParameterizedTest
  @ValueSource(strings = {"CREATE TABLE lake.u (n INT)", "DROP SCHEMA lake"})
  void theNextTryDeletesTheVersionThatAFailedOneHasLeft(String rival) throws Exception {
    try (var rig = new ScriptRig(ScriptRig.Kind.WAREHOUSE, scratch)) {
      Path metadata = Files.createDirectories(Path.of(rig.folder, "lake/U/metadata"));
      Files.createFile(metadata.resolve("creating-1"));
      assertThatThrownBy(
              () ->
                  Interrupted.run(
                      rig,
                      rival,
                      "delete.*/U/metadata/v1.metadata.json",
                      _ -> {
                        throw new StoreException(StoreException.Kind.TRY_AGAIN, "Status 500", null);
                      }))
          .hasMessageContaining("Status 500");
      assertThat(metadata.resolve("v1.metadata.json")).exists();

      rig.run(rival);
      assertThat(rig.files("U")).singleElement().asString().startsWith("dropped-1-");
    }
  }

  @Test
  void soDoesOneThatFindsAnothersView() throws Exception {
    try (var rig = new ScriptRig(ScriptRig.Kind.WAREHOUSE, scratch)) {
      String creation = "CREATE VIEW IF NOT EXISTS lake.v AS SELECT 1 AS n";
      Interrupted.Fault timeout =
          _ -> {
            throw new StoreException(StoreException.Kind.TRY_AGAIN, "Status 504", null);
          };
      Runnable firstTry =
          () ->
              assertThatThrownBy(() -> Interrupted.run(rig, creation, "put .*/dropped-.*", timeout))
                  .hasMessageContaining("Status 504");
      Interrupted.run(
          rig,
          creation,
          "put .*/view.json",
          2,
          publication -> {
            CompletableFuture.runAsync(firstTry, Thread::startVirtualThread).join();
            return publication.call();
          });

      rig.run(creation);
      KnownIssue.shows(
          "view-race-leaves-placeholder",
          "v2.metadata.json",
          () -> assertThat(rig.files("v")).noneMatch(name -> name.endsWith(".metadata.json")));
    }
  }
}
