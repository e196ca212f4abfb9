package dev.daybreak.storage.text;

import dev.daybreak.plan.table.TextOptions;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Follows the rows of a report, to tell whether the next one is their total.
 *
 * <p>A total has a number that sums the rows of one kind. Rows are of one kind if they have labels,
 * such as {@code Total} or {@code All}, in the same columns: the ordinary rows have none, and each
 * level of subtotals is a kind of its own. Fields are stripped, and a null is empty.
 *
 * <p>Numbers also add up by chance. So the less a row looks like a total, the longer its sum must
 * be: any will do beside a label, and {@code Overall,165} needs three terms and three digits.
 */
final class TotalRow {
  /** As spreadsheets write it in English, German, French, Spanish, Italian and Dutch. */
  private static final Pattern TOTAL =
      Pattern.compile(
          "(?iu)((grand )?(totals?|sum)|(gesamt)?summe|gesamt(ergebnis)?|total result|somme|suma|totale?( g[eé]n[eé]ral| complessivo)?|(eind)?totaal):?");

  /** These are also ordinary values, such as the firm Total Access. pandas' margins are All. */
  private static final Pattern OTHER_LABEL =
      Pattern.compile("(?i)all|.+ (total|result)|total .+|sub-?(total.*|sum)");

  private static final Pattern MEAN =
      Pattern.compile(
          "(?iu)(average|avg\\.?|mean|mittelwert|durchschnitt|moyenne|promedio|media|gemiddelde):?");

  /** Digits and terms together, of a sum beside a gap: all but the likes of 2 + 4 = 6. */
  private static final int MIN_LENGTH_BESIDE_GAP = 4;

  /** Terms, and also significant digits, of a sum in a row that looks like any other. */
  private static final int MIN_LENGTH_UNMARKED = 3;

  /** Labels in more ways than this are ordinary values, and further kinds are not added up. */
  private static final int MAX_KINDS = 16;

  private final int width;
  private final List<String> decimalMarks;

  /** By the columns that have labels. */
  private final Map<BitSet, Rows> kinds = new LinkedHashMap<>();

  /** Rows with empty fields, by their columns. Subtotals with no label are among them. */
  private final Map<BitSet, Rows> gapped = new LinkedHashMap<>();

  /** The columns that some row has left empty. */
  private final BitSet optional = new BitSet();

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
      return any(row, (sum, field) -> test.test(sum) && sum.comesTo(field));
    }

    boolean any(List<String> row, BiPredicate<AmountSum, String> test) {
      return IntStream.range(0, width)
          .anyMatch(i -> columns.get(i).stream().anyMatch(sum -> test.test(sum, row.get(i))));
    }

    boolean allComeTo(List<String> row) {
      return IntStream.range(0, width)
          .filter(
              i ->
                  Look.of(row.get(i)).isMeasure()
                      && columns.get(i).stream().anyMatch(sum -> sum.terms() > 0))
          .allMatch(i -> columns.get(i).stream().anyMatch(sum -> sum.comesTo(row.get(i))));
    }

    boolean areFarBeyond(List<String> row) {
      return !any(row, (sum, field) -> !sum.isFarBeyond(field));
    }
  }

  TotalRow(int width, TextOptions options) {
    this.width = width;
    decimalMarks = options.decimalMark() instanceof String mark ? List.of(mark) : List.of(".", ",");
    all = new Rows();
  }

  /** Whether the row has a label and a number. */
  static boolean isLabelled(List<String> row) {
    return !labelsOf(row).isEmpty() && row.stream().anyMatch(field -> Look.of(field).isMeasure());
  }

  private static BitSet labelsOf(List<String> row) {
    var labels = new BitSet();
    for (int i = 0; i < row.size(); i++) {
      labels.set(i, isLabel(row.get(i)));
    }
    return labels;
  }

  private static boolean isLabel(String field) {
    return TOTAL.matcher(field).matches()
        || OTHER_LABEL.matcher(field).matches()
        || MEAN.matcher(field).matches();
  }

  /** Whether both rows have labels, and the same ones. */
  static boolean shareLabels(List<String> one, List<String> other) {
    BitSet labels = labelsOf(one);
    return !labels.isEmpty()
        && labels.equals(labelsOf(other))
        && labels.stream().allMatch(i -> one.get(i).equals(other.get(i)));
  }

  private static BitSet gapsOf(List<String> row) {
    var gaps = new BitSet();
    for (int i = 0; i < row.size(); i++) {
      gaps.set(i, row.get(i).isEmpty());
    }
    return gaps;
  }

  /** Whether the row has only numbers, and leaves a column empty that all others have filled. */
  private boolean hasGapForLabel(List<String> row) {
    BitSet gaps = gapsOf(row);
    gaps.andNot(optional);
    return !gaps.isEmpty()
        && row.stream().allMatch(field -> field.isEmpty() || AmountSum.isAmount(field));
  }

  private static boolean saysTotal(List<String> row) {
    return row.stream().anyMatch(TOTAL.asMatchPredicate());
  }

  void add(List<String> row) {
    BitSet labels = labelsOf(row);
    if (kinds.size() < MAX_KINDS || labels.isEmpty() || kinds.containsKey(labels)) {
      kinds.computeIfAbsent(labels, _ -> new Rows()).add(row);
    }
    BitSet gaps = gapsOf(row);
    optional.or(gaps);
    if (!gaps.isEmpty() && (gapped.size() < MAX_KINDS || gapped.containsKey(gaps))) {
      gapped.computeIfAbsent(gaps, _ -> new Rows()).add(row);
    }
    sawTotal = sawTotal || (!labels.isEmpty() && saysTotal(row));
    if (!sawTotal) {
      all.add(row);
    }
  }

  /**
   * Whether this row is the total of those that were added.
   *
   * @param atEdge whether no row with a number lies beyond it
   */
  boolean matches(List<String> row, boolean atEdge) {
    if (kinds.isEmpty()) {
      return false;
    }
    if (isLabelled(row) && row.stream().noneMatch(MEAN.asMatchPredicate())) {
      return matchesLabelled(row);
    }
    if (hasGapForLabel(row)) {
      int length = MIN_LENGTH_BESIDE_GAP + (atEdge ? 0 : 1);
      BiPredicate<AmountSum, String> test =
          (sum, field) -> isLong(sum, field, length) && sum.comesTo(field);
      return ordinaryRows().any(row, test)
          || (atEdge && gapped.values().stream().anyMatch(rows -> rows.any(row, test)));
    }
    return ordinaryRows()
        .any(
            row,
            (sum, field) ->
                sum.terms() >= MIN_LENGTH_UNMARKED
                    && sum.significantDigitsOf(field) >= MIN_LENGTH_UNMARKED
                    && sum.comesTo(field));
  }

  /** Whether this row is labelled as the mean of those that were added, and is it. */
  boolean isMean(List<String> row) {
    return !kinds.isEmpty()
        && row.stream().anyMatch(MEAN.asMatchPredicate())
        && ordinaryRows()
            .any(
                row,
                (sum, field) -> isLong(sum, field, MIN_LENGTH_BESIDE_GAP) && sum.averages(field));
  }

  private static boolean isLong(AmountSum sum, String field, int length) {
    return sum.terms() > 1 && sum.terms() + sum.digitsOf(field) >= length;
  }

  private boolean matchesLabelled(List<String> row) {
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
   * Whether some of a file's other rows show this one to be ordinary, so that the rest need not be
   * read. With a label, that must be usual in its columns, and the numbers far too small. With
   * neither a label nor a gap, it is enough that the sums have passed them.
   */
  boolean rulesOut(List<String> row) {
    if (row.size() != width || kinds.isEmpty()) {
      return false;
    }
    if (isLabelled(row)) {
      return kinds.containsKey(labelsOf(row)) && ordinaryRows().areFarBeyond(row);
    }
    if (hasGapForLabel(row)) {
      return ordinaryRows().areFarBeyond(row);
    }
    return !ordinaryRows()
        .any(
            row,
            (sum, field) ->
                sum.mayGrowTo(field) && sum.significantDigitsOf(field) >= MIN_LENGTH_UNMARKED);
  }

  private Rows ordinaryRows() {
    return Collections.min(
            kinds.entrySet(),
            Map.Entry.comparingByKey(Comparator.comparingInt(BitSet::cardinality)))
        .getValue();
  }
}
