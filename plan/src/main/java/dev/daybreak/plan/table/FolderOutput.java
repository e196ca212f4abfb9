package dev.daybreak.plan.table;

import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * All that decides which files a job writes to a folder, and which they replace.
 *
 * <p>Invariant: sorted rows are cut into blocks at fixed row numbers, and a block into files by its
 * rows alone. So every run writes the same files, however many tasks share them.
 *
 * @param partitions the columns that become folders. The query gives their text after the files'
 *     own columns, and its order begins with them
 * @param texts those of them that are strings, for which {@code 01} is not {@code 1}
 * @param scope the folders that an overwrite is confined to, such as {@code day=1/}, or nothing
 * @param extension such as {@code .csv.gz}
 * @param blockRows the rows of each of the first blocks
 * @param fileRows the most that one file may have
 * @param seen if the job reads what it replaces, a digest of the folder's files before it did
 */
public record FolderOutput(
    Mode mode,
    List<String> partitions,
    List<String> texts,
    String scope,
    String extension,
    long blockRows,
    long fileRows,
    @Nullable String seen) {
  /** As the rows of a block, this makes one block of all. */
  public static final long ONE_BLOCK = 1L << 50;

  /** Once there are enough files to keep a pool busy, they grow. */
  private static final int SMALL_BLOCKS = 256;

  private static final int GROWTH = 8;
  private static final String STAGED = ".staged";
  private static final Pattern STAGING =
      Pattern.compile("/_daybreak-[^/]+/(?=.*\\.\\p{XDigit}+\\.staged$)");

  /** What becomes of the files that the folder has. */
  public enum Mode {
    /** It must have none. */
    CREATE,
    APPEND,
    OVERWRITE,
    /** Those in the partitions that get rows are replaced. */
    OVERWRITE_PARTITIONS
  }

  /** Whether a job's output is a folder, whose URL ends with a slash as no object's can. */
  public static boolean is(String output) {
    return output.endsWith("/") && !IcebergUrl.is(output);
  }

  /** Where a job's files wait for its commit. Readers pass over a name that begins so. */
  public static String stagingOf(String folder, String job) {
    return folder + "_daybreak-" + job;
  }

  /**
   * The name under which a file waits, which no glob of data files matches.
   *
   * @param once is new for each request, so that one which comes late cannot bring back a file that
   *     has been moved
   */
  public static String staged(String path, long once) {
    return path + "." + Long.toHexString(once) + STAGED;
  }

  /** Where a file is to appear, if it waits in a job's hidden folder. */
  public static Optional<String> placeOf(String url) {
    Matcher hidden = STAGING.matcher(url);
    return hidden.find() ? Optional.of(pathOf(hidden.replaceFirst("/"))) : Optional.empty();
  }

  /** The path of the file that waits under a name. */
  public static String pathOf(String staged) {
    return staged.substring(0, staged.lastIndexOf('.', staged.length() - STAGED.length() - 1));
  }

  /** The block that has this row, both from 0. */
  public long blockOf(long row) {
    long small = Math.min(row / blockRows, SMALL_BLOCKS);
    return small + (row - small * blockRows) / (GROWTH * blockRows);
  }

  /** The first row after the block that has this one. */
  public long endOfBlock(long row) {
    long blocks = blockOf(row) + 1;
    return (blocks + (GROWTH - 1) * Math.max(0, blocks - SMALL_BLOCKS)) * blockRows;
  }

  /** As in Spark, by the file's place among those of its block and partition. */
  public String fileName(String job, long block, int place) {
    return String.format(Locale.ROOT, "part-%05d-%s.c%03d%s", block, job, place, extension);
  }

  public FolderOutput having(String digest) {
    return new FolderOutput(mode, partitions, texts, scope, extension, blockRows, fileRows, digest);
  }
}
