package dev.daybreak.storage.iceberg.metadata;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import dev.daybreak.storage.store.ObjectContent;
import dev.daybreak.storage.store.ObjectInfo;
import dev.daybreak.storage.store.ObjectStore;
import dev.daybreak.storage.store.ObjectStores;
import dev.daybreak.storage.store.Versions;
import java.time.Duration;
import java.util.Optional;

/**
 * The small files of metadata that this process has lately read or written in a bucket. A statement
 * looks at its table several times, and each look is then one listing. Thread-safe.
 *
 * <p>Invariant: a file is given only for the ETag and size that a listing has just shown.
 */
final class KnownFiles {
  private static final long MAX_BYTES = Runtime.getRuntime().maxMemory() / 256;
  private static final int BYTES_PER_ENTRY = 512;
  private static final int MAX_OWN_WRITES = 4096;

  private static final LoadingCache<ObjectStore, KnownFiles> BY_STORE =
      Caffeine.newBuilder().executor(Runnable::run).weakKeys().build(_ -> new KnownFiles());

  private final Cache<String, ObjectContent> byUrl =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumWeight(MAX_BYTES)
          .weigher((String _, ObjectContent file) -> BYTES_PER_ENTRY + file.bytes().length)
          .build();

  /** The ETags of the last minute's writes. */
  private final Cache<String, String> ownByUrl =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumSize(MAX_OWN_WRITES)
          .expireAfterWrite(Duration.ofMinutes(1))
          .build();

  private KnownFiles() {}

  static KnownFiles in(ObjectStore store) {
    return BY_STORE.get(store instanceof ObjectStore.Forwarding outer ? outer.target() : store);
  }

  Optional<ObjectContent> get(ObjectInfo listed) {
    return Optional.ofNullable(byUrl.getIfPresent(listed.url()))
        .filter(file -> file.etag().equals(listed.etag()) && file.bytes().length == listed.size());
  }

  void wrote(String url, ObjectContent file) {
    put(url, file);
    ownByUrl.put(url, file.etag());
  }

  boolean hasJustWritten(String url, String etag) {
    return etag.equals(ownByUrl.getIfPresent(url));
  }

  void put(String url, ObjectContent file) {
    if (!ObjectStores.isLocal(url)
        && !Versions.isByTime(file.etag())
        && file.bytes().length < MAX_BYTES / 8) {
      byUrl.put(url, file);
    }
  }
}
