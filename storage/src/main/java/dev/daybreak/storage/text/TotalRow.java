package dev.daybreak.storage.text;

import dev.daybreak.storage.text.RowSums.Kind;
import dev.daybreak.storage.text.RowSums.Sums;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;

/**
 * Tells whether a row of a report is the total of some others.
 *
 * <p>A total has a number that sums the rows that have labels in the same columns: the ordinary
 * rows, which have the fewest, or one level of subtotals. Fields are stripped, and a null is empty.
 *
 * <p>Numbers also add up by chance. Beside a label any sum will do. Without one, the row is a
 * record unless chance is too small an explanation, as it is for a sum that agrees in many digits.
 */
final class TotalRow {
  /** Digits and terms together, of a mean: all but the likes of 3 after 2 and 4. */
  private static final int MIN_LENGTH_OF_MEAN = 4;

  /** Two terms and their sum are common, as a price is beside twice that price. */
  private static final int MIN_TERMS_UNLABELLED = 3;

  private final List<String> row;
  private final List<List<String>> edge;
  private final Sums whole;
  private final RowSums others;
  private final Map<BitSet, Sums> byLabels;
  private final Sums ordinary;

  /**
   * @param others one row or more
   * @param whole of all the file's rows
   * @param edge the rows at the file's ends, with this one
   */
  TotalRow(List<String> row, RowSums others, Sums whole, List<List<String>> edge) {
    this.edge = edge;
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
   * @param allowedChance for one number of a row that has no label
   */
  boolean isTotal(double allowedChance) {
    if (isLabelled() && !TotalLabels.saysMean(row)) {
      return isLabelledTotal();
    }
    List<Sums> kinds = new ArrayList<>(List.of(ordinary));
    if (hasGapForLabel()) {
      // Subtotals with no label are among the rows with gaps.
      Map<BitSet, Sums> byGaps = others.by(Kind::gaps);
      byGaps.remove(new BitSet());
      kinds.addAll(byGaps.values());
    }
    return IntStream.range(0, row.size())
        .anyMatch(
            column ->
                kinds.stream()
                    .flatMap(sums -> sums.of(column).stream())
                    .anyMatch(sum -> chanceOfMatch(column, sum) * kinds.size() < allowedChance));
  }

  /** Whether, in some column, the rows with one kind of label add up to those that have none. */
  static boolean hasSubtotals(RowSums file) {
    Map<BitSet, Sums> labelled = file.by(Kind::labels);
    if (!file.sawTotal() || !(labelled.remove(new BitSet()) instanceof Sums plain)) {
      return false;
    }
    return labelled.values().stream()
        .anyMatch(
            totals ->
                IntStream.range(0, file.width)
                    .anyMatch(column -> agree(plain.of(column), totals.of(column))));
  }

  /** A column has one sum for each decimal mark that it may have. */
  private static boolean agree(List<AmountSum> plain, List<AmountSum> totals) {
    return IntStream.range(0, plain.size()).anyMatch(i -> plain.get(i).isSummedBy(totals.get(i)));
  }

  /** A column that comes to zero with this row, as a journal's debits and credits do, needs it. */
  private boolean balances(int column) {
    return whole.of(column).stream().anyMatch(sum -> sum.isZeroBeside(row.get(column)));
  }

  /** It is 1 unless the row's number is this sum, and no pattern of a clean file explains that. */
  private double chanceOfMatch(int column, AmountSum sum) {
    String field = row.get(column);
    return sum.terms() >= MIN_TERMS_UNLABELLED
            && sum.comesTo(field)
            && !sum.doublesTo(field)
            && !(sum.cancels() && balances(column))
        ? sum.chanceOfComingTo(field, edge.stream().map(each -> each.get(column)).toList())
        : 1;
  }

  /** Whether the row is labelled as their mean, and is it. */
  boolean isMean() {
    return TotalLabels.saysMean(row)
        && ordinary.any(
            row,
            (sum, field) ->
                sum.terms() + sum.digitsOf(field) >= MIN_LENGTH_OF_MEAN && sum.averages(field));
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
