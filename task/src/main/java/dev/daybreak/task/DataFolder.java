package dev.daybreak.task;

import dev.daybreak.engine.memory.Billing;
import dev.daybreak.plan.Use;
import dev.daybreak.plan.stage.Sink;
import dev.daybreak.plan.table.TableOutput;
import dev.daybreak.storage.store.Condition;
import dev.daybreak.storage.store.ObjectInfo;
import dev.daybreak.storage.store.ObjectStore;
import dev.daybreak.storage.store.ObjectStores;
import dev.daybreak.storage.store.StoreException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/**
 * The folder of one job's data files.
 *
 * <p>Invariant: a file that is there stays as it is, since it may have been committed. Another
 * attempt's has the same bytes.
 */
record DataFolder(ObjectStore store, String url) {
  private static final int COMPARED_BYTES = 1 << 20;

  /**
   * Such a file is sent with no look first. Its sender can hardly freeze within it: see {@link
   * RewriteGuard}.
   */
  private static final int SENT_AT_ONCE_BYTES = 64 << 10;

  static DataFolder of(Sink.Target target, ObjectStore store) {
    return new DataFolder(store, TableOutput.dataFolder(target.url(), target.uploadId()));
  }

  /** Whether the name has this content now. It is written if the name is free. */
  boolean keep(String name, Iterable<ByteBuffer> content, long bytes) {
    String file = url + "/" + name;
    long startNanos = System.nanoTime();
    try {
      // The leader has made it. Below a bare mount point a write would make another.
      if (ObjectStores.isLocal(url) && !Files.isDirectory(Path.of(url))) {
        throw StoreException.unmounted(url);
      }
      Optional<ObjectInfo> old =
          bytes <= SENT_AT_ONCE_BYTES
              ? rivalOf(file, () -> store.put(file, content, Condition.IF_ABSENT))
              : putUnlessTaken(file, content);
      boolean kept = old.isEmpty() || (old.get().size() == bytes && has(old.get(), content));
      Billing.charge(Use.storeWrite(bytes).plus(Use.storeWait(Billing.microsSince(startNanos))));
      return kept;
    } catch (StoreException e) {
      throw (e.kind() == StoreException.Kind.CHANGED ? vanished(file) : e).asJobException();
    }
  }

  private boolean has(ObjectInfo file, Iterable<ByteBuffer> content) {
    byte[] stored = new byte[(int) Math.min(COMPARED_BYTES, file.size())];
    long offset = 0;
    for (ByteBuffer piece : content) {
      for (int at = piece.position(), length; at < piece.limit(); at += length, offset += length) {
        length = Math.min(stored.length, piece.limit() - at);
        store.read(file.url(), file.etag(), offset, stored, 0, length);
        if (!piece.slice(at, length).equals(ByteBuffer.wrap(stored, 0, length))) {
          return false;
        }
      }
    }
    return true;
  }

  /** What has the name already. If nothing has, the content is written. */
  private Optional<ObjectInfo> putUnlessTaken(String file, Iterable<ByteBuffer> content) {
    Optional<ObjectInfo> old;
    try {
      old = store.head(file);
    } catch (StoreException e) {
      if (e.kind() != StoreException.Kind.REFUSED) {
        throw e;
      }
      // S3 answers so for a free key that may not be listed, and also for one that is taken.
      return rivalOf(file, () -> store.put(file, content, Condition.IF_ABSENT));
    }
    return old.isPresent() ? old : rivalOf(file, () -> RewriteGuard.put(store, file, content));
  }

  private Optional<ObjectInfo> rivalOf(String file, Runnable put) {
    try {
      put.run();
      return Optional.empty();
    } catch (StoreException e) {
      if (e.kind() != StoreException.Kind.CONDITION_FAILED) {
        throw e;
      }
      return Optional.of(store.head(file).orElseThrow(() -> vanished(file)));
    }
  }

  private static StoreException vanished(String file) {
    return new StoreException(
        StoreException.Kind.TRY_AGAIN, "%s was there, and then was not.".formatted(file));
  }
}
