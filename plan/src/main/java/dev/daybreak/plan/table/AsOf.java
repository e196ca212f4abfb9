package dev.daybreak.plan.table;

import static java.util.Objects.requireNonNull;

import java.math.BigInteger;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Which snapshot of a table is read. It ends the table's name or URL, as Spark spells it after a
 * path: {@code #snapshot_id_ID}, {@code #at_timestamp_MILLIS}, or {@code #tag_NAME} for a tag or a
 * branch.
 */
public sealed interface AsOf {
  Pattern SUFFIX =
      Pattern.compile(
          "#(?:snapshot_id_(-?\\d{1,19})|at_timestamp_(-?\\d{1,18})|(?:tag|branch)_([-.\\w]+)|rows_of_(-?\\d{1,19}|none))$");

  record Id(long snapshot) implements AsOf {}

  record Time(long millis) implements AsOf {}

  record Ref(String name) implements AsOf {}

  /** The rows of a snapshot, or none, under the table's present columns. */
  record Rows(@Nullable Long snapshot) implements AsOf {
    public String suffix() {
      return "#rows_of_" + (snapshot == null ? "none" : snapshot);
    }
  }

  /** Null if the text names none. */
  static @Nullable AsOf in(String text) {
    Matcher suffix = SUFFIX.matcher(text);
    if (text.indexOf('#') < 0 || !suffix.find()) {
      return null;
    }
    if (suffix.group(1) instanceof String id) {
      return new Id(new BigInteger(id).longValue());
    }
    if (suffix.group(4) instanceof String id) {
      return new Rows(id.equals("none") ? null : new BigInteger(id).longValue());
    }
    return suffix.group(2) instanceof String millis
        ? new Time(Long.parseLong(millis))
        : new Ref(requireNonNull(suffix.group(3)));
  }

  /** The table's own name or URL. */
  static String without(String text) {
    return text.indexOf('#') < 0 ? text : SUFFIX.matcher(text).replaceFirst("");
  }

  /** Empty if the text names no snapshot. */
  static String suffixOf(String text) {
    return text.substring(without(text).length());
  }
}
