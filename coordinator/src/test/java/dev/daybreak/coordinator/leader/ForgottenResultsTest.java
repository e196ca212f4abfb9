package dev.daybreak.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.api.JobState;
import dev.daybreak.api.Rows;
import dev.daybreak.coordinator.log.Change;
import dev.daybreak.storage.store.ObjectStore;
import dev.daybreak.storage.store.ObjectStores;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A job that returns rows, when the log loses all that the witness lacks. */
class ForgottenResultsTest {
  private static final String JOB = "rows";

  private final ObjectStore store = ObjectStores.fromEnvironment();

  @TempDir private Path root;

  @Test
  void afterAnyMoveItSucceedsOrHasLeftNothing() throws IOException {
    boolean wasOver = false;
    for (int moves = 0; !wasOver; moves++) {
      Path folder = Files.createDirectory(root.resolve("results" + moves));
      Path result = folder.resolve("rows.csv");
      World world = submitted(result, root.resolve("state" + moves));
      world.run(moves);
      wasOver = world.isSettled();

      boolean forgotten = world.backUp().jobs().isEmpty();
      world.crash(true);
      world.settle();

      if (forgotten) {
        assertThat(folder).isEmptyDirectory();
      } else {
        assertThat(world.status(JOB).state()).isEqualTo(JobState.SUCCEEDED);
        assertThat(folder.toFile().listFiles()).containsExactly(result.toFile());
      }
    }
  }

  @Test
  void nothingIsOpenedForAJobThatMayBeForgotten() throws IOException {
    Path folder = Files.createDirectory(root.resolve("results"));
    World world = submitted(folder.resolve("rows.csv"), root.resolve("state"));
    for (int moves = 0; moves < 50; moves++) {
      if (world.next() instanceof Effect.Testify) {
        world.putOff();
      }
      if (!(world.next() instanceof Effect.Testify)) {
        world.move();
      }
    }
    assertThat(world.logged(JOB).query()).isNotNull();
    assertThat(folder).isEmptyDirectory();
  }

  private World submitted(Path result, Path state) {
    var world = new World(store, store, state);
    List<Rows.Column> columns = List.of(new Rows.Column("n", "BIGINT"));
    world.ask(
        Precondition.NONE,
        new Change.Submitted(JOB, World.job(result), "", null, World.START, false, columns));
    return world;
  }
}
