package dev.daybreak.script;

import static java.util.Objects.requireNonNullElse;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.table.PinnedFile;
import dev.daybreak.storage.iceberg.read.ListedFile;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the files that rewrite_data_files rewrites: those with deleted rows or of an earlier
 * partitioning, and a partition's small ones if it has enough of them.
 *
 * @param smallBytes null for the files that a job would have made larger
 */
record CompactionRule(boolean all, long leastFiles, @Nullable Long smallBytes) {
  private static final long LEAST_FILES = 5;

  /** A job's files have at least so many rows or bytes, if their partition does. */
  private static final long FULL_ROWS = 200_000;

  private static final long FULL_BYTES = 48L << 20;

  /** Spark's options for the size of new files and for its own work, which change no row. */
  private static final Pattern IGNORED =
      Pattern.compile(
          "(target|max)-file-size-bytes|max-(concurrent-file-group-rewrites|file-group-size-bytes)"
              + "|partial-progress\\..*|use-starting-sequence-number|rewrite-job-order"
              + "|delete-(file|ratio)-threshold|remove-dangling-deletes|compression-factor|shuffle-partitions-per-file");

  static CompactionRule of(Map<String, String> options) {
    Map<String, String> left = new TreeMap<>(options);
    var rule =
        new CompactionRule(
            Boolean.parseBoolean(left.remove("rewrite-all")),
            requireNonNullElse(number(left, "min-input-files"), LEAST_FILES),
            number(left, "min-file-size-bytes"));
    left.keySet().removeIf(IGNORED.asMatchPredicate());
    if (!left.isEmpty()) {
      throw new JobException(
          ErrorCode.NOT_SUPPORTED, "The options %s are not supported.".formatted(left.keySet()));
    }
    return rule;
  }

  private static @Nullable Long number(Map<String, String> options, String key) {
    String text = options.remove(key);
    if (text != null && !text.matches("\\d{1,18}")) {
      throw new JobException(ErrorCode.INVALID_ARGUMENT, key + " must be a whole number.");
    }
    return text == null ? null : Long.valueOf(text);
  }

  /** The URLs of some of the candidates. */
  Set<String> choose(List<ListedFile> listed, List<PinnedFile> candidates) {
    Map<String, PinnedFile> pinned = new HashMap<>();
    candidates.forEach(file -> pinned.put(file.url(), file));
    Set<String> chosen = new HashSet<>();
    Map<String, List<String>> small = new HashMap<>();
    for (ListedFile file : listed) {
      if (pinned.get(file.url()) instanceof PinnedFile candidate) {
        if (all || !file.current() || candidate.withDeleteFiles().count() > 1) {
          chosen.add(file.url());
        }
        if (smallBytes == null
            ? file.rows() < FULL_ROWS && file.bytes() < FULL_BYTES
            : file.bytes() < smallBytes) {
          small.computeIfAbsent(file.partition(), _ -> new ArrayList<>()).add(file.url());
        }
      }
    }
    small.values().stream()
        .filter(files -> files.size() >= Math.max(2, leastFiles))
        .forEach(chosen::addAll);
    return chosen;
  }
}
