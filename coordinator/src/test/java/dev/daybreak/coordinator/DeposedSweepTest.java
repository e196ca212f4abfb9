package dev.daybreak.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.storage.store.ObjectStores;
import dev.daybreak.storage.store.StoreException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 3, unit = TimeUnit.MINUTES)
class DeposedSweepTest {
  @Test
  void aSweepThatListsItsSuccessorsUploadAbortsNothing(@TempDir Path root) throws Exception {
    try (var cluster = new TestCluster(root, false);
        var store = ObjectStores.fromEnvironment()) {
      var inDoubt = new CompletableFuture<Boolean>();
      var sweep = new CompletableFuture<Thread>();
      var woken = new CompletableFuture<Boolean>();
      cluster.beforeStoreCall =
          method -> {
            if (method.equals("createUpload") && !sweep.isDone()) {
              inDoubt.complete(true);
              throw new StoreException(StoreException.Kind.DOUBTFUL, "No reply.");
            }
            if (method.equals("listUploads") && sweep.complete(Thread.currentThread())) {
              woken.join();
            }
          };
      String ended = cluster.submit("job");
      inDoubt.get();
      String output = cluster.client().cancel(ended).output();
      Thread paused = sweep.get();
      int old = cluster.leader();
      cluster.cutFromStore.add(old);
      TestCluster.await(() -> cluster.leader() != old);
      cluster.cutFromStore.remove(old);
      cluster.client().submit(cluster.job("job").withKey("next"));
      TestCluster.await(() -> !store.listUploads(output).isEmpty());
      List<String> successors = store.listUploads(output);

      woken.complete(true);
      paused.join();
      assertThat(store.listUploads(output)).isEqualTo(successors);
    }
  }
}
