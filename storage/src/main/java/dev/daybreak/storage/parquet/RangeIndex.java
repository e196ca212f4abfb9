package dev.daybreak.storage.parquet;

import java.math.BigInteger;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A named index of evenly spaced integers, which pandas keeps only in the footer. It is a column of
 * the table, as the same keys would be if they were spaced unevenly.
 */
public record RangeIndex(String name, long start, long stop, long step) {
  /** The one that a footer's entry "pandas" describes. An entry that is damaged says nothing. */
  static @Nullable RangeIndex in(String entry) {
    // An index of several levels is always stored in columns.
    Map<String, String> index =
        FooterJson.namedObjects(entry, "index_columns").stream().findFirst().orElse(Map.of());
    try {
      return "range".equals(index.get("kind")) && index.get("name") instanceof String name
          ? new RangeIndex(
              name,
              Long.parseLong(index.getOrDefault("start", "")),
              Long.parseLong(index.getOrDefault("stop", "")),
              Long.parseLong(index.getOrDefault("step", "")))
          : null;
    } catch (NumberFormatException _) {
      return null;
    }
  }

  /** Each part of a frame that was filtered or cut up keeps the entry of the whole. */
  boolean hasLength(long rows) {
    BigInteger last =
        BigInteger.valueOf(rows - 1)
            .multiply(BigInteger.valueOf(step))
            .add(BigInteger.valueOf(start));
    BigInteger end = BigInteger.valueOf(stop);
    int sign = Long.signum(step);
    return last.subtract(end).signum() * sign < 0
        && last.add(BigInteger.valueOf(step)).subtract(end).signum() * sign >= 0;
  }

  long valueAt(long row) {
    return start + row * step;
  }
}
