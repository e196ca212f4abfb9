package dev.daybreak.storage.delta;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Field;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.NameCase;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.table.FieldIds;
import dev.daybreak.plan.table.TableSchema;
import dev.daybreak.plan.table.Unusable;
import io.delta.kernel.types.ArrayType;
import io.delta.kernel.types.BasePrimitiveType;
import io.delta.kernel.types.DataType;
import io.delta.kernel.types.DecimalType;
import io.delta.kernel.types.MapType;
import io.delta.kernel.types.StringType;
import io.delta.kernel.types.StructField;
import io.delta.kernel.types.StructType;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * A Delta table's columns, and how its files know them.
 *
 * @param mode of its column mapping: none, name or id
 */
record DeltaColumns(StructType struct, String mode) {
  private static final Map<String, Type> SIMPLE =
      Map.of(
          "boolean",
          Type.BOOLEAN,
          "byte",
          Type.TINYINT,
          "short",
          Type.SMALLINT,
          "integer",
          Type.INTEGER,
          "long",
          Type.BIGINT,
          "float",
          Type.FLOAT,
          "double",
          Type.DOUBLE,
          "binary",
          Type.BINARY,
          "date",
          Type.DATE,
          "timestamp",
          Type.TIMESTAMPTZ);

  boolean goByIds() {
    return mode.equals("id");
  }

  TableSchema schema(String url) {
    List<Field> columns = new ArrayList<>();
    Map<String, Unusable> unusable = new TreeMap<>();
    for (StructField field : struct.fields()) {
      try {
        columns.add(new Field(field.getName(), typeOf(field.getDataType())));
      } catch (JobException e) {
        columns.add(new Field(field.getName(), Type.VARCHAR));
        unusable.put(
            field.getName(),
            new Unusable(
                e.code(),
                "Column \"%s\" of %s %s".formatted(field.getName(), url, e.getMessage())));
      }
    }
    return TableSchema.byIds(columns, url, unusable, idsOf(struct.fields()));
  }

  private static Type typeOf(DataType type) {
    return switch (type) {
      case ArrayType array -> Type.array(typeOf(array.getElementType()));
      case MapType map -> Type.map(typeOf(map.getKeyType()), typeOf(map.getValueType()));
      case StructType fields ->
          Type.struct(
              fields.fields().stream()
                  .map(field -> new Field(field.getName(), typeOf(field.getDataType())))
                  .toList());
      case DecimalType decimal -> Type.decimal(decimal.getPrecision(), decimal.getScale());
      case StringType text when text.equals(StringType.STRING) -> Type.VARCHAR;
      case BasePrimitiveType _ when type.toString().equals("timestamp_ntz") -> Type.TIMESTAMP;
      case BasePrimitiveType _ when SIMPLE.get(type.toString()) instanceof Type simple -> simple;
      default ->
          throw new JobException(
              ErrorCode.NOT_SUPPORTED,
              "holds the type %s, which is not supported.".formatted(type));
    };
  }

  /** What files and the log call a field. */
  String physicalName(StructField field) {
    return !mode.equals("none")
            && field.getMetadata().get("delta.columnMapping.physicalName") instanceof String name
        ? name
        : field.getName();
  }

  private FieldIds idsOf(List<StructField> fields) {
    Map<Integer, String> names = new TreeMap<>();
    Map<String, Integer> mapping = new TreeMap<>();
    Map<Integer, FieldIds> children = new TreeMap<>();
    for (StructField field : fields) {
      int id =
          goByIds() && field.getMetadata().get("delta.columnMapping.id") instanceof Number own
              ? own.intValue()
              : names.size() + 1;
      names.put(id, field.getName());
      if (!goByIds()) {
        mapping.put(NameCase.fold(physicalName(field)), id);
      }
      List<StructField> parts =
          switch (field.getDataType()) {
            case StructType inner -> inner.fields();
            case ArrayType array ->
                List.of(new StructField("element", array.getElementType(), true));
            case MapType map ->
                List.of(
                    new StructField("key", map.getKeyType(), false),
                    new StructField("value", map.getValueType(), true));
            default -> List.of();
          };
      if (!parts.isEmpty()) {
        children.put(id, idsOf(parts));
      }
    }
    return new FieldIds(names, mapping, Map.of(), children, Map.of(), List.of(), List.of());
  }
}
