package dev.daybreak.storage.text;

import dev.daybreak.storage.text.RowSums.Kind;
import dev.daybreak.storage.text.RowSums.Sums;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;

/**
 * Tells whether a row of a report is the total of some others.
 *
 * <p>A total has a number that sums the rows that have labels in the same columns: the ordinary
 * rows, which have the fewest, or one level of subtotals. Fields are stripped, and a null is empty.
 *
 * <p>Numbers also add up by chance. So the less a row looks like a total, the longer its sum must
 * be: any will do beside a label, and {@code Overall,165} needs three terms and three digits.
 */
final class TotalRow {
  /** Digits and terms together, of a sum beside a gap: all but the likes of 2 + 4 = 6. */
  private static final int MIN_LENGTH_BESIDE_GAP = 4;

  /** Terms, and also significant digits, of a sum in a row that looks like any other. */
  private static final int MIN_LENGTH_UNMARKED = 3;

  /** How many rows are tried above the last, each of which gives chance another try. */
  private static final int INNER_ROWS = 10;

  private final List<String> row;
  private final Sums whole;
  private final RowSums others;
  private final Map<BitSet, Sums> byLabels;
  private final Sums ordinary;

  /**
   * @param others one row or more
   * @param whole of all the file's rows
   */
  TotalRow(List<String> row, RowSums others, Sums whole) {
    this.whole = whole;
    this.row = row;
    this.others = others;
    byLabels = others.by(Kind::labels);
    ordinary =
        Collections.min(
                byLabels.entrySet(),
                Map.Entry.comparingByKey(Comparator.comparingInt(BitSet::cardinality)))
            .getValue();
  }

  /**
   * Whether the row is their total.
   *
   * @param atEdge whether no row with a number lies beyond it
   */
  boolean isTotal(boolean atEdge) {
    if (isLabelled() && !TotalLabels.saysMean(row)) {
      return isLabelledTotal();
    }
    if (hasGapForLabel()) {
      int length = MIN_LENGTH_BESIDE_GAP + (atEdge ? 0 : 1);
      BiPredicate<AmountSum, String> test =
          (sum, field) -> isLong(sum, field, length) && sum.comesTo(field);
      // Subtotals with no label are among the rows with gaps.
      Map<BitSet, Sums> byGaps = others.by(Kind::gaps);
      byGaps.remove(new BitSet());
      return ordinary.any(row, test) || (atEdge && any(byGaps.values(), test));
    }
    return isUnmarkedTotal(atEdge);
  }

  /**
   * A sum whose terms cancel is about as large as any row's number, so of many such columns one
   * will come close by chance. The row is a total unless, with n such columns, one clean file in n
   * would match as well: the wider a file is, the less likely is a total of only a few columns.
   */
  private boolean isUnmarkedTotal(boolean atEdge) {
    double[] chances =
        IntStream.range(0, row.size())
            .mapToObj(this::chanceOfMatch)
            .flatMapToDouble(OptionalDouble::stream)
            .sorted()
            .toArray();
    double signed =
        (double) ordinary.count(row, (sum, field) -> sum.cancels() && sum.digitsOf(field) > 0);
    double chance = atEdge ? 1 : INNER_ROWS;
    for (int i = 0; i < chances.length; i++) {
      chance *= chances[i] * signed / (i + 1);
      if (chance * signed < 1) {
        return true;
      }
    }
    return false;
  }

  /** A column that comes to zero with this row, as a journal's debits and credits do, needs it. */
  private boolean balances(int column) {
    return whole.of(column).stream().anyMatch(sum -> sum.isZeroBeside(row.get(column)));
  }

  /** Empty unless the row's number is the column's sum. */
  private OptionalDouble chanceOfMatch(int column) {
    String field = row.get(column);
    return ordinary.of(column).stream()
        .filter(
            sum ->
                sum.terms() >= MIN_LENGTH_UNMARKED
                    && sum.comesTo(field)
                    && sum.significantDigitsOf(field) >= MIN_LENGTH_UNMARKED
                    && !sum.doublesTo(field)
                    && !(sum.cancels() && balances(column)))
        .mapToDouble(sum -> sum.chanceOfComingTo(field))
        .min();
  }

  /** Whether the row is labelled as their mean, and is it. */
  boolean isMean() {
    return TotalLabels.saysMean(row)
        && ordinary.any(
            row, (sum, field) -> isLong(sum, field, MIN_LENGTH_BESIDE_GAP) && sum.averages(field));
  }

  private boolean any(Collection<Sums> kinds, BiPredicate<AmountSum, String> test) {
    return kinds.stream().anyMatch(sums -> sums.any(row, test));
  }

  /** Whether the row has a label and a number. */
  private boolean isLabelled() {
    return !TotalLabels.in(row).isEmpty()
        && row.stream().anyMatch(field -> ApparentType.of(field).isMeasure());
  }

  /** Whether the row has only numbers, and leaves a column empty that all others have filled. */
  private boolean hasGapForLabel() {
    return IntStream.range(0, row.size())
            .anyMatch(i -> row.get(i).isEmpty() && !others.isOptional(i))
        && row.stream().allMatch(field -> field.isEmpty() || AmountSum.isAmount(field));
  }

  private static boolean isLong(AmountSum sum, String field, int length) {
    return sum.terms() > 1 && sum.terms() + sum.digitsOf(field) >= length;
  }

  private boolean isLabelledTotal() {
    // The file's only Total is unlikely to be an ordinary value, so less evidence will do.
    boolean onlyTotal = !others.sawTotal() && TotalLabels.saysTotal(row);
    BiPredicate<AmountSum, String> sums =
        (sum, field) -> (onlyTotal || !sum.mayBeIds()) && sum.comesTo(field);
    BiPredicate<AmountSum, String> sumsSeveral = sums.and((sum, _) -> sum.terms() > 1);
    // A number that only repeats a single one may be a year or a flag, unless all numbers add up.
    return any(byLabels.values(), sumsSeveral)
        || (onlyTotal && others.all().any(row, sumsSeveral))
        || (ordinary.any(row, sums) && allNumbersAddUp());
  }

  private boolean allNumbersAddUp() {
    return IntStream.range(0, row.size())
        .filter(
            i ->
                ApparentType.of(row.get(i)).isMeasure()
                    && ordinary.of(i).stream().anyMatch(sum -> sum.terms() > 0))
        .allMatch(i -> ordinary.of(i).stream().anyMatch(sum -> sum.comesTo(row.get(i))));
  }
}
