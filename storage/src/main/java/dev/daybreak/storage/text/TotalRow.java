package dev.daybreak.storage.text;

import dev.daybreak.plan.table.TextOptions;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Follows the rows of a report, to tell whether the next one is their total.
 *
 * <p>A total has a label such as {@code Total} or {@code All}, and a number that sums the rows of
 * one kind. Rows are of one kind if they have labels in the same columns: the ordinary rows have
 * none, and each level of subtotals is a kind of its own. Fields are stripped, and a null is empty.
 */
final class TotalRow {
  /** As spreadsheets write it in English, German, French, Spanish, Italian and Dutch. */
  private static final Pattern TOTAL =
      Pattern.compile(
          "(?iu)((grand )?(totals?|sum)|(gesamt)?summe|gesamt(ergebnis)?|total result|somme|suma|totale?( g[eé]n[eé]ral| complessivo)?|(eind)?totaal):?");

  /** These are also ordinary values, such as the firm Total Access. pandas' margins are All. */
  private static final Pattern OTHER_LABEL =
      Pattern.compile("(?i)all|.+ (total|result)|total .+|sub-?(total.*|sum)");

  /** Labels in more ways than this are ordinary values, and further kinds are not added up. */
  private static final int MAX_KINDS = 16;

  private final int width;
  private final List<String> decimalMarks;

  /** By the columns that have labels. */
  private final Map<BitSet, Rows> kinds = new LinkedHashMap<>();

  /** For a report whose other labels are all ordinary values. */
  private final Rows all;

  private boolean sawTotal;

  /** The sums of some rows: for each column, one for each decimal mark that it may have. */
  private final class Rows {
    private final List<List<AmountSum>> columns =
        Stream.generate(() -> decimalMarks.stream().map(AmountSum::new).toList())
            .limit(width)
            .toList();

    void add(List<String> row) {
      for (int i = 0; i < width; i++) {
        for (AmountSum sum : columns.get(i)) {
          sum.add(row.get(i));
        }
      }
    }

    /** Whether one of the row's numbers is a sum that passes the test. */
    boolean anyComesTo(List<String> row, Predicate<AmountSum> test) {
      return IntStream.range(0, width)
          .anyMatch(
              i ->
                  columns.get(i).stream()
                      .anyMatch(sum -> test.test(sum) && sum.comesTo(row.get(i))));
    }

    boolean allComeTo(List<String> row) {
      return IntStream.range(0, width)
          .filter(
              i ->
                  Look.of(row.get(i)).isMeasure()
                      && columns.get(i).stream().anyMatch(sum -> sum.terms() > 0))
          .allMatch(i -> columns.get(i).stream().anyMatch(sum -> sum.comesTo(row.get(i))));
    }

    /** If the fields are too many, any of them may be any column's. */
    boolean areFarBeyond(List<String> fields) {
      return IntStream.range(0, width)
          .allMatch(
              i ->
                  fields.subList(i, i + 1 + fields.size() - width).stream()
                      .allMatch(
                          field ->
                              columns.get(i).stream().allMatch(sum -> sum.isFarBeyond(field))));
    }
  }

  TotalRow(int width, TextOptions options) {
    this.width = width;
    decimalMarks = options.decimalMark() instanceof String mark ? List.of(mark) : List.of(".", ",");
    all = new Rows();
  }

  /** Whether the row has a label and a number, as any total does. */
  static boolean resembles(List<String> row) {
    return !labelsOf(row).isEmpty() && row.stream().anyMatch(field -> Look.of(field).isMeasure());
  }

  private static BitSet labelsOf(List<String> row) {
    var labels = new BitSet();
    for (int i = 0; i < row.size(); i++) {
      labels.set(
          i, TOTAL.matcher(row.get(i)).matches() || OTHER_LABEL.matcher(row.get(i)).matches());
    }
    return labels;
  }

  private static boolean saysTotal(List<String> row) {
    return row.stream().anyMatch(TOTAL.asMatchPredicate());
  }

  void add(List<String> row) {
    BitSet labels = labelsOf(row);
    if (kinds.size() < MAX_KINDS || labels.isEmpty() || kinds.containsKey(labels)) {
      kinds.computeIfAbsent(labels, _ -> new Rows()).add(row);
    }
    sawTotal = sawTotal || (!labels.isEmpty() && saysTotal(row));
    if (!sawTotal) {
      all.add(row);
    }
  }

  /** Whether this row is the total of those that were added. */
  boolean matches(List<String> row) {
    if (kinds.isEmpty() || !resembles(row)) {
      return false;
    }
    // The file's only Total is unlikely to be an ordinary value, so less evidence will do.
    boolean onlyTotal = !sawTotal && saysTotal(row);
    Predicate<AmountSum> amounts = sum -> onlyTotal || !sum.mayBeIds();
    Predicate<AmountSum> several = amounts.and(sum -> sum.terms() > 1);
    // A number that only repeats a single one may be a year or a flag, unless all numbers add up.
    return kinds.values().stream().anyMatch(rows -> rows.anyComesTo(row, several))
        || (onlyTotal && all.anyComesTo(row, several))
        || (ordinaryRows().anyComesTo(row, amounts) && ordinaryRows().allComeTo(row));
  }

  /**
   * Whether the rows so far show a last one to be ordinary, so that the rest need not be read: its
   * labels are usual in their columns, and its numbers are far too small.
   */
  boolean rulesOut(List<String> lastFields) {
    BitSet labels = labelsOf(lastFields);
    boolean usual =
        lastFields.size() == width
            ? kinds.containsKey(labels)
            : kinds.keySet().stream().anyMatch(kind -> !kind.isEmpty());
    return usual && lastFields.size() >= width && ordinaryRows().areFarBeyond(lastFields);
  }

  private Rows ordinaryRows() {
    return Collections.min(
            kinds.entrySet(),
            Map.Entry.comparingByKey(Comparator.comparingInt(BitSet::cardinality)))
        .getValue();
  }
}
