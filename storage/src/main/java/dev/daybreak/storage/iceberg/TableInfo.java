package dev.daybreak.storage.iceberg;

import static java.util.Objects.requireNonNullElse;

import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.table.DeclaredFormat;
import dev.daybreak.plan.table.GuessedTypes;
import dev.daybreak.plan.table.IcebergUrl;
import dev.daybreak.plan.table.Transform;
import dev.daybreak.storage.iceberg.commit.Receipts;
import dev.daybreak.storage.iceberg.definition.GuessedFields;
import dev.daybreak.storage.iceberg.definition.IntegerFields;
import dev.daybreak.storage.iceberg.metadata.IcebergTypes;
import dev.daybreak.storage.iceberg.rest.RestNames;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.apache.iceberg.HistoryEntry;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.jspecify.annotations.Nullable;

/**
 * A table's definition, as it was at one look.
 *
 * @param name as the catalog spells it
 * @param url by which jobs name it, with its folder
 * @param receipts the last jobs that have changed it, the newest first
 * @param writtenTypes by name, the types of columns with any HUGEINT in place of its decimal
 * @param guessed the columns that have {@link GuessedTypes}
 * @param properties without Daybreak's own
 * @param snapshots the oldest first
 */
public record TableInfo(
    String name,
    String url,
    String uuid,
    List<String> receipts,
    List<Column> columns,
    Map<String, Type> writtenTypes,
    List<String> guessed,
    List<PartitionField> partitioning,
    Map<String, String> properties,
    int formatVersion,
    @Nullable Long currentSnapshot,
    List<SnapshotInfo> snapshots,
    List<Ref> refs,
    DeclaredFormat declared) {
  /**
   * One of its columns.
   *
   * @param type null if SQL has none for it
   * @param otherwise its DEFAULT, if it has one
   */
  public record Column(
      String name,
      @Nullable Type type,
      boolean required,
      @Nullable String comment,
      @Nullable Literal otherwise) {
    public Column(String name, @Nullable Type type, boolean required, @Nullable String comment) {
      this(name, type, required, comment, null);
    }
  }

  /** Its transform is null if it is unknown. */
  public record PartitionField(String column, @Nullable Transform transform) {}

  /**
   * One of its snapshots.
   *
   * @param madeCurrentMillis each time that it became the current one, as far as the log goes back
   */
  public record SnapshotInfo(
      long id,
      @Nullable Long parent,
      long millis,
      List<Long> madeCurrentMillis,
      @Nullable String operation,
      @Nullable String manifestList,
      Map<String, String> summary) {}

  /** A tag or a branch. */
  public record Ref(String name, boolean isTag, long snapshot, @Nullable Long maxAgeMillis) {}

  static TableInfo of(String name, String url, TableMetadata table) {
    Map<String, String> properties = new TreeMap<>(table.properties());
    properties.keySet().removeIf(TableInfo::isOwn);
    Map<Long, List<Long>> log =
        table.snapshotLog().stream()
            .collect(
                Collectors.groupingBy(
                    HistoryEntry::snapshotId,
                    Collectors.mapping(HistoryEntry::timestampMillis, Collectors.toList())));
    return new TableInfo(
        name,
        url,
        String.valueOf(table.uuid()),
        Receipts.of(table).jobs(),
        columnsOf(table.schema()),
        writtenTypesOf(table),
        GuessedFields.among(table.schema().columns(), table),
        table.spec().fields().stream()
            .filter(field -> !field.transform().isVoid())
            .map(
                field ->
                    new PartitionField(
                        table.schema().findColumnName(field.sourceId()),
                        Transform.parse(field.transform().toString())))
            .toList(),
        properties,
        table.formatVersion(),
        table.currentSnapshot() == null ? null : table.currentSnapshot().snapshotId(),
        table.snapshots().stream()
            .sorted(
                Comparator.comparingLong(Snapshot::sequenceNumber)
                    .thenComparingLong(Snapshot::timestampMillis))
            .map(
                each ->
                    new SnapshotInfo(
                        each.snapshotId(),
                        each.parentId(),
                        each.timestampMillis(),
                        log.getOrDefault(each.snapshotId(), List.of()),
                        each.operation(),
                        each.manifestListLocation(),
                        requireNonNullElse(each.summary(), Map.of())))
            .toList(),
        new TreeMap<>(table.refs())
            .entrySet().stream()
                .map(
                    each ->
                        new Ref(
                            each.getKey(),
                            each.getValue().isTag(),
                            each.getValue().snapshotId(),
                            each.getValue().maxRefAgeMs()))
                .toList(),
        DeclaredFormat.of(table.properties()));
  }

  private static Map<String, Type> writtenTypesOf(TableMetadata table) {
    var integers = new IntegerFields(table);
    Map<String, Type> types = new TreeMap<>();
    for (var column : table.schema().columns()) {
      if (IcebergTypes.sqlType(column) instanceof Type type) {
        types.put(column.name(), integers.writtenType(column, type));
      }
    }
    return types;
  }

  /** The columns of a table that is made like this one. */
  public List<Column> columnsAsWritten() {
    return columns.stream()
        .map(
            each ->
                new Column(
                    each.name,
                    writtenTypes.get(each.name),
                    each.required,
                    each.comment,
                    each.otherwise))
        .toList();
  }

  /** Of all that a table which is made like this one takes from it. */
  public String definitionDigest() {
    return RestNames.digitsOf(
        Arrays.asList(
                columnsAsWritten(),
                guessed,
                partitioning,
                declared.name(),
                declared.overwriteMode(),
                new TreeMap<>(declared.limits()))
            .toString());
  }

  static List<Column> columnsOf(Schema schema) {
    return schema.columns().stream()
        .map(
            column ->
                new Column(
                    column.name(),
                    IcebergTypes.sqlType(column),
                    column.isRequired(),
                    column.doc(),
                    IcebergTypes.defaultOf(column)))
        .toList();
  }

  /** Whether a property is Daybreak's own record, which no statement may set. */
  public static boolean isOwn(String key) {
    return key.startsWith("daybreak.");
  }

  public @Nullable String receipt() {
    return receipts.isEmpty() ? null : receipts.getFirst();
  }

  public String folder() {
    return IcebergUrl.location(url);
  }
}
