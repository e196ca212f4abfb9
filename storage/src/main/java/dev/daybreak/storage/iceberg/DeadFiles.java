package dev.daybreak.storage.iceberg;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.ManifestContent;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;

/**
 * Deletes the files of snapshots that a table no longer has.
 *
 * <p>Invariant: a file is deleted only if such a snapshot names it, it lies in the table's folder,
 * and every snapshot that stays has been read and does not name it. What names a file is deleted
 * after it, so work that was cut short can be done again.
 */
record DeadFiles(StoreIo io, String root, TableMetadata table) {
  /** How many of each kind have been deleted. */
  record Count(int dataFiles, int deleteFiles, int manifests, int lists) {}

  Count delete(Collection<Snapshot> gone, Collection<Snapshot> kept) {
    if (gone.isEmpty() || !table.propertyAsBoolean(TableProperties.GC_ENABLED, true)) {
      return new Count(0, 0, 0, 0);
    }
    Map<String, ManifestFile> live =
        byUrl(SideBySide.map(kept, each -> Manifests.of(table, each, io)));
    Map<String, ManifestFile> dead =
        byUrl(SideBySide.map(gone, each -> ifReadable(() -> each.allManifests(io))));
    dead.keySet().removeAll(live.keySet());
    int dataFiles = deleteAll(deadFiles(ManifestContent.DATA, dead, live));
    int deleteFiles = deleteAll(deadFiles(ManifestContent.DELETES, dead, live));
    int manifests = deleteAll(dead.keySet());
    Set<String> lists = listsOf(gone);
    lists.removeAll(listsOf(kept));
    return new Count(dataFiles, deleteFiles, manifests, deleteAll(lists));
  }

  private static Map<String, ManifestFile> byUrl(List<? extends Collection<ManifestFile>> lists) {
    Map<String, ManifestFile> manifests = new HashMap<>();
    lists.forEach(list -> list.forEach(each -> manifests.put(StoreIo.plain(each.path()), each)));
    return manifests;
  }

  private static Set<String> listsOf(Collection<Snapshot> snapshots) {
    return snapshots.stream()
        .flatMap(each -> Stream.ofNullable(each.manifestListLocation()))
        .map(StoreIo::plain)
        .collect(Collectors.toCollection(HashSet::new));
  }

  private Set<String> deadFiles(
      ManifestContent content, Map<String, ManifestFile> dead, Map<String, ManifestFile> live) {
    Set<String> files = ConcurrentHashMap.newKeySet();
    var _ =
        SideBySide.map(of(content, dead), each -> files.addAll(ifReadable(() -> filesOf(each))));
    if (!files.isEmpty()) {
      var _ = SideBySide.map(of(content, live), each -> files.removeAll(filesOf(each)));
    }
    return files;
  }

  private static List<ManifestFile> of(
      ManifestContent content, Map<String, ManifestFile> manifests) {
    return manifests.values().stream().filter(each -> each.content() == content).toList();
  }

  private Set<String> filesOf(ManifestFile manifest) {
    return Manifests.liveFiles(manifest, table, io, _ -> true).stream()
        .map(StoreIo::plain)
        .collect(Collectors.toSet());
  }

  /**
   * An earlier try may have deleted it. If it is damaged, or lies elsewhere, what it names stays.
   */
  private <T> Collection<T> ifReadable(Supplier<Collection<T>> read) {
    try {
      return StoreIo.about(root, read);
    } catch (JobException e) {
      if (e.code().fault() != ErrorCode.Fault.USER) {
        throw e;
      }
      return List.of();
    }
  }

  private int deleteAll(Set<String> urls) {
    return SideBySide.map(
            urls.stream()
                .filter(url -> url.startsWith(root + "/") && !url.contains("/../"))
                .toList(),
            url -> {
              io.deleteWithChecksum(url);
              return url;
            })
        .size();
  }
}
