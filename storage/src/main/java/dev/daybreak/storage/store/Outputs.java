package dev.daybreak.storage.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.storage.store.StoreException.Kind;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** What must hold of the place of an output that is one object. */
public final class Outputs {
  private static final int MAX_LOCAL_NAME_BYTES = 255;
  private static final int OPENINGS = 8;
  private static final Duration FIRST_PAUSE = Duration.ofMillis(25);

  private Outputs() {}

  /**
   * Refuses a place that no object can take. An object beside a folder of its name would give one
   * URL two meanings, and some stores then hide the folder.
   */
  public static void requireRoomFor(ObjectStore store, String url) {
    if (!ObjectStores.isLocal(url)) {
      if (isFolderInBucket(store, url)) {
        throw taken(url, "a folder");
      }
      requireNoFileAbove(store, url);
      return;
    }
    if (Stream.of(url.split("/"))
        .anyMatch(name -> name.getBytes(UTF_8).length > MAX_LOCAL_NAME_BYTES)) {
      throw new JobException(
          ErrorCode.INVALID_ARGUMENT,
          "Cannot write %s: a local name can have at most %d bytes. Shorten it."
              .formatted(url, MAX_LOCAL_NAME_BYTES));
    }
    Path path = Path.of(url);
    if (isNoFile(path)) {
      throw taken(url, Files.isDirectory(path) ? "a folder" : "a pipe, socket or device");
    }
  }

  /** Whether something else than a file is at the path. */
  static boolean isNoFile(Path path) {
    try {
      return !Files.readAttributes(path, BasicFileAttributes.class).isRegularFile();
    } catch (IOException _) {
      // Nothing is there, or whoever uses the path will say what is wrong.
      return false;
    }
  }

  private static void requireNoFileAbove(ObjectStore store, String url) {
    int key = S3Location.parse(url).root().length() + 1;
    for (int end = url.indexOf('/', key); end >= 0; end = url.indexOf('/', end + 1)) {
      String above = url.substring(0, end);
      // Some stores mark a folder with an empty object of its name, and list what is below it.
      if (isSeen(
          () ->
              store
                  .head(above)
                  .filter(file -> file.size() > 0 || !isFolderInBucket(store, above))
                  .isPresent())) {
        throw new JobException(
            ErrorCode.OUTPUT_EXISTS,
            "Cannot write %s: %s is a file, and can be no folder too. Choose another name, or remove it."
                .formatted(url, above));
      }
    }
  }

  private static boolean isFolderInBucket(ObjectStore store, String url) {
    return isSeen(() -> !store.list(url + "/", 1).isEmpty());
  }

  private static boolean isSeen(BooleanSupplier look) {
    try {
      return look.getAsBoolean();
    } catch (StoreException e) {
      // A place may be open to writes alone.
      if (!e.refusesTheCall()) {
        throw e;
      }
      return false;
    }
  }

  private static JobException taken(String url, String what) {
    return new JobException(
        ErrorCode.OUTPUT_EXISTS,
        "Cannot write %s: it is %s, which an output never replaces. Choose another name, or remove it."
            .formatted(url, what));
  }

  /** Opens an upload though the store is busy, which may leave other, empty ones open. */
  public static String open(ObjectStore store, String url, String owner) {
    for (int tries = 1; ; tries++) {
      try {
        return store.createUpload(url, owner);
      } catch (StoreException e) {
        if (e.kind() != Kind.GIVEN_UP || tries == OPENINGS) {
          throw e;
        }
        LockSupport.parkNanos(FIRST_PAUSE.toNanos() << (tries - 1));
      }
    }
  }
}
