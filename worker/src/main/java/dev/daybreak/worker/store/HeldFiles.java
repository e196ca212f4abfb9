package dev.daybreak.worker.store;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The files that one task or one reply reads. Their bytes stay until this is closed. */
public final class HeldFiles implements AutoCloseable {
  private final FileStore store;
  private final Map<Long, StoredFile> held = new HashMap<>();

  public HeldFiles(FileStore store) {
    this.store = store;
  }

  /** Null if the file was deleted before it was first asked for. */
  public @Nullable StoredFile get(long file) {
    if (!held.containsKey(file) && store.acquire(file) instanceof StoredFile stored) {
      held.put(file, stored);
    }
    return held.get(file);
  }

  @Override
  public void close() {
    held.values().forEach(StoredFile::release);
    held.clear();
  }
}
