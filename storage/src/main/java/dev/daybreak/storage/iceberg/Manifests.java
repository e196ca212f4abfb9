package dev.daybreak.storage.iceberg;

import static java.util.Objects.requireNonNullElse;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.ManifestContent;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.ManifestReader;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotSummary;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.util.PropertyUtil;
import org.jspecify.annotations.Nullable;

/** Reads what a snapshot lists. */
final class Manifests {
  private Manifests() {}

  /** A list that was cut between two of its blocks looks whole, but for its snapshot's totals. */
  static List<ManifestFile> of(@Nullable Snapshot snapshot, StoreIo io) {
    if (snapshot == null) {
      return List.of();
    }
    List<ManifestFile> manifests = snapshot.allManifests(io);
    if (snapshot.summary() != null) {
      requireTotal(snapshot, snapshot.dataManifests(io), SnapshotSummary.TOTAL_DATA_FILES_PROP);
      requireTotal(snapshot, snapshot.deleteManifests(io), SnapshotSummary.TOTAL_DELETE_FILES_PROP);
    }
    return manifests;
  }

  /** How many live data files the snapshot has, as far as its list or its summary says. */
  static long dataFiles(@Nullable Snapshot snapshot, StoreIo io) {
    long listed =
        of(snapshot, io).stream()
            .filter(manifest -> manifest.content() == ManifestContent.DATA)
            .mapToLong(
                manifest ->
                    (long) requireNonNullElse(manifest.addedFilesCount(), 0)
                        + requireNonNullElse(manifest.existingFilesCount(), 0))
            .sum();
    return snapshot == null || snapshot.summary() == null
        ? listed
        : Math.max(listed, stated(snapshot, SnapshotSummary.TOTAL_DATA_FILES_PROP));
  }

  private static long stated(Snapshot snapshot, String total) {
    return PropertyUtil.propertyAsLong(snapshot.summary(), total, 0);
  }

  private static void requireTotal(Snapshot snapshot, List<ManifestFile> manifests, String total) {
    long listed = 0;
    for (ManifestFile manifest : manifests) {
      if (manifest.addedFilesCount() == null || manifest.existingFilesCount() == null) {
        return;
      }
      listed += (long) manifest.addedFilesCount() + manifest.existingFilesCount();
    }
    long stated = stated(snapshot, total);
    if (listed < stated) {
      throw new JobException(
          ErrorCode.BAD_DATA,
          "%s lists %,d files, but its snapshot's %s is %,d. Restore that file, or roll the table back."
              .formatted(snapshot.manifestListLocation(), listed, total, stated));
    }
  }

  /** Names those of a manifest's live files, of data or of deletes, that pass the test. */
  static Set<String> liveFiles(
      ManifestFile manifest, TableMetadata table, StoreIo io, Predicate<ContentFile<?>> test) {
    Set<String> names = new HashSet<>();
    try (ManifestReader<? extends ContentFile<?>> files =
        manifest.content() == ManifestContent.DATA
            ? ManifestFiles.read(manifest, io, table.specsById())
            : ManifestFiles.readDeleteManifest(manifest, io, table.specsById())) {
      for (ContentFile<?> file : files) {
        if (test.test(file)) {
          names.add(file.location());
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return names;
  }
}
