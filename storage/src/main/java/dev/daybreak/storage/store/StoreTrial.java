package dev.daybreak.storage.store;

import static java.util.concurrent.CompletableFuture.runAsync;
import static java.util.concurrent.CompletableFuture.supplyAsync;
import static java.util.function.Predicate.not;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.storage.store.StoreException.Kind;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;

/**
 * Tries whether a store honours the conditions on which publishing and the witness rest. Some take
 * the headers and ignore them, and some only for uploads in parts.
 */
public final class StoreTrial {
  private static final Condition ANOTHER_VERSION =
      new Condition.IfMatch("\"" + "0".repeat(32) + "\"");

  /** One is no proof: a reader, or a late call, may have deleted the object meanwhile. */
  private static final int ROUNDS = 3;

  /** The pauses up to this one outlast the 15 minutes for which a call may be late. */
  private static final int LAST_PAUSE_SECONDS = 512;

  private final ObjectStore store;
  private final String name;
  private final Map<String, Object> turns = new ConcurrentHashMap<>();
  private final Set<String> untidy = ConcurrentHashMap.newKeySet();

  /** A process has one endpoint, so one trial speaks for all its buckets. */
  private volatile boolean passed;

  /** Takes a name for the object that it writes and deletes, which no other process may use. */
  public StoreTrial(ObjectStore store, String name) {
    this.store = store;
    this.name = name;
  }

  /**
   * Runs the trial in this folder, unless one has been passed or the folder is local.
   *
   * @throws JobException if the store fails it
   * @throws StoreException if it could not be run
   */
  public void requireIn(String folderUrl) {
    if (!passed && !ObjectStores.isLocal(folderUrl)) {
      run(folderUrl + "/" + name);
    }
  }

  /** The same, for an output: away from its readers if the nodes may write there. */
  public void requireFor(String url) {
    if (ObjectStores.isLocal(url)) {
      return;
    }
    try {
      requireIn(S3Location.parse(url).root());
    } catch (StoreException e) {
      if (e.kind() != Kind.REFUSED) {
        throw e;
      }
      requireIn(url.substring(0, url.lastIndexOf('/')));
    }
  }

  /** Trials in one bucket take turns, since they use one key. A silent bucket holds up no other. */
  private void run(String url) {
    synchronized (turnOf(url)) {
      runRounds(url);
    }
  }

  private Object turnOf(String url) {
    return turns.computeIfAbsent(S3Location.parse(url).bucket(), _ -> new Object());
  }

  private void runRounds(String url) {
    for (int round = 1; !passed; round++) {
      List<String> faults = faultsAt(url);
      if (faults.isEmpty()) {
        passed = true;
      } else if (round == ROUNDS) {
        throw new JobException(
            ErrorCode.NOT_SUPPORTED,
            """
            The store ignores %s, as a trial at %s showed. A job could then replace another \
            writer's object. Use a store, or a version of it, that honours conditional writes."""
                .formatted(String.join(", and ", faults), url));
      }
    }
  }

  private List<String> faultsAt(String url) {
    // Side by side, so that a slow store does not hold up a start for long.
    List<CompletableFuture<String>> ignored;
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      var taken = runAsync(() -> take(url), threads);
      ignored =
          List.of(
              supplyAsync(() -> ifIgnored("If-None-Match", taken, () -> claim(url)), threads),
              supplyAsync(
                  () -> tryUpload("If-None-Match", url, taken, Condition.IF_ABSENT), threads),
              supplyAsync(() -> tryUpload("If-Match", url, taken, ANOTHER_VERSION), threads));
    }
    boolean failed = ignored.stream().anyMatch(CompletableFuture::isCompletedExceptionally);
    if ((!tidy(url) || failed) && untidy.add(url)) {
      Thread.startVirtualThread(() -> tidyLater(url));
    }
    try {
      return ignored.stream().map(CompletableFuture::join).filter(not(String::isEmpty)).toList();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  private void take(String url) {
    var _ = isWritten(() -> claim(url));
  }

  private void claim(String url) {
    store.claim(url, name);
  }

  private String tryUpload(
      String header, String url, CompletableFuture<?> taken, Condition condition) {
    String id = Outputs.open(store, url, name);
    List<String> parts = List.of(store.uploadPart(url, id, 1, List.of(ByteBuffer.allocate(2))));
    return ifIgnored(
        header + " on multipart uploads",
        taken,
        () -> store.completeUpload(url, id, parts, condition));
  }

  private static String ifIgnored(String what, CompletableFuture<?> taken, Runnable write) {
    taken.join();
    return isWritten(write) ? what : "";
  }

  private static boolean isWritten(Runnable write) {
    try {
      write.run();
      return true;
    } catch (StoreException e) {
      // A write that was throttled and then refused shows as well that the condition is honoured.
      StoreException last = e.getCause() instanceof StoreException cause ? cause : e;
      if (last.kind() != Kind.CONDITION_FAILED) {
        throw e;
      }
      return false;
    }
  }

  /** Whether every call was answered. */
  private boolean tidy(String url) {
    List<CompletableFuture<?>> calls = new ArrayList<>();
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      calls.add(runAsync(() -> store.delete(url), threads));
      for (String id : store.listUploads(url)) {
        calls.add(runAsync(() -> store.abortUpload(url, id), threads));
      }
    } catch (StoreException _) {
      return false;
    }
    return calls.stream().noneMatch(CompletableFuture::isCompletedExceptionally);
  }

  /** A call that failed may still take effect, and no further trial may come to this key. */
  private void tidyLater(String url) {
    try {
      for (long pause = 1; pause <= LAST_PAUSE_SECONDS; pause *= 2) {
        Thread.sleep(Duration.ofSeconds(pause));
        synchronized (turnOf(url)) {
          var _ = tidy(url);
        }
      }
    } catch (InterruptedException | IllegalStateException _) {
      // The store has been closed. The next process's trial has the same name.
    } finally {
      untidy.remove(url);
    }
  }
}
