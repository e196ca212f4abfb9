package dev.daybreak.storage.table;

import dev.daybreak.storage.parquet.Footer;
import dev.daybreak.storage.source.BackgroundReads;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.ObjIntConsumer;
import java.util.function.ToIntFunction;

/**
 * Reads the footers and samples of one table's files, several ahead, within bounded memory.
 *
 * <p>Invariant: what it holds changes only how often a file is read, and never what is found. It
 * holds so little that it needs no turn, which it would keep from others while the store is slow.
 */
final class Examiner {
  /** One pin keeps only so many reads going, so that a huge table does not hold up the rest. */
  static final int READS_IN_FLIGHT = 48;

  private final IntFunction<CompletableFuture<Footer>> footers;
  private final Map<Integer, Footer> kept = new HashMap<>();

  /** For the footers that are kept, and as much again for what is read ahead. */
  private final long roomBytes;

  private long offeredBytes;

  /** The largest of late. It fades, or one large file would have all others read one at a time. */
  private long expectedBytes = 1;

  /** {@code footers} starts to read that of the file at a position. */
  Examiner(IntFunction<CompletableFuture<Footer>> footers, long roomBytes) {
    this.footers = footers;
    this.roomBytes = roomBytes;
  }

  /** Gives what is read of the file at each position, in order. */
  <T> void each(
      int[] positions,
      IntFunction<CompletableFuture<T>> read,
      ToIntFunction<T> bytesOf,
      ObjIntConsumer<T> use) {
    ArrayDeque<CompletableFuture<T>> ahead = new ArrayDeque<>();
    for (int done = 0; done < positions.length; done++) {
      int window =
          Math.clamp(
              roomBytes / expectedBytes, 1, Math.min(READS_IN_FLIGHT, positions.length - done));
      while (ahead.size() > window) {
        ahead.removeLast();
      }
      while (ahead.size() < window) {
        ahead.addLast(read.apply(positions[done + ahead.size()]));
      }
      trimUntilFirstEnds(ahead, bytesOf);
      T found = BackgroundReads.await(ahead.removeFirst(), null);
      expectedBytes = Math.max(expectedBytes - expectedBytes / 8, bytesOf.applyAsInt(found));
      use.accept(found, positions[done]);
    }
  }

  /** Reads that overtake a late one must not pile up behind it. */
  private <T> void trimUntilFirstEnds(
      ArrayDeque<CompletableFuture<T>> ahead, ToIntFunction<T> bytesOf) {
    while (!ahead.getFirst().isDone()) {
      List<CompletableFuture<T>> running = new ArrayList<>(List.of(ahead.getFirst()));
      for (CompletableFuture<T> read : ahead) {
        if (!read.isDone()) {
          running.add(read);
        } else if (!read.isCompletedExceptionally()) {
          expectedBytes = Math.max(expectedBytes, bytesOf.applyAsInt(read.resultNow()));
        }
      }
      while (ahead.size() > Math.max(1, roomBytes / expectedBytes)) {
        ahead.removeLast();
      }
      // A failure is thrown in its turn.
      var any = CompletableFuture.anyOf(running.toArray(CompletableFuture<?>[]::new));
      BackgroundReads.await(any.handle((_, _) -> true), null);
    }
  }

  /** Keeps a footer for {@link #eachFooter}, as long as there is room for all. */
  void offer(int position, Footer footer) {
    offeredBytes += footer.retainedBytes();
    if (offeredBytes <= roomBytes) {
      kept.put(position, footer);
    } else {
      kept.clear();
    }
  }

  /** Gives footers that have been seen, and reads those again that were not kept. */
  void eachFooter(int[] positions, ObjIntConsumer<Footer> use) {
    each(
        positions,
        position ->
            kept.remove(position) instanceof Footer footer
                ? CompletableFuture.completedFuture(footer)
                : footers.apply(position),
        Footer::retainedBytes,
        use);
  }
}
