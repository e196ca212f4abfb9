package dev.daybreak.plan.table;

import static java.util.Objects.requireNonNull;

import dev.daybreak.plan.Type;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Which keys a data file has: those whose routing hash is in one of so many equal ranges.
 *
 * <p>It is in the file's name, as in {@code 00012-00000.h1-3int-5varchar.12of256.parquet}. A
 * table's files never change, and one that another engine rewrites gets another name. So a name is
 * true for as long as it lies in its job's folder, whatever happens to the table.
 *
 * @param keys each as {@link #key} gives it; none if the name cannot tell them
 * @param count a power of two
 */
public record KeyBucket(List<String> keys, int index, int count) {
  public static final KeyBucket UNKNOWN = new KeyBucket(List.of(), 0, 1);

  /** A new hash would need a new version. */
  private static final String HASH = "h1";

  private static final int MAX_KEYS = 8;
  private static final Pattern NAME =
      Pattern.compile(
          "(?:[01]+-)?\\d+-\\d+\\." + HASH + "-([-a-z\\d]+)\\.(\\d{1,5})of(\\d{1,5})\\.parquet");

  public static KeyBucket of(List<TableOutput.Column> keys, int index, int count) {
    // A name with a nested key would fix how such values are held, for as long as the file lasts.
    boolean named =
        keys.size() <= MAX_KEYS
            && keys.stream().noneMatch(key -> key.type().floating() || key.type().nested());
    return new KeyBucket(
        named ? keys.stream().map(key -> key(key.id(), key.type())).toList() : List.of(),
        index,
        count);
  }

  /** Null unless the file's name has one. */
  public static @Nullable KeyBucket ofFile(String url) {
    if (!url.contains("." + HASH + "-")) {
      return null;
    }
    Matcher name = NAME.matcher(url).region(url.lastIndexOf('/') + 1, url.length());
    if (!name.matches()) {
      return null;
    }
    int index = Integer.parseInt(requireNonNull(name.group(2)));
    int count = Integer.parseInt(requireNonNull(name.group(3)));
    return index < count && Integer.bitCount(count) == 1
        ? new KeyBucket(List.of(requireNonNull(name.group(1)).split("-", -1)), index, count)
        : null;
  }

  /** A field's id, and as much of its type as decides the hash of a value. */
  public static String key(int id, Type type) {
    if (type.exact()) {
      return id + (type.integral() ? "int" : "scale" + type.scale());
    }
    return id + type.kind().name().toLowerCase(Locale.ROOT);
  }

  /** The name of a split's nth file. */
  public String fileName(int split, long nth) {
    String bucket = ".%s-%s.%sof%s".formatted(HASH, String.join("-", keys), index, count);
    return String.format(
        Locale.ROOT, "%05d-%05d%s.parquet", split, nth, keys.isEmpty() ? "" : bucket);
  }
}
