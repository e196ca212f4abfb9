package dev.daybreak.storage.parquet;

import dev.daybreak.plan.Literal;
import dev.daybreak.plan.NameCase;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.Type;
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
import java.util.function.Function;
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
   * @param entries how many values and nulls it has
   * @param leaves the chunks of a nested column, which this one sums up
   */
  public record Chunk(
      long offset,
      long length,
      long uncompressedLength,
      CompressionCodec codec,
      Bounds bounds,
      long distinct,
      boolean looksEmpty,
      boolean infinities,
      long entries,
      List<Chunk> leaves) {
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
          false,
          0,
          List.of());
    }

    static Chunk ofLeaves(List<Chunk> leaves) {
      return new Chunk(
          leaves.getFirst().offset,
          leaves.stream().mapToLong(Chunk::length).sum(),
          leaves.stream().mapToLong(Chunk::uncompressedLength).sum(),
          leaves.getFirst().codec,
          Bounds.UNKNOWN,
          0,
          false,
          false,
          leaves.stream().mapToLong(Chunk::entries).sum(),
          leaves);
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
          false,
          entries + other.entries,
          IntStream.range(0, leaves.size())
              .mapToObj(i -> leaves.get(i).and(other.leaves.get(i)))
              .toList());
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

  /** The nested columns, by position. */
  private final Map<Integer, FileField.Group> nested;

  /** By name, the columns that have one value in every row, as their table says. */
  private final Map<String, Literal> constants = new HashMap<>();

  private final List<Group> groups;
  private final List<Section> sections;
  private final @Nullable Bytes wholeFile;
  private final @Nullable RangeIndex index;
  private final Map<String, Integer> positions = new HashMap<>();
  private final Set<String> twins = new HashSet<>();

  Footer(
      List<FileColumn> columns,
      Map<Integer, FileField.Group> nested,
      List<Group> groups,
      List<Section> sections,
      @Nullable Bytes wholeFile,
      @Nullable RangeIndex index) {
    this.index = index;
    this.sections = sections;
    this.columns = columns;
    this.nested = nested;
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

  /** Null unless the column at this position is nested. */
  FileField.@Nullable Group nestedAt(int position) {
    return nested.get(position);
  }

  /**
   * The type of a column, in which each leaf that seems to have no value is {@link Type#UNTYPED}.
   * Writers give the elements of empty lists any type.
   */
  public Type evidentType(int position, Function<FileColumn, Type> ofLeaf) {
    return nestedAt(position) instanceof FileField field
        ? evidentType(field, position, ofLeaf)
        : ofLeaf.apply(columns.get(position));
  }

  private Type evidentType(FileField field, int position, Function<FileColumn, Type> ofLeaf) {
    return switch (field) {
      case FileField.Group group ->
          group
              .type()
              .holding(
                  group.children().stream()
                      .map(child -> evidentType(child, position, ofLeaf))
                      .toList());
      case FileField.Leaf leaf ->
          groups.stream()
                  .allMatch(
                      group -> group.chunks.get(position).leaves.get(leaf.position()).looksEmpty)
              ? Type.UNTYPED
              : ofLeaf.apply(leaf.column());
    };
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
    return new Footer(columns, nested, sum.stream().toList(), sections, null, index);
  }

  /** The rows of one of {@link #groups} and of those before it. */
  long rowsThrough(Group group) {
    return groups.subList(0, group.number + 1).stream().mapToLong(Group::rows).sum();
  }

  /** The same file, with other names for its columns, and no index. */
  Footer withColumns(
      List<FileColumn> renamed,
      Map<Integer, FileField.Group> renamedWithin,
      Map<String, Literal> absent) {
    var footer = new Footer(renamed, renamedWithin, groups, sections, wholeFile, null);
    footer.constants.putAll(absent);
    return footer;
  }

  /** The value in every row of a column that the file lacks, or stores with no values. */
  Literal absentValue(Symbol column) {
    Literal none = new Literal.Null(column.type());
    return positionOf(column.name()) < 0 ? constants.getOrDefault(column.name(), none) : none;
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
    long leaves = nested.values().stream().flatMap(FileField::leaves).count();
    long metadata =
        256L * (columns.size() + leaves) * (groups.size() + 1) + 128L * sections.size() + 512;
    metadata += index == null ? 0 : 2L * index.name().length();
    return (int) Math.min(Integer.MAX_VALUE, metadata + (wholeFile == null ? 0 : wholeFile.end()));
  }
}
