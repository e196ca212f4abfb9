package dev.daybreak.storage.parquet;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Base64;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What one split of a job has done to a table's files.
 *
 * @param removed the URLs of those that leave the table
 * @param marked if it has written delete files, the location by which each names its data file
 * @param written as {@link FileReport#pack} gives them. If any file is removed, they have the rows
 *     that are left of it, and so belong to its partition
 */
public record SplitFiles(List<String> removed, List<String> marked, String written) {
  // Base64 has neither.
  private static final String SEPARATOR = " ";
  private static final String AFTER_MARKED = ":";

  /** The text that stands for it in the split's result. */
  public String pack() {
    return marked.stream().map(url -> encode(url) + AFTER_MARKED).collect(Collectors.joining())
        + removed.stream().map(url -> encode(url) + SEPARATOR).collect(Collectors.joining())
        + written;
  }

  public static SplitFiles unpack(String packed) {
    int end = packed.lastIndexOf(AFTER_MARKED);
    List<String> parts = List.of(packed.substring(end + 1).split(SEPARATOR, -1));
    return new SplitFiles(
        parts.stream().limit(parts.size() - 1L).map(SplitFiles::decode).toList(),
        end < 0
            ? List.of()
            : Stream.of(packed.substring(0, end).split(AFTER_MARKED, -1))
                .map(SplitFiles::decode)
                .toList(),
        parts.getLast());
  }

  private static String encode(String url) {
    return Base64.getEncoder().encodeToString(url.getBytes(UTF_8));
  }

  private static String decode(String text) {
    return new String(Base64.getDecoder().decode(text), UTF_8);
  }
}
