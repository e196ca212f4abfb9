package dev.daybreak.storage.iceberg.metadata;

import static java.util.Objects.requireNonNullElse;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.ManifestContent;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.ManifestReader;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotSummary;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.util.ContentFileUtil;
import org.apache.iceberg.util.PropertyUtil;
import org.jspecify.annotations.Nullable;

/** Reads what a snapshot lists. */
public final class Manifests {
  private Manifests() {}

  /** A list that was cut between two of its blocks looks whole, but for its snapshot's totals. */
  public static List<ManifestFile> of(
      TableMetadata table, @Nullable Snapshot snapshot, StoreIo io) {
    if (snapshot == null) {
      return List.of();
    }
    for (ManifestContent content : ManifestContent.values()) {
      long excess = excess(snapshot, content, io);
      if (excess > 0 && !isMiscount(excess, table, snapshot, content, io)) {
        long stated = stated(snapshot, totalOf(content));
        throw new JobException(
            ErrorCode.BAD_DATA,
            "%s lists %,d files, but its snapshot's %s is %,d. Restore that file, or roll the table back."
                .formatted(
                    snapshot.manifestListLocation(), stated - excess, totalOf(content), stated));
      }
    }
    return snapshot.allManifests(io);
  }

  /** How many live data files the snapshot has, as far as its list or its summary says. */
  public static long dataFiles(TableMetadata table, StoreIo io) {
    Snapshot snapshot = table.currentSnapshot();
    long listed =
        of(table, snapshot, io).stream()
            .filter(manifest -> manifest.content() == ManifestContent.DATA)
            .mapToLong(
                manifest ->
                    (long) requireNonNullElse(manifest.addedFilesCount(), 0)
                        + requireNonNullElse(manifest.existingFilesCount(), 0))
            .sum();
    return snapshot == null
        ? listed
        : Math.max(listed, stated(snapshot, SnapshotSummary.TOTAL_DATA_FILES_PROP));
  }

  public static long stated(Snapshot snapshot, String count) {
    return snapshot.summary() == null
        ? 0
        : PropertyUtil.propertyAsLong(snapshot.summary(), count, 0);
  }

  private static String totalOf(ManifestContent content) {
    return switch (content) {
      case DATA -> SnapshotSummary.TOTAL_DATA_FILES_PROP;
      case DELETES -> SnapshotSummary.TOTAL_DELETE_FILES_PROP;
    };
  }

  /** How many more files the summary counts than the list, as far as both count them. */
  private static long excess(Snapshot snapshot, ManifestContent content, StoreIo io) {
    long listed = 0;
    for (ManifestFile manifest : snapshot.allManifests(io)) {
      if (manifest.content() == content) {
        if (manifest.addedFilesCount() == null || manifest.existingFilesCount() == null) {
          return 0;
        }
        listed += (long) manifest.addedFilesCount() + manifest.existingFilesCount();
      }
    }
    return Math.max(0, stated(snapshot, totalOf(content)) - listed);
  }

  /**
   * A total is a running count. It falls by one when a file that a manifest has twice is removed,
   * and stays too high from then on. With no parent to show that, the list's own end must.
   */
  private static boolean isMiscount(
      long excess, TableMetadata table, Snapshot snapshot, ManifestContent content, StoreIo io) {
    long inherited = excess - stated(snapshot, SnapshotSummary.DELETED_DUPLICATE_FILES);
    if (inherited <= 0 || snapshot.parentId() == null) {
      return inherited <= 0;
    }
    if (table.snapshot(snapshot.parentId()) instanceof Snapshot parent) {
      try {
        return inherited <= excess(parent, content, io);
      } catch (JobException e) {
        if (e.code() != ErrorCode.INPUT_CHANGED && e.code() != ErrorCode.BAD_DATA) {
          throw e;
        }
      }
    }
    return !io.blocksOf(snapshot.manifestListLocation()).mayGoOn();
  }

  /** By URL, those of these data files that the table now has. */
  public static Map<String, DataFile> dataFilesAt(
      Set<String> urls, TableMetadata table, StoreIo io) {
    Map<String, DataFile> found = new HashMap<>();
    for (ManifestFile manifest : of(table, table.currentSnapshot(), io)) {
      if (manifest.content() == ManifestContent.DATA && found.size() < urls.size()) {
        forEachLive(
            manifest,
            table,
            io,
            file -> {
              String url = StoreIo.plain(file.location());
              if (urls.contains(url)) {
                found.put(url, ((DataFile) file).copyWithoutStats());
              }
            });
      }
    }
    return found;
  }

  /** The table's delete files that each are of one of these data files, as it spells them. */
  public static List<DeleteFile> deleteFilesOf(
      Set<String> locations, TableMetadata table, StoreIo io) {
    List<DeleteFile> found = new ArrayList<>();
    for (ManifestFile manifest : of(table, table.currentSnapshot(), io)) {
      if (manifest.content() == ManifestContent.DELETES && !locations.isEmpty()) {
        forEachLive(
            manifest,
            table,
            io,
            file -> {
              if (file instanceof DeleteFile deletes
                  && locations.contains(ContentFileUtil.referencedDataFileLocation(deletes))) {
                found.add(deletes.copy());
              }
            });
      }
    }
    return found;
  }

  /** Names those of a manifest's live files, of data or of deletes, that pass the test. */
  public static Set<String> liveFiles(
      ManifestFile manifest, TableMetadata table, StoreIo io, Predicate<ContentFile<?>> test) {
    Set<String> names = new HashSet<>();
    forEachLive(
        manifest,
        table,
        io,
        file -> {
          if (test.test(file)) {
            names.add(file.location());
          }
        });
    return names;
  }

  private static void forEachLive(
      ManifestFile manifest, TableMetadata table, StoreIo io, Consumer<ContentFile<?>> action) {
    try (ManifestReader<? extends ContentFile<?>> files =
        manifest.content() == ManifestContent.DATA
            ? ManifestFiles.read(manifest, io, table.specsById())
            : ManifestFiles.readDeleteManifest(manifest, io, table.specsById())) {
      files.forEach(action);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
