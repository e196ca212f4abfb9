package dev.daybreak.plan.table;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What held in the samples of a table's text files, and scans must check of the other rows.
 *
 * @param shapes by column, the one shape that lets its numbers or dates be ordered as text, with
 *     each digit as a 9
 * @param onlyStrings the columns of digits that are text only because JSON has them all as strings
 * @param withoutStandIns the text columns of numbers or dates that had no N/A or the like
 * @param thousandsLike the columns that read 1.200 as 1.2 only because no comma was decimal
 * @param otherCommas beside those, by column, how many decimal commas its sample outweighs
 */
public record Assumptions(
    Map<String, String> shapes,
    List<String> onlyStrings,
    List<String> withoutStandIns,
    List<String> thousandsLike,
    Map<String, Integer> otherCommas) {
  public static final Assumptions NONE =
      new Assumptions(Map.of(), List.of(), List.of(), List.of(), Map.of());

  /** Those that matter to a query which orders some columns, and minds the nulls of some. */
  public Assumptions needed(Predicate<String> ordered, Predicate<String> mindsNulls) {
    Map<String, String> kept = new TreeMap<>(shapes);
    kept.keySet().removeIf(ordered.negate());
    return new Assumptions(
        kept,
        onlyStrings.stream().filter(ordered).toList(),
        withoutStandIns.stream().filter(mindsNulls).toList(),
        thousandsLike,
        otherCommas);
  }

  /** Tells Jackson which value to leave out. */
  static final class None {
    @Override
    public boolean equals(@Nullable Object value) {
      return NONE.equals(value);
    }

    @Override
    public int hashCode() {
      return NONE.hashCode();
    }
  }
}
