package dev.daybreak.storage.parquet.page;

/** The data pages of one column chunk, in order. A page that is never loaded costs nothing. */
public abstract sealed class Pages permits PageReader, LoadedChunk.Cursor {
  /** Moves to the next data page, and returns how many rows it has. */
  abstract int advance();

  /** The current page, valid until the next advance. */
  abstract Page load();

  abstract PageDictionary dictionary();
}
