package dev.daybreak.storage.output;

import static org.apache.parquet.format.Type.BOOLEAN;
import static org.apache.parquet.format.Type.BYTE_ARRAY;
import static org.apache.parquet.format.Type.DOUBLE;
import static org.apache.parquet.format.Type.FIXED_LEN_BYTE_ARRAY;
import static org.apache.parquet.format.Type.FLOAT;
import static org.apache.parquet.format.Type.INT32;
import static org.apache.parquet.format.Type.INT64;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Field;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.table.TableOutput;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.DecimalType;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.ListType;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.MapType;
import org.apache.parquet.format.MicroSeconds;
import org.apache.parquet.format.NanoSeconds;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.TimeType;
import org.apache.parquet.format.TimeUnit;
import org.apache.parquet.format.TimestampType;

/** The Parquet type of each SQL type, as DuckDB writes it. */
final class ParquetSchema {
  private static final int MAX_INT32_PRECISION = 9;
  private static final int INTERVAL_BYTES = 12;

  private ParquetSchema() {}

  /** A column and all that lies within it, depth first. Lists and maps have three levels. */
  static List<SchemaElement> treeOf(TableOutput.Column column, boolean withIds) {
    Type type = column.type();
    SchemaElement top = elementOf(new Field(column.name(), type));
    List<SchemaElement> tree =
        new ArrayList<>(List.of(withIds ? top.setField_id(column.id()) : top));
    repeatedGroupOf(type)
        .ifPresent(
            name ->
                tree.add(
                    new SchemaElement(name)
                        .setRepetition_type(FieldRepetitionType.REPEATED)
                        .setNum_children(type.children().size())));
    for (int i = 0; i < column.children().size(); i++) {
      TableOutput.Column child = column.children().get(i);
      List<SchemaElement> within = treeOf(child, withIds);
      within
          .getFirst()
          .setName(nameOf(child, i))
          .setRepetition_type(
              child.required() ? FieldRepetitionType.REQUIRED : FieldRepetitionType.OPTIONAL);
      tree.addAll(within);
    }
    return tree;
  }

  /** The name of the group that lies between a list or a map and its children. */
  static Optional<String> repeatedGroupOf(Type type) {
    return switch (type.kind()) {
      case ARRAY -> Optional.of("list");
      case MAP -> Optional.of("key_value");
      default -> Optional.empty();
    };
  }

  /** The fields of {@code row(1, 2)} have no names, and are written as v1 and v2. */
  static String nameOf(TableOutput.Column child, int position) {
    return child.name().isEmpty() ? "v" + (position + 1) : child.name();
  }

  static SchemaElement elementOf(Field field) {
    SchemaElement element =
        new SchemaElement(field.name()).setRepetition_type(FieldRepetitionType.OPTIONAL);
    TimeUnit micros = TimeUnit.MICROS(new MicroSeconds());
    return switch (field.type().kind()) {
      case BOOLEAN -> element.setType(BOOLEAN);
      case TINYINT -> element.setType(INT32).setConverted_type(ConvertedType.INT_8);
      case SMALLINT -> element.setType(INT32).setConverted_type(ConvertedType.INT_16);
      case INTEGER -> element.setType(INT32).setConverted_type(ConvertedType.INT_32);
      case BIGINT -> element.setType(INT64).setConverted_type(ConvertedType.INT_64);
      case HUGEINT, DECIMAL -> decimal(element, field.type());
      case FLOAT -> element.setType(FLOAT);
      case DOUBLE -> element.setType(DOUBLE);
      case DATE -> element.setType(INT32).setConverted_type(ConvertedType.DATE);
      case TIME ->
          element
              .setType(INT64)
              .setConverted_type(ConvertedType.TIME_MICROS)
              .setLogicalType(LogicalType.TIME(new TimeType(false, micros)));
      case TIMESTAMP -> timestamp(element.setType(INT64), field.type());
      case INTERVAL ->
          element
              .setType(FIXED_LEN_BYTE_ARRAY)
              .setType_length(INTERVAL_BYTES)
              .setConverted_type(ConvertedType.INTERVAL);
      case VARCHAR -> element.setType(BYTE_ARRAY).setConverted_type(ConvertedType.UTF8);
      case BINARY -> element.setType(BYTE_ARRAY);
      case ARRAY ->
          element
              .setNum_children(1)
              .setConverted_type(ConvertedType.LIST)
              .setLogicalType(LogicalType.LIST(new ListType()));
      case MAP ->
          element
              .setNum_children(1)
              .setConverted_type(ConvertedType.MAP)
              .setLogicalType(LogicalType.MAP(new MapType()));
      case STRUCT -> struct(element, field);
    };
  }

  private static SchemaElement struct(SchemaElement element, Field field) {
    if (field.type().children().isEmpty()) {
      throw new JobException(
          ErrorCode.NOT_SUPPORTED,
          "\"%s\" is a struct with no fields, which Parquet cannot hold. Give it one."
              .formatted(field.name()));
    }
    return element.setNum_children(field.type().children().size());
  }

  private static SchemaElement timestamp(SchemaElement element, Type type) {
    TimeUnit unit =
        type.nanos() ? TimeUnit.NANOS(new NanoSeconds()) : TimeUnit.MICROS(new MicroSeconds());
    element.setLogicalType(LogicalType.TIMESTAMP(new TimestampType(type.zoned(), unit)));
    return type.nanos() ? element : element.setConverted_type(ConvertedType.TIMESTAMP_MICROS);
  }

  private static SchemaElement decimal(SchemaElement element, Type type) {
    if (type.wide()) {
      element.setType(FIXED_LEN_BYTE_ARRAY).setType_length(WideBuffer.BYTES);
    } else {
      element.setType(type.precision() <= MAX_INT32_PRECISION ? INT32 : INT64);
    }
    return element
        .setConverted_type(ConvertedType.DECIMAL)
        .setScale(type.scale())
        .setPrecision(type.precision())
        .setLogicalType(LogicalType.DECIMAL(new DecimalType(type.scale(), type.precision())));
  }
}
