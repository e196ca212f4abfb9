package dev.daybreak.connect.arrow;

import com.google.common.collect.Streams;
import dev.daybreak.api.Api;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Field;
import dev.daybreak.plan.IntervalFields;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Type;
import dev.daybreak.sql.scalar.Dialect;
import dev.daybreak.sql.scalar.spark.SparkDialect;
import dev.daybreak.sql.scalar.spark.SparkTypes;
import dev.daybreak.sql.syntax.Language;
import dev.daybreak.sql.syntax.Parser;
import dev.daybreak.sql.syntax.TypeName;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.stream.Collectors;
import org.apache.spark.connect.proto.DataType;

/** Converts between the protocol's types and Daybreak's. */
public final class DataTypes {
  private static final List<ChronoUnit> UNITS =
      List.of(ChronoUnit.DAYS, ChronoUnit.HOURS, ChronoUnit.MINUTES, ChronoUnit.SECONDS);
  private static final Dialect SPARK = new SparkDialect(true, java.time.ZoneOffset.UTC);

  private DataTypes() {}

  public static TypeName nameOf(DataType type) {
    return switch (type.getKindCase()) {
      case ARRAY -> new TypeName.ArrayOf(nameOf(type.getArray().getElementType()));
      case MAP ->
          new TypeName.MapOf(
              nameOf(type.getMap().getKeyType()), nameOf(type.getMap().getValueType()));
      case STRUCT ->
          new TypeName.StructOf(
              type.getStruct().getFieldsList().stream().map(DataType.StructField::getName).toList(),
              type.getStruct().getFieldsList().stream()
                  .map(field -> nameOf(field.getDataType()))
                  .toList());
      case UNPARSED -> nameOf(parse(type.getUnparsed().getDataTypeString()));
      default -> new TypeName.Simple(wordsOf(type));
    };
  }

  private static String wordsOf(DataType type) {
    return switch (type.getKindCase()) {
      case NULL -> "VOID";
      case CHAR, VAR_CHAR -> "STRING";
      case STRING ->
          type.getString().getCollation().matches("|UTF8_BINARY")
              ? "STRING"
              : "STRING COLLATE " + type.getString().getCollation();
      case DECIMAL ->
          "DECIMAL(%d, %d)"
              .formatted(
                  type.getDecimal().hasPrecision() ? type.getDecimal().getPrecision() : 10,
                  type.getDecimal().getScale());
      case DAY_TIME_INTERVAL -> {
        var fields = type.getDayTimeInterval();
        yield "INTERVAL "
            + new IntervalFields(
                UNITS.get(fields.getStartField()),
                UNITS.get(
                    fields.hasEndField()
                        ? fields.getEndField()
                        : fields.hasStartField() ? fields.getStartField() : 3));
      }
      case YEAR_MONTH_INTERVAL -> "INTERVAL YEAR TO MONTH";
      case CALENDAR_INTERVAL -> "INTERVAL";
      default -> type.getKindCase().name();
    };
  }

  public static TypeName nameOf(Type type) {
    return nameOf(of(type));
  }

  public static Type typeOf(DataType type) {
    return SPARK.type(nameOf(type));
  }

  public static DataType of(Type type) {
    var to = DataType.newBuilder();
    return (switch (type.kind()) {
          case BOOLEAN -> to.setBoolean(DataType.Boolean.getDefaultInstance());
          case TINYINT -> to.setByte(DataType.Byte.getDefaultInstance());
          case SMALLINT -> to.setShort(DataType.Short.getDefaultInstance());
          case INTEGER ->
              type.equals(Type.UNTYPED)
                  ? to.setNull(DataType.NULL.getDefaultInstance())
                  : to.setInteger(DataType.Integer.getDefaultInstance());
          case BIGINT -> to.setLong(DataType.Long.getDefaultInstance());
          case HUGEINT, DECIMAL ->
              to.setDecimal(
                  DataType.Decimal.newBuilder()
                      .setPrecision(type.precision())
                      .setScale(type.scale()));
          case FLOAT -> to.setFloat(DataType.Float.getDefaultInstance());
          case DOUBLE -> to.setDouble(DataType.Double.getDefaultInstance());
          case DATE -> to.setDate(DataType.Date.getDefaultInstance());
          case TIME -> to.setTime(DataType.Time.newBuilder().setPrecision(6));
          case TIMESTAMP ->
              type.zoned()
                  ? to.setTimestamp(DataType.Timestamp.getDefaultInstance())
                  : to.setTimestampNtz(DataType.TimestampNTZ.getDefaultInstance());
          case INTERVAL -> {
            var fields =
                IntervalFields.of(type)
                    .orElse(new IntervalFields(ChronoUnit.DAYS, ChronoUnit.SECONDS));
            yield to.setDayTimeInterval(
                DataType.DayTimeInterval.newBuilder()
                    .setStartField(UNITS.indexOf(fields.first()))
                    .setEndField(UNITS.indexOf(fields.last())));
          }
          case VARCHAR -> to.setString(DataType.String.newBuilder().setCollation("UTF8_BINARY"));
          case BINARY -> to.setBinary(DataType.Binary.getDefaultInstance());
          case ARRAY ->
              to.setArray(
                  DataType.Array.newBuilder()
                      .setElementType(of(type.element()))
                      .setContainsNull(true));
          case MAP ->
              to.setMap(
                  DataType.Map.newBuilder()
                      .setKeyType(of(type.key()))
                      .setValueType(of(type.value()))
                      .setValueContainsNull(true));
          case STRUCT ->
              SparkTypes.name(type).equals("variant")
                  ? to.setVariant(DataType.Variant.getDefaultInstance())
                  : to.setStruct(
                      DataType.Struct.newBuilder()
                          .addAllFields(type.children().stream().map(DataTypes::fieldOf).toList()));
        })
        .build();
  }

  private static DataType.StructField fieldOf(Field field) {
    return DataType.StructField.newBuilder()
        .setName(field.name())
        .setDataType(of(field.type()))
        .setNullable(true)
        .build();
  }

  /** A list of fields, a type, or either in JSON. */
  public static DataType parse(String text) {
    if (text.strip().matches("(?s)[{\"].*")) {
      return ofJson(Api.JSON.readTree(text));
    }
    try {
      return of(SPARK.type(Parser.type(text, Language.SPARK)));
    } catch (JobException _) {
      return parseFields(text);
    }
  }

  private static DataType parseFields(String text) {
    return of(SPARK.type(Parser.fields(text, Language.SPARK)));
  }

  private static DataType ofJson(tools.jackson.databind.JsonNode json) {
    if (json.isString()) {
      return of(SPARK.type(Parser.type(json.asString(), Language.SPARK)));
    }
    var type = DataType.newBuilder();
    switch (json.path("type").asString("")) {
      case "array" ->
          type.getArrayBuilder()
              .setElementType(ofJson(json.path("elementType")))
              .setContainsNull(json.path("containsNull").asBoolean(true));
      case "map" ->
          type.getMapBuilder()
              .setKeyType(ofJson(json.path("keyType")))
              .setValueType(ofJson(json.path("valueType")))
              .setValueContainsNull(json.path("valueContainsNull").asBoolean(true));
      case "struct" -> {
        var struct = type.getStructBuilder();
        for (var field : json.path("fields")) {
          if (field.path("metadata").has("__COLLATIONS")) {
            throw new JobException(ErrorCode.NOT_SUPPORTED, "A collation is not supported.");
          }
          var added =
              struct
                  .addFieldsBuilder()
                  .setName(field.path("name").asString())
                  .setDataType(ofJson(field.path("type")))
                  .setNullable(field.path("nullable").asBoolean(true));
          if (!field.path("metadata").isEmpty()) {
            added.setMetadata(field.path("metadata").toString());
          }
        }
      }
      default ->
          throw new JobException(ErrorCode.NOT_SUPPORTED, "A user-defined type is not supported.");
    }
    return type.build();
  }

  /** The type in SQL, with every name quoted. */
  public static String sqlOf(TypeName type) {
    return switch (type) {
      case TypeName.Simple(var words) -> words;
      case TypeName.ArrayOf(var element) -> "ARRAY<" + sqlOf(element) + ">";
      case TypeName.MapOf(var key, var value) -> "MAP<" + sqlOf(key) + ", " + sqlOf(value) + ">";
      case TypeName.StructOf struct -> "STRUCT<" + sqlOfFields(struct, ": ") + ">";
    };
  }

  public static String sqlOfFields(TypeName.StructOf struct, String between) {
    return Streams.zip(
            struct.names().stream(),
            struct.types().stream(),
            (name, type) -> "`" + name.replace("`", "``") + "`" + between + sqlOf(type))
        .collect(Collectors.joining(", "));
  }
}
