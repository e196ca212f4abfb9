package dev.daybreak.plan.table;

import dev.daybreak.plan.Field;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a worker needs to know of a table to read its files.
 *
 * @param columns all columns, with the partition columns last; one that cannot be read, such as a
 *     nested one, is BINARY
 * @param url as the user gave it; jobs that name the same one may share reads
 * @param format of every file, if declared; otherwise each file's extension gives it
 */
public record TableSchema(
    List<Field> columns,
    int partitionColumnCount,
    String url,
    @Nullable TableFormat format,
    Origin origin) {
  /** Where the names and types of the columns inside the files came from. */
  public enum Origin {
    DECLARED,
    /** From every file's footer or header. */
    INFERRED,
    /** From some of the files or records, so the rest may hold other columns. */
    SAMPLED
  }

  public TableSchema(List<Field> columns, int partitionColumnCount) {
    this(columns, partitionColumnCount, "", null, Origin.DECLARED);
  }

  public boolean isPartition(String column) {
    return partitionColumns().stream().anyMatch(field -> field.name().equals(column));
  }

  public List<Field> partitionColumns() {
    return columns.subList(columns.size() - partitionColumnCount, columns.size());
  }
}
