package dev.daybreak.storage.parquet;

import dev.daybreak.storage.parquet.page.Bytes;
import dev.daybreak.storage.parquet.page.FileColumn;
import dev.daybreak.storage.source.Bounds;
import dev.daybreak.storage.source.MalformedException;
import dev.daybreak.storage.source.ScanRequest;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.parquet.format.CompressionCodec;
import org.jspecify.annotations.Nullable;

/** What a Parquet file says of itself, checked against its size. */
public final class Footer {
  /**
   * A row group that has rows.
   *
   * @param offset where its first chunk starts, which decides the piece that it belongs to
   * @param chunks one for each of the file's columns
   */
  public record Group(long offset, long rows, List<Chunk> chunks) {
    public long storedBytes() {
      return chunks.stream().mapToLong(Chunk::length).sum();
    }
  }

  /**
   * One column of a row group.
   *
   * @param distinct how many values its writer counted, or 0
   */
  public record Chunk(
      long offset,
      long length,
      long uncompressedLength,
      CompressionCodec codec,
      Bounds bounds,
      long distinct) {}

  private final List<FileColumn> columns;
  private final List<Group> groups;
  private final @Nullable Bytes wholeFile;
  private final Map<String, Integer> positions = new HashMap<>();

  Footer(List<FileColumn> columns, List<Group> groups, @Nullable Bytes wholeFile) {
    this.columns = columns;
    this.groups = groups;
    this.wholeFile = wholeFile;
    for (int i = 0; i < columns.size(); i++) {
      String name = columns.get(i).name();
      if (positions.put(ScanRequest.keyOf(name), i) != null) {
        throw new MalformedException(
            "two columns are named \"%s\", if case is ignored. Rename one".formatted(name));
      }
    }
  }

  public List<FileColumn> columns() {
    return columns;
  }

  public List<Group> groups() {
    return groups;
  }

  /** The position of the column with this name, or -1. */
  public int positionOf(String name) {
    return positions.getOrDefault(ScanRequest.keyOf(name), -1);
  }

  /** The file's bytes, if it is so small that they all came with the footer. */
  @Nullable Bytes wholeFile() {
    return wholeFile;
  }

  int retainedBytes() {
    long metadata = 256L * columns.size() * (groups.size() + 1) + 512;
    return (int) Math.min(Integer.MAX_VALUE, metadata + (wholeFile == null ? 0 : wholeFile.end()));
  }
}
