package dev.daybreak.gateway;

import dev.daybreak.api.Rows;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.hive.service.rpc.thrift.TCLIServiceConstants;
import org.apache.hive.service.rpc.thrift.TColumnDesc;
import org.apache.hive.service.rpc.thrift.TPrimitiveTypeEntry;
import org.apache.hive.service.rpc.thrift.TRowSet;
import org.apache.hive.service.rpc.thrift.TTableSchema;
import org.apache.hive.service.rpc.thrift.TTypeDesc;
import org.apache.hive.service.rpc.thrift.TTypeEntry;
import org.apache.hive.service.rpc.thrift.TTypeQualifierValue;
import org.apache.hive.service.rpc.thrift.TTypeQualifiers;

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

  static List<WireColumn> emptyColumns(List<Rows.Column> columns) {
    return columns.stream().map(column -> new WireColumn(HiveType.named(column.type()))).toList();
  }

  static TRowSet of(List<WireColumn> columns, long offset) {
    var set = new TRowSet(offset, List.of());
    columns.forEach(set::addToColumns);
    return set;
  }
}
