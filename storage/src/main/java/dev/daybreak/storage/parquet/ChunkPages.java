package dev.daybreak.storage.parquet;

import dev.daybreak.engine.memory.Reservation;
import dev.daybreak.engine.memory.TaskContext;
import dev.daybreak.plan.Type;
import dev.daybreak.storage.parquet.ChunkShelf.Held;
import dev.daybreak.storage.parquet.page.Buffer;
import dev.daybreak.storage.parquet.page.Bytes;
import dev.daybreak.storage.parquet.page.ChunkInput;
import dev.daybreak.storage.parquet.page.FileColumn;
import dev.daybreak.storage.parquet.page.Levels;
import dev.daybreak.storage.parquet.page.LoadedChunk;
import dev.daybreak.storage.parquet.page.PageReader;
import dev.daybreak.storage.parquet.page.Pages;
import dev.daybreak.storage.parquet.page.Windows;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Opens the chunks of one column or leaf, through buffers that each takes over from the last. */
final class ChunkPages {
  private final ChunkShelf shelf;
  private final TaskContext task;
  private final Windows windows;
  private final Buffer window;
  private final Buffer decompressed;
  private final Buffer transcoded;
  private final Buffer dictionaryText;
  private @Nullable FetchedArray fetched;

  ChunkPages(ScanContext scan) {
    shelf = scan.shelf();
    task = scan.task();
    windows = scan.windows();
    window = new Buffer(scan.buffers());
    decompressed = new Buffer(scan.buffers(), task.pool().arrays());
    transcoded = new Buffer(scan.buffers(), task.pool().arrays());
    dictionaryText = Buffer.neverOverwritten(scan.buffers());
  }

  Pages open(FileColumn column, Levels levels, Footer.Chunk chunk, Footer footer, GroupPlan plan) {
    finishChunk();
    Bytes file = footer.wholeFile();
    // Another job may read it as text, and would trust its dictionary's checks.
    boolean unchecked = column.type().equals(Type.BINARY);
    Function<Bytes, LoadedChunk> loader =
        unchecked ? null : bytes -> load(column, levels, chunk, bytes);
    if (file != null) {
      int start = (int) chunk.offset();
      Bytes stored = new Bytes(file.array(), start, start + (int) chunk.length());
      return pagesOf(column, levels, chunk, ChunkInput.of(stored));
    }
    return switch (shelf.take(plan.file(), chunk, loader, task)) {
      case Held.Loaded(var loaded) -> loaded.pages();
      case Held.Stored(var bytes, var array) -> {
        fetched = array;
        yield pagesOf(column, levels, chunk, ChunkInput.of(bytes));
      }
      case Held.Missing() ->
          pagesOf(
              column,
              levels,
              chunk,
              ChunkInput.streaming(
                  shelf.store(), plan.file(), chunk.offset(), chunk.length(), window, windows));
    };
  }

  /** Gives its arrays to other scans. No page is read any more. */
  void close() {
    finishChunk();
    decompressed.release();
    transcoded.release();
  }

  private void finishChunk() {
    if (fetched != null) {
      fetched.giveBack();
      fetched = null;
    }
  }

  private Pages pagesOf(FileColumn column, Levels levels, Footer.Chunk chunk, ChunkInput input) {
    return new PageReader(
        column, levels, chunk.codec(), input, () -> decompressed, () -> transcoded, dictionaryText);
  }

  private LoadedChunk load(FileColumn column, Levels levels, Footer.Chunk chunk, Bytes bytes) {
    try (Reservation loading = task.newReservation()) {
      PageReader pages =
          new PageReader(
              column,
              levels,
              chunk.codec(),
              ChunkInput.of(bytes),
              () -> new Buffer(loading),
              () -> new Buffer(loading),
              Buffer.neverOverwritten(loading));
      return new LoadedChunk(pages, chunk.entries());
    }
  }
}
