package dev.daybreak.plan.table;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Type;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How a statement marks rows of a data file as deleted, where it does not rewrite that file. Each
 * such delete file is of one data file, and also has the positions that were deleted before.
 */
public enum DeleteFormat {
  /** A Parquet file of positions, in version 2 of Iceberg's format. */
  POSITIONS(".deletes.parquet"),
  /** A deletion vector in a Puffin file, from version 3. */
  VECTOR(".deletes.puffin");

  // The specification reserves these ids.
  public static final TableOutput.Column PATH =
      new TableOutput.Column(2147483546, "file_path", Type.VARCHAR, true);
  public static final TableOutput.Column POSITION =
      new TableOutput.Column(2147483545, "pos", Type.BIGINT, true);

  public static final String DELETE_MODE = "write.delete.mode";
  public static final String UPDATE_MODE = "write.update.mode";
  public static final String MERGE_MODE = "write.merge.mode";

  /**
   * A table that Daybreak creates has this property. It stands for merge-on-read where a mode is
   * not set, and leaves other engines to their own default.
   */
  public static final String BY_DEFAULT = "daybreak.merge-on-read";

  private static final List<String> MODES = List.of(DELETE_MODE, UPDATE_MODE, MERGE_MODE);
  private static final String MERGE_ON_READ = "merge-on-read";
  private static final String COPY_ON_WRITE = "copy-on-write";

  private final String ending;

  DeleteFormat(String ending) {
    this.ending = ending;
  }

  /** The one that a version of the format takes. Null for the first, which has no delete files. */
  public static @Nullable DeleteFormat ofVersion(int formatVersion) {
    return formatVersion < 2 ? null : formatVersion == 2 ? POSITIONS : VECTOR;
  }

  /** Whether the table's property of this name asks for delete files. */
  public static boolean isAskedBy(String mode, Map<String, String> properties) {
    String value = properties.getOrDefault(mode, COPY_ON_WRITE);
    if (!value.equalsIgnoreCase(MERGE_ON_READ) && !value.equalsIgnoreCase(COPY_ON_WRITE)) {
      throw new JobException(
          ErrorCode.INVALID_ARGUMENT,
          "The table's %s is '%s'. Set it to '%s' or '%s'."
              .formatted(mode, value, MERGE_ON_READ, COPY_ON_WRITE));
    }
    return value.equalsIgnoreCase(MERGE_ON_READ);
  }

  /** Whether any kind of statement is asked to write delete files. */
  public static boolean isAskedByAny(Map<String, String> properties) {
    return properties.containsKey(BY_DEFAULT)
        || MODES.stream().anyMatch(mode -> MERGE_ON_READ.equalsIgnoreCase(properties.get(mode)));
  }

  /** The name of a split's delete file. */
  public String fileName(int split, long nth) {
    return String.format(Locale.ROOT, "%05d-%05d%s", split, nth, ending);
  }
}
