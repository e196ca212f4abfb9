package dev.daybreak.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.daybreak.coordinator.FakePlanning;
import dev.daybreak.coordinator.disks.StateFolder;
import dev.daybreak.coordinator.log.Blob;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.storage.store.ObjectStores;
import dev.daybreak.storage.store.StoreException;
import dev.daybreak.storage.store.StoreException.Kind;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UnmountedStateTest {
  @Test
  void itTakesNoPlanAndLosesNone(@TempDir Path mount) throws IOException {
    Path state = Files.createDirectory(mount.resolve("state"));
    Runnable requireMounted =
        () -> {
          if (!Files.exists(state)) {
            throw new StoreException(Kind.REFUSED, "It is not mounted.");
          }
        };
    byte[] tooLongForTheLog = new byte[200_000];
    new Random(1).nextBytes(tooLongForTheLog);
    try (ObjectStores store = ObjectStores.fromEnvironment()) {
      var calls =
          new BlockingCalls(
              store,
              new StateFolder(state.toString(), requireMounted),
              new FakePlanning(),
              _ -> {});
      Blob plan = calls.plans().keep("j1", tooLongForTheLog);
      Files.move(state, mount.resolve("away"));

      assertThat(calls.run(new BlockingCall.Load("j1", plan, List.of())))
          .isInstanceOfSatisfying(
              BlockingCall.Failed.class,
              failed -> assertThat(failed.code()).isEqualTo(ErrorCode.STORE_UNAVAILABLE));
      assertThatThrownBy(() -> calls.plans().keep("j1", tooLongForTheLog))
          .isInstanceOfSatisfying(
              StoreException.class, e -> assertThat(e.kind()).isEqualTo(Kind.TRY_AGAIN));
    }
    assertThat(state).doesNotExist();
  }
}
