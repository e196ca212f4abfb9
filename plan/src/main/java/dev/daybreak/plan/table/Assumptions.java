package dev.daybreak.plan.table;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What held in the samples of a table's text files, and scans must check of the other rows.
 *
 * @param shapes by column, the one shape that lets its numbers or dates be ordered as text, with
 *     each digit as a 9
 * @param thousandsLike the columns that read 1.200 as 1.2 only because no comma was decimal
 * @param withOtherCommas beside those, the columns whose commas were found not to be decimal
 */
public record Assumptions(
    Map<String, String> shapes, List<String> thousandsLike, List<String> withOtherCommas) {
  public static final Assumptions NONE = new Assumptions(Map.of(), List.of(), List.of());

  public Assumptions withShapes(Map<String, String> others) {
    return new Assumptions(others, thousandsLike, withOtherCommas);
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
