package dev.daybreak.storage.iceberg.commit;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.TableMetadata;
import org.jspecify.annotations.Nullable;

/**
 * Tests whether a file may concern the partitions that a job has written to. If the table was by
 * day, and is now by day and hub, an old file of another day does not.
 */
final class WrittenPartitions implements Predicate<ContentFile<?>> {
  private final Map<Integer, Predicate<ContentFile<?>>> bySpec = new HashMap<>();

  WrittenPartitions(List<DataFile> written, TableMetadata table) {
    List<String> current = fieldsOf(table.spec());
    for (PartitionSpec spec : table.specs()) {
      List<String> own = fieldsOf(spec);
      List<String> shared = own.stream().filter(current::contains).toList();
      Set<List<@Nullable Object>> values =
          written.stream().map(file -> valuesOf(file, current, shared)).collect(Collectors.toSet());
      bySpec.put(spec.specId(), file -> values.contains(valuesOf(file, own, shared)));
    }
  }

  /** Whether any file of the older partitioning can fail the test. */
  static boolean canRuleOut(PartitionSpec current, PartitionSpec older) {
    return fieldsOf(older).stream().anyMatch(fieldsOf(current)::contains);
  }

  /** Whether each file of the other partitioning lies in one partition of the current. */
  static boolean isExactFor(PartitionSpec current, PartitionSpec other) {
    return fieldsOf(other)
        .containsAll(
            fieldsOf(current).stream().filter(field -> !field.startsWith("void ")).toList());
  }

  @Override
  public boolean test(ContentFile<?> file) {
    return bySpec.getOrDefault(file.specId(), _ -> true).test(file);
  }

  private static List<String> fieldsOf(PartitionSpec spec) {
    return spec.fields().stream().map(field -> field.transform() + " " + field.sourceId()).toList();
  }

  private static List<@Nullable Object> valuesOf(
      ContentFile<?> file, List<String> fields, List<String> wanted) {
    List<@Nullable Object> values = new ArrayList<>();
    for (String field : wanted) {
      Object value = file.partition().get(fields.indexOf(field), Object.class);
      values.add(value instanceof CharSequence text ? text.toString() : value);
    }
    return values;
  }
}
