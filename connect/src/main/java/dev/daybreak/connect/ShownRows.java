package dev.daybreak.connect;

import static java.util.Objects.requireNonNullElse;

import java.util.Arrays;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Prints rows as {@code show} does. */
final class ShownRows {
  private static final int LEAST_WIDTH = 3;
  private static final Pattern FULL_WIDTH =
      Pattern.compile(
          "[\\u1100-\\u115F\\u2E80-\\uA4CF\\uAC00-\\uD7A3\\uF900-\\uFAFF\\uFE10-\\uFE19\\uFE30-\\uFE6F\\uFF00-\\uFF60\\uFFE0-\\uFFE6]");
  private static final com.google.common.escape.Escaper CONTROLS =
      com.google.common.escape.Escapers.builder()
          .addEscape('\n', "\\n")
          .addEscape('\r', "\\r")
          .addEscape('\t', "\\t")
          .addEscape('\f', "\\f")
          .addEscape('\b', "\\b")
          .addEscape('\013', "\\v")
          .addEscape('\007', "\\a")
          .build();

  private final List<String> names;
  private final List<List<String>> rows;
  private final boolean hasMore;
  private final boolean truncates;

  /** Takes one row more than the count, if there is one. A width of 0 or less cuts nothing. */
  ShownRows(List<String> names, List<List<@Nullable String>> all, int count, int width) {
    this.names = names.stream().map(CONTROLS::escape).toList();
    rows =
        all.stream()
            .limit(count)
            .map(
                row ->
                    row.stream()
                        .limit(names.size())
                        .map(text -> cut(CONTROLS.escape(requireNonNullElse(text, "")), width))
                        .toList())
            .toList();
    hasMore = all.size() > count;
    truncates = width > 0;
  }

  private static String cut(String text, int width) {
    return width <= 0 || text.length() <= width
        ? text
        : width < 4 ? text.substring(0, width) : text.substring(0, width - 3) + "...";
  }

  String asText(boolean vertical) {
    return (vertical ? records() : table()) + (vertical && rows.isEmpty() ? "(0 rows)" : footer());
  }

  private String footer() {
    return hasMore
        ? "only showing top %d %s".formatted(rows.size(), rows.size() == 1 ? "row" : "rows")
        : "";
  }

  private String table() {
    int[] widths =
        IntStream.range(0, names.size())
            .map(i -> widest(Stream.concat(Stream.of(names), rows.stream()).map(row -> row.get(i))))
            .toArray();
    String rule =
        Arrays.stream(widths).mapToObj("-"::repeat).collect(Collectors.joining("+", "+", "+\n"));
    Function<List<String>, String> line =
        row ->
            IntStream.range(0, widths.length)
                .mapToObj(i -> padded(row.get(i), widths[i], truncates))
                .collect(Collectors.joining("|", "|", "|\n"));
    return rule
        + line.apply(names)
        + rule
        + rows.stream().map(line).collect(Collectors.joining())
        + rule;
  }

  private String records() {
    int ofNames = widest(names.stream());
    int ofValues = widest(rows.stream().flatMap(List::stream));
    var text = new StringBuilder();
    for (int row = 0; row < rows.size(); row++) {
      text.append(
              com.google.common.base.Strings.padEnd("-RECORD " + row, ofNames + ofValues + 5, '-'))
          .append('\n');
      for (int i = 0; i < names.size(); i++) {
        text.append(
            " %s | %s \n"
                .formatted(
                    padded(names.get(i), ofNames, false),
                    padded(rows.get(row).get(i), ofValues, false)));
      }
    }
    return text.toString();
  }

  String asHtml() {
    BiFunction<List<String>, String, String> line =
        (row, tag) ->
            row.stream()
                .map(
                    text ->
                        "<%s>%s</%1$s>"
                            .formatted(
                                tag, org.apache.commons.text.StringEscapeUtils.escapeHtml4(text)))
                .collect(Collectors.joining("", "<tr>", "</tr>\n"));
    return "<table border='1'>\n"
        + line.apply(names, "th")
        + rows.stream().map(row -> line.apply(row, "td")).collect(Collectors.joining())
        + "</table>\n"
        + (hasMore ? footer() + "\n" : "");
  }

  private static int widest(Stream<String> texts) {
    return texts.mapToInt(ShownRows::widthOf).reduce(LEAST_WIDTH, Math::max);
  }

  private static int widthOf(String text) {
    return text.length() + (int) FULL_WIDTH.matcher(text).results().count();
  }

  private static String padded(String text, int width, boolean onLeft) {
    String blanks = " ".repeat(width - widthOf(text));
    return onLeft ? blanks + text : text + blanks;
  }
}
