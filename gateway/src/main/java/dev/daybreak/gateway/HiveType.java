package dev.daybreak.gateway;

import static java.util.Objects.requireNonNull;

import java.sql.Types;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.hive.service.rpc.thrift.TTypeId;

/** The types that clients know, and how the API and Spark name each. */
enum HiveType {
  BOOLEAN(TTypeId.BOOLEAN_TYPE, Types.BOOLEAN, "BOOLEAN"),
  TINYINT(TTypeId.TINYINT_TYPE, Types.TINYINT, "TINYINT"),
  SMALLINT(TTypeId.SMALLINT_TYPE, Types.SMALLINT, "SMALLINT"),
  INT(TTypeId.INT_TYPE, Types.INTEGER, "INT|INTEGER"),
  BIGINT(TTypeId.BIGINT_TYPE, Types.BIGINT, "BIGINT"),
  FLOAT(TTypeId.FLOAT_TYPE, Types.FLOAT, "FLOAT"),
  DOUBLE(TTypeId.DOUBLE_TYPE, Types.DOUBLE, "DOUBLE"),
  DECIMAL(TTypeId.DECIMAL_TYPE, Types.DECIMAL, "DECIMAL\\([\\d, ]*\\)|HUGEINT"),
  DATE(TTypeId.DATE_TYPE, Types.DATE, "DATE"),
  TIMESTAMP(TTypeId.TIMESTAMP_TYPE, Types.TIMESTAMP, "TIMESTAMP\\w*"),
  BINARY(TTypeId.BINARY_TYPE, Types.BINARY, "BINARY|BLOB"),
  ARRAY(TTypeId.ARRAY_TYPE, Types.ARRAY, "ARRAY<.*|.*]"),
  MAP(TTypeId.MAP_TYPE, Types.JAVA_OBJECT, "MAP[(<].*"),
  STRUCT(TTypeId.STRUCT_TYPE, Types.STRUCT, "STRUCT[(<].*"),
  STRING(TTypeId.STRING_TYPE, Types.VARCHAR, ".*");

  private static final Pattern DIGITS = Pattern.compile("\\((\\d+), ?(\\d+)\\)");
  private static final int MAX_PRECISION = 38;

  final TTypeId id;
  final int jdbc;
  private final Pattern names;

  HiveType(TTypeId id, int jdbc, String names) {
    this.id = id;
    this.jdbc = jdbc;
    this.names = Pattern.compile("(?is)" + names);
  }

  /** Any other, such as an interval, travels as text. */
  static HiveType named(String type) {
    return Stream.of(values())
        .filter(each -> each.names.matcher(type).matches())
        .findFirst()
        .orElseThrow();
  }

  /** Of a decimal type. */
  record Digits(int precision, int scale) {
    static Digits of(String type) {
      Matcher digits = DIGITS.matcher(type);
      return digits.find()
          ? new Digits(
              Integer.parseInt(requireNonNull(digits.group(1))),
              Integer.parseInt(requireNonNull(digits.group(2))))
          : new Digits(MAX_PRECISION, 0);
    }
  }
}
