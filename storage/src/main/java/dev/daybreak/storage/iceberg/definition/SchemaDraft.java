package dev.daybreak.storage.iceberg.definition;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.NameCase;
import dev.daybreak.storage.iceberg.metadata.Draft;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.UpdateSchema;
import org.jspecify.annotations.Nullable;

/**
 * Gathers edits of different columns into one update. The library keeps a whole schema for each
 * update, so one for each edit would cost by the square of a table's width.
 */
final class SchemaDraft {
  /** Of all the versions that one statement makes. Each takes about 100 bytes. */
  private static final int MAX_FIELDS = 500_000;

  private final Draft draft;
  private final Set<String> edited = new HashSet<>();
  private final Map<String, String> added = new HashMap<>();
  private @Nullable UpdateSchema update;
  private long fields;

  SchemaDraft(Draft draft) {
    this.draft = draft;
  }

  /** A schema that has all edits so far to the column of this path, which is now edited too. */
  Schema schemaFor(List<String> path) {
    if (edited.contains(NameCase.fold(path.getFirst()))) {
      var _ = table();
    }
    noteEdited(path);
    return draft.current().schema();
  }

  UpdateSchema update() {
    if (update == null) {
      update = draft.table().updateSchema();
    }
    return update;
  }

  int formatVersion() {
    return draft.current().formatVersion();
  }

  void noteEdited(List<String> path) {
    edited.add(NameCase.fold(path.getFirst()));
  }

  void noteAdded(String column) {
    added.put(NameCase.fold(column), column);
  }

  /** The spelling of a column that only the update has yet, which can describe and move it. */
  @Nullable String addedName(List<String> path) {
    return path.size() == 1 ? added.get(NameCase.fold(path.getFirst())) : null;
  }

  /** With all edits so far, for another version to be built on. */
  BaseTable table() {
    fields += current().schema().idToName().size();
    if (fields > MAX_FIELDS) {
      throw new JobException(
          ErrorCode.LIMIT_EXCEEDED,
          "This statement has too many changes for so wide a table. Split it.");
    }
    return draft.table();
  }

  TableMetadata current() {
    if (update != null) {
      update.commit();
      update = null;
    }
    edited.clear();
    added.clear();
    return draft.current();
  }
}
