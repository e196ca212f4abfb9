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
import dev.daybreak.storage.parquet.page.Storage;
import dev.daybreak.storage.parquet.page.Windows;
import java.util.function.Function;

/** Opens the chunks of one column or leaf, through buffers that each takes over from the last. */
final class ChunkPages {
  private final ChunkShelf shelf;
  private final TaskContext task;
  private final Windows windows;
  private final Buffer window;
  final Buffer decompressed;
  private final Buffer transcoded;
  private final Buffer dictionaryText;

  ChunkPages(ScanContext scan) {
    shelf = scan.shelf();
    task = scan.task();
    windows = scan.windows();
    window = new Buffer(scan.buffers());
    decompressed = new Buffer(scan.buffers());
    transcoded = new Buffer(scan.buffers());
    dictionaryText = Buffer.neverOverwritten(scan.buffers());
  }

  Pages open(FileColumn column, Levels levels, Footer.Chunk chunk, Footer footer, GroupPlan plan) {
    Bytes file = footer.wholeFile();
    // Another job may read it as text or as exact times, and would trust its dictionary's checks.
    boolean unchecked =
        column.type().equals(Type.BINARY) || column.storage() == Storage.ROUNDED_NANOS64;
    Function<Bytes, LoadedChunk> loader =
        unchecked ? null : bytes -> load(column, levels, chunk, bytes);
    Held held =
        file != null
            ? new Held.Stored(
                new Bytes(
                    file.array(), (int) chunk.offset(), (int) (chunk.offset() + chunk.length())))
            : shelf.take(plan.file(), chunk, loader, task);
    if (held instanceof Held.Loaded(var loaded)) {
      return loaded.pages();
    }
    ChunkInput input =
        held instanceof Held.Stored(var bytes)
            ? ChunkInput.of(bytes)
            : ChunkInput.streaming(
                shelf.store(), plan.file(), chunk.offset(), chunk.length(), window, windows);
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
