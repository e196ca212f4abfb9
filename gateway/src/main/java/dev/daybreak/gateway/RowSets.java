package dev.daybreak.gateway;

import dev.daybreak.api.Rows;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.apache.hive.service.rpc.thrift.TBinaryColumn;
import org.apache.hive.service.rpc.thrift.TBoolColumn;
import org.apache.hive.service.rpc.thrift.TByteColumn;
import org.apache.hive.service.rpc.thrift.TCLIServiceConstants;
import org.apache.hive.service.rpc.thrift.TColumn;
import org.apache.hive.service.rpc.thrift.TColumnDesc;
import org.apache.hive.service.rpc.thrift.TDoubleColumn;
import org.apache.hive.service.rpc.thrift.TI16Column;
import org.apache.hive.service.rpc.thrift.TI32Column;
import org.apache.hive.service.rpc.thrift.TI64Column;
import org.apache.hive.service.rpc.thrift.TPrimitiveTypeEntry;
import org.apache.hive.service.rpc.thrift.TRowSet;
import org.apache.hive.service.rpc.thrift.TStringColumn;
import org.apache.hive.service.rpc.thrift.TTableSchema;
import org.apache.hive.service.rpc.thrift.TTypeDesc;
import org.apache.hive.service.rpc.thrift.TTypeEntry;
import org.apache.hive.service.rpc.thrift.TTypeQualifierValue;
import org.apache.hive.service.rpc.thrift.TTypeQualifiers;
import org.jspecify.annotations.Nullable;

/** Turns the API's pages of text into the protocol's columns. */
final class RowSets {
  private RowSets() {}

  static TTableSchema schemaOf(List<Rows.Column> columns) {
    List<TColumnDesc> described = new ArrayList<>();
    for (Rows.Column column : columns) {
      HiveType type = HiveType.named(column.type());
      var entry = new TPrimitiveTypeEntry(type.id);
      if (type == HiveType.DECIMAL) {
        var digits = HiveType.Digits.of(column.type());
        entry.setTypeQualifiers(
            new TTypeQualifiers(
                Map.of(
                    TCLIServiceConstants.PRECISION,
                        TTypeQualifierValue.i32Value(digits.precision()),
                    TCLIServiceConstants.SCALE, TTypeQualifierValue.i32Value(digits.scale()))));
      }
      described.add(
          new TColumnDesc(
              column.name(),
              new TTypeDesc(List.of(TTypeEntry.primitiveEntry(entry))),
              described.size() + 1));
    }
    return new TTableSchema(described);
  }

  static TRowSet of(List<Rows.Column> columns, List<List<@Nullable String>> rows, long offset) {
    var set = new TRowSet(offset, List.of());
    for (int i = 0; i < columns.size(); i++) {
      set.addToColumns(new Values(rows, i).as(HiveType.named(columns.get(i).type())));
    }
    return set;
  }

  /** One column of some rows. */
  private record Values(List<List<@Nullable String>> rows, int index) {
    TColumn as(HiveType type) {
      ByteBuffer nulls = nulls();
      return switch (type) {
        case BOOLEAN -> TColumn.boolVal(new TBoolColumn(read(Boolean::valueOf, false), nulls));
        case TINYINT -> TColumn.byteVal(new TByteColumn(read(Byte::valueOf, (byte) 0), nulls));
        case SMALLINT -> TColumn.i16Val(new TI16Column(read(Short::valueOf, (short) 0), nulls));
        case INT -> TColumn.i32Val(new TI32Column(read(Integer::valueOf, 0), nulls));
        case BIGINT -> TColumn.i64Val(new TI64Column(read(Long::valueOf, 0L), nulls));
        case FLOAT, DOUBLE -> TColumn.doubleVal(new TDoubleColumn(read(RowSets::real, 0.0), nulls));
        case BINARY ->
            TColumn.binaryVal(
                new TBinaryColumn(read(RowSets::bytes, ByteBuffer.allocate(0)), nulls));
        case DECIMAL ->
            TColumn.stringVal(
                new TStringColumn(read(text -> new BigDecimal(text).toPlainString(), ""), nulls));
        case DATE, TIMESTAMP, ARRAY, MAP, STRUCT, STRING ->
            TColumn.stringVal(new TStringColumn(read(text -> text, ""), nulls));
      };
    }

    private <T> List<T> read(Function<String, T> parse, T ofNull) {
      List<T> values = new ArrayList<>(rows.size());
      for (List<@Nullable String> row : rows) {
        values.add(row.get(index) instanceof String text ? parse.apply(text) : ofNull);
      }
      return values;
    }

    /** Some clients need a bit for every row. */
    private ByteBuffer nulls() {
      var nulls = new BitSet();
      for (int row = 0; row < rows.size(); row++) {
        nulls.set(row, rows.get(row).get(index) == null);
      }
      return ByteBuffer.wrap(Arrays.copyOf(nulls.toByteArray(), rows.size() / Byte.SIZE + 1));
    }
  }

  private static Double real(String text) {
    return Double.valueOf(text.replace("inf", "Infinity").replace("nan", "NaN"));
  }

  /** The result has them in Base64. */
  private static ByteBuffer bytes(String text) {
    return ByteBuffer.wrap(Base64.getMimeDecoder().decode(text));
  }
}
