package dev.daybreak.storage.iceberg.read;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Field;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.table.TableSchema;
import dev.daybreak.plan.table.Unusable;
import dev.daybreak.storage.iceberg.metadata.IcebergTypes;
import dev.daybreak.storage.source.ScanRequest;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.types.Types;

/** The columns of an Iceberg table, as scans take them. */
public final class SnapshotSchema {
  private SnapshotSchema() {}

  public static TableSchema of(TableMetadata table, String url) {
    List<Field> columns = new ArrayList<>();
    Map<String, Unusable> unusable = new TreeMap<>();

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

      if (type == null) {
        unusable.put(
            column.name(),
            new Unusable(
                ErrorCode.NOT_SUPPORTED,
                "Column \"%s\" of %s is of type %s, which is not supported, or has a field with a default for old rows. Leave it out of the query."
                    .formatted(column.name(), url, column.type())));
      }
    }
    return TableSchema.byIds(columns, url, unusable, new FieldHistory(table).ids());
  }
}
