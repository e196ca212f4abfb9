package dev.daybreak.storage.parquet;

import static dev.daybreak.storage.parquet.page.Thrift.required;

import dev.daybreak.storage.source.Utf8;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Statistics;
import org.jspecify.annotations.Nullable;

/**
 * Tells binary columns from text. Hive and Impala write strings as bytes with no annotation, so
 * such bytes are taken for text unless the footer shows otherwise.
 */
final class PlainBytes {
  /** A longer bound may have been cut short, within a character. */
  private static final int WHOLE_BOUND_BYTES = 32;

  private PlainBytes() {}

  static boolean areBinary(SchemaElement element, int leaf, FileMetaData file, WriterMarks marks) {
    if (element.isSetLogicalType() || element.isSetConverted_type()) {
      return false;
    }
    return marks.annotatesText()
        || required(file.getRow_groups()).stream().anyMatch(group -> hasBinaryBound(group, leaf));
  }

  private static boolean hasBinaryBound(RowGroup group, int leaf) {
    ColumnMetaData chunk =
        leaf < group.getColumnsSize()
            ? required(group.getColumns()).get(leaf).getMeta_data()
            : null;
    Statistics bounds = chunk == null ? null : chunk.getStatistics();
    return bounds != null
        && !(isText(bounds.getMin_value())
            && isText(bounds.getMax_value())
            && isText(bounds.getMin())
            && isText(bounds.getMax()));
  }

  private static boolean isText(byte @Nullable [] bound) {
    if (bound == null) {
      return true;
    }
    int length = Math.min(bound.length, WHOLE_BOUND_BYTES);
    // A character has at most three bytes after its first.
    for (int back = 0;
        back < 3 && length < bound.length && (bound[length] & 0xC0) == 0x80;
        back++) {
      length--;
    }
    return new Utf8().isValid(bound, 0, length);
  }
}
