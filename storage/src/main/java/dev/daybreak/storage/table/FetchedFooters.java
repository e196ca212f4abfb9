package dev.daybreak.storage.table;

import dev.daybreak.plan.table.PinnedFile;
import dev.daybreak.storage.parquet.Footer;
import dev.daybreak.storage.parquet.Footers;
import dev.daybreak.storage.store.ObjectStores;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The footers that one pin examines. Other machines fetch them from the last file backwards, while
 * the pin reads those at the front that nobody has been asked for. Thread-safe.
 *
 * <p>Pins ask in the order of their coming. If a burst of them shared the fetcher evenly, no job
 * could start until about the last did.
 *
 * <p>One slow server makes many answers late, as each has several files. Its reads are all under
 * way at once, so a late answer is still used for the files that the pin has not reached by then.
 * Were it dropped, the pin would wait for that server's files one after another.
 *
 * <p>Invariant: it changes only who reads a footer. One that does not come is read here, so every
 * failure is the pin's own.
 */
final class FetchedFooters implements AutoCloseable {
  private static final int FILES_AT_ONCE = 16;
  private static final byte[] UNREAD = {};

  /** The pins that have more to ask for, the earliest first. */
  private static final Queue<FetchedFooters> LINE = new ConcurrentLinkedQueue<>();

  /** The last bytes of a file, which are waited for until that time. */
  private record Asked(CompletableFuture<byte[]> tail, long dueNanos) {
    CompletableFuture<byte[]> ifInTime() {
      return tail.copy()
          .completeOnTimeout(UNREAD, dueNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
    }
  }

  private final Footers footers;
  private final FooterFetcher fetcher;
  private final SequencedSet<PinnedFile> unasked = new LinkedHashSet<>();
  private final Map<PinnedFile, Asked> asked = new HashMap<>();
  private long roomBytes;

  /** It asks for no more once it holds so many bytes. */
  FetchedFooters(Footers footers, FooterFetcher fetcher, long roomBytes) {
    this.footers = footers;
    this.fetcher = fetcher;
    this.roomBytes = roomBytes;
  }

  /** Takes the files that will be examined, in that order. A few are as soon read here. */
  void expect(List<PinnedFile> files) {
    List<PinnedFile> unknown =
        files.stream()
            .filter(file -> !ObjectStores.isLocal(file.url()) && !footers.knows(file))
            .toList();
    if (unknown.size() > FILES_AT_ONCE) {
      synchronized (this) {
        unasked.addAll(unknown);
      }
      LINE.add(this);
      askInTurn();
    }
  }

  CompletableFuture<Footer> of(PinnedFile file) {
    Asked fetch = claim(file);
    if (fetch == null) {
      askInTurn();
      return footers.of(file);
    }
    return fetch.ifInTime().thenCompose(bytes -> footers.of(file, bytes));
  }

  /** Null if nobody has been asked for it, and then nobody will be. */
  private synchronized @Nullable Asked claim(PinnedFile file) {
    unasked.remove(file);
    return asked.get(file);
  }

  /** Call it with no pin's lock. */
  private void askInTurn() {
    for (FetchedFooters pin : LINE) {
      if (pin.fetcher.equals(fetcher) && !pin.tryAskForAll()) {
        return;
      }
    }
  }

  private synchronized boolean tryAskForAll() {
    while (!unasked.isEmpty() && roomBytes > 0) {
      List<PinnedFile> some = unasked.reversed().stream().limit(FILES_AT_ONCE).toList().reversed();
      if (!(fetcher.tryFetch(some).orElse(null) instanceof CompletableFuture<List<byte[]>> tails)) {
        return false;
      }
      long dueNanos = System.nanoTime() + fetcher.patience().toNanos();
      for (int i = 0; i < some.size(); i++) {
        int position = i;
        unasked.remove(some.get(i));
        asked.put(
            some.get(i),
            new Asked(
                tails.thenApply(all -> position < all.size() ? all.get(position) : UNREAD),
                dueNanos));
      }
      var _ =
          tails.thenAccept(this::arrived).thenRunAsync(this::askInTurn, Thread::startVirtualThread);
    }
    LINE.remove(this);
    return true;
  }

  private synchronized void arrived(List<byte[]> tails) {
    roomBytes -= tails.stream().mapToLong(tail -> tail.length).sum();
  }

  @Override
  public synchronized void close() {
    unasked.clear();
    LINE.remove(this);
  }
}
