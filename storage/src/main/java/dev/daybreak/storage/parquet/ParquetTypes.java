package dev.daybreak.storage.parquet;

import static dev.daybreak.storage.parquet.page.Thrift.required;

import dev.daybreak.plan.Type;
import dev.daybreak.storage.parquet.page.FileColumn;
import dev.daybreak.storage.parquet.page.Storage;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.IntType;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.TimeUnit;

/** The SQL type of a Parquet column, from its logical type or else its older converted type. */
final class ParquetTypes {

  private record Meaning(Type type, Storage storage) {}

  private static final Meaning UNREADABLE = new Meaning(Type.BINARY, Storage.UNREADABLE);

  private ParquetTypes() {}

  static FileColumn columnOf(SchemaElement element, WriterMarks marks) {
    boolean flat =
        element.isSetType()
            && element.getNum_children() == 0
            && element.getRepetition_type() != FieldRepetitionType.REPEATED;
    Meaning meaning = flat ? meaningOf(element) : UNREADABLE;
    int width = flat ? widthOf(element) : 0;
    if (!fits(meaning.storage, element, width)
        || (meaning.storage == Storage.STRING
            && marks.isWideInteger(required(element.getName())))) {
      meaning = UNREADABLE;
    }
    if (meaning.storage == Storage.INT96 && marks.bySpark()) {
      // Spark's are instants, and have no nanoseconds. Other writers do not say.
      meaning = new Meaning(Type.TIMESTAMPTZ, Storage.INT96);
    }
    if (meaning.type.equals(Type.TIME)
        && meaning.storage == Storage.INT64
        && marks.byFastparquet()) {
      // It writes a timedelta so, and has no type for a time of day.
      meaning = new Meaning(Type.INTERVAL, Storage.INT64);
    }
    if (meaning.type.integral() && marks.isSparksInterval(required(element.getName()))) {
      // Spark stores bare microseconds in 64 bits, or months, which have no fixed length, in 32.
      meaning =
          meaning.storage == Storage.INT64 ? new Meaning(Type.INTERVAL, Storage.INT64) : UNREADABLE;
    }
    boolean isTime = meaning.type.kind() == Type.Kind.TIMESTAMP || meaning.type.interval();
    boolean optional = element.getRepetition_type() == FieldRepetitionType.OPTIONAL;
    return new FileColumn(
        required(element.getName()),
        meaning.type,
        meaning.storage,
        width,
        optional,
        marks.calendarOf(meaning.type, meaning.storage),
        meaning.storage == Storage.INT96 ? marks.hivesZone() : null,
        false,
        marks.byFastparquet()
            && isTime
            && (width == Long.BYTES || meaning.storage == Storage.INT96),
        meaning.type.equals(Type.BIGINT) ? marks.unitOf(required(element.getName())) : null,
        element.isSetField_id() ? element.getField_id() : null);
  }

  private static int widthOf(SchemaElement element) {
    return switch (required(element.getType())) {
      case BOOLEAN -> 1;
      case INT32, FLOAT -> 4;
      case INT64, DOUBLE -> 8;
      case INT96 -> 12;
      case BYTE_ARRAY -> FileColumn.VARIABLE;
      case FIXED_LEN_BYTE_ARRAY -> Math.max(0, element.getType_length());
    };
  }

  /** Whether an annotation can stand on this physical type. */
  private static boolean fits(Storage storage, SchemaElement element, int width) {
    return switch (storage) {
      case INT32, UINT8, UINT16, UINT32, MILLIS32 ->
          element.getType() == org.apache.parquet.format.Type.INT32;
      case INT64, UINT64, MILLIS64, NANOS64 ->
          element.getType() == org.apache.parquet.format.Type.INT64;
      case INTERVAL -> width == 12;
      case FLOAT16 -> width == 2;
      case UUID -> width == 16;
      case STRING, DECIMAL_BYTES -> width != 0 && holdsBytes(element);
      case BOOLEAN, INT96, FLOAT, DOUBLE, NULL, NESTED, UNREADABLE -> true;
    };
  }

  private static boolean holdsBytes(SchemaElement element) {
    return element.getType() == org.apache.parquet.format.Type.BYTE_ARRAY
        || element.getType() == org.apache.parquet.format.Type.FIXED_LEN_BYTE_ARRAY;
  }

  private static Meaning meaningOf(SchemaElement element) {
    if (element.isSetLogicalType() && required(element.getLogicalType()).isSet()) {
      return logical(element, required(element.getLogicalType()));
    }
    return element.isSetConverted_type() ? converted(element) : physical(element);
  }

  private static Meaning logical(SchemaElement element, LogicalType logical) {
    return switch (logical.getSetField()) {
      case STRING, ENUM, JSON -> new Meaning(Type.VARCHAR, Storage.STRING);
      case UUID -> new Meaning(Type.VARCHAR, Storage.UUID);
      case DECIMAL ->
          decimal(element, logical.getDECIMAL().getPrecision(), logical.getDECIMAL().getScale());
      case DATE -> new Meaning(Type.DATE, Storage.INT32);
      case TIME -> time(Type.TIME, required(logical.getTIME().getUnit()), Storage.MILLIS32);
      case TIMESTAMP -> {
        TimeUnit unit = required(logical.getTIMESTAMP().getUnit());
        boolean instant = logical.getTIMESTAMP().isIsAdjustedToUTC();
        yield time(Type.timestamp(instant, unit.isSetNANOS()), unit, Storage.MILLIS64);
      }
      case INTEGER -> {
        IntType integer = logical.getINTEGER();
        yield integer(integer.getBitWidth(), integer.isIsSigned());
      }
      case FLOAT16 -> new Meaning(Type.FLOAT, Storage.FLOAT16);
      // parquet-java has no logical type for intervals, and writes this one beside the old name.
      case UNKNOWN ->
          element.isSetConverted_type()
              ? converted(element)
              : new Meaning(Type.INTEGER, Storage.NULL);
      default -> UNREADABLE;
    };
  }

  private static Meaning converted(SchemaElement element) {
    return switch (required(element.getConverted_type())) {
      case UTF8, ENUM, JSON -> new Meaning(Type.VARCHAR, Storage.STRING);
      case DECIMAL -> decimal(element, element.getPrecision(), element.getScale());
      case DATE -> new Meaning(Type.DATE, Storage.INT32);
      case TIME_MILLIS -> new Meaning(Type.TIME, Storage.MILLIS32);
      case TIME_MICROS -> new Meaning(Type.TIME, Storage.INT64);
      case TIMESTAMP_MILLIS -> new Meaning(Type.TIMESTAMPTZ, Storage.MILLIS64);
      case TIMESTAMP_MICROS -> new Meaning(Type.TIMESTAMPTZ, Storage.INT64);
      case INTERVAL -> new Meaning(Type.INTERVAL, Storage.INTERVAL);
      case INT_8 -> integer(8, true);
      case INT_16 -> integer(16, true);
      case INT_32 -> integer(32, true);
      case INT_64 -> integer(64, true);
      case UINT_8 -> integer(8, false);
      case UINT_16 -> integer(16, false);
      case UINT_32 -> integer(32, false);
      case UINT_64 -> integer(64, false);
      case MAP, MAP_KEY_VALUE, LIST, BSON -> UNREADABLE;
    };
  }

  private static Meaning physical(SchemaElement element) {
    return switch (required(element.getType())) {
      case BOOLEAN -> new Meaning(Type.BOOLEAN, Storage.BOOLEAN);
      case INT32 -> integer(32, true);
      case INT64 -> integer(64, true);
      case INT96 -> new Meaning(Type.TIMESTAMP_NS, Storage.INT96);
      case FLOAT -> new Meaning(Type.FLOAT, Storage.FLOAT);
      case DOUBLE -> new Meaning(Type.DOUBLE, Storage.DOUBLE);
      // Hive and Impala write strings so. Bytes that are not UTF-8 fail when they are read.
      case BYTE_ARRAY, FIXED_LEN_BYTE_ARRAY -> new Meaning(Type.VARCHAR, Storage.STRING);
    };
  }

  private static Meaning integer(int bits, boolean signed) {
    return switch (bits) {
      case 8 ->
          signed
              ? new Meaning(Type.TINYINT, Storage.INT32)
              : new Meaning(Type.SMALLINT, Storage.UINT8);
      case 16 ->
          signed
              ? new Meaning(Type.SMALLINT, Storage.INT32)
              : new Meaning(Type.INTEGER, Storage.UINT16);
      case 32 ->
          signed
              ? new Meaning(Type.INTEGER, Storage.INT32)
              : new Meaning(Type.BIGINT, Storage.UINT32);
      case 64 ->
          signed
              ? new Meaning(Type.BIGINT, Storage.INT64)
              : new Meaning(Type.HUGEINT, Storage.UINT64);
      default -> UNREADABLE;
    };
  }

  private static Meaning decimal(SchemaElement element, int precision, int scale) {
    if (precision < 1 || precision > Type.MAX_PRECISION || scale < 0 || scale > precision) {
      return UNREADABLE;
    }
    Storage storage = holdsBytes(element) ? Storage.DECIMAL_BYTES : physical(element).storage;
    return storage == Storage.DECIMAL_BYTES || physical(element).type.integral()
        ? new Meaning(Type.decimal(precision, scale), storage)
        : UNREADABLE;
  }

  private static Meaning time(Type type, TimeUnit unit, Storage millis) {
    if (!unit.isSet()) {
      return UNREADABLE;
    }
    return new Meaning(
        type, unit.isSetMILLIS() ? millis : unit.isSetMICROS() ? Storage.INT64 : Storage.NANOS64);
  }
}
