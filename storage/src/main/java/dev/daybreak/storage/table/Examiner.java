package dev.daybreak.storage.table;

import dev.daybreak.storage.parquet.Footer;
import dev.daybreak.storage.source.BackgroundReads;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.ObjIntConsumer;
import java.util.function.ToIntFunction;

/**
 * Reads the footers and samples of one table's files, several ahead, within bounded memory.
 *
 * <p>Invariant: what it holds changes only how often a file is read, and never what is found. To
 * hold more than a little it needs a turn, for which it waits with nothing in hand.
 */
final class Examiner {
  /** One pin keeps only so many reads going, so that a huge table does not hold up the rest. */
  static final int READS_IN_FLIGHT = 48;

  /** A turn lets it hold so many times more. */
  private static final int TIMES_WITH_TURN = 4;

  private final IntFunction<CompletableFuture<Footer>> footers;
  private final Runnable awaitTurn;
  private final Map<Integer, Footer> kept = new HashMap<>();

  /** For the footers that are kept, and as much again for what is read ahead. */
  private long roomBytes;

  private boolean hasTurn;
  private long offeredBytes;
  private long largestBytes = 1;

  /** {@code footers} starts to read that of the file at a position. */
  Examiner(IntFunction<CompletableFuture<Footer>> footers, long littleBytes, Runnable awaitTurn) {
    this.footers = footers;
    this.roomBytes = littleBytes;
    this.awaitTurn = awaitTurn;
  }

  /** Gives what is read of the file at each position, in order. */
  <T> void each(
      int[] positions,
      IntFunction<CompletableFuture<T>> read,
      ToIntFunction<T> bytesOf,
      ObjIntConsumer<T> use) {
    ArrayDeque<CompletableFuture<T>> ahead = new ArrayDeque<>();
    for (int done = 0; done < positions.length; done++) {
      int window = Math.min(READS_IN_FLIGHT, positions.length - done);
      if (!hasTurn && Math.max(offeredBytes, window * largestBytes) > roomBytes) {
        ahead.clear();
        takeTurn();
      }
      while (ahead.size() < Math.clamp(roomBytes / largestBytes, 1, window)) {
        ahead.addLast(read.apply(positions[done + ahead.size()]));
      }
      T found = BackgroundReads.await(ahead.removeFirst(), null);
      largestBytes = Math.max(largestBytes, bytesOf.applyAsInt(found));
      use.accept(found, positions[done]);
    }
  }

  private void takeTurn() {
    kept.clear();
    offeredBytes = 0;
    awaitTurn.run();
    hasTurn = true;
    roomBytes *= TIMES_WITH_TURN;
  }

  /** Keeps a footer for {@link #eachFooter}, if there is room. */
  void offer(int position, Footer footer) {
    offeredBytes += footer.retainedBytes();
    if (offeredBytes <= roomBytes) {
      kept.put(position, footer);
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
