package dev.daybreak.storage.iceberg;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.daybreak.storage.store.Condition;
import dev.daybreak.storage.store.ObjectInfo;
import java.util.Collections;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * The files of dropped tables that unfinished jobs have pinned. Each {@code metadata/spared-DIGITS}
 * has some of their URLs, one on a line, until a sweep has deleted them.
 */
record SparedFiles(StoreIo io, String root) {
  private String prefix() {
    return root + "/metadata/spared-";
  }

  /** Comes before the manifests that name them are deleted. */
  void note(Set<String> urls) {
    if (!urls.isEmpty()) {
      String lines = String.join("\n", new TreeSet<>(urls));
      io.files()
          .put(
              io.urlOf(prefix() + RestNames.digitsOf(lines)),
              lines.getBytes(UTF_8),
              Condition.ALWAYS);
    }
  }

  boolean isNote(ObjectInfo file) {
    return file.url().startsWith(prefix());
  }

  /** Deletes those that neither a job nor a newer table has. Returns whether a job keeps any. */
  boolean sweep(Supplier<TableNeeds> use) {
    boolean left = false;
    for (ObjectInfo note : io.metadataFiles(root).stream().filter(this::isNote).toList()) {
      Set<String> urls =
          io.files().get(io.urlOf(note.url())).stream()
              .flatMap(file -> new String(file.bytes(), UTF_8).lines())
              .collect(Collectors.toCollection(TreeSet::new));
      if (!Collections.disjoint(urls, use.get().files())) {
        left = true;
        continue;
      }
      new TableFolder(io, root)
          .current()
          .ifPresent(
              newer -> urls.removeAll(new DeadFiles(io, root, newer.metadata()).liveAmong(urls)));
      io.deleteAllBelow(root, urls);
      io.deleteFile(note.url());
    }
    return left;
  }
}
