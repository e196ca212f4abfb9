package dev.daybreak.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The whole records at the start of some bytes of a CSV output, in which only a null is empty.
 *
 * @param length where they end
 */
public record CsvPage(List<List<@Nullable String>> records, int length) {
  public static CsvPage of(byte[] bytes) {
    return of(bytes, 0, Integer.MAX_VALUE);
  }

  /** At most so many, from the start of a record on. */
  public static CsvPage of(byte[] bytes, int from, int most) {
    List<List<@Nullable String>> records = new ArrayList<>();
    List<@Nullable String> record = new ArrayList<>();
    int length = from;
    int start = from;
    boolean inQuotes = false;
    for (int at = from; at < bytes.length && records.size() < most; at++) {
      inQuotes ^= bytes[at] == '"';
      if (!inQuotes && (bytes[at] == ',' || bytes[at] == '\n')) {
        record.add(value(bytes, start, at));
        start = at + 1;
        if (bytes[at] == '\n') {
          records.add(record);
          record = new ArrayList<>(record.size());
          length = start;
        }
      }
    }
    return new CsvPage(records, length);
  }

  private static @Nullable String value(byte[] bytes, int start, int end) {
    if (start == end) {
      return null;
    }
    return bytes[start] == '"'
        ? new String(bytes, start + 1, end - start - 2, UTF_8).replace("\"\"", "\"")
        : new String(bytes, start, end - start, UTF_8);
  }
}
