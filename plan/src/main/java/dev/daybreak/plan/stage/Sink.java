package dev.daybreak.plan.stage;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.Nulls;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Field;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.OutputFormat;
import dev.daybreak.plan.SortKey;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.table.FolderOutput;
import dev.daybreak.plan.table.KeyBucket;
import dev.daybreak.plan.table.StoredRows;
import dev.daybreak.plan.table.TableOutput;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Where a stage's rows go. A row's bucket depends on the row alone. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface Sink {
  int buckets();

  static Sink uncounted(Sink sink) {
    return sink instanceof Counted counted ? counted.by() : sink;
  }

  /**
   * By the top bits of the keys' hash, so bucket b of n is the same share of all keys in every
   * stage.
   *
   * @param buckets a power of two
   * @param samples about how many values of the sampled columns each task reports
   * @param ownerCount null unless its buckets have {@link Owners}
   * @param reversible whether a lone number is hashed so that its bucket implies some of its bits.
   *     All of a job's stages agree on this
   */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  record Hash(
      List<Symbol> keys,
      int buckets,
      List<Symbol> sampled,
      int samples,
      @Nullable Integer ownerCount,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) @JsonSetter(nulls = Nulls.AS_EMPTY)
          boolean reversible)
      implements Sink {
    public Hash(List<Symbol> keys, int buckets, List<Symbol> sampled, int samples) {
      this(keys, buckets, sampled, samples, null);
    }

    public Hash(
        List<Symbol> keys,
        int buckets,
        List<Symbol> sampled,
        int samples,
        @Nullable Integer ownerCount) {
      this(keys, buckets, sampled, samples, ownerCount, false);
    }

    public Hash(List<Symbol> keys, int buckets) {
      this(keys, buckets, List.of(), 0);
    }

    public Hash ownedBy(int count) {
      return new Hash(keys, buckets, sampled, samples, count, reversible);
    }

    public Hash sampling(List<Symbol> columns, int perTask) {
      return new Hash(keys, buckets, columns, perTask, ownerCount, reversible);
    }

    public @Nullable Owners owners() {
      return ownerCount == null ? null : new Owners(ownerCount, buckets);
    }
  }

  /**
   * As {@link Hash}, of rows that already lie in wider buckets by the same keys. So each split
   * writes a range of buckets of its own, and their readers need only its run.
   *
   * @param starts each split's first bucket, ascending. Its range ends at the next greater one
   * @param replica null unless a shared exchange is gathered several times
   */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  record Refine(
      List<Symbol> keys,
      int buckets,
      List<Integer> starts,
      @Nullable Replica replica,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) @JsonSetter(nulls = Nulls.AS_EMPTY)
          boolean reversible)
      implements Sink {
    public Refine(List<Symbol> keys, int buckets, List<Integer> starts, @Nullable Replica replica) {
      this(keys, buckets, starts, replica, false);
    }

    public Refine(List<Symbol> keys, int buckets, List<Integer> starts) {
      this(keys, buckets, starts, null);
    }

    /** The same buckets, as any split could write them. */
    public Hash asHash() {
      return new Hash(keys, buckets, List.of(), 0, null, reversible);
    }

    /** The first split whose range starts at this bucket or after it. */
    public int firstSplitFrom(int bucket) {
      int split = Collections.binarySearch(starts, bucket);
      while (split > 0 && starts.get(split - 1) == bucket) {
        split--;
      }
      return split >= 0 ? split : -split - 1;
    }

    /** The first split whose range has this bucket. */
    public int firstSplitWith(int bucket) {
      return firstSplitFrom(starts.get(firstSplitFrom(bucket + 1) - 1));
    }

    /** The fewest equal buckets of which each lies within one split's range. */
    public int wideBuckets() {
      return buckets / Integer.lowestOneBit(starts.stream().reduce(buckets, (a, b) -> a | b));
    }

    /** The bucket after a split's last. */
    public int end(int split) {
      int next = firstSplitFrom(starts.get(split) + 1);
      return next < starts.size() ? starts.get(next) : buckets;
    }
  }

  /**
   * As another sink, for rows that are to be a table's files. Each sample is the hash of a
   * partition's values, and its weight is exactly the rows that have it.
   *
   * @param by a {@link Sample} for a trial, which stores nothing. Its samples also have the number
   *     of their split
   */
  record Counted(Sink by, List<Symbol> partition) implements Sink {
    public static final int MAX_PARTITIONS = Samples.MAX_COUNT / 2;

    @Override
    public int buckets() {
      return by.buckets();
    }

    /** Fails the job if its table would have too many partitions. */
    public static void checkPartitions(int count) {
      if (count > MAX_PARTITIONS) {
        throw new JobException(
            ErrorCode.LIMIT_EXCEEDED,
            "A job can write at most %,d partitions. Partition by a column with fewer values, or write some in each of several jobs."
                .formatted(MAX_PARTITIONS));
      }
    }
  }

  /**
   * To a group of buckets by the hash of the partition's values, and within that as {@link Hash}.
   *
   * @param groups in ascending order
   * @param splits if not null, the stage has so many, each a task. Their numbers then take the
   *     place of the keys, so a bucket has the rows of neighbouring splits
   */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  record ByPartition(
      List<Symbol> partition, List<Symbol> keys, List<Group> groups, @Nullable Integer splits)
      implements Sink {
    /** The partitions whose hashes are from this one up to the next group's. */
    public record Group(long firstHash, int buckets) {}

    @Override
    public int buckets() {
      return groups.stream().mapToInt(Group::buckets).sum();
    }
  }

  /**
   * By order: a row's bucket is the number of bounds that are not after it.
   *
   * @param bounds ascending values of the order's first keys. A key that one lacks counts as null
   */
  record Range(List<SortKey> order, List<List<Literal>> bounds) implements Sink {
    @Override
    public int buckets() {
      return bounds.size() + 1;
    }
  }

  /** To one bucket. Each task reports about {@code samples} values of the sampled columns. */
  record Single(List<Symbol> sampled, int samples) implements Sink {
    @Override
    public int buckets() {
      return 1;
    }
  }

  /** Nowhere: its runs are empty. Each task reports about {@code samples} of its rows. */
  record Sample(List<Symbol> sampled, int samples) implements Sink {
    @Override
    public int buckets() {
      return 1;
    }
  }

  /**
   * To new files of {@link StoredRows}, whose columns the root gives. Its runs are empty. A task
   * has a result for each file, with the file's line in place of an ETag.
   */
  record Store(StoredRows rows) implements Sink {
    @Override
    public int buckets() {
      return 1;
    }
  }

  /** Sorted rows, encoded as chunks of the output. The result of a split is its size. */
  record Encode(Layout layout) implements Sink {
    public static final int CHUNKS = 0;
    public static final int METADATA = 1;

    @Override
    public int buckets() {
      return 2;
    }
  }

  /**
   * Split i uploads part i + 1 of the output, and its result has the part's ETag. Its run is empty.
   *
   * @param encoded whether the input is what an {@link Encode} stage wrote, or else sorted rows
   * @param target null until the commit protocol has opened an upload
   */
  record Upload(Layout layout, boolean encoded, @Nullable Target target) implements Sink {
    @Override
    public int buckets() {
      return 1;
    }
  }

  /**
   * The output's format and columns.
   *
   * @param version of the encoding, or null for the first. No worker is given an earlier one
   * @param files null unless it is a table
   * @param folder null unless it is a folder
   */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  record Layout(
      OutputFormat format,
      List<Symbol> columns,
      List<Field> fields,
      @Nullable Integer version,
      @Nullable DataFiles files,
      @Nullable FolderFiles folder) {
    public static final int VERSION = 3;

    public Layout(OutputFormat format, List<Symbol> columns, List<Field> fields) {
      this(format, columns, fields, VERSION, null);
    }

    public Layout(
        OutputFormat format,
        List<Symbol> columns,
        List<Field> fields,
        @Nullable Integer version,
        @Nullable DataFiles files) {
      this(format, columns, fields, version, files, null);
    }

    public Layout in(FolderFiles others) {
      return new Layout(format, columns, fields, version, files, others);
    }
  }

  /**
   * Each split of the upload writes whole blocks of this folder. In place of an ETag, its result
   * has the names under which their files wait, a line each.
   *
   * @param firstRows for each split, the number of its first row among all
   */
  record FolderFiles(FolderOutput output, List<Long> firstRows) {}

  /**
   * Each split of the upload writes whole files of this table. In place of an ETag, its result
   * describes them.
   *
   * @param buckets for each split, which keys it has; null if its files' names do not say
   */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  record DataFiles(TableOutput table, int mostPerSplit, @Nullable List<KeyBucket> buckets) {
    public KeyBucket bucketOf(int split) {
      return buckets == null ? new KeyBucket(List.of(), 0, 1) : buckets.get(split);
    }
  }

  /**
   * An open multipart upload.
   *
   * @param firstFile for a table, the number in the name of each split's first file
   */
  record Target(String url, String uploadId, int firstFile) {
    public Target(String url, String uploadId) {
      this(url, uploadId, 0);
    }
  }
}
