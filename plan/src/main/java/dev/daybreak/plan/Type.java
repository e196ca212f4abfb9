package dev.daybreak.plan;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A SQL type. Every type admits null.
 *
 * @param precision the digits of a decimal, a HUGEINT or a timestamp of nanoseconds; otherwise 0
 * @param scale digits after a decimal's point, otherwise 0
 * @param children a struct's fields, an array's element, or a map's key and value
 */
public record Type(Kind kind, int precision, int scale, Variant variant, List<Field> children) {
  /** The family of a type. Each constant says how a value is held. */
  public enum Kind {
    /** A long: 0 or 1. */
    BOOLEAN,
    TINYINT,
    SMALLINT,
    INTEGER,
    BIGINT,
    /** An integer of up to 38 digits, such as a sum. It is held and written as a DECIMAL(38, 0). */
    HUGEINT,
    /** The unscaled value: a long up to 18 digits, and up to 128 bits beyond. */
    DECIMAL,
    /** As {@link #DOUBLE}, always rounded to a value that a float can hold. */
    FLOAT,
    /** A long with the double's bits. A column holds only the canonical NaN. */
    DOUBLE,
    /** A long: days since 1970-01-01. */
    DATE,
    /** A long: microseconds since midnight. */
    TIME,
    /** Since 1970-01-01 00:00: a long of microseconds, or up to 128 bits of nanoseconds. */
    TIMESTAMP,
    /** A long: microseconds. Months are never a value, only an argument of date arithmetic. */
    INTERVAL,
    /** UTF-8, ordered by unsigned bytes. */
    VARCHAR,
    /**
     * Any bytes: SQL's BLOB, or a value that only its maker reads, such as an aggregate's state.
     */
    BINARY,
    /** Bytes that are equal and ordered as the values are, as are the next two. */
    ARRAY,
    /** Held as an array of its entries, whose keys are distinct and not null. */
    MAP,
    STRUCT
  }

  /** What tells apart the types of one kind that are held alike. */
  public enum Variant {
    PLAIN(0),
    /** A timestamp that is an instant. */
    ZONED(1),
    DAYS_AND_TIME(1),
    DAYS(2),
    TIME(3),
    /** With DAYS and DAYS_AND_TIME, the next eight are Spark's {@link IntervalFields}. */
    DAYS_TO_HOURS(4),
    DAYS_TO_MINUTES(5),
    HOURS(6),
    HOURS_TO_MINUTES(7),
    HOURS_TO_SECONDS(8),
    MINUTES(9),
    MINUTES_TO_SECONDS(10),
    SECONDS(11),
    UNTYPED(1),
    /** A scan's struct whose fields are only used by name, so that files may have others. */
    NAMED_FIELDS(1);

    private final int code;

    Variant(int code) {
      this.code = code;
    }
  }

  /** A type in stored plans and messages, where its variant's code is added to its precision. */
  record Written(
      Kind kind,
      int precision,
      int scale,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) @Nullable List<Field> children) {}

  /** How many arrays, maps and structs may lie within each other. */
  public static final int MAX_DEPTH = 64;

  private static final int MAX_PARTS = 10_000;

  public static final int MAX_PRECISION = 38;
  public static final int MAX_LONG_PRECISION = 18;

  /** A timestamp of nanoseconds has the range of one of microseconds, and so is wide. */
  private static final int NANOSECOND_DIGITS = 22;

  public static final Type BOOLEAN = of(Kind.BOOLEAN);
  public static final Type TINYINT = of(Kind.TINYINT);
  public static final Type SMALLINT = of(Kind.SMALLINT);
  public static final Type INTEGER = of(Kind.INTEGER);
  public static final Type BIGINT = of(Kind.BIGINT);
  public static final Type HUGEINT =
      new Type(Kind.HUGEINT, MAX_PRECISION, 0, Variant.PLAIN, List.of());
  public static final Type FLOAT = of(Kind.FLOAT);
  public static final Type DOUBLE = of(Kind.DOUBLE);
  public static final Type DATE = of(Kind.DATE);
  public static final Type TIME = of(Kind.TIME);
  public static final Type TIMESTAMP = of(Kind.TIMESTAMP);

  /** An instant. It is held as the TIMESTAMP that it is in UTC, which is every job's zone. */
  public static final Type TIMESTAMPTZ = timestamp(true, false);

  public static final Type TIMESTAMP_NS = timestamp(false, true);
  public static final Type TIMESTAMPTZ_NS = timestamp(true, true);

  /**
   * A length of time whose division into days and hours is not known. DuckDB keeps the two apart,
   * so that 36 hours has no day. Here only the length is held, and the next three types say how it
   * divides.
   */
  public static final Type INTERVAL = of(Kind.INTERVAL);

  /** Days, and less than one more day of the same sign. */
  public static final Type DAY_AND_TIME_INTERVAL = of(Kind.INTERVAL, Variant.DAYS_AND_TIME);

  /** Days alone. */
  public static final Type DAY_INTERVAL = of(Kind.INTERVAL, Variant.DAYS);

  /** No days, and any number of hours. */
  public static final Type TIME_INTERVAL = of(Kind.INTERVAL, Variant.TIME);

  public static final Type VARCHAR = of(Kind.VARCHAR);
  public static final Type BINARY = of(Kind.BINARY);

  /** Always null, as an element of {@code []} is. It takes the type of any value that it meets. */
  public static final Type UNTYPED = of(Kind.INTEGER, Variant.UNTYPED);

  public static Type of(Kind kind) {
    return of(kind, Variant.PLAIN);
  }

  static Type of(Kind kind, Variant variant) {
    return new Type(kind, 0, 0, variant, List.of());
  }

  public static Type decimal(int precision, int scale) {
    return new Type(Kind.DECIMAL, precision, scale, Variant.PLAIN, List.of());
  }

  public static Type timestamp(boolean zoned, boolean nanos) {
    return new Type(
        Kind.TIMESTAMP,
        nanos ? NANOSECOND_DIGITS : 0,
        0,
        zoned ? Variant.ZONED : Variant.PLAIN,
        List.of());
  }

  public static Type array(Type element) {
    return withChildren(Kind.ARRAY, List.of(new Field("element", element)));
  }

  public static Type map(Type key, Type value) {
    return withChildren(Kind.MAP, List.of(new Field("key", key), new Field("value", value)));
  }

  public static Type struct(List<Field> fields) {
    return withChildren(Kind.STRUCT, List.copyOf(fields));
  }

  private static Type withChildren(Kind kind, List<Field> children) {
    Type type = new Type(kind, 0, 0, Variant.PLAIN, children);
    if (type.parts(MAX_DEPTH) > MAX_PARTS) {
      throw new JobException(
          ErrorCode.LIMIT_EXCEEDED,
          "A nested type may be %d levels deep, and have %d fields in all."
              .formatted(MAX_DEPTH, MAX_PARTS));
    }
    return type;
  }

  /** How many types lie within this one, or more than the limit if it is deeper than this. */
  private long parts(int depth) {
    long parts = nested() && depth == 0 ? MAX_PARTS + 1 : 0;
    for (int i = 0; i < children.size() && parts <= MAX_PARTS; i++) {
      parts += 1 + children.get(i).type().parts(depth - 1);
    }
    return parts;
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  static Type read(Written type) {
    Variant variant =
        switch (type.kind) {
          case TIMESTAMP -> type.precision % 2 == 1 ? Variant.ZONED : Variant.PLAIN;
          case INTEGER -> type.precision == 1 ? Variant.UNTYPED : Variant.PLAIN;
          case STRUCT -> type.precision == 1 ? Variant.NAMED_FIELDS : Variant.PLAIN;
          case INTERVAL ->
              EnumSet.range(Variant.DAYS_AND_TIME, Variant.SECONDS).stream()
                  .filter(each -> each.code == type.precision)
                  .findFirst()
                  .orElse(Variant.PLAIN);
          default -> Variant.PLAIN;
        };
    return new Type(
        type.kind,
        type.precision - variant.code,
        type.scale,
        variant,
        Objects.requireNonNullElse(type.children, List.of()));
  }

  @JsonValue
  Written written() {
    return new Written(kind, precision + variant.code, scale, children);
  }

  /** The timestamp that holds the values of both dates or timestamps. */
  public static Type timestampOf(Type a, Type b) {
    return timestamp(a.zoned() || b.zoned(), a.nanos() || b.nanos());
  }

  /** Whether it is a DATE or any timestamp. */
  public boolean moment() {
    return kind == Kind.DATE || kind == Kind.TIMESTAMP;
  }

  /** Whether it is a timestamp that is an instant. */
  public boolean zoned() {
    return variant == Variant.ZONED;
  }

  /** Whether it is a timestamp of nanoseconds. */
  public boolean nanos() {
    return kind == Kind.TIMESTAMP && wide();
  }

  /** The timestamp of microseconds that is an instant if this type is. */
  public Type inMicros() {
    return timestamp(zoned(), false);
  }

  /** The timestamp of nanoseconds that is an instant if this type is. */
  public Type inNanos() {
    return timestamp(zoned(), true);
  }

  /** Whether it is an integer of up to 64 bits. */
  public boolean integral() {
    return kind == Kind.TINYINT
        || kind == Kind.SMALLINT
        || kind == Kind.INTEGER
        || kind == Kind.BIGINT;
  }

  /** Whether it is an integer of any width. */
  public boolean whole() {
    return integral() || kind == Kind.HUGEINT;
  }

  /** Whether kernels take it for a decimal. */
  public boolean heldAsDecimal() {
    return kind == Kind.DECIMAL || kind == Kind.HUGEINT;
  }

  /** Whether it is an integer or a decimal. */
  public boolean exact() {
    return integral() || heldAsDecimal();
  }

  /** The most digits that a value of an exact type has before the point. */
  public int wholeDigits() {
    return switch (kind) {
      case TINYINT -> 3;
      case SMALLINT -> 5;
      case INTEGER -> 10;
      case BIGINT -> 19;
      default -> precision - scale;
    };
  }

  public boolean interval() {
    return kind == Kind.INTERVAL;
  }

  public boolean floating() {
    return kind == Kind.FLOAT || kind == Kind.DOUBLE;
  }

  /**
   * Whether it is floating or has such a part, so that equal values may differ in a zero's sign.
   */
  public boolean hasTwoZeros() {
    return floating() || children.stream().anyMatch(child -> child.type().hasTwoZeros());
  }

  /** Whether values are held as strings of bytes, and not as numbers. */
  public boolean bytes() {
    return string() || nested();
  }

  /** Whether it is VARCHAR or BINARY. */
  public boolean string() {
    return kind == Kind.VARCHAR || kind == Kind.BINARY;
  }

  public boolean nested() {
    return kind == Kind.ARRAY || kind == Kind.MAP || kind == Kind.STRUCT;
  }

  /** The type of an array's elements, or of a map's entries. */
  public Type element() {
    return kind == Kind.MAP ? new Type(Kind.STRUCT, 0, 0, variant, children) : child(0);
  }

  /** The type of a map's keys. */
  public Type key() {
    return child(0);
  }

  /** The type of a map's values. */
  public Type value() {
    return child(1);
  }

  public Type child(int position) {
    return children.get(position).type();
  }

  public List<String> childNames() {
    return children.stream().map(Field::name).toList();
  }

  /** The same nested type, with other types for its children. */
  public Type holding(List<Type> types) {
    return withChildren(
        kind,
        IntStream.range(0, types.size())
            .mapToObj(i -> new Field(children.get(i).name(), types.get(i)))
            .toList());
  }

  /** This struct, for a scan whose query uses its fields only by name. */
  public Type inPart() {
    return new Type(kind, precision, scale, Variant.NAMED_FIELDS, children);
  }

  /** Whether a scan may pass over fields that this struct lacks. Older plans did not mark it. */
  public boolean readInPart() {
    return variant == Variant.NAMED_FIELDS
        || children.stream().anyMatch(field -> field.type().equals(UNTYPED));
  }

  /** Whether a value may need more than 64 bits. */
  public boolean wide() {
    return precision > MAX_LONG_PRECISION;
  }

  @Override
  public String toString() {
    return switch (kind) {
      case TIMESTAMP -> kind.name() + (zoned() ? "TZ" : "") + (nanos() ? "_NS" : "");
      case BINARY -> "BLOB";
      case DECIMAL -> "DECIMAL(" + precision + "," + scale + ")";
      case ARRAY -> element() + "[]";
      case MAP -> "MAP(" + key() + ", " + value() + ")";
      case STRUCT ->
          children.stream()
              .map(field -> (field.name() + " " + field.type()).stripLeading())
              .collect(Collectors.joining(", ", "STRUCT(", ")"));
      default -> kind.name();
    };
  }
}
