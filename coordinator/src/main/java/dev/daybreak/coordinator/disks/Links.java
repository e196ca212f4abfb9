package dev.daybreak.coordinator.disks;

import dev.daybreak.storage.table.Mounts;
import java.io.IOException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Predicate;

/** Finds where the links lead that a listing follows, even if nothing is there. */
final class Links {
  /** Twice what a table may have, whose listing is then refused. */
  private static final int MAX_ENTRIES = 2_000_000;

  /**
   * A folder to search.
   *
   * @param name its path from the listing's start, as a glob would match it
   */
  private record Start(Path real, String name) {}

  private final String glob;
  private final Predicate<Path> open;
  private final Set<Path> targets = new LinkedHashSet<>();
  private final Deque<Start> starts = new ArrayDeque<>();
  private int entries;

  private Links(String glob, Predicate<Path> open) {
    this.glob = glob;
    this.open = open;
  }

  /**
   * Takes a real path, and a glob below it or nothing. It neither enters nor names closed places.
   */
  static Set<Path> below(Path folder, String glob, Predicate<Path> open) throws IOException {
    var links = new Links(glob, open);
    if (open.test(folder)) {
      links.starts.add(new Start(folder, ""));
    }
    while (links.starts.poll() instanceof Start start) {
      links.search(start);
    }
    return links.targets;
  }

  private void search(Start start) throws IOException {
    Files.walkFileTree(
        start.real(),
        new SimpleFileVisitor<>() {
          private String nameOf(Path entry) {
            return start.name() + start.real().relativize(entry) + "/";
          }

          @Override
          public FileVisitResult preVisitDirectory(Path folder, BasicFileAttributes about) {
            return folder.equals(start.real()) || Mounts.isListed(glob, nameOf(folder))
                ? FileVisitResult.CONTINUE
                : FileVisitResult.SKIP_SUBTREE;
          }

          @Override
          public FileVisitResult visitFile(Path file, BasicFileAttributes about) {
            if (about.isSymbolicLink()) {
              follow(file, nameOf(file));
            }
            return ++entries < MAX_ENTRIES ? FileVisitResult.CONTINUE : FileVisitResult.TERMINATE;
          }

          @Override
          public FileVisitResult visitFileFailed(Path file, IOException e) {
            // The listing meets that too, and names the file.
            return FileVisitResult.CONTINUE;
          }
        });
  }

  private void follow(Path link, String name) {
    if (!Mounts.isListed(glob, name)) {
      return;
    }
    try {
      Path target = FolderView.realPath(link);
      if (open.test(target) && targets.add(target) && Files.isDirectory(target)) {
        starts.add(new Start(target, name));
      }
    } catch (IOException _) {
      // The same.
    }
  }
}
