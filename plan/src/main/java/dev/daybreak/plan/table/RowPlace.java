package dev.daybreak.plan.table;

import java.util.Set;

/**
 * Two BIGINT columns that any scan can give and no table lists. Together they name a row, however
 * its file is cut and whichever other files are read.
 */
public final class RowPlace {
  /** A hash of the file's path below its table. */
  public static final String FILE = "\0file";

  /** The row's number in its file, or in a text its offset. */
  public static final String PLACE = "\0place";

  /**
   * The name of a hash of a whole row, where only draws with no seed of their own use it. Any other
   * name of the row will do for those.
   */
  public static final String ANY_NAME = "row hash for any seed";

  private static final Set<String> UNLISTED = Set.of(FILE, PLACE, FileMetadata.NAME);

  private RowPlace() {}

  /** Whether a scan's column is one of these, or the {@link FileMetadata}. */
  public static boolean isUnlisted(String column) {
    return UNLISTED.contains(column);
  }
}
