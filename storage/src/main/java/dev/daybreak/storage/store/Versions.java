package dev.daybreak.storage.store;

import dev.daybreak.plan.table.PinnedFile;

/** Tells one version of an input from another. */
public final class Versions {
  private Versions() {}

  /**
   * Fails if the file is no longer the one that was pinned. Ask before blaming a file's bytes: a
   * store that replaces an object while it answers can pair one version's ETag with another's size
   * or bytes.
   */
  public static void requireUnchanged(ObjectStore store, PinnedFile file) {
    try {
      ObjectInfo now = store.head(file.url()).orElse(null);
      if (now == null || now.size() != file.size() || !same(now.etag(), file.etag())) {
        throw StoreException.changed(file.url());
      }
    } catch (StoreException e) {
      throw e.asJobException();
    }
  }

  /** Stores differ in where they put quotes round an ETag. */
  static boolean same(String etag, String other) {
    return etag.replace("\"", "").equals(other.replace("\"", ""));
  }
}
