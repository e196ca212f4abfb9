package dev.daybreak.storage.parquet;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Base64;
import java.util.List;
import java.util.stream.Collectors;

/**
 * What one split of a job has done to a table's files.
 *
 * @param removed the URLs of those that leave the table
 * @param written as {@link FileReport#pack} gives them. If any file is removed, they have the rows
 *     that are left of it, and so belong to its partition
 */
public record SplitFiles(List<String> removed, String written) {
  private static final String SEPARATOR = " ";

  /** The text that stands for it in the split's result. */
  public String pack() {
    return removed.stream()
            .map(url -> Base64.getEncoder().encodeToString(url.getBytes(UTF_8)) + SEPARATOR)
            .collect(Collectors.joining())
        + written;
  }

  public static SplitFiles unpack(String packed) {
    List<String> parts = List.of(packed.split(SEPARATOR, -1));
    return new SplitFiles(
        parts.stream()
            .limit(parts.size() - 1L)
            .map(url -> new String(Base64.getDecoder().decode(url), UTF_8))
            .toList(),
        parts.getLast());
  }
}
