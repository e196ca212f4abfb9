package dev.daybreak.storage.iceberg.read;

import dev.daybreak.plan.Field;
import dev.daybreak.plan.table.PinnedFile;
import dev.daybreak.plan.table.TableRead;
import dev.daybreak.plan.table.TableSchema;
import dev.daybreak.storage.source.Bounds;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The files of one snapshot of a table.
 *
 * @param measured the columns of which the files give bounds and sizes
 * @param files by URL
 * @param read null if a snapshot was asked for by its id, time or name
 */
public record LiveFiles(
    TableSchema schema, List<Field> measured, List<Entry> files, @Nullable TableRead read) {
  /**
   * A data file.
   *
   * @param rows deleted ones too
   * @param bytes by column, where the table says
   */
  public record Entry(
      PinnedFile file, long rows, Map<String, Bounds> bounds, Map<String, Long> bytes) {}
}
