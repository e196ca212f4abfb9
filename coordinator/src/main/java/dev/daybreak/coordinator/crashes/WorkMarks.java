package dev.daybreak.coordinator.crashes;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * An empty file in a coordinator's folder for each piece of work that is under way.
 *
 * <p>Invariant: only a JVM that dies by itself renames their folder. So the marks that a kill or a
 * power cut leaves count against nothing.
 */
public final class WorkMarks {
  private final Path dir;
  private final AtomicLong made = new AtomicLong();

  /** Clears what the last process left without crashing. */
  public WorkMarks(Path dir) throws IOException {
    this.dir = dir;
    clear(Files.createDirectories(underWay(dir)));
  }

  public static Path underWay(Path dir) {
    return dir.resolve("work-under-way");
  }

  /** What the folder of marks is renamed to at a crash. */
  public static Path atCrash(Path dir) {
    return dir.resolve("work-at-crash");
  }

  <T> T during(String mark, Supplier<T> work) {
    Path file = underWay(dir).resolve(mark + "." + made.incrementAndGet());
    try {
      Files.createFile(file);
    } catch (IOException _) {
      // A full disk must not stop the work. A crash then counts against nothing.
    }
    boolean dying = false;
    try {
      return work.get();
    } catch (OutOfMemoryError e) {
      // Only the first thread to lack heap runs the JVM's hook. Others get here before it has.
      dying = true;
      throw e;
    } finally {
      if (!dying) {
        var _ = file.toFile().delete();
      }
    }
  }

  /** The marks at the last crash, until they are forgotten. */
  List<String> ofCrash() throws IOException {
    return Files.isDirectory(atCrash(dir))
        ? filesIn(atCrash(dir)).stream()
            .map(file -> String.valueOf(file.getFileName()).replaceFirst("\\.\\d+$", ""))
            .toList()
        : List.of();
  }

  void forgetCrash() throws IOException {
    if (Files.isDirectory(atCrash(dir))) {
      clear(atCrash(dir));
      Files.delete(atCrash(dir));
    }
  }

  private static void clear(Path folder) throws IOException {
    for (Path file : filesIn(folder)) {
      Files.delete(file);
    }
  }

  private static List<Path> filesIn(Path folder) throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files.toList();
    }
  }
}
