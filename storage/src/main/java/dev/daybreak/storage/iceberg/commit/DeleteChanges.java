package dev.daybreak.storage.iceberg.commit;

import static java.util.Objects.requireNonNull;

import dev.daybreak.plan.JobException;
import dev.daybreak.plan.table.DeleteFormat;
import dev.daybreak.plan.table.TableOutput;
import dev.daybreak.storage.iceberg.metadata.Manifests;
import dev.daybreak.storage.iceberg.metadata.StoreIo;
import dev.daybreak.storage.parquet.FileReport;
import dev.daybreak.storage.parquet.SplitFiles;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.ContentFileUtil;

/**
 * The delete files that a commit adds to a table, and those that it makes needless: the earlier
 * ones of each data file that it marks or removes.
 *
 * <p>Invariant: a delete file is dropped only if its data file goes too, or the job has read it and
 * so repeats its positions. Another writer's newer one is a conflict.
 */
record DeleteChanges(List<DeleteFile> added, List<DeleteFile> dropped) {
  /**
   * @param folder of the job's files, as the table spells it
   * @param conflict makes the failure for what another writer has changed
   */
  static DeleteChanges of(
      WrittenFiles written,
      Collection<DataFile> removed,
      TableMetadata table,
      StoreIo io,
      String folder,
      Function<String, JobException> conflict) {
    TableOutput output = written.table();
    Map<String, FileReport> marks = new HashMap<>();
    for (SplitFiles split : written.bySplit().filter(each -> !each.marked().isEmpty()).toList()) {
      Iterator<FileReport> files = written.filesOf(split).iterator();
      split.marked().forEach(data -> marks.put(data, files.next()));
    }
    List<DeleteFile> added = new ArrayList<>();
    if (!marks.isEmpty()) {
      DeleteFormat format = requireNonNull(requireNonNull(output.edit()).deletes());
      if (format != DeleteFormat.ofVersion(table.formatVersion())) {
        throw conflict.apply("the version of its format");
      }
      Set<String> urls = marks.keySet().stream().map(StoreIo::plain).collect(Collectors.toSet());
      for (DataFile data : Manifests.dataFilesAt(urls, table, io).values()) {
        if (marks.get(data.location()) instanceof FileReport file) {
          added.add(entryOf(file, format, folder, data, table.spec(data.specId())));
        }
      }
      if (added.size() < marks.size()) {
        throw conflict.apply("the files whose rows it deletes");
      }
    }
    Set<String> locations = new HashSet<>(marks.keySet());
    removed.forEach(file -> locations.add(file.location()));
    List<DeleteFile> dropped = Manifests.deleteFilesOf(locations, table, io);
    for (DeleteFile earlier : dropped) {
      if (marks.containsKey(ContentFileUtil.referencedDataFileLocation(earlier))
          && earlier.dataSequenceNumber() > requireNonNull(output.base()).sequence()) {
        throw conflict.apply("the files whose rows it deletes");
      }
    }
    return new DeleteChanges(added, dropped);
  }

  private static DeleteFile entryOf(
      FileReport file, DeleteFormat format, String folder, DataFile data, PartitionSpec spec) {
    FileMetadata.Builder entry =
        FileMetadata.deleteFileBuilder(spec)
            .ofPositionDeletes()
            .withPath(folder + "/" + file.name())
            .withFileSizeInBytes(file.bytes())
            .withPartition(data.partition())
            .withReferencedDataFile(data.location());
    return switch (format) {
      case VECTOR ->
          entry
              .withFormat(FileFormat.PUFFIN)
              .withRecordCount(file.rows())
              .withContentOffset(file.offsets().getFirst())
              .withContentSizeInBytes(file.offsets().getLast() - file.offsets().getFirst())
              .build();
      case POSITIONS -> {
        // Older readers tell its data file only by these bounds.
        Map<Integer, ByteBuffer> bounds =
            Map.of(
                DeleteFormat.PATH.id(),
                Conversions.toByteBuffer(Types.StringType.get(), data.location()));
        yield entry
            .withFormat(FileFormat.PARQUET)
            .withSplitOffsets(file.offsets())
            .withMetrics(new Metrics(file.rows(), null, null, null, null, bounds, bounds))
            .build();
      }
    };
  }
}
