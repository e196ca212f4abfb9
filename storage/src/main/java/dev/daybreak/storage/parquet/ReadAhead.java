package dev.daybreak.storage.parquet;

import dev.daybreak.plan.table.FilePiece;
import dev.daybreak.storage.source.ScanRequest;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps the store busy with a scan's next pieces, so that its latency is spent while the slot
 * computes. Many tiny files, or a few row groups, are on their way at any time.
 */
public final class ReadAhead {
  private static final int MAX_PIECES = 32;
  private static final long MAX_BYTES = 48 << 20;

  private final Footers footers;
  private final ChunkShelf shelf;
  private final ScanRequest request;
  private final List<FilePiece> pieces;
  private final long budgetBytes;
  private final ArrayDeque<CompletableFuture<Footer>> started = new ArrayDeque<>();
  private int taken;
  private long bytesAhead;

  /** Starts on the first of these pieces, which are all Parquet. */
  public ReadAhead(
      Footers footers,
      ChunkShelf shelf,
      ScanRequest request,
      List<FilePiece> pieces,
      long slotBytes) {
    this.footers = footers;
    this.shelf = shelf;
    this.request = request;
    this.pieces = pieces;
    this.budgetBytes = Math.min(MAX_BYTES, slotBytes);
    fill();
  }

  ChunkShelf shelf() {
    return shelf;
  }

  /** The footer of the next piece, whose first chunks have by then been requested. */
  CompletableFuture<Footer> next() {
    bytesAhead -= wantedBytes(pieces.get(taken++));
    CompletableFuture<Footer> footer = started.removeFirst();
    fill();
    return footer;
  }

  /** Requests a row group's chunks, unless they came with the footer or are too large to hold. */
  void request(Footer footer, GroupPlan plan, boolean reserved) {
    if (fetchesWhole(footer, plan)) {
      shelf.request(List.of(plan), reserved);
    }
  }

  boolean fetchesWhole(Footer footer, GroupPlan plan) {
    return footer.wholeFile() == null && plan.storedBytes() <= budgetBytes;
  }

  private void fill() {
    while (taken + started.size() < pieces.size()
        && started.size() < MAX_PIECES
        && (started.isEmpty() || bytesAhead < budgetBytes)) {
      FilePiece piece = pieces.get(taken + started.size());
      bytesAhead += wantedBytes(piece);
      started.addLast(
          footers
              .of(piece.file())
              .thenApply(footer -> ColumnsById.rename(footer, request, piece.file()))
              .thenApply(footer -> requestFirst(piece, footer)));
    }
  }

  /** A guess, made before the footer is in, that takes all columns to be of one size. */
  private long wantedBytes(FilePiece piece) {
    return piece.length() * request.columns().size() / request.schema().columns().size();
  }

  private Footer requestFirst(FilePiece piece, Footer footer) {
    List<GroupPlan> first = new ArrayList<>();
    long bytes = 0;
    for (GroupPlan plan : GroupPlan.of(piece, footer, footer.groups(), request)) {
      bytes += plan.firstPass().storedBytes();
      if (bytes <= budgetBytes && fetchesWhole(footer, plan.firstPass())) {
        first.add(plan.firstPass());
      }
    }
    shelf.request(first, false);
    return footer;
  }
}
