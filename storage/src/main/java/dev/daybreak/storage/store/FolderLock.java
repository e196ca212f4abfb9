package dev.daybreak.storage.store;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Path;

/** Keeps other nodes of one role out of a node's folder. */
public final class FolderLock implements AutoCloseable {
  private final FileChannel file;

  private FolderLock(FileChannel file) {
    this.file = file;
  }

  public static FolderLock take(Path dir, String role) throws IOException {
    var lock = new FolderLock(FileChannel.open(dir.resolve(role + ".lock"), CREATE, WRITE));
    if (!lock.tryLock()) {
      lock.close();
      throw new JobException(
          ErrorCode.INVALID_ARGUMENT,
          "Another %s is using %s. Give each %s its own folder.".formatted(role, dir, role));
    }
    return lock;
  }

  private boolean tryLock() throws IOException {
    try {
      return file.tryLock() != null;
    } catch (OverlappingFileLockException heldByThisProcess) {
      return false;
    }
  }

  @Override
  public void close() {
    try {
      file.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
