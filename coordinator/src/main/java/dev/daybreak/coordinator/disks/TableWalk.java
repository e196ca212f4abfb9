package dev.daybreak.coordinator.disks;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import dev.daybreak.storage.table.Mounts;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Goes where a table's listing will go, through links too, and requires each disk on the way. A
 * folder is read to its end before any below it, so a disk is held before it is entered.
 */
final class TableWalk {
  /** Twice what a table may have, whose listing is then refused. */
  private static final int MAX_FILES = 2_000_000;

  /**
   * A folder to read.
   *
   * @param name its path from the listing's start, as a glob would match it
   */
  private record Folder(Path real, String name) {}

  private final DiskSurvey survey;
  private final Reach table;
  private final Predicate<Path> open;
  private final Set<Path> targets = new HashSet<>();
  private final Deque<Folder> folders = new ArrayDeque<>();
  private int files;

  /** Takes the real paths that the job may read. It neither enters nor names any other. */
  TableWalk(DiskSurvey survey, Reach table, Predicate<Path> open) {
    this.survey = survey;
    this.table = table;
    this.open = open;
  }

  void run() throws IOException {
    if (open.test(table.start()) && Files.isDirectory(table.start())) {
      folders.add(new Folder(table.start(), ""));
    }
    while (files < MAX_FILES && folders.poll() instanceof Folder folder) {
      read(folder);
    }
  }

  private void read(Folder folder) throws IOException {
    DirectoryStream<Path> entries;
    try {
      entries = Files.newDirectoryStream(folder.real());
    } catch (AccessDeniedException | NoSuchFileException _) {
      return; // The listing meets that too.
    }
    // A glob such as "home/*/sales.csv" may only pass over a disk, which then needs no marker.
    boolean isPartOfTable = table.glob().isEmpty();
    try (entries) {
      for (Path entry : entries) {
        String name = folder.name() + entry.getFileName();
        if (DiskMarkers.mountPointOf(String.valueOf(entry.getFileName())) instanceof String disk) {
          if (isListed(folder.name() + disk + "/")) {
            survey.requireDeclared(entry.resolveSibling(disk));
          }
        } else if (visit(entry, name) && !isPartOfTable) {
          isPartOfTable = isListed(name) || (Files.isDirectory(entry) && isListed(name + "/"));
        }
        if (files >= MAX_FILES) {
          break;
        }
      }
    } catch (DirectoryIteratorException e) {
      throw new IOException(e);
    }
    if (isPartOfTable) {
      survey.uses(folder.real(), table.start());
    } else {
      survey.searches(folder.real());
    }
  }

  /** Returns whether the entry is a file or a link. */
  private boolean visit(Path entry, String name) throws IOException {
    BasicFileAttributes about;
    try {
      about = Files.readAttributes(entry, BasicFileAttributes.class, NOFOLLOW_LINKS);
    } catch (AccessDeniedException | NoSuchFileException _) {
      return false;
    }
    if (about.isDirectory()) {
      if (isListed(name + "/")) {
        folders.add(new Folder(entry, name + "/"));
      }
      return false;
    }
    if (about.isSymbolicLink() && isListed(name + "/")) {
      follow(RealPaths.of(entry), name);
    }
    files++;
    return true;
  }

  private void follow(Path target, String name) throws IOException {
    if (open.test(target) && targets.add(target)) {
      survey.require(new Reach(target, ""));
      if (Files.isDirectory(target)) {
        folders.add(new Folder(target, name + "/"));
      }
    }
  }

  private boolean isListed(String name) {
    return Mounts.isListed(table.glob(), name);
  }
}
