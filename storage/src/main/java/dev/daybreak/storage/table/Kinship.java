package dev.daybreak.storage.table;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.storage.source.ScanRequest;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Groups files that share columns. Any text passes for CSV, so a CSV file outside the table's group
 * may be an error page or have another delimiter, and would add rows of nulls.
 */
final class Kinship {
  private record Family(String url, boolean csv, Set<String> keys) {}

  private final List<Family> families = new ArrayList<>();

  void add(String url, boolean csv, Collection<String> columns) {
    Set<String> keys = new HashSet<>(columns.stream().map(ScanRequest::keyOf).toList());
    List<Family> kin =
        families.stream().filter(family -> keys.stream().anyMatch(family.keys::contains)).toList();
    if (kin.isEmpty()) {
      families.add(new Family(url, csv, keys));
      return;
    }
    kin.getFirst().keys.addAll(keys);
    for (Family other : kin.subList(1, kin.size())) {
      kin.getFirst().keys.addAll(other.keys);
      families.remove(other);
    }
  }

  void requireOneFamily() {
    for (int i = 1; i < families.size(); i++) {
      if (families.getFirst().csv || families.get(i).csv) {
        throw new JobException(
            ErrorCode.BAD_DATA,
            "%s and %s have no column in common. Check their headers and delimiters, or move the one that is no part of the table."
                .formatted(families.getFirst().url, families.get(i).url));
      }
    }
  }
}
