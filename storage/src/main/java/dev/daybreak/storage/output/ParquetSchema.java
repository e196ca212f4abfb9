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
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.DecimalType;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.LogicalType;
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
      case ARRAY, MAP, STRUCT ->
          throw new JobException(
              ErrorCode.NOT_SUPPORTED,
              "A column of %s cannot be written to Parquet. Cast it to VARCHAR."
                  .formatted(field.type()));
    };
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
