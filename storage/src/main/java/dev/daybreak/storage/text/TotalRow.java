package dev.daybreak.storage.text;

import dev.daybreak.plan.table.TextOptions;
import java.math.BigDecimal;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Follows one column, to tell whether a spreadsheet's last row is the sum of those above. */
final class TotalRow {
  /** As spreadsheets write it in English, German, French, Spanish, Italian and Dutch. */
  private static final Pattern LABEL =
      Pattern.compile(
          "(?i)((grand |sub)?(totals?|sum)|(gesamt)?summe|gesamt(ergebnis)?|somme|suma|totale?( g[eé]n[eé]ral| complessivo)?|(eind)?totaal):?");

  private static final Pattern SUBTOTAL = Pattern.compile("(?i).+ total|total .+|sub-?total.*");
  private static final Pattern ROW_COUNT =
      Pattern.compile(
          "(?i)\\(\\d+ (rows?|row\\(s\\))( affected)?\\)|\\d+ rows? (selected|in set).{0,30}");
  private static final Pattern EITHER_AS_FIELD =
      Pattern.compile(
          "(^|[^\\w ]) *(%s|%s) *($|[^\\w ])".formatted(LABEL.pattern(), ROW_COUNT.pattern()));
  private static final Pattern AMOUNT =
      Pattern.compile("-?(\\d{1,38}(\\.\\d{1,38})?|\\.\\d{1,38})([eE][-+]?\\d\\d?)?");
  private static final Pattern UNIT = Pattern.compile("\\p{Sc}");

  /** What a spreadsheet's rounding may leave between its total and the exact one. */
  private static final BigDecimal TOLERANCE = new BigDecimal("1e-6");

  /** Rounding of each amount explains no greater share of the total than this. */
  private static final BigDecimal MAX_ROUNDING = new BigDecimal("0.01");

  /** Each level of subtotals counts the rows once more. */
  private static final int MAX_LEVELS = 3;

  /** One for each decimal mark that the amounts may have. */
  private final List<Sum> sums;

  private @Nullable String last;
  private @Nullable String lastGiven;
  private long labels;

  /** How many bare labels stand right below another. */
  private long stacked;

  private boolean endsStacked;
  private boolean subtotals;
  private boolean varies;

  /** Of the values above the last. */
  private static final class Sum {
    private final String decimalMark;
    private BigDecimal above = BigDecimal.ZERO;
    private long amounts;
    private boolean words;

    Sum(String decimalMark) {
      this.decimalMark = decimalMark;
    }

    void add(String value) {
      BigDecimal amount = words ? null : amountOf(value);
      if (amount != null) {
        above = above.add(amount);
        amounts++;
      } else {
        words = words || !(value.isBlank() || Look.of(value) == Look.STAND_IN);
      }
    }

    boolean comesTo(String value, int levels) {
      BigDecimal total = amountOf(value);
      if (words || amounts == 0 || total == null || total.signum() == 0) {
        return false;
      }
      BigDecimal rounding =
          above.scale() > 0
              ? BigDecimal.valueOf(5 * amounts, above.scale() + 1)
                  .min(total.abs().multiply(MAX_ROUNDING))
              : BigDecimal.ZERO;
      return IntStream.rangeClosed(1, levels)
          .mapToObj(times -> total.multiply(BigDecimal.valueOf(times)).subtract(above).abs())
          .anyMatch(gap -> gap.compareTo(rounding.max(TOLERANCE)) <= 0);
    }

    private @Nullable BigDecimal amountOf(String value) {
      String plain = Spelling.number(UNIT.matcher(value).replaceAll(""), decimalMark);
      return plain != null && AMOUNT.matcher(plain).matches() ? new BigDecimal(plain) : null;
    }
  }

  TotalRow(TextOptions options) {
    String mark = options.decimalMark();
    sums = (mark == null ? Stream.of(".", ",") : Stream.of(mark)).map(Sum::new).toList();
  }

  /** Takes in each row's value in turn. */
  void add(@Nullable String value) {
    if (last instanceof String above) {
      sums.forEach(sum -> sum.add(above));
      subtotals = subtotals || SUBTOTAL.matcher(above.strip()).matches();
    }
    varies = varies || (value != null && lastGiven != null && !value.equals(lastGiven));
    endsStacked = isBareLabel(value) && isBareLabel(last);
    stacked += endsStacked ? 1 : 0;
    last = value;
    labels += isBareLabel(value) ? 1 : 0;
    lastGiven = value == null ? lastGiven : value;
  }

  private static boolean isLabel(@Nullable String value) {
    return value != null && LABEL.matcher(value.strip()).matches();
  }

  private static boolean isBareLabel(@Nullable String value) {
    return value != null && isLabel(value) && !SUBTOTAL.matcher(value.strip()).matches();
  }

  /** Whether a record's text could be that of a total or a count. */
  static boolean resembles(String record) {
    return EITHER_AS_FIELD.matcher(record).find();
  }

  /**
   * Whether each label among the last row's fields is an ordinary value of its column, as in tables
   * of statistics. The columns may have seen only some of the rows.
   */
  static boolean isCategory(List<TotalRow> columns, List<String> lastRow) {
    int[] labelled =
        IntStream.range(0, lastRow.size()).filter(i -> isLabel(lastRow.get(i))).toArray();
    return columns.size() > 1
        && columns.size() == lastRow.size()
        && labelled.length > 0
        && !(labelled[0] > 0 && lastRow.subList(0, labelled[0]).stream().allMatch(String::isBlank))
        && IntStream.of(labelled).allMatch(i -> columns.get(i).hasAsCategory(lastRow.get(i)));
  }

  /** Whether {@link #closesSubtotals} may hold once the columns have seen all the rows. */
  static boolean mayCloseSubtotals(
      List<TotalRow> columns, List<String> rowAbove, List<String> lastRow) {
    return IntStream.range(0, lastRow.size())
        .filter(i -> isBareLabel(lastRow.get(i)) && columns.get(i).stacked <= 1)
        .anyMatch(i -> rowAbove.size() != lastRow.size() || isBareLabel(rowAbove.get(i)));
  }

  /** A subtotal ends a group's rows, so only the total of all groups stands right below one. */
  private boolean closesSubtotals() {
    return endsStacked && stacked == 1 && labels > 2;
  }

  private boolean hasAsCategory(@Nullable String label) {
    return isBareLabel(label) && labels > 1;
  }

  /** Whether the last row both calls itself a total and is one. */
  static boolean ends(List<TotalRow> columns) {
    int levels =
        haveSubtotals(columns)
            ? MAX_LEVELS
            : columns.stream().anyMatch(TotalRow::closesSubtotals) ? 2 : 1;
    // A column of equal values may be a year or a code that the rows share.
    boolean allAddUp =
        columns.stream().allMatch(column -> column.amounts() == 0 || column.addsUp(levels));
    return columns.stream().anyMatch(column -> isLabel(column.last))
        && columns.stream()
            .anyMatch(
                column ->
                    column.addsUp(levels) && ((column.amounts() > 1 && column.varies) || allAddUp));
  }

  /**
   * A bare label is a subtotal's if the last row has one that is no category of its column, or
   * names no group before it.
   */
  private static boolean haveSubtotals(List<TotalRow> columns) {
    return columns.stream().anyMatch(column -> column.subtotals)
        || (columns.stream().anyMatch(column -> column.labels > (isBareLabel(column.last) ? 1 : 0))
            && !isCategory(
                columns,
                columns.stream()
                    .map(column -> Objects.requireNonNullElse(column.last, ""))
                    .toList()));
  }

  /** Whether the last row is the count that a database's shell prints below a result. */
  static boolean endsInCount(List<TotalRow> columns) {
    String first = columns.isEmpty() ? null : columns.getFirst().lastGiven;
    return first != null
        && ROW_COUNT.matcher(first.strip()).matches()
        && columns.stream().skip(1).allMatch(column -> column.last == null);
  }

  /** How many lie above the last row, if that has a value here. */
  private long amounts() {
    return last == null || isLabel(last)
        ? 0
        : sums.stream().mapToLong(sum -> sum.amounts).max().orElse(0);
  }

  private boolean addsUp(int levels) {
    return last instanceof String total
        && sums.stream().anyMatch(sum -> sum.comesTo(total, levels));
  }
}
