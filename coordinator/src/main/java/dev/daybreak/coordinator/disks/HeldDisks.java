package dev.daybreak.coordinator.disks;

import dev.daybreak.storage.store.StoreException;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/**
 * The disks that one call uses, which may go and come back between any two looks at them.
 *
 * <p>Invariant: while a folder is open, a plain unmount fails, and the mount that follows a lazy
 * one has another id. So the same id shows that the disk has been there all the time.
 */
public final class HeldDisks implements AutoCloseable {
  private final List<FolderView> folders;
  private final Path mountinfo;
  private final List<Closeable> handles = new ArrayList<>();

  HeldDisks(Collection<FolderView> folders, Path mountinfo) {
    this.folders = List.copyOf(folders);
    this.mountinfo = mountinfo;
  }

  void hold() {
    for (FolderView folder : folders) {
      try {
        handles.add(Files.newDirectoryStream(folder.real()));
      } catch (AccessDeniedException _) {
        // It can still be watched, though its mount's id may be given out again.
      } catch (IOException e) {
        throw KnownDisks.cannotLook(folder.real().toString(), e);
      }
    }
    requireUnmoved();
  }

  /** Fails unless all that has been read or written so far was on those disks. */
  public void requireUnmoved() {
    if (folders.isEmpty()) {
      return;
    }
    try {
      List<FolderView> now =
          FolderView.ofAll(folders.stream().map(FolderView::real).toList(), mountinfo);
      for (int i = 0; i < folders.size(); i++) {
        FolderView before = folders.get(i);
        if (!before.isStill(now.get(i))) {
          throw new StoreException(
              StoreException.Kind.TRY_AGAIN,
              "The disk at %s was unmounted while the leader used it.".formatted(before.real()));
        }
      }
    } catch (IOException e) {
      throw KnownDisks.cannotLook("a shared disk", e);
    }
  }

  @Override
  public void close() {
    for (Closeable handle : handles) {
      try {
        handle.close();
      } catch (IOException _) {
        // Nothing was written through it.
      }
    }
  }
}
