package dev.daybreak.storage.parquet;

import dev.daybreak.plan.NameCase;
import dev.daybreak.plan.table.FilePiece;
import dev.daybreak.storage.parquet.page.Bytes;
import dev.daybreak.storage.parquet.page.FileColumn;
import dev.daybreak.storage.source.Bounds;
import dev.daybreak.storage.source.ScanRequest;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.parquet.format.CompressionCodec;
import org.jspecify.annotations.Nullable;

/** What a Parquet file says of itself, checked against its size. */
public final class Footer {
  /**
   * A row group that has rows.
   *
   * @param number its position among those of the file
   * @param offset where its first chunk starts, which decides the piece that it belongs to
   * @param chunks one for each of the file's columns
   */
  public record Group(int number, long offset, long rows, List<Chunk> chunks) {}

  /**
   * One column of a row group.
   *
   * @param distinct how many values its writer counted, or 0
   * @param looksEmpty whether its statistics say that it has only nulls, which may be untrue
   * @param infinities as for a {@link FileColumn}
   */
  public record Chunk(
      long offset,
      long length,
      long uncompressedLength,
      CompressionCodec codec,
      Bounds bounds,
      long distinct,
      boolean looksEmpty,
      boolean infinities) {
    public Chunk(
        long offset,
        long length,
        long uncompressedLength,
        CompressionCodec codec,
        Bounds bounds,
        long distinct) {
      this(
          offset,
          length,
          uncompressedLength,
          codec,
          bounds,
          distinct,
          !bounds.mayHaveValues(),
          false);
    }

    /** What holds of this chunk and another together. */
    private Chunk and(Chunk other) {
      return new Chunk(
          offset,
          length + other.length,
          uncompressedLength + other.uncompressedLength,
          codec,
          bounds.union(other.bounds),
          0,
          looksEmpty && other.looksEmpty,
          false);
    }
  }

  /**
   * Row groups of a large footer, which are not held.
   *
   * @param minOffset the least offset of one of them
   * @param read blocks on the store
   */
  record Section(long minOffset, long maxOffset, Supplier<List<Group>> read) {}

  private static final int[] NONE = {};

  private final List<FileColumn> columns;
  private final List<Group> groups;
  private final List<Section> sections;
  private final @Nullable Bytes wholeFile;
  private final @Nullable RangeIndex index;
  private final Map<String, Integer> positions = new HashMap<>();
  private final Set<String> twins = new HashSet<>();

  Footer(
      List<FileColumn> columns,
      List<Group> groups,
      List<Section> sections,
      @Nullable Bytes wholeFile,
      @Nullable RangeIndex index) {
    this.index = index;
    this.sections = sections;
    this.columns = columns;
    this.groups = groups;
    this.wholeFile = wholeFile;
    for (int i = 0; i < columns.size(); i++) {
      String key = ScanRequest.keyOf(columns.get(i).name());
      if (positions.putIfAbsent(key, i) != null) {
        twins.add(key);
      }
    }
  }

  public List<FileColumn> columns() {
    return columns;
  }

  /** All the row groups, unless the footer {@link #isLarge}. */
  public List<Group> groups() {
    return groups;
  }

  /** Whether its row groups are too many to hold, and must be read by sections. */
  public boolean isLarge() {
    return !sections.isEmpty();
  }

  /** The sections of a large footer that may have row groups of the piece. */
  List<Section> sectionsOf(FilePiece piece) {
    return sections.stream()
        .filter(
            section ->
                section.maxOffset >= piece.offset()
                    && section.minOffset - piece.offset() < piece.length())
        .toList();
  }

  /** Reads all of a large footer, and gives it one row group that stands for the whole file. */
  Footer summed() {
    Optional<Group> sum =
        sections.stream()
            .flatMap(section -> section.read.get().stream())
            .reduce(
                (a, b) ->
                    new Group(
                        a.number,
                        a.offset,
                        a.rows + b.rows,
                        IntStream.range(0, columns.size())
                            .mapToObj(i -> a.chunks.get(i).and(b.chunks.get(i)))
                            .toList()));
    return new Footer(columns, sum.stream().toList(), sections, null, index);
  }

  /** The rows of one of {@link #groups} and of those before it. */
  long rowsThrough(Group group) {
    return groups.subList(0, group.number + 1).stream().mapToLong(Group::rows).sum();
  }

  /** The same file, with other names for its columns, and no index. */
  Footer withColumns(List<FileColumn> renamed) {
    return new Footer(renamed, groups, sections, wholeFile, null);
  }

  /** The position of the column with this name, or -1. Among twins, case decides if it can. */
  public int positionOf(String name) {
    int[] exact = hasTwins(name) ? spelt(name) : NONE;
    return exact.length > 0 ? exact[0] : positions.getOrDefault(ScanRequest.keyOf(name), -1);
  }

  /** The index that pandas left out of the columns, if there is one. */
  public @Nullable RangeIndex index() {
    return index == null || positionOf(index.name()) >= 0 ? null : index;
  }

  /** Whether the values of this column are those of the {@link #index()}. */
  public boolean isIndex(String name) {
    return index() instanceof RangeIndex range && NameCase.same(range.name(), name);
  }

  /** Whether several columns have this name, if case is ignored. */
  public boolean hasTwins(String name) {
    return twins.contains(ScanRequest.keyOf(name));
  }

  /** Whether case, too, leaves open which of several columns has this name. */
  public boolean isAmbiguous(String name) {
    return hasTwins(name) && spelt(name).length != 1;
  }

  private int[] spelt(String name) {
    return IntStream.range(0, columns.size())
        .filter(i -> columns.get(i).name().equals(name))
        .toArray();
  }

  /** The file's bytes, if it is so small that they all came with the footer. */
  @Nullable Bytes wholeFile() {
    return wholeFile;
  }

  /** About what it takes on the heap. */
  public int retainedBytes() {
    long metadata = 256L * columns.size() * (groups.size() + 1) + 128L * sections.size() + 512;
    metadata += index == null ? 0 : 2L * index.name().length();
    return (int) Math.min(Integer.MAX_VALUE, metadata + (wholeFile == null ? 0 : wholeFile.end()));
  }
}
