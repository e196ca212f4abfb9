package dev.daybreak.storage.iceberg.expiry;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.storage.iceberg.metadata.Manifests;
import dev.daybreak.storage.iceberg.metadata.SideBySide;
import dev.daybreak.storage.iceberg.metadata.StoreIo;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.PartitionStatisticsFile;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.StatisticsFile;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;
import org.jspecify.annotations.Nullable;

/**
 * Deletes the files of snapshots that a table no longer has.
 *
 * <p>Invariant: a file is deleted only if such a snapshot names it, it lies in the table's folder,
 * and every snapshot that stays has been read and does not name it. What names a file is deleted
 * after it, so work that was cut short can be done again.
 */
public record DeadFiles(StoreIo io, String root, TableMetadata table) {
  /** Spares those that jobs need, and returns whether there are any. */
  public boolean delete(
      List<Snapshot> gone,
      List<Snapshot> kept,
      UnaryOperator<Set<String>> needed,
      SparedFiles spared) {
    if (gone.isEmpty() || !mayDelete()) {
      return false;
    }
    Map<String, ManifestFile> live = liveManifests(kept);
    Map<String, ManifestFile> dead = byUrl(manifestsOf(gone));
    dead.keySet().removeAll(live.keySet());
    Set<String> files = deadFiles(dead, live, _ -> true);
    Set<String> pinned = files.isEmpty() ? Set.of() : Set.copyOf(needed.apply(files));
    spared.note(pinned);
    files.removeAll(pinned);
    deleteAll(files);
    deleteAll(dead.keySet());
    Set<String> lists = listsOf(gone);
    lists.removeAll(listsOf(kept));
    deleteAll(lists);
    return !pinned.isEmpty();
  }

  public boolean mayDelete() {
    return table.propertyAsBoolean(TableProperties.GC_ENABLED, true);
  }

  /** Whether all its manifests are among these files. */
  boolean isWhole(Snapshot gone, Set<String> urls) {
    Set<String> manifests = byUrl(manifestsOf(List.of(gone))).keySet();
    return !manifests.isEmpty() && urls.containsAll(manifests);
  }

  /** Deletes this version's files of statistics, but for those that a later one has. */
  public void deleteStatistics(@Nullable TableMetadata later) {
    if (mayDelete()) {
      Set<String> urls = statisticsOf(table);
      if (later != null) {
        urls.removeAll(statisticsOf(later));
      }
      deleteAll(urls);
    }
  }

  private static Set<String> statisticsOf(TableMetadata version) {
    return Stream.concat(
            version.statisticsFiles().stream().map(StatisticsFile::path),
            version.partitionStatisticsFiles().stream().map(PartitionStatisticsFile::path))
        .map(StoreIo::plain)
        .collect(Collectors.toCollection(HashSet::new));
  }

  /** Those of the snapshots that have one of these files, which none of the kept ones has. */
  List<Snapshot> holding(Set<String> urls, List<Snapshot> gone, List<Snapshot> kept) {
    if (urls.isEmpty() || gone.isEmpty()) {
      return List.of();
    }
    Map<String, ManifestFile> live = liveManifests(kept);
    List<Collection<ManifestFile>> lists = manifestsOf(gone);
    Map<String, ManifestFile> dead = byUrl(lists);
    dead.keySet().removeAll(live.keySet());
    Set<String> doomed = deadFiles(dead, live, urls::contains);
    Set<String> holders = ConcurrentHashMap.newKeySet();
    var _ =
        SideBySide.map(
            doomed.isEmpty() ? List.<ManifestFile>of() : dead.values(),
            each ->
                !Collections.disjoint(doomed, ifReadable(() -> filesOf(each)))
                    && holders.add(each.path()));
    return IntStream.range(0, gone.size())
        .filter(i -> lists.get(i).stream().anyMatch(each -> holders.contains(each.path())))
        .mapToObj(gone::get)
        .toList();
  }

  /** Those of these files that any snapshot has. */
  Set<String> liveAmong(Set<String> urls) {
    Set<String> live = ConcurrentHashMap.newKeySet();
    var _ =
        SideBySide.map(
            liveManifests(table.snapshots()).values(),
            each -> live.addAll(filesOf(each).stream().filter(urls::contains).toList()));
    return live;
  }

  private Map<String, ManifestFile> liveManifests(List<Snapshot> kept) {
    return byUrl(SideBySide.map(kept, each -> Manifests.of(table, each, io)));
  }

  private List<Collection<ManifestFile>> manifestsOf(List<Snapshot> gone) {
    return SideBySide.map(gone, each -> ifReadable(() -> each.allManifests(io)));
  }

  private static Map<String, ManifestFile> byUrl(List<? extends Collection<ManifestFile>> lists) {
    Map<String, ManifestFile> manifests = new HashMap<>();
    lists.forEach(list -> list.forEach(each -> manifests.put(StoreIo.plain(each.path()), each)));
    return manifests;
  }

  static Set<String> listsOf(Collection<Snapshot> snapshots) {
    return snapshots.stream()
        .flatMap(each -> Stream.ofNullable(each.manifestListLocation()))
        .map(StoreIo::plain)
        .collect(Collectors.toCollection(HashSet::new));
  }

  private Set<String> deadFiles(
      Map<String, ManifestFile> dead, Map<String, ManifestFile> live, Predicate<String> sought) {
    Set<String> files = ConcurrentHashMap.newKeySet();
    var _ =
        SideBySide.map(
            dead.values(),
            each -> files.addAll(ifReadable(() -> filesOf(each)).stream().filter(sought).toList()));
    if (!files.isEmpty()) {
      var _ = SideBySide.map(live.values(), each -> files.removeAll(filesOf(each)));
    }
    return files;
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

  private void deleteAll(Set<String> urls) {
    io.deleteAllBelow(root, urls);
  }
}
