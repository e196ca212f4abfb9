package dev.daybreak.task;

import dev.daybreak.engine.memory.Billing;
import dev.daybreak.plan.Use;
import dev.daybreak.storage.store.ObjectContent;
import dev.daybreak.storage.store.ObjectStore;
import dev.daybreak.storage.store.ObjectStores;
import dev.daybreak.storage.store.StoreException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;

/**
 * The folder of one job's data files.
 *
 * <p>Invariant: a file that is there stays as it is, since it may have been committed. Another
 * attempt's has the same bytes. But after a backup is restored, the job may have another input.
 */
record DataFolder(ObjectStore store, String url) {
  /** Whether the name has this content now. It is written if the name is free. */
  boolean keep(String name, byte[] content) {
    String file = url + "/" + name;
    long startNanos = System.nanoTime();
    try {
      // The leader has made it. Below a bare mount point a write would make another.
      if (ObjectStores.isLocal(url) && !Files.isDirectory(Path.of(url))) {
        throw StoreException.unmounted(url);
      }
      Optional<ObjectContent> old = look(file);
      if (old.isEmpty() && !put(file, content)) {
        old = Optional.of(store.get(file).orElseThrow(() -> vanished(file)));
      }
      Billing.charge(
          Use.storeWrite(content.length).plus(Use.storeWait(Billing.microsSince(startNanos))));
      return old.isEmpty() || Arrays.equals(old.get().bytes(), content);
    } catch (StoreException e) {
      throw e.asJobException();
    }
  }

  private Optional<ObjectContent> look(String file) {
    try {
      return store.get(file);
    } catch (StoreException e) {
      // S3 answers so for a free key, if it may not be listed.
      if (e.kind() != StoreException.Kind.REFUSED) {
        throw e;
      }
      return Optional.empty();
    }
  }

  private boolean put(String file, byte[] content) {
    try {
      RewriteGuard.put(store, file, content);
      return true;
    } catch (StoreException e) {
      if (e.kind() != StoreException.Kind.CONDITION_FAILED) {
        throw e;
      }
      return false;
    }
  }

  private static StoreException vanished(String file) {
    return new StoreException(
        StoreException.Kind.TRY_AGAIN, "%s was there, and then was not.".formatted(file));
  }
}
