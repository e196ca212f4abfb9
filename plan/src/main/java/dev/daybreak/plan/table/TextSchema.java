package dev.daybreak.plan.table;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * How a table's text files are read: what was declared, and what their samples showed.
 *
 * @param dateOrders by column name, for those whose dates have the year last
 * @param dateSeparators by column name, where the order was found and holds only for that form
 * @param doubts by column name
 * @param versionLike the columns of numbers whose samples could be versions, and have none like
 *     1.10
 * @param headerDoubt why a query must name a column, to show that the first line is a header
 * @param refusesEmptyEnd whether the answer depends on what the empty rows at a CSV file's end are
 * @param refusesOnlyEmpty whether it does so in a file that has no other rows
 */
public record TextSchema(
    TextOptions options,
    Map<String, TextOptions.DateOrder> dateOrders,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, String> dateSeparators,
    Map<String, Doubt> doubts,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> versionLike,
    @JsonInclude(value = JsonInclude.Include.CUSTOM, valueFilter = Assumptions.None.class)
        Assumptions assumed,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String headerDoubt,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) @JsonSetter(nulls = Nulls.AS_EMPTY)
        boolean refusesEmptyEnd,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) @JsonSetter(nulls = Nulls.AS_EMPTY)
        boolean refusesOnlyEmpty) {
  public static final TextSchema PLAIN =
      new TextSchema(
          TextOptions.NONE,
          Map.of(),
          Map.of(),
          Map.of(),
          List.of(),
          Assumptions.NONE,
          null,
          false,
          false);

  public TextSchema {
    dateSeparators = Objects.requireNonNullElse(dateSeparators, Map.of());
    versionLike = Objects.requireNonNullElse(versionLike, List.of());
    assumed = Objects.requireNonNullElse(assumed, Assumptions.NONE);
  }

  public TextSchema withDoubts(Map<String, Doubt> others) {
    return new TextSchema(
        options,
        dateOrders,
        dateSeparators,
        others,
        versionLike,
        assumed,
        headerDoubt,
        refusesEmptyEnd,
        refusesOnlyEmpty);
  }

  public TextSchema assuming(Assumptions others) {
    return new TextSchema(
        options,
        dateOrders,
        dateSeparators,
        doubts,
        versionLike,
        others,
        headerDoubt,
        refusesEmptyEnd,
        refusesOnlyEmpty);
  }

  public TextSchema refusingEmptyEnd() {
    return new TextSchema(
        options,
        dateOrders,
        dateSeparators,
        doubts,
        versionLike,
        assumed,
        headerDoubt,
        true,
        false);
  }

  public TextSchema refusingOnlyEmpty() {
    return new TextSchema(
        options,
        dateOrders,
        dateSeparators,
        doubts,
        versionLike,
        assumed,
        headerDoubt,
        false,
        true);
  }

  /** Tells Jackson which value to leave out. */
  static final class Plain {
    @Override
    public boolean equals(@Nullable Object value) {
      return PLAIN.equals(value);
    }

    @Override
    public int hashCode() {
      return PLAIN.hashCode();
    }
  }
}
