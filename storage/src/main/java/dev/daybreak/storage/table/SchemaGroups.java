package dev.daybreak.storage.table;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.storage.text.TextSample;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Groups files that share columns, to find one that is no part of the table and would add rows of
 * nulls: an export's {@code manifest.json}, an error page, or a part with another delimiter.
 */
final class SchemaGroups {
  /** What a file holds. */
  enum Form {
    PARQUET,
    CSV,
    JSON_RECORDS,
    /** A single JSON object. */
    DOCUMENT;

    static Form of(TextSample sample) {
      if (sample.csv()) {
        return CSV;
      }
      return sample.whole() && sample.estimatedRows() == 1 ? DOCUMENT : JSON_RECORDS;
    }
  }

  /** Files that are linked by their columns. The URL and the form are those of the first. */
  private record Family(String url, Form form, Set<String> keys) {}

  private final List<Family> families = new ArrayList<>();
  private final Map<List<String>, String> documentByKeys = new LinkedHashMap<>();
  private final Set<String> keysOfOthers = new HashSet<>();
  private boolean onlyJson = true;

  void add(String url, Form form, List<String> keys) {
    onlyJson &= form != Form.PARQUET && form != Form.CSV;
    if (form == Form.DOCUMENT) {
      documentByKeys.putIfAbsent(keys, url);
    } else {
      keysOfOthers.addAll(keys);
    }
    List<Family> kin =
        families.stream().filter(family -> keys.stream().anyMatch(family.keys::contains)).toList();
    if (kin.isEmpty()) {
      families.add(new Family(url, form, new HashSet<>(keys)));
      return;
    }
    kin.getFirst().keys.addAll(keys);
    for (Family other : kin.subList(1, kin.size())) {
      kin.getFirst().keys.addAll(other.keys);
      families.remove(other);
    }
  }

  void requireNoStranger(List<String> declaredKeys) {
    if (declaredKeys.isEmpty()) {
      requireOneFamily();
    }
    if (!keysOfOthers.isEmpty()) {
      Set<String> known = new HashSet<>(keysOfOthers);
      known.addAll(declaredKeys);
      documentByKeys.forEach((keys, url) -> requireRow(url, keys, known));
    }
  }

  private void requireOneFamily() {
    for (int i = 1; i < families.size(); i++) {
      if (families.getFirst().form != Form.PARQUET || families.get(i).form != Form.PARQUET) {
        throw new JobException(
            ErrorCode.BAD_DATA,
            "%s and %s have no column in common. Check their headers and delimiters, or move the one that is no part of the table. If both are, declare the table's columns."
                .formatted(families.getFirst().url, families.get(i).url));
      }
    }
  }

  /** A manifest may share a key such as {@code id} with the files that it describes. */
  private void requireRow(String document, List<String> keys, Set<String> known) {
    long shared = keys.stream().filter(known::contains).count();
    if (onlyJson ? shared == 0 : 2 * shared < keys.size()) {
      throw new JobException(
          ErrorCode.BAD_DATA,
          "%s is a single JSON object, and most of its keys are no columns of the other files. Move it, or leave it out with a glob. If it is a row, declare its keys among the table's columns."
              .formatted(document));
    }
  }
}
