package dev.daybreak.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.coordinator.FakePlanning;
import dev.daybreak.coordinator.FaultyStore;
import dev.daybreak.storage.store.ObjectStore;
import dev.daybreak.storage.store.ObjectStores;
import dev.daybreak.storage.store.StoreException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An ended job's sweep, begun with no upload to spare, meets the next job's to the same key. */
class SweepTest {
  private final ObjectStore store = ObjectStores.fromEnvironment();
  private final Map<String, Runnable> before = new HashMap<>();
  private final Map<String, Runnable> after = new HashMap<>();
  private BlockingCalls calls;
  private String url;
  private String opened;

  @BeforeEach
  void leaveAStray(@TempDir Path root) {
    url = root.resolve("out.csv").toString();
    ObjectStore hooked =
        FaultyStore.of(
            store,
            (method, _, real) -> {
              before.getOrDefault(method, () -> {}).run();
              Object result = real.get();
              after.getOrDefault(method, () -> {}).run();
              return result;
            });
    calls = new BlockingCalls(hooked, root + "/state", new FakePlanning(), _ -> {});
    open("ended");
  }

  private void open(String job) {
    opened = ((BlockingCall.Opened) calls.run(new BlockingCall.Open(job, url, false))).uploadId();
  }

  private BlockingCall.Result sweep(String job) {
    return calls.run(new BlockingCall.Clean(job, url, List.of(), null, true, null, false));
  }

  @Test
  void oneThatIsOpenedAsTheSweepListsStays() {
    before.put("listUploads", () -> open("next"));
    assertThat(sweep("ended")).isInstanceOf(BlockingCall.Cleaned.class);
    assertThat(store.listUploads(url)).containsExactly(opened);
  }

  @Test
  void oneThatIsNotYetLoggedStaysUntilItsOwnJobIsSwept() {
    open("next");
    sweep("ended");
    assertThat(store.listUploads(url)).containsExactly(opened);
    sweep("next");
    assertThat(store.listUploads(url)).isEmpty();
  }

  @Test
  void oneWhoseIdIsStillOnItsWayPutsTheSweepOff() {
    after.put(
        "createUpload", () -> assertThat(sweep("ended")).isInstanceOf(BlockingCall.Failed.class));
    open("next");
    assertThat(sweep("ended")).isInstanceOf(BlockingCall.Cleaned.class);
    assertThat(store.listUploads(url)).containsExactly(opened);
  }

  @Test
  void aDeposedLeadersSweepLeavesItsSuccessorsJobInNoDoubt(@TempDir Path state) {
    store.abortUpload(url, opened);
    List<String> lost = new ArrayList<>();
    ObjectStore gateway =
        FaultyStore.of(
            store,
            (method, _, real) -> {
              if (method.equals("completeUpload") && lost.isEmpty()) {
                lost.add(method);
                throw new StoreException(StoreException.Kind.DOUBTFUL, "Bad gateway.");
              }
              return real.get();
            });
    var successor = new World(gateway, store, state);
    successor.workerIsUp(false);
    successor.submit("next", World.job(url), null);
    successor.runUntil(() -> successor.logged("next").upload().id() != null);
    before.put(
        "abortUpload",
        () -> {
          successor.workerIsUp(true);
          successor.runUntil(() -> !lost.isEmpty());
        });
    var leads = new AtomicBoolean(true);
    after.put("listUploads", () -> leads.set(false));
    calls.run(new BlockingCall.Clean("ended", url, List.of(), null, true, null, false), leads::get);
    successor.workerIsUp(true);
    successor.settle();
    assertThat(successor.status("next").errorCode()).isNull();
  }
}
