package dev.daybreak.coordinator.leader;

import com.google.common.cache.CacheBuilder;
import dev.daybreak.storage.store.StoreException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * The upload that this process last opened for each job that it has not yet swept. Thread-safe.
 *
 * <p>Invariant: a sweep sends no abort for an upload that another job may use. It could land after
 * a lost reply to that job's completion, and nothing would then tell whether it had published.
 */
final class OpenedUploads {
  /** By then the log names an upload, or never will. Another leader may have swept its job. */
  private static final Duration KEPT = Duration.ofDays(1);

  private record Opening(String url, CompletableFuture<String> id) {}

  private final Map<String, Opening> byJob =
      CacheBuilder.newBuilder().expireAfterWrite(KEPT).<String, Opening>build().asMap();

  String open(BlockingCall.Open open, Supplier<String> create) {
    var id = new CompletableFuture<String>();
    byJob.put(open.job(), new Opening(open.url(), id));
    try {
      id.complete(create.get());
      return id.join();
    } finally {
      // If the call failed, its job will use nothing that it made.
      id.complete("");
    }
  }

  void forget(String job) {
    byJob.remove(job);
  }

  /**
   * Those of a key's listed uploads that were not opened for a job that may use them. It fails for
   * now if one may be such an upload whose id has yet to arrive.
   */
  List<String> unusedAmong(String url, List<String> listed) {
    List<String> unused = new ArrayList<>(listed);
    for (Opening other : listed.isEmpty() ? List.<Opening>of() : byJob.values()) {
      if (other.url.equals(url)) {
        if (!other.id.isDone()) {
          throw new StoreException(
              StoreException.Kind.TRY_AGAIN,
              "Another job is opening an upload to %s.".formatted(url));
        }
        unused.remove(other.id.join());
      }
    }
    return unused;
  }
}
