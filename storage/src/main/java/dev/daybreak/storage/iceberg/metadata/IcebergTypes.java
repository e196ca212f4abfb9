package dev.daybreak.storage.iceberg.metadata;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.daybreak.plan.Field;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.NameCase;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.table.TableOutput;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Type.NestedType;
import org.apache.iceberg.types.Type.PrimitiveType;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;

/** Iceberg's types and values as SQL's. */
public final class IcebergTypes {
  private IcebergTypes() {}

  /** Null if SQL has none for it. */
  public static @Nullable Type sqlType(Types.NestedField column) {
    return switch (column.type()) {
      case Types.BooleanType _ -> Type.BOOLEAN;
      case Types.IntegerType _ -> Type.INTEGER;
      case Types.LongType _ -> Type.BIGINT;
      case Types.FloatType _ -> Type.FLOAT;
      case Types.DoubleType _ -> Type.DOUBLE;
      case Types.DecimalType decimal -> Type.decimal(decimal.precision(), decimal.scale());
      case Types.DateType _ -> Type.DATE;
      case Types.TimeType _ -> Type.TIME;
      case Types.TimestampType time -> Type.timestamp(time.shouldAdjustToUTC(), false);
      case Types.TimestampNanoType time -> Type.timestamp(time.shouldAdjustToUTC(), true);
      case Types.StringType _, Types.UUIDType _ -> Type.VARCHAR;
      case Types.BinaryType _, Types.FixedType _ -> Type.BINARY;
      case NestedType nested -> nestedType(nested);
      default -> null;
    };
  }

  private static @Nullable Type nestedType(NestedType nested) {
    List<Field> fields = new ArrayList<>();
    for (Types.NestedField field : nested.fields()) {
      if (!(sqlType(field) instanceof Type type) || field.initialDefaultLiteral() != null) {
        return null;
      }
      fields.add(new Field(field.name(), type));
    }
    if (fields.isEmpty()
        || fields.stream().map(field -> NameCase.fold(field.name())).distinct().count()
            < fields.size()) {
      return null;
    }
    try {
      return switch (nested) {
        case Types.ListType _ -> Type.array(fields.getFirst().type());
        case Types.MapType _ -> Type.map(fields.getFirst().type(), fields.getLast().type());
        default -> Type.struct(fields);
      };
    } catch (JobException beyondLimits) {
      return null;
    }
  }

  public static Types.NestedField fieldOf(TableOutput.Column column) {
    List<Types.NestedField> parts = column.children().stream().map(IcebergTypes::fieldOf).toList();
    return Types.NestedField.optional(
        column.id(), column.name(), icebergType(column.type(), parts));
  }

  /** Takes a nested type's parts, which have their ids. */
  public static org.apache.iceberg.types.Type icebergType(
      Type type, List<Types.NestedField> parts) {
    return switch (type.kind()) {
      case ARRAY -> Types.ListType.ofOptional(parts.getFirst().fieldId(), parts.getFirst().type());
      case MAP ->
          Types.MapType.ofOptional(
              parts.getFirst().fieldId(),
              parts.getLast().fieldId(),
              parts.getFirst().type(),
              parts.getLast().type());
      case STRUCT -> Types.StructType.of(parts);
      default -> icebergType(type);
    };
  }

  public static PrimitiveType icebergType(Type type) {
    return switch (type.kind()) {
      case BOOLEAN -> Types.BooleanType.get();
      case INTEGER -> Types.IntegerType.get();
      case BIGINT -> Types.LongType.get();
      case FLOAT -> Types.FloatType.get();
      case DOUBLE -> Types.DoubleType.get();
      case DECIMAL -> Types.DecimalType.of(type.precision(), type.scale());
      case DATE -> Types.DateType.get();
      case TIME -> Types.TimeType.get();
      case TIMESTAMP ->
          type.zoned() ? Types.TimestampType.withZone() : Types.TimestampType.withoutZone();
      case VARCHAR -> Types.StringType.get();
      case BINARY -> Types.BinaryType.get();
      case TINYINT, SMALLINT, HUGEINT, INTERVAL, ARRAY, MAP, STRUCT ->
          throw new IllegalArgumentException("No table holds " + type);
    };
  }

  /** A column as it is written, or null if it cannot be. */
  public static TableOutput.@Nullable Column written(Types.NestedField column) {
    if (!(sqlType(column) instanceof Type type)) {
      return null;
    }
    List<TableOutput.Column> parts = writtenParts(column);
    return (type.nested()
            ? parts.size() == type.children().size()
            : icebergType(type).equals(column.type()))
        ? new TableOutput.Column(column.fieldId(), column.name(), type, column.isRequired(), parts)
        : null;
  }

  /** Null if it has none, or cannot be written. */
  public static @Nullable Literal defaultOf(Types.NestedField column) {
    return column.writeDefaultLiteral() != null && written(column) instanceof TableOutput.Column own
        ? literal(own.type(), column.writeDefaultLiteral().value())
        : null;
  }

  /** Those of a nested column's parts that can be written. */
  private static List<TableOutput.Column> writtenParts(Types.NestedField column) {
    List<TableOutput.Column> parts = new ArrayList<>();
    if (column.type() instanceof NestedType nested) {
      nested.fields().stream()
          .flatMap(field -> Stream.ofNullable(written(field)))
          .forEach(parts::add);
    }
    return parts;
  }

  /** A literal in the form that the library holds it in. */
  public static @Nullable Object value(Literal literal) {
    return switch (literal) {
      case Literal.Null _ -> null;
      case Literal.Text text -> text.value();
      case Literal.Real _, Literal.Nested _ ->
          throw new IllegalArgumentException(literal.type() + " has no bounds or partitions");
      case Literal.Exact(Type type, BigInteger value) ->
          switch (type.kind()) {
            case BOOLEAN -> Boolean.valueOf(value.signum() != 0);
            case INTEGER, DATE -> Integer.valueOf(value.intValueExact());
            case DECIMAL -> new BigDecimal(value, type.scale());
            default -> Long.valueOf(value.longValueExact());
          };
    };
  }

  /** A value in the form that the library holds it in. */
  public static Literal literal(Type type, @Nullable Object value) {
    return switch (value) {
      case null -> new Literal.Null(type);
      case Boolean truth -> Literal.of(truth);
      case BigDecimal decimal ->
          new Literal.Exact(type, decimal.setScale(type.scale()).unscaledValue());
      case Number real when type.floating() -> new Literal.Real(type, real.doubleValue());
      case Number whole -> Literal.of(type, whole.longValue());
      case ByteBuffer bytes ->
          new Literal.Text(type, ISO_8859_1.decode(bytes.duplicate()).toString());
      case byte[] bytes -> new Literal.Text(type, new String(bytes, ISO_8859_1));
      default -> Literal.of(value.toString());
    };
  }

  /** A bound from a manifest, or null unless it is sure to hold under SQL's order. */
  public static @Nullable Literal bound(
      Types.NestedField column, Type type, @Nullable ByteBuffer bytes) {
    if (bytes == null || type.floating()) {
      return null;
    }
    if (type.bytes()) {
      String text = UTF_8.decode(bytes.duplicate()).toString();
      return column.type() instanceof Types.StringType && UTF_8.encode(text).equals(bytes)
          ? Literal.of(text)
          : null;
    }
    // The column was a date when the file was written.
    boolean inDays = type.kind() == Type.Kind.TIMESTAMP && bytes.remaining() != Long.BYTES;
    return inDays ? null : literal(type, Conversions.fromByteBuffer(column.type(), bytes));
  }
}
