package dev.daybreak.storage.parquet;

import dev.daybreak.plan.table.PinnedFile;
import dev.daybreak.storage.source.FileMemo;
import dev.daybreak.storage.store.ObjectStore;
import java.util.concurrent.CompletableFuture;

/** Reads footers in the background, and remembers them by URL and ETag. */
public final class Footers {
  private final ObjectStore store;
  private final FileMemo<PinnedFile, Footer> memo;

  public Footers(ObjectStore store, long cacheBytes) {
    this.store = store;
    this.memo = new FileMemo<>(cacheBytes, Footer::retainedBytes);
  }

  public CompletableFuture<Footer> of(PinnedFile file) {
    return memo.get(file, () -> FooterReader.read(store, file));
  }
}
