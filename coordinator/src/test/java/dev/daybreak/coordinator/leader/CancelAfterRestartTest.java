package dev.daybreak.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.storage.store.ObjectStore;
import dev.daybreak.storage.store.ObjectStores;
import dev.daybreak.testkit.KnownIssue;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A job that is not committing can be cancelled while calls to the store hang. */
class CancelAfterRestartTest {
  private static final long MINUTE_MICROS = 60_000_000;

  @Test
  void aCancelDoesNotWaitForAnOutputThatHangs(@TempDir Path root) {
    ObjectStore store = ObjectStores.fromEnvironment();
    var world = new World(store, store, root.resolve("state"));
    world.workerIsUp(false);
    world.witnessesUnasked = true;
    world.submit("older", World.job(root.resolve("older.csv")), null);
    world.runUntil(() -> world.backUp().jobs().getFirst().query() != null);
    // With nothing done since the copy, this is a plain restart.
    world.putBack(world.backUp());
    world.hangs = _ -> true;
    long cancel = world.askToCancel("older");
    long asked = world.micros();
    world.runUntil(() -> world.micros() > asked + MINUTE_MICROS);
    boolean answered = world.answers.containsKey(cancel);
    world.hangs = _ -> false;
    world.answerTo(cancel);
    KnownIssue.shows(
        "cancel-after-restart-waits-for-output",
        "answered while calls hang",
        () -> assertThat(answered).as("answered while calls hang").isTrue());
  }
}
