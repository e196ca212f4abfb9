package dev.daybreak.storage.iceberg.commit;

import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.table.TableOutput;
import dev.daybreak.storage.iceberg.metadata.IcebergTypes;
import dev.daybreak.storage.parquet.FileReport;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.MetricsConfig;
import org.apache.iceberg.MetricsModes;
import org.apache.iceberg.MetricsModes.MetricsMode;
import org.apache.iceberg.SortOrder;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.util.UnicodeUtil;

/**
 * What a manifest says of a written file's columns, as far as the table's {@code
 * write.metadata.metrics} properties allow. They may be there to keep values out of its metadata.
 */
final class FileMetrics {
  private final List<TableOutput.Column> columns;
  private final List<MetricsMode> modes;

  FileMetrics(TableMetadata table, TableOutput output) {
    Map<String, String> properties = new HashMap<>(table.properties());
    // The library's default keeps 16 characters, which tell few URLs or keys apart.
    if (!properties.containsKey(TableProperties.METRICS_MAX_INFERRED_COLUMN_DEFAULTS)) {
      properties.putIfAbsent(TableProperties.DEFAULT_WRITE_METRICS_MODE, "full");
    }
    MetricsConfig config = MetricsConfig.from(properties, table.schema(), SortOrder.unsorted());
    columns = output.columns();
    modes = columns.stream().map(column -> config.columnMode(column.id())).toList();
  }

  Metrics of(FileReport file) {
    Map<Integer, Long> sizes = new TreeMap<>();
    Map<Integer, Long> values = new TreeMap<>();
    Map<Integer, Long> nulls = new TreeMap<>();
    Map<Integer, ByteBuffer> lower = new TreeMap<>();
    Map<Integer, ByteBuffer> upper = new TreeMap<>();
    for (int i = 0; i < file.columns().size(); i++) {
      TableOutput.Column column = columns.get(i);
      FileReport.ColumnReport report = file.columns().get(i);
      MetricsMode mode = modes.get(i);
      if (mode instanceof MetricsModes.None || column.type().nested()) {
        continue;
      }
      sizes.put(column.id(), report.bytes());
      values.put(column.id(), file.rows());
      nulls.put(column.id(), report.nulls());
      // The footer of a file does not tell bytes from text.
      if (mode instanceof MetricsModes.Counts
          || report.min() instanceof Literal.Null
          || column.type().equals(Type.BINARY)) {
        continue;
      }
      Object min = IcebergTypes.value(report.min());
      Object max = IcebergTypes.value(report.max());
      if (mode instanceof MetricsModes.Truncate cut
          && min instanceof String least
          && max instanceof String greatest) {
        min = UnicodeUtil.truncateStringMin(least, cut.length());
        max = UnicodeUtil.truncateStringMax(greatest, cut.length());
      }
      var type = IcebergTypes.icebergType(column.type());
      lower.put(column.id(), Conversions.toByteBuffer(type, min));
      if (max != null) {
        upper.put(column.id(), Conversions.toByteBuffer(type, max));
      }
    }
    return new Metrics(file.rows(), sizes, values, nulls, null, lower, upper);
  }
}
