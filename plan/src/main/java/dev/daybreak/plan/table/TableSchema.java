package dev.daybreak.plan.table;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.daybreak.plan.Field;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a worker needs to know of a table to read its files.
 *
 * @param columns all columns, with the partition columns last
 * @param url as the user gave it; jobs that name the same one may share reads
 * @param format of every file, if declared; otherwise each file's extension gives it
 * @param unusable by column name; the types of these columns mean nothing. A name that is not among
 *     the columns is one that no file may turn out to have
 * @param valueless the columns that are null in every row and have no type, so that a query takes
 *     them as it takes the keyword NULL
 * @param digits the VARCHAR columns that are known to hold only whole numbers, such as {@code 09},
 *     and so may also stand where a number is needed
 * @param folderChecks the partition columns whose folders are not yet known to agree with the files
 * @param units what the columns count that were written as durations or periods
 * @param fieldIds null if files' columns are matched by name
 * @param inSessionZone the TIMESTAMP columns that stand for instants in the session's time zone
 * @param ofFirstVersion only stored plans have it, and none of those is run
 */
public record TableSchema(
    List<Field> columns,
    int partitionColumnCount,
    String url,
    @Nullable TableFormat format,
    Origin origin,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, Unusable> unusable,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> valueless,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> digits,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, FolderCheck> folderChecks,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonProperty("durations")
        Map<String, CountUnit> units,
    @JsonInclude(value = JsonInclude.Include.CUSTOM, valueFilter = TextSchema.Plain.class)
        TextSchema text,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable FieldIds fieldIds,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> inSessionZone,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) @JsonSetter(nulls = Nulls.AS_EMPTY)
        boolean ofFirstVersion) {
  /** Where the names and types of the columns inside the files came from. */
  public enum Origin {
    DECLARED,
    /** From every file's footer or header. */
    INFERRED,
    /** From some of the files or records, so the rest may hold other columns. */
    SAMPLED,
    /** As SAMPLED, for a query that asks for all columns but some. */
    SAMPLED_FOR_STAR
  }

  /** Where they are empty, the marks on columns are not stored. */
  public TableSchema {
    unusable = Objects.requireNonNullElse(unusable, Map.of());
    valueless = Objects.requireNonNullElse(valueless, List.of());
    digits = Objects.requireNonNullElse(digits, List.of());
    folderChecks = Objects.requireNonNullElse(folderChecks, Map.of());
    units = Objects.requireNonNullElse(units, Map.of());
    inSessionZone = Objects.requireNonNullElse(inSessionZone, List.of());
    text = Objects.requireNonNullElse(text, TextSchema.PLAIN);
  }

  public TableSchema(
      List<Field> columns,
      int partitionColumnCount,
      String url,
      @Nullable TableFormat format,
      Origin origin,
      Map<String, Unusable> unusable,
      List<String> valueless,
      List<String> digits,
      Map<String, FolderCheck> folderChecks,
      Map<String, CountUnit> units,
      TextSchema text,
      @Nullable FieldIds fieldIds) {
    this(
        columns,
        partitionColumnCount,
        url,
        format,
        origin,
        unusable,
        valueless,
        digits,
        folderChecks,
        units,
        text,
        fieldIds,
        List.of(),
        false);
  }

  public TableSchema(List<Field> columns, int partitionColumnCount) {
    this(
        columns,
        partitionColumnCount,
        "",
        null,
        Origin.DECLARED,
        Map.of(),
        List.of(),
        List.of(),
        Map.of(),
        Map.of(),
        TextSchema.PLAIN,
        null);
  }

  /** Of Parquet files that have just these columns. */
  public static TableSchema ofParquet(List<Field> columns, String url, List<String> valueless) {
    return new TableSchema(
        columns,
        0,
        url,
        TableFormat.PARQUET,
        Origin.DECLARED,
        Map.of(),
        valueless,
        List.of(),
        Map.of(),
        Map.of(),
        TextSchema.PLAIN,
        null);
  }

  /** Of Parquet files whose columns are matched by id. */
  public static TableSchema byIds(
      List<Field> columns, String url, Map<String, Unusable> unusable, FieldIds ids) {
    return new TableSchema(
        columns,
        0,
        url,
        TableFormat.PARQUET,
        Origin.DECLARED,
        unusable,
        List.of(),
        List.of(),
        Map.of(),
        Map.of(),
        TextSchema.PLAIN,
        ids);
  }

  public TableSchema withOrigin(Origin other) {
    return with(columns, other, unusable, text);
  }

  public TableSchema withText(TextSchema other) {
    return with(columns, origin, unusable, other);
  }

  public TableSchema withUnusable(Map<String, Unusable> other) {
    return with(columns, origin, other, text);
  }

  public TableSchema withColumns(List<Field> others) {
    return with(others, origin, unusable, text);
  }

  private TableSchema with(
      List<Field> otherColumns,
      Origin other,
      Map<String, Unusable> otherUnusable,
      TextSchema otherText) {
    return new TableSchema(
        otherColumns,
        partitionColumnCount,
        url,
        format,
        other,
        otherUnusable,
        valueless,
        digits,
        folderChecks,
        units,
        otherText,
        fieldIds,
        inSessionZone,
        ofFirstVersion);
  }

  public void requireUsable(String column) {
    Unusable why = unusable.get(column);
    if (why != null) {
      throw why.refusal();
    }
  }

  /** Whether a row has its value from where its file lies, and not from what that holds. */
  public boolean isPartition(String column) {
    return RowPlace.isUnlisted(column)
        || partitionColumns().stream().anyMatch(field -> field.name().equals(column));
  }

  public List<Field> partitionColumns() {
    return columns.subList(columns.size() - partitionColumnCount, columns.size());
  }
}
