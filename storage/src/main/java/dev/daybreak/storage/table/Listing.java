package dev.daybreak.storage.table;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.table.PinnedFile;
import dev.daybreak.storage.store.ObjectInfo;
import dev.daybreak.storage.store.ObjectStore;
import dev.daybreak.storage.store.ObjectStores;
import java.nio.file.FileSystems;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.nio.file.PathMatcher;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;

/**
 * The files that a table's URL names, sorted, without those that are hidden or have no bytes.
 *
 * @param root what every file's URL starts with; only folders after it give partition columns
 */
record Listing(String root, List<PinnedFile> files) {
  static final int MAX_FILES = 1_000_000;

  private static final Pattern WILDCARD = Pattern.compile("[*?\\[{]");
  private static final Map<String, String> TABLE_LOGS =
      Map.of("/_delta_log/", "Delta Lake", "/.hoodie/", "Hudi");

  static Listing of(ObjectStore store, String given, Predicate<String> allowed) {
    String url = ObjectStores.isLocal(given) ? absolute(given) : given;
    Matcher wildcard = WILDCARD.matcher(url);
    String glob =
        wildcard.find() ? url.substring(0, url.lastIndexOf('/', wildcard.start()) + 1) : null;
    check(allowed, glob == null ? url : glob);

    // A table is usually a folder, and asking that first saves a round trip.
    String root = url.endsWith("/") ? url : url + "/";
    List<ObjectInfo> found =
        glob == null || ObjectStores.isLocal(url) ? list(store, root) : List.of();
    found.forEach(file -> refuseTableLog(file.url(), url.length()));
    Optional<ObjectInfo> single = found.isEmpty() ? store.head(url) : Optional.empty();
    if (single.isPresent()) {
      return of(url, List.of(single.get()), allowed);
    }
    if (found.isEmpty() && glob != null) {
      root = glob;
      Predicate<String> matches = matcher(url.substring(root.length()));
      int skipped = root.length();
      found =
          list(store, root).stream()
              .filter(file -> matches.test(file.url().substring(skipped)))
              .toList();
    }
    int from = root.length();
    return of(root, found.stream().filter(file -> !isHidden(file.url(), from)).toList(), allowed);
  }

  /** Such a table keeps the files of its old versions, and only its log tells them apart. */
  private static void refuseTableLog(String url, int from) {
    TABLE_LOGS.forEach(
        (folder, kind) -> {
          int at = url.indexOf(folder, from - 1);
          if (at >= 0) {
            throw new JobException(
                ErrorCode.NOT_SUPPORTED,
                """
                %s is a table of %s, whose files may hold deleted and replaced rows. Export it as \
                plain Parquet. Or, if it was only ever appended to, name its files with a glob \
                such as **/*.parquet."""
                    .formatted(url.substring(0, at), kind));
          }
        });
  }

  private static Listing of(String root, List<ObjectInfo> found, Predicate<String> allowed) {
    found.forEach(file -> check(allowed, file.url()));
    return new Listing(
        root,
        found.stream()
            .filter(file -> file.size() > 0)
            .map(file -> new PinnedFile(file.url(), file.size(), file.etag()))
            .toList());
  }

  private static List<ObjectInfo> list(ObjectStore store, String folder) {
    List<ObjectInfo> found = store.list(folder, MAX_FILES + 1);
    if (found.size() > MAX_FILES) {
      throw new JobException(
          ErrorCode.LIMIT_EXCEEDED,
          "There are more than %,d files below %s. Name a folder further down, or merge the files."
              .formatted(MAX_FILES, folder));
    }
    return found;
  }

  private static String absolute(String path) {
    try {
      return Path.of(path).toAbsolutePath().toString();
    } catch (InvalidPathException e) {
      throw new JobException(ErrorCode.INVALID_ARGUMENT, "Not a valid path: " + e.getMessage(), e);
    }
  }

  private static void check(Predicate<String> allowed, String url) {
    if (!allowed.test(url)) {
      throw new JobException(
          ErrorCode.ACCESS_DENIED,
          "Jobs may not read %s. Move the data, or ask the operator to allow its folder."
              .formatted(url));
    }
  }

  /** A glob names a file if it matches the file or a folder above it. */
  private static Predicate<String> matcher(String glob) {
    // As in a shell, **/ may stand for no folder at all.
    String pattern = glob.replaceFirst("/+$", "").replace("**/", "{**/,}");
    try {
      PathMatcher matcher = FileSystems.getDefault().getPathMatcher("glob:" + pattern + "{,/**}");
      return relative -> matcher.matches(Path.of(relative));
    } catch (PatternSyntaxException e) {
      throw new JobException(
          ErrorCode.INVALID_ARGUMENT,
          "Not a valid glob: %s (%s).".formatted(glob, e.getDescription()),
          e);
    }
  }

  /** A folder such as {@code _day=1} holds a partition, and is not hidden. */
  private static boolean isHidden(String url, int from) {
    for (int at = from; at > 0 && at < url.length(); at = url.indexOf('/', at) + 1) {
      if (url.charAt(at) == '.' || (url.charAt(at) == '_' && !isPartition(url, at))) {
        return true;
      }
    }
    return false;
  }

  private static boolean isPartition(String url, int name) {
    int equals = url.indexOf('=', name);
    return equals >= 0 && equals < url.indexOf('/', name);
  }
}
