package dev.daybreak.storage.store;

import dev.daybreak.plan.JobException;
import dev.daybreak.storage.store.StoreException.Kind;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.FileSystemLoopException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Tells a file system's lasting refusals from its passing faults. Java gives only their words. */
final class LocalFailures {
  private LocalFailures() {}

  static StoreException of(String url, IOException cause, Kind otherwise) {
    String lasting = lastingReason(cause);
    return new StoreException(
        lasting == null ? otherwise : Kind.REFUSED,
        "Cannot use %s: %s.".formatted(url, lasting == null ? cause.toString() : lasting)
            + (isFull(cause) ? " " + JobException.NO_ROOM : ""),
        cause);
  }

  private static @Nullable String lastingReason(IOException cause) {
    if (cause instanceof AccessDeniedException || says(cause, "Operation not permitted")) {
      return "permission denied";
    }
    if (cause instanceof FileSystemLoopException || isLoop(cause)) {
      return "its symbolic links form a loop";
    }
    if (cause instanceof FileAlreadyExistsException || says(cause, "Not a directory")) {
      return "a file stands where a folder is needed";
    }
    if (says(cause, "Is a directory")) {
      return "a folder stands where a file is needed";
    }
    if (says(cause, "File name too long")) {
      return "a name in it is too long";
    }
    return says(cause, "File too large") ? "its file system takes no file so large" : null;
  }

  /** Whether no file can have the path. */
  static boolean isNoPlace(IOException cause) {
    return says(cause, "Not a directory", "File name too long");
  }

  /** Whether the path's links never reach a file. The JDK adds words of its own to the system's. */
  static boolean isLoop(IOException cause) {
    return says(cause, "Too many levels of symbolic links", "access attributes of symbolic link");
  }

  static boolean isFull(IOException cause) {
    return says(cause, "No space left on device", "Disk quota exceeded");
  }

  static boolean says(IOException cause, String... reasons) {
    String said = cause instanceof FileSystemException e ? e.getReason() : cause.getMessage();
    return said != null && Stream.of(reasons).anyMatch(said::endsWith);
  }
}
