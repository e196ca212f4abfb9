package dev.daybreak.plan.table;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The name of an Iceberg table: {@code iceberg:FOLDER} for one at a path, or {@code
 * catalog:NAMESPACE.TABLE} for one in the pool's catalog.
 *
 * <p>A job's output in the catalog is logged as {@code catalog:NAMESPACE.TABLE@FOLDER}, so that its
 * files can be written, judged against grants and swept while the catalog is out of reach.
 */
public final class IcebergUrl {
  private static final String AT_PATH = "iceberg:";
  private static final String IN_CATALOG = "catalog:";
  private static final char BEFORE_FOLDER = '@';
  private static final int MAX_NAME_LENGTH = 512;
  private static final Pattern NAME = Pattern.compile("[-\\p{L}\\p{N}_]+(\\.[-\\p{L}\\p{N}_]+)+");
  private static final Pattern OF_FILE = Pattern.compile("(?i).*\\.(parquet|csv|jsonl?|gz)");
  private static final Pattern FOLDER = Pattern.compile("/|\\w+://");
  private static final Pattern HADOOP_SCHEME = Pattern.compile("^s3[an]://");

  private IcebergUrl() {}

  public static boolean is(String url) {
    return url.startsWith(AT_PATH) || isInCatalog(url);
  }

  public static boolean isInCatalog(String url) {
    return url.startsWith(IN_CATALOG);
  }

  public static String of(String folderUrl) {
    return AT_PATH + folderUrl;
  }

  public static String inCatalog(String name) {
    return IN_CATALOG + name;
  }

  /** The same, once the catalog has said where the table lies. */
  public static String inCatalog(String name, String folderUrl) {
    return IN_CATALOG + name + BEFORE_FOLDER + folderUrl;
  }

  /** An output may be a bare {@code namespace.table}, unless that ends as a file's name does. */
  public static String ofOutput(String output) {
    return isName(output) && !OF_FILE.matcher(output).matches() ? inCatalog(output) : output;
  }

  /**
   * The {@code namespace.table} of a table in the catalog; null for any other URL. A folder may
   * follow it, as in a job's status.
   */
  public static @Nullable String catalogName(String url) {
    if (!isInCatalog(url)) {
      return null;
    }
    int start = startOfFolder(url);
    String name =
        AsOf.without(url.substring(IN_CATALOG.length(), start == 0 ? url.length() : start - 1));
    if (!isName(name) || (start > 0 && !FOLDER.matcher(url.substring(start)).lookingAt())) {
      throw malformed(name);
    }
    return name;
  }

  /** The same for an output that a user gives. The catalog alone says where that lies. */
  public static @Nullable String bareName(String url) {
    String name = catalogName(url);
    if (name != null && startOfFolder(url) > 0) {
      throw malformed(name);
    }
    return name;
  }

  private static JobException malformed(String name) {
    return new JobException(
        ErrorCode.INVALID_ARGUMENT,
        "Cannot use the name that begins %s: write catalog:NAMESPACE.TABLE, in at most %d letters, digits, '_' and '-'."
            .formatted(inCatalog(name), MAX_NAME_LENGTH));
  }

  /** Where a table or any other URL lies in the store. A bare name in the catalog is left as is. */
  public static String place(String url) {
    return startOfFolder(url) == 0 ? url : withoutHadoopScheme(location(url));
  }

  /** The same as it was written, which is how a new table's metadata names its files. */
  public static String location(String url) {
    int start = startOfFolder(url);
    return start == 0 ? url : url.substring(start).replaceFirst("(?<=[^/:])/+$", "");
  }

  /** Hadoop's schemes name the same objects, but it reads a table only by the one that it has. */
  public static String withoutHadoopScheme(String location) {
    Matcher scheme = HADOOP_SCHEME.matcher(location);
    return scheme.lookingAt() ? "s3://" + location.substring(scheme.end()) : location;
  }

  /** The same kind of URL, for another place. A bare name in the catalog has none. */
  public static String moved(String url, UnaryOperator<String> move) {
    int start = startOfFolder(url);
    if (start == 0) {
      return isInCatalog(url) ? url : move.apply(url);
    }
    if (AsOf.in(url) != null) {
      return moved(AsOf.without(url), move) + AsOf.suffixOf(url);
    }
    String place = move.apply(place(url));
    return url.substring(0, start) + (place.equals(place(url)) ? location(url) : place);
  }

  /** Whether a name may have this between its dots. */
  public static boolean isNamePart(String text) {
    return !text.contains(".") && isName("a." + text);
  }

  public static boolean isName(String text) {
    return text.length() <= MAX_NAME_LENGTH && NAME.matcher(text).matches();
  }

  private static int startOfFolder(String url) {
    if (isInCatalog(url)) {
      return url.indexOf(BEFORE_FOLDER) + 1;
    }
    return url.startsWith(AT_PATH) ? AT_PATH.length() : 0;
  }
}
