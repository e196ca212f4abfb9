package dev.daybreak.storage.table;

import static java.util.Objects.requireNonNull;

import dev.daybreak.plan.Field;
import dev.daybreak.plan.table.FieldIds;
import dev.daybreak.plan.table.KeyBucket;
import dev.daybreak.plan.table.PinnedFile;
import dev.daybreak.plan.table.PinnedTable;
import dev.daybreak.plan.table.TableSchema;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * How files of a table lie by the hash of some columns: each is within one of so many buckets.
 *
 * @param keys by the names that they have now
 * @param count a power of two
 */
public record TableBuckets(List<String> keys, int count) {
  /** Files in fewer buckets than most are read with them, as long as they have this share. */
  private static final int MOST_BUCKETS_JOINED = 2;

  /** Null unless every file lies by the same keys. */
  public static @Nullable TableBuckets of(PinnedTable table) {
    Names names = new Names(table.schema());
    TableBuckets coarsest = null;
    for (PinnedFile file : table.files()) {
      TableBuckets own = names.of(file);
      if (own == null || (coarsest != null && !own.keys.equals(coarsest.keys))) {
        return null;
      }
      coarsest = coarsest == null || own.count < coarsest.count ? own : coarsest;
    }
    return coarsest;
  }

  /**
   * The table as two: first files that lie alike and have at least half of its bytes, and then the
   * others, such as another engine's. Empty if either would have none.
   */
  public static List<PinnedTable> apart(PinnedTable table) {
    if (table.schema().fieldIds() == null) {
      return List.of();
    }
    Names names = new Names(table.schema());
    Map<TableBuckets, Long> bytes = new LinkedHashMap<>();
    for (PinnedFile file : table.files()) {
      if (names.of(file) instanceof TableBuckets own) {
        bytes.merge(own, file.size(), Long::sum);
      }
    }
    long all = table.files().stream().mapToLong(PinnedFile::size).sum();
    TableBuckets finest =
        bytes.keySet().stream()
            .filter(each -> 2 * each.bytesHeld(bytes) >= all)
            .max(Comparator.comparingInt(TableBuckets::count))
            .orElse(null);
    if (finest == null) {
      return List.of();
    }
    var most = new TableBuckets(finest.keys, Math.max(1, finest.count / MOST_BUCKETS_JOINED));
    Predicate<PinnedFile> lies = file -> most.holds(names.of(file));
    return table.files().stream().allMatch(lies)
        ? List.of()
        : List.of(KeptFiles.only(table, lies), KeptFiles.only(table, lies.negate()));
  }

  /** Of a file that lies so. */
  public int bucketOf(PinnedFile file) {
    KeyBucket own = requireNonNull(file.bucket());
    return own.index() / (own.count() / count);
  }

  private boolean holds(@Nullable TableBuckets other) {
    return other != null && other.keys.equals(keys) && other.count >= count;
  }

  private long bytesHeld(Map<TableBuckets, Long> bytes) {
    return bytes.entrySet().stream()
        .filter(entry -> holds(entry.getKey()))
        .mapToLong(Map.Entry::getValue)
        .sum();
  }

  /** Reads files' names. A key counts only while its column is there, and hashes as it did. */
  static final class Names {
    private final Map<String, String> columns = new HashMap<>();

    Names(TableSchema schema) {
      if (schema.fieldIds() instanceof FieldIds fields) {
        Map<String, Integer> ids = new HashMap<>();
        fields.columns().forEach((id, name) -> ids.put(name, id));
        for (Field column : schema.columns()) {
          if (ids.get(column.name()) instanceof Integer id
              && !schema.unusable().containsKey(column.name())
              && !column.type().nanos()) {
            columns.put(KeyBucket.key(id, column.type()), column.name());
          }
        }
      }
    }

    @Nullable TableBuckets of(PinnedFile file) {
      KeyBucket bucket = columns.isEmpty() ? null : file.bucket();
      return bucket == null || !columns.keySet().containsAll(bucket.keys())
          ? null
          : new TableBuckets(
              bucket.keys().stream().map(key -> requireNonNull(columns.get(key))).toList(),
              bucket.count());
    }
  }
}
