package dev.daybreak.plan.table;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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
 * @param notNested the columns that are text only because their samples had no value
 */
public record Assumptions(
    Map<String, String> shapes,
    List<String> onlyStrings,
    List<String> withoutStandIns,
    List<String> thousandsLike,
    Map<String, Integer> otherCommas,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> notNested) {
  public static final Assumptions NONE =
      new Assumptions(Map.of(), List.of(), List.of(), List.of(), Map.of(), List.of());

  public Assumptions {
    notNested = Objects.requireNonNullElse(notNested, List.of());
  }

  /**
   * Those that matter to a query which orders some columns, minds the nulls of some, and would take
   * some otherwise if they were nested.
   */
  public Assumptions needed(
      Predicate<String> ordered, Predicate<String> mindsNulls, Predicate<String> mindsNesting) {
    Map<String, String> kept = new TreeMap<>(shapes);
    kept.keySet().removeIf(ordered.negate());
    return new Assumptions(
        kept,
        onlyStrings.stream().filter(ordered).toList(),
        withoutStandIns.stream().filter(mindsNulls).toList(),
        thousandsLike,
        otherCommas,
        notNested.stream().filter(mindsNesting).toList());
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
