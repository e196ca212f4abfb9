package dev.daybreak.coordinator.leader;

import com.google.common.cache.CacheBuilder;
import dev.daybreak.storage.store.StoreException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The upload that this process last opened for each job that it has not yet swept. Thread-safe.
 *
 * <p>Invariant: a sweep sends no abort for an upload that another job may use. It could land after
 * a lost reply to that job's completion, and nothing would then tell whether it had published.
 */
final class OpenedUploads {
  /** By then the log names an upload, or never will. Another leader may have swept its job. */
  private static final Duration KEPT = Duration.ofDays(1);

  private static final class Opening {
    final String url;

    /** Null while its call is out. */
    volatile @Nullable String id;

    Opening(String url) {
      this.url = url;
    }
  }

  private final Map<String, Opening> byJob =
      CacheBuilder.newBuilder().expireAfterWrite(KEPT).<String, Opening>build().asMap();

  String open(BlockingCall.Open open, Supplier<String> create) {
    var opening = new Opening(open.url());
    byJob.put(open.job(), opening);
    // If the call fails, its job will use nothing that it made.
    String id = "";
    try {
      id = create.get();
      return id;
    } finally {
      opening.id = id;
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
        String id = other.id;
        if (id == null) {
          throw new StoreException(
              StoreException.Kind.TRY_AGAIN,
              "Another job is opening an upload to %s.".formatted(url));
        }
        unused.remove(id);
      }
    }
    return unused;
  }
}
