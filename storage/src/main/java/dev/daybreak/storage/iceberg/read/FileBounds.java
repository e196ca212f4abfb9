package dev.daybreak.storage.iceberg.read;

import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Type;
import dev.daybreak.storage.iceberg.metadata.IcebergTypes;
import dev.daybreak.storage.source.Bounds;
import dev.daybreak.storage.source.Pruning;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.FileContent;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;

/** What a table's manifests show of the values in its files. */
public record FileBounds(TableMetadata table, boolean hasImports) {
  /**
   * Whether a file, of data or of deletes, may concern a row that meets a condition.
   *
   * @param ids of the columns, by their names in the condition
   */
  public boolean mayConcern(ContentFile<?> file, Expr condition, Map<String, Integer> ids) {
    Map<String, Literal> partition = partitionOf(file);
    Pruning.Statistics bounds =
        symbol -> {
          if (!(ids.get(symbol.name()) instanceof Integer id
              && table.schema().asStruct().field(id) instanceof Types.NestedField column)) {
            return Bounds.UNKNOWN;
          }
          if (partition.get(column.name()) instanceof Literal value) {
            return Bounds.of(value);
          }
          return file.content() == FileContent.DATA
              ? boundsOf(file, column, symbol.type())
              : Bounds.UNKNOWN;
        };
    return Pruning.judge(List.of(condition), bounds) != Pruning.Verdict.NONE;
  }

  /**
   * The values of the columns that the file is partitioned by as they are. A file is imported by
   * its bounds, so it may have nulls beside that value: if its entry counts them, it is read.
   */
  Map<String, Literal> partitionOf(ContentFile<?> file) {
    Map<String, Literal> values = new TreeMap<>();
    List<PartitionField> fields = table.spec(file.specId()).fields();
    for (int i = 0; i < fields.size(); i++) {
      Types.NestedField column = table.schema().asStruct().field(fields.get(i).sourceId());
      if (column != null
          && fields.get(i).transform().isIdentity()
          && IcebergTypes.sqlType(column) instanceof Type type) {
        Literal value = IcebergTypes.literal(type, file.partition().get(i, Object.class));
        Long nulls = metric(file.nullValueCounts(), column);
        if (nulls == null || nulls == (value instanceof Literal.Null ? file.recordCount() : 0)) {
          values.put(column.name(), value);
        }
      }
    }
    return values;
  }

  Bounds boundsOf(ContentFile<?> file, Types.NestedField column, Type type) {
    if (type.nested()) {
      return Bounds.UNKNOWN;
    }
    Long nulls = metric(file.nullValueCounts(), column);
    if (nulls != null && nulls == file.recordCount()) {
      return Bounds.ALL_NULL;
    }
    Bounds bounds =
        TimeBounds.widened(
            new Bounds(
                IcebergTypes.bound(column, type, metric(file.lowerBounds(), column)),
                IcebergTypes.bound(column, type, metric(file.upperBounds(), column)),
                nulls == null || nulls != 0,
                true),
            type);
    return hasImports ? TimeBounds.orOfNanoseconds(bounds, type) : bounds;
  }

  static <T> @Nullable T metric(@Nullable Map<Integer, T> byId, Types.NestedField column) {
    return byId == null ? null : byId.get(column.fieldId());
  }
}
