package dev.daybreak.reference;

import com.google.common.base.CharMatcher;
import com.google.common.base.Preconditions;
import com.google.common.math.DoubleMath;
import dev.daybreak.testkit.DuckDb;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A query's result as DuckDB prints it. Floating-point values may differ in their last digits,
 * because DuckDB rounds a sum at every step; all else must be equal.
 *
 * @param columns each as "name TYPE"
 */
record Answer(List<String> columns, List<List<String>> rows) {
  private static final Pattern TAIL =
      Pattern.compile("(?is)(.*?)((?:\\s+(?:LIMIT|OFFSET)\\s+\\d+)*)\\s*");
  private static final Pattern LAST_ORDER_BY = Pattern.compile("(?is).*\\bORDER\\s+BY\\s(.*)");

  /** DuckDB's answer, in the order of a job's output: by ORDER BY, and then by every column. */
  static Answer expected(DuckDb db, String sql) {
    List<String> columns = db.columns(sql);
    Matcher tail = TAIL.matcher(sql);
    Preconditions.checkState(tail.matches());
    Matcher order = LAST_ORDER_BY.matcher(tail.group(1));
    String ordinals =
        IntStream.rangeClosed(1, columns.size())
            .mapToObj(Integer::toString)
            .collect(Collectors.joining(", "));
    String tieBreak =
        !order.matches() || isNested(order.group(1))
            ? "\nORDER BY " + ordinals
            : order.group(1).startsWith("ALL") ? "" : ", " + ordinals;
    return new Answer(columns, db.rows(tail.group(1) + tieBreak + tail.group(2)));
  }

  static Answer read(DuckDb db, Path parquet) {
    String sql = "FROM read_parquet(" + DuckDb.quote(parquet) + ")";
    return new Answer(db.columns(sql), db.rows(sql));
  }

  private static boolean isNested(String rest) {
    return CharMatcher.is(')').countIn(rest) > CharMatcher.is('(').countIn(rest);
  }

  /** How another answer differs from this one, if it does. */
  Optional<String> difference(Answer actual) {
    if (!types().equals(actual.types())) {
      return Optional.of("expected types " + types() + "\nbut got " + actual.types());
    }
    Optional<String> inOrder = firstDifference(rows, actual.rows);
    // Rows that are ordered by a rounded value may change places.
    boolean rounded = IntStream.range(0, columns.size()).anyMatch(this::isFloating);
    return inOrder.isPresent() && rounded
        ? firstDifference(sorted(rows), sorted(actual.rows))
        : inOrder;
  }

  /** The same values, with decimals in their shortest form, and no types but the floating ones. */
  Answer untyped() {
    List<List<String>> values =
        rows.stream()
            .map(
                row ->
                    IntStream.range(0, row.size())
                        .mapToObj(
                            i ->
                                row.get(i) != null && columns.get(i).contains(" DECIMAL")
                                    ? new BigDecimal(row.get(i))
                                        .stripTrailingZeros()
                                        .toPlainString()
                                    : row.get(i))
                        .toList())
            .toList();
    return new Answer(
        IntStream.range(0, columns.size())
            .mapToObj(
                i ->
                    isFloating(i) && rows.stream().anyMatch(row -> row.get(i) != null)
                        ? columns.get(i)
                        : "a value")
            .toList(),
        values);
  }

  List<String> names() {
    return columns.stream().map(column -> column.substring(0, column.lastIndexOf(' '))).toList();
  }

  private List<String> types() {
    return columns.stream()
        .map(
            column ->
                column
                    .substring(column.lastIndexOf(' ') + 1)
                    .replace("HUGEINT", "DECIMAL(38,0)")
                    .replace("\"NULL\"", "INTEGER"))
        .toList();
  }

  private Optional<String> firstDifference(List<List<String>> expected, List<List<String>> actual) {
    for (int row = 0; row < Math.max(expected.size(), actual.size()); row++) {
      List<String> want = row < expected.size() ? expected.get(row) : null;
      List<String> got = row < actual.size() ? actual.get(row) : null;
      if (want == null
          || got == null
          || !IntStream.range(0, want.size()).allMatch(i -> same(i, want.get(i), got.get(i)))) {
        return Optional.of(
            "row %d of %d: expected %s\nbut got, of %d: %s"
                .formatted(row, expected.size(), want, actual.size(), got));
      }
    }
    return Optional.empty();
  }

  private boolean same(int column, String want, String got) {
    if (want == null || got == null || !isFloating(column)) {
      return Objects.equals(want, got);
    }
    double expected = number(want);
    double tolerance = columns.get(column).endsWith(" FLOAT") ? 1e-6 : 1e-10;
    return DoubleMath.fuzzyEquals(
        expected,
        number(got),
        Double.isFinite(expected) ? tolerance * Math.max(Math.abs(expected), 1e-3) : 0);
  }

  private List<List<String>> sorted(List<List<String>> unsorted) {
    Comparator<List<String>> exact = (_, _) -> 0;
    Comparator<List<String>> floating = (_, _) -> 0;
    for (int i = 0; i < columns.size(); i++) {
      int column = i;
      if (isFloating(column)) {
        floating =
            floating.thenComparing(
                row -> row.get(column),
                Comparator.nullsLast(
                    Comparator.comparingDouble(text -> (float) number(text) + 0f)));
      } else {
        exact =
            exact.thenComparing(
                row -> row.get(column), Comparator.nullsLast(Comparator.<String>naturalOrder()));
      }
    }
    return unsorted.stream().sorted(exact.thenComparing(floating)).toList();
  }

  private boolean isFloating(int column) {
    return columns.get(column).endsWith(" DOUBLE") || columns.get(column).endsWith(" FLOAT");
  }

  private static double number(String text) {
    return Double.parseDouble(text.replace("inf", "Infinity").replace("nan", "NaN"));
  }
}
