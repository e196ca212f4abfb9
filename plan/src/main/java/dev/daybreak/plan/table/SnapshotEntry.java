package dev.daybreak.plan.table;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.daybreak.plan.Literal;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a table's snapshot says of one data file, as far as that changes its rows.
 *
 * @param path as the table spells it, which is how delete files name it; empty if there are none,
 *     and new ones would name it by its URL or are not asked for
 * @param partition by column, the value of every row, whatever the file holds
 * @param imported null unless the table has a name mapping, and so may have files without field ids
 * @param numbers null unless a statement may remove its rows
 * @param lineage null unless its rows have ids
 * @param foreign whether its name looks like a {@link KeyBucket}'s, though no job of this table
 *     wrote it
 */
public record SnapshotEntry(
    String path,
    Map<String, Literal> partition,
    List<Deletes> deletes,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Import imported,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Numbers numbers,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable RowLineage lineage,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) @JsonSetter(nulls = Nulls.AS_EMPTY)
        boolean foreign) {
  public static final SnapshotEntry PLAIN = new SnapshotEntry("", Map.of(), List.of());

  public SnapshotEntry(String path, Map<String, Literal> partition, List<Deletes> deletes) {
    this(path, partition, deletes, null, null, null, false);
  }

  public SnapshotEntry with(List<Deletes> others) {
    return new SnapshotEntry(path, partition, others, imported, numbers, lineage, foreign);
  }

  public SnapshotEntry with(Numbers others) {
    return new SnapshotEntry(path, partition, deletes, imported, others, lineage, foreign);
  }

  /** The values of {@link RowEdit#ROW} in the file, with those of deleted rows. */
  public record Numbers(long first, long count) {
    public long end() {
      return first + count;
    }
  }

  /**
   * Which fields the file had when it joined the table.
   *
   * @param counted the words of a bit set: the ids that have metrics, and those that enclose them
   * @param lastId fields with higher ids were added to the table after the file
   */
  public record Import(List<Long> counted, int lastId) {
    public static final Import UNKNOWN = new Import(List.of(), Integer.MAX_VALUE);

    /** The mapping alone finds its columns, in any case, whatever ids the file has. */
    public static final Import BY_NAME = new Import(List.of(), -1);

    /** Stands for any id that is in neither the table's schemas nor its mapping. */
    public static final int FORGOTTEN = 0;

    public boolean counts(int id) {
      return id >= 0
          && id / Long.SIZE < counted.size()
          && ((counted.get(id / Long.SIZE) >>> id) & 1) != 0;
    }
  }

  /**
   * A Parquet file of the positions or the keys of deleted rows, or a vector inside a file.
   *
   * @param keys the columns by whose values it deletes; empty if it has positions
   * @param positions how many it has, if it is a Parquet file that is known to be of this data file
   *     alone; else 0
   */
  public record Deletes(
      PinnedFile file,
      @Nullable Vector vector,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> keys,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) @JsonSetter(nulls = Nulls.AS_EMPTY)
          long positions) {
    public Deletes {
      keys = Objects.requireNonNullElse(keys, List.of());
    }
  }

  /** A bitmap of so many rows, in a range of a file's bytes. */
  public record Vector(long offset, int length, long rows) {}
}
