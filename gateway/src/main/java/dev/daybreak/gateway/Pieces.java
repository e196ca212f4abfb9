package dev.daybreak.gateway;

import static java.util.Objects.requireNonNull;

import dev.daybreak.api.Rows;
import java.util.Base64;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.LongFunction;

/** Fetches the pieces of a result's file, a few ahead of their reader. Not thread-safe. */
final class Pieces {
  /** A piece takes longer to come than to be read. See journal/sql-gateway.md. */
  static final int AHEAD = 3;

  /** The bytes at some place in a file of this size. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared or shared.
  record Piece(byte[] bytes, long fileSize) {}

  private final LongFunction<Rows.Piece> source;
  private final NavigableMap<Long, CompletableFuture<Piece>> coming = new TreeMap<>();

  Pieces(LongFunction<Rows.Piece> source) {
    this.source = source;
  }

  /** Waits for the piece that begins there. After a failure it can be asked for again. */
  Piece take(long from) {
    Piece piece;
    try {
      piece = fetch(from).join();
    } catch (CompletionException e) {
      forget();
      throw new Failure.Raised(Failure.of(requireNonNull(e.getCause())));
    }
    coming.headMap(from, true).clear();
    // The next ones are taken to be as long. If they are not, a fetch is only wasted.
    for (long i = 1; i <= AHEAD && from + i * piece.bytes().length < piece.fileSize(); i++) {
      var _ = fetch(from + i * piece.bytes().length);
    }
    return piece;
  }

  private CompletableFuture<Piece> fetch(long from) {
    return coming.computeIfAbsent(
        from, _ -> CompletableFuture.supplyAsync(() -> read(from), Thread::startVirtualThread));
  }

  private Piece read(long from) {
    Rows.Piece piece = source.apply(from);
    return new Piece(Base64.getDecoder().decode(piece.data()), piece.size());
  }

  void forget() {
    coming.clear();
  }
}
