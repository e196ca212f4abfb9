package dev.daybreak.storage.parquet;

import dev.daybreak.plan.table.PinnedFile;
import dev.daybreak.storage.source.FileMemo;
import dev.daybreak.storage.store.ObjectStore;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/** Reads footers in the background, and remembers them by URL and ETag. */
public final class Footers {
  private final BiFunction<PinnedFile, byte[], Footer> read;
  private final FileMemo<PinnedFile, Footer> memo;

  public Footers(ObjectStore store, long cacheBytes) {
    this(cacheBytes, (file, tail) -> FooterReader.read(store, file, tail));
  }

  /** Gives each large footer one row group, which stands for the whole file. */
  public static Footers summing(ObjectStore store, long cacheBytes) {
    return new Footers(
        cacheBytes,
        (file, tail) -> {
          Footer footer = FooterReader.read(store, file, tail);
          return footer.isLarge() ? footer.summed() : footer;
        });
  }

  private Footers(long cacheBytes, BiFunction<PinnedFile, byte[], Footer> read) {
    this.read = read;
    this.memo = new FileMemo<>(cacheBytes, Footer::retainedBytes);
  }

  public CompletableFuture<Footer> of(PinnedFile file) {
    return of(file, new byte[0]);
  }

  /** The same, given any number of the file's last bytes. */
  public CompletableFuture<Footer> of(PinnedFile file, byte[] tail) {
    return memo.get(versionOf(file), () -> read.apply(file, tail));
  }

  public boolean knows(PinnedFile file) {
    return memo.has(versionOf(file));
  }

  /** What a table says of a file changes with each of its deletes, and the footer does not. */
  private static PinnedFile versionOf(PinnedFile file) {
    return new PinnedFile(file.url(), file.size(), file.etag());
  }

  /**
   * Each file from the start of its footer on, for another process to parse. There are no bytes for
   * a footer that is long or cannot be read. The reads wait behind no scan's.
   */
  public static List<byte[]> fetch(ObjectStore store, List<PinnedFile> files) {
    List<CompletableFuture<byte[]>> tails =
        files.stream()
            .map(
                file ->
                    CompletableFuture.supplyAsync(
                        () -> FooterReader.fetch(store, file), Thread::startVirtualThread))
            .toList();
    // Whoever asked reads it again, and meets the cause.
    return tails.stream().map(tail -> tail.exceptionally(_ -> new byte[0]).join()).toList();
  }
}
