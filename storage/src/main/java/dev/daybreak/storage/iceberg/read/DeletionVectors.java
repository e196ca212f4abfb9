package dev.daybreak.storage.iceberg.read;

import dev.daybreak.plan.table.PinnedFile;
import dev.daybreak.plan.table.SnapshotEntry;
import dev.daybreak.storage.iceberg.metadata.StoreIo;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.MetadataColumns;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.deletes.Deletes;
import org.apache.iceberg.deletes.PositionDeleteIndex;
import org.apache.iceberg.inmemory.InMemoryOutputFile;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.puffin.Blob;
import org.apache.iceberg.puffin.BlobMetadata;
import org.apache.iceberg.puffin.Puffin;
import org.apache.iceberg.puffin.PuffinWriter;
import org.apache.iceberg.puffin.StandardBlobTypes;

/** Reads and writes the bitmaps in which version 3 of the format marks deleted rows. */
public final class DeletionVectors {
  /** A file takes both from its commit. */
  private static final int INHERITED = -1;

  /** A Puffin file with one vector, which lies from {@code start} up to {@code end}. */
  @SuppressWarnings("ArrayRecordComponent")
  public record Encoded(byte[] bytes, long start, long end) {}

  private DeletionVectors() {}

  /**
   * The bytes depend on the arguments alone. The library's own writer would add its version.
   *
   * @param dataFile as its table spells it
   */
  public static Encoded encode(String dataFile, BitSet positions) {
    Iterable<Long> ascending = () -> positions.stream().asLongStream().iterator();
    PositionDeleteIndex index = Deletes.toPositionIndex(CloseableIterable.withNoopClose(ascending));
    var blob =
        new Blob(
            StandardBlobTypes.DV_V1,
            List.of(MetadataColumns.ROW_POSITION.fieldId()),
            INHERITED,
            INHERITED,
            index.serialize(),
            null,
            new TreeMap<>(
                Map.of(
                    "referenced-data-file",
                    dataFile,
                    "cardinality",
                    String.valueOf(index.cardinality()))));
    var file = new InMemoryOutputFile();
    BlobMetadata place;
    try (PuffinWriter writer = Puffin.write(file).createdBy("Daybreak").build()) {
      place = writer.write(blob);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new Encoded(file.toByteArray(), place.offset(), place.offset() + place.length());
  }

  /** Takes the vector's bytes, and gives the position of each deleted row. */
  public static void read(
      PinnedFile file, SnapshotEntry.Vector vector, byte[] bytes, LongConsumer deleted) {
    DeleteFile about =
        FileMetadata.deleteFileBuilder(PartitionSpec.unpartitioned())
            .ofPositionDeletes()
            .withFormat(FileFormat.PUFFIN)
            .withPath(file.url())
            .withReferencedDataFile("")
            .withFileSizeInBytes(file.size())
            .withContentOffset(vector.offset())
            .withContentSizeInBytes(vector.length())
            .withRecordCount(vector.rows())
            .build();
    StoreIo.about(file.url(), () -> PositionDeleteIndex.deserialize(bytes, about)).forEach(deleted);
  }
}
