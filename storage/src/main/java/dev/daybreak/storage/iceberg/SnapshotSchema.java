package dev.daybreak.storage.iceberg;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Field;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.table.FieldIds;
import dev.daybreak.plan.table.TableSchema;
import dev.daybreak.plan.table.Unusable;
import dev.daybreak.storage.source.ScanRequest;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.mapping.MappedField;
import org.apache.iceberg.mapping.NameMappingParser;
import org.apache.iceberg.types.Types;

/** The columns of an Iceberg table, as scans take them. */
final class SnapshotSchema {
  private SnapshotSchema() {}

  static TableSchema of(TableMetadata table, String url) {
    List<Field> columns = new ArrayList<>();
    Map<String, Unusable> unusable = new TreeMap<>();
    Map<Integer, String> names = new TreeMap<>();
    Set<String> keys = new HashSet<>();
    for (Types.NestedField column : table.schema().columns()) {
      if (!keys.add(ScanRequest.keyOf(column.name()))) {
        throw new JobException(
            ErrorCode.NOT_SUPPORTED,
            "%s has several columns named \"%s\", if case is ignored. Rename one."
                .formatted(url, column.name()));
      }
      Type type = IcebergTypes.sqlType(column);
      columns.add(new Field(column.name(), type == null ? Type.BINARY : type));
      names.put(column.fieldId(), column.name());
      if (type == null || column.initialDefaultLiteral() != null) {
        String what = type == null ? "is of type " + column.type() : "has a default for old rows";
        unusable.put(
            column.name(),
            new Unusable(
                ErrorCode.NOT_SUPPORTED,
                "Column \"%s\" of %s %s, which is not supported. Leave it out of the query."
                    .formatted(column.name(), url, what)));
      }
    }
    return TableSchema.byIds(columns, url, unusable, idsOf(table, names));
  }

  /**
   * Iceberg's library moves a name to its latest column, so the schemas must tell of the others.
   */
  private static FieldIds idsOf(TableMetadata table, Map<Integer, String> names) {
    Map<String, Integer> mapping = mappingOf(table);
    Map<String, Set<Integer>> holders = new TreeMap<>();
    table.schemas().stream()
        .sorted(Comparator.comparingInt(Schema::schemaId))
        .flatMap(schema -> schema.columns().stream())
        .filter(column -> mapping.containsKey(column.name()) && names.containsKey(column.fieldId()))
        .forEach(
            column ->
                holders
                    .computeIfAbsent(column.name(), _ -> new LinkedHashSet<>())
                    .add(column.fieldId()));
    Map<String, Integer> first = new TreeMap<>();
    Map<String, List<Integer>> later = new TreeMap<>();
    holders.forEach(
        (name, ids) -> {
          List<Integer> former =
              ids.stream().takeWhile(id -> !id.equals(mapping.get(name))).toList();
          if (!former.isEmpty()) {
            first.put(name, former.getFirst());
          }
          if (former.size() > 1) {
            later.put(name, List.copyOf(former.subList(1, former.size())));
          }
        });
    return new FieldIds(names, mapping, first, later);
  }

  private static Map<String, Integer> mappingOf(TableMetadata table) {
    Map<String, Integer> ids = new TreeMap<>();
    String json = table.properties().get(TableProperties.DEFAULT_NAME_MAPPING);
    if (json != null) {
      for (MappedField field : NameMappingParser.fromJson(json).asMappedFields().fields()) {
        if (field.id() != null) {
          field.names().forEach(name -> ids.put(name, field.id()));
        }
      }
    }
    return ids;
  }
}
