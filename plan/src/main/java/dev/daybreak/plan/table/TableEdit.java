package dev.daybreak.plan.table;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.Nulls;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Type;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One change to a table's definition. A path names a column, or a field of a struct in one. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface TableEdit {
  /** With a default, the rows that the table has get that value too. */
  record AddColumn(
      List<String> path,
      Type type,
      boolean required,
      boolean ifAbsent,
      @Nullable Literal otherwise,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
          List<Part> parts)
      implements TableEdit {
    public AddColumn(
        List<String> path,
        Type type,
        boolean required,
        boolean ifAbsent,
        @Nullable Literal otherwise) {
      this(path, type, required, ifAbsent, otherwise, List.of());
    }
  }

  /**
   * What a new column's type says of a field within it.
   *
   * @param path from that column, through any {@code element}, {@code key} and {@code value}
   */
  record Part(List<String> path, boolean required, @Nullable String comment) {}

  /** Within the definition of a table: these of its columns have {@link GuessedTypes}. */
  record NoteGuesses(List<String> columns) implements TableEdit {}

  record DropColumn(List<String> path, boolean ifExists) implements TableEdit {}

  record RenameColumn(List<String> path, String name) implements TableEdit {}

  record ChangeType(List<String> path, Type type) implements TableEdit {}

  /** The value has the column's type, and is a null to drop the default. */
  record SetDefault(String column, Literal value) implements TableEdit {}

  record AllowNulls(List<String> path) implements TableEdit {}

  record CommentColumn(List<String> path, @Nullable String comment) implements TableEdit {}

  /** With no column to follow, it becomes the first. */
  record MoveColumn(List<String> path, @Nullable String after) implements TableEdit {}

  record AddPartitionField(String column, Transform transform, @Nullable String name)
      implements TableEdit {}

  /** With the identity, it may be named as the field instead of as its column. */
  record DropPartitionField(String column, Transform transform) implements TableEdit {}

  record SetProperties(Map<String, String> values) implements TableEdit {}

  record UnsetProperties(List<String> keys) implements TableEdit {}

  /** Asks the table's writers for this order within their files. */
  record OrderWrites(List<Key> keys) implements TableEdit {}

  /**
   * Names a snapshot, which then does not expire.
   *
   * @param snapshot null for the one that is current at the commit
   * @param retainMillis the snapshot's age at which the tag may expire; null for the table's own
   */
  record SetTag(
      String name, IfTagged ifTagged, @Nullable Long snapshot, @Nullable Long retainMillis)
      implements TableEdit {}

  /** What becomes of a tag that has the name already. */
  enum IfTagged {
    FAIL,
    KEEP,
    REPLACE,
    /** And there must be one. */
    ONLY_REPLACE
  }

  record DropTag(String name, boolean ifExists) implements TableEdit {}

  /** Gives the table the rows of an ancestor of its current snapshot. */
  record RollBack(long snapshot) implements TableEdit {}

  /** The same, for the last ancestor that was made before this time. */
  record RollBackToTime(long millis) implements TableEdit {}

  /** Gives the table the rows of any snapshot that it has: that of this id, or else of this tag. */
  record SetCurrent(@Nullable Long snapshot, @Nullable String ref) implements TableEdit {}

  record Key(String column, boolean descending, boolean nullsFirst) {}
}
