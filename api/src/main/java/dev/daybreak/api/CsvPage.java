package dev.daybreak.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The whole records at the start of some bytes of a CSV output, in which only a null is empty.
 *
 * @param length where they end
 */
public record CsvPage(List<List<@Nullable String>> records, int length) {
  /**
   * Takes a record. Field i lies from {@code starts[i]} to just before {@code starts[i + 1] - 1}.
   */
  public interface Reader {
    void read(int[] starts, int fields);
  }

  public static CsvPage of(byte[] bytes) {
    List<List<@Nullable String>> records = new ArrayList<>();
    int length =
        scan(
            bytes,
            0,
            Integer.MAX_VALUE,
            (starts, fields) -> {
              List<@Nullable String> record = new ArrayList<>(fields);
              for (int i = 0; i < fields; i++) {
                record.add(value(bytes, starts[i], starts[i + 1] - 1));
              }
              records.add(record);
            });
    return new CsvPage(records, length);
  }

  /** Reads at most so many whole records, from the start of one on, and says where they end. */
  public static int scan(byte[] bytes, int from, int most, Reader reader) {
    int[] starts = {from, 0};
    int fields = 0;
    boolean inQuotes = false;
    for (int at = from, left = most; at < bytes.length && left > 0; at++) {
      inQuotes ^= bytes[at] == '"';
      if (!inQuotes && (bytes[at] == ',' || bytes[at] == '\n')) {
        if (++fields == starts.length) {
          starts = Arrays.copyOf(starts, 2 * fields);
        }
        starts[fields] = at + 1;
        if (bytes[at] == '\n') {
          reader.read(starts, fields);
          starts[0] = at + 1;
          fields = 0;
          left--;
        }
      }
    }
    return starts[0];
  }

  public static @Nullable String value(byte[] bytes, int start, int end) {
    if (start == end) {
      return null;
    }
    return bytes[start] == '"'
        ? new String(bytes, start + 1, end - start - 2, UTF_8).replace("\"\"", "\"")
        : new String(bytes, start, end - start, UTF_8);
  }
}
