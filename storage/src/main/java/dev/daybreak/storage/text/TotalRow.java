package dev.daybreak.storage.text;

import dev.daybreak.plan.table.TextOptions;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Follows one column, to tell whether a spreadsheet's last row is the sum of those above. */
final class TotalRow {
  /** As spreadsheets write it in English, German, French, Spanish, Italian and Dutch. */
  private static final Pattern LABEL =
      Pattern.compile(
          "(?i)((grand |sub)?(totals?|sum)|(gesamt)?summe|gesamt(ergebnis)?|total result|somme|suma|totale?( g[eé]n[eé]ral| complessivo)?|(eind)?totaal):?");

  /** How pandas labels a margin. It is too usual a value to count as the others do. */
  private static final String MARGIN = "All";

  private static final Pattern SUBTOTAL =
      Pattern.compile("(?i).+ (total|result)|total .+|sub-?total.*");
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

  /** The share of a total that adding in floating point may leave. */
  private static final BigDecimal FLOAT_ERROR = new BigDecimal("1e-14");

  /** Rounding of each amount explains no greater share of the total than this. */
  private static final BigDecimal MAX_ROUNDING = new BigDecimal("0.01");

  /** Each level of subtotals counts the rows once more. */
  private static final int MAX_LEVELS = 3;

  /** No more of one row's labels are taken for those of subtotals. */
  private static final int MAX_LABELS = 8;

  /** One for each decimal mark that the amounts may have. */
  private final List<Sum> sums;

  private @Nullable String last;
  private @Nullable String lastGiven;
  private long rows;
  private long labels;
  private long margins;
  private boolean endsInBareLabel;

  /** How many bare labels stand right below another. */
  private long stacked;

  private boolean endsStacked;
  private boolean subtotals;
  private boolean varies;

  /** Whether it numbers the rows, from 0 or from 1. */
  private boolean serial = true;

  private boolean fromZero;

  /** One column's amounts in the rows that another column labels. */
  private static final class Subtotals {
    private BigDecimal all = BigDecimal.ZERO;

    /** Of those that stand below their groups' rows. A group may also have only its subtotal. */
    private BigDecimal closing = BigDecimal.ZERO;

    /** Whether the latest of those left no row unaccounted for. */
    private boolean balanced;

    /** Whether one of those is no group's id, which would be whole and repeat the row above. */
    private boolean unlikeIds;
  }

  /** Of the values above the last. */
  private static final class Sum {
    private final String decimalMark;
    private BigDecimal above = BigDecimal.ZERO;
    private BigDecimal latest = BigDecimal.ZERO;
    private long amounts;
    private boolean words;
    private final Map<TotalRow, Subtotals> byLabels = new HashMap<>();

    Sum(String decimalMark) {
      this.decimalMark = decimalMark;
    }

    void add(String value) {
      BigDecimal amount = words ? null : amountOf(value);
      if (amount != null) {
        above = above.add(amount);
        latest = amount;
        amounts++;
      } else {
        words = words || !(value.isBlank() || Look.of(value) == Look.STAND_IN);
      }
    }

    /** Hears of the next value before {@link #add} does, if {@code labels} ends in a label. */
    void addSubtotal(String value, TotalRow labels) {
      BigDecimal amount = words ? null : amountOf(value);
      if (amount == null) {
        return;
      }
      Subtotals seen = byLabels.computeIfAbsent(labels, _ -> new Subtotals());
      if (!labels.endsStacked && labels.rows > 1) {
        seen.closing = seen.closing.add(amount);
        seen.balanced = isNear(above.subtract(seen.all), seen.closing, 1);
        seen.unlikeIds |= amount.compareTo(latest) != 0 || amount.stripTrailingZeros().scale() > 0;
      }
      seen.all = seen.all.add(amount);
    }

    boolean isBalanced(TotalRow labels) {
      return !words && byLabels.get(labels) instanceof Subtotals seen && seen.balanced;
    }

    boolean isUnlikeIds(TotalRow labels) {
      return byLabels.get(labels) instanceof Subtotals seen && seen.unlikeIds;
    }

    /** Whether the rows add up to their subtotals, and those to this value. */
    boolean closes(String value, TotalRow labels) {
      return isBalanced(labels)
          && amountOf(value) instanceof BigDecimal total
          && total.signum() != 0
          && byLabels.get(labels) instanceof Subtotals seen
          && seen.closing.signum() != 0
          && isNear(seen.all, total, 1);
    }

    boolean comesTo(String value, int levels) {
      return !words
          && amounts > 0
          && amountOf(value) instanceof BigDecimal total
          && total.signum() != 0
          && isNear(above, total, levels);
    }

    boolean comesToZero(String value) {
      return !words
          && amountOf(value) instanceof BigDecimal total
          && total.signum() == 0
          && isNear(above, total, 1);
    }

    private boolean isNear(BigDecimal sum, BigDecimal total, int levels) {
      BigDecimal rounding =
          above.scale() > 0
              ? BigDecimal.valueOf(5 * amounts, above.scale() + 1)
                  .min(total.abs().multiply(MAX_ROUNDING))
                  .max(total.abs().multiply(FLOAT_ERROR))
              : BigDecimal.ZERO;
      return IntStream.rangeClosed(1, levels)
          .mapToObj(times -> total.multiply(BigDecimal.valueOf(times)).subtract(sum).abs())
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

  /** Takes in each row in turn. */
  static void add(List<TotalRow> columns, List<@Nullable String> row) {
    int labelled = 0;
    for (TotalRow labels : columns) {
      if (labels.endsInBareLabel && labelled++ < MAX_LABELS) {
        columns.forEach(column -> column.addSubtotal(labels));
      }
    }
    for (int i = 0; i < columns.size(); i++) {
      columns.get(i).add(row.get(i));
    }
  }

  private void addSubtotal(TotalRow labels) {
    if (last instanceof String amount) {
      sums.forEach(sum -> sum.addSubtotal(amount, labels));
    }
  }

  private void add(@Nullable String value) {
    if (last instanceof String above) {
      sums.forEach(sum -> sum.add(above));
      subtotals = subtotals || SUBTOTAL.matcher(above.strip()).matches();
    }
    varies = varies || (value != null && lastGiven != null && !value.equals(lastGiven));
    boolean bare = isBareLabel(value);
    endsStacked = bare && endsInBareLabel;
    endsInBareLabel = bare;
    stacked += endsStacked ? 1 : 0;
    last = value;
    labels += bare ? 1 : 0;
    margins += MARGIN.equals(value) ? 1 : 0;
    fromZero = rows++ == 0 ? "0".equals(value) : fromZero;
    serial = serial && Long.toString(fromZero ? rows - 1 : rows).equals(value);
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
   * Whether {@link #endsInMargin} may hold once the columns have seen all the rows.
   *
   * @param columns none, if no row has been seen
   */
  static boolean mayEndInMargin(List<TotalRow> columns, List<String> lastRow) {
    int at = lastRow.indexOf(MARGIN);
    return at >= 0
        && lastRow.stream().anyMatch(field -> Look.of(field).isMeasure())
        && lastRow.stream().filter(field -> Look.of(field) == Look.TEXT && !field.isBlank()).count()
            == 1
        && (columns.size() != lastRow.size() || columns.get(at).margins <= 1);
  }

  /** Whether both rows have All in one column, so that the last is no margin. */
  static boolean repeatsMargin(List<String> rowAbove, List<String> lastRow) {
    int at = lastRow.indexOf(MARGIN);
    return at >= 0 && rowAbove.size() == lastRow.size() && MARGIN.equals(rowAbove.get(at));
  }

  /** Whether the last row is its column's only All, and has nothing else but sums. */
  static boolean endsInMargin(List<TotalRow> columns) {
    List<TotalRow> given =
        columns.stream()
            .dropWhile(index -> index.serial && index.fromZero)
            .filter(column -> column.last != null)
            .toList();
    return given.size() > 1
        && given.getFirst().margins == 1
        && MARGIN.equals(given.getFirst().last)
        && given.stream().anyMatch(column -> !column.serial && column.addsUp(1))
        && given.stream().skip(1).allMatch(column -> column.addsUp(1) || column.addsUpToZero());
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

  /** Whether the last row may turn out to be the total of subtotals. */
  static boolean mayCloseSubtotals(
      List<TotalRow> columns, List<String> rowAbove, List<String> lastRow) {
    return IntStream.range(0, lastRow.size())
        .filter(i -> isBareLabel(lastRow.get(i)) && columns.get(i).mayLabelSubtotals(columns))
        .anyMatch(i -> rowAbove.size() != lastRow.size() || isBareLabel(rowAbove.get(i)));
  }

  /** Many labels in a row are ordinary values, unless the amounts show otherwise. */
  private boolean mayLabelSubtotals(List<TotalRow> columns) {
    return stacked <= 1
        || columns.stream()
            .flatMap(column -> column.sums.stream())
            .anyMatch(sum -> sum.isBalanced(this));
  }

  /** Whether the last value is the total of subtotals, right below the last of them. */
  private boolean closesSubtotals(List<TotalRow> stackedLabels) {
    return last instanceof String total
        && stackedLabels.stream()
            .anyMatch(labels -> sums.stream().anyMatch(sum -> sum.closes(total, labels)));
  }

  private boolean hasAsCategory(@Nullable String label) {
    return isBareLabel(label) && labels > 1;
  }

  /** Whether the last row both calls itself a total and is one. */
  static boolean ends(List<TotalRow> columns) {
    if (columns.stream().noneMatch(column -> isLabel(column.last))) {
      return false;
    }
    int levels = haveSubtotals(columns) ? MAX_LEVELS : 1;
    List<TotalRow> stackedLabels = columns.stream().filter(column -> column.endsStacked).toList();
    Predicate<TotalRow> addsUp =
        column -> column.addsUp(levels) || column.closesSubtotals(stackedLabels);
    // A column of equal values may be a year or a code that the rows share.
    boolean allAddUp =
        columns.stream().allMatch(column -> column.amounts() == 0 || addsUp.test(column));
    if (allAddUp) {
      return columns.stream().anyMatch(addsUp);
    }
    // A number before the labels may be a group's id, which its subtotal repeats. And a flag
    // often equals a single subtotal by chance.
    List<TotalRow> before = new ArrayList<>();
    for (TotalRow column : columns) {
      boolean flag = "1".equals(column.last);
      List<TotalRow> telling =
          stackedLabels.stream()
              .filter(
                  each ->
                      before.contains(each)
                          || column.sums.stream().anyMatch(sum -> sum.isUnlikeIds(each)))
              .filter(each -> !flag || each.labels > 2)
              .toList();
      if (column.amounts() > 1
          && column.varies
          && (column.addsUp(levels) || column.closesSubtotals(telling))) {
        return true;
      }
      if (column.endsStacked) {
        before.add(column);
      }
    }
    return false;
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

  private boolean addsUpToZero() {
    return last instanceof String total && sums.stream().anyMatch(sum -> sum.comesToZero(total));
  }

  private boolean addsUp(int levels) {
    return last instanceof String total
        && sums.stream().anyMatch(sum -> sum.comesTo(total, levels));
  }
}
