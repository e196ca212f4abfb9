package dev.daybreak.plan.table;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.daybreak.plan.Field;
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
 * @param irregular the paths within inferred JSON values that take any value, as its text
 * @param mixed those of them to which DuckDB gives its type JSON, and not VARCHAR
 * @param written by name, for the inferred columns that are nested or have lost nanoseconds
 * @param files how many of the table's files may be CSV, if there are several
 * @param zone in which an instant with no offset is written, unless that is UTC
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
        boolean refusesOnlyEmpty,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> irregular,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> mixed,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, WrittenForm> written,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) @JsonSetter(nulls = Nulls.AS_EMPTY) int files,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String zone) {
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
          false,
          List.of(),
          List.of(),
          Map.of(),
          0,
          null);

  public TextSchema {
    dateSeparators = Objects.requireNonNullElse(dateSeparators, Map.of());
    versionLike = Objects.requireNonNullElse(versionLike, List.of());
    assumed = Objects.requireNonNullElse(assumed, Assumptions.NONE);
    irregular = Objects.requireNonNullElse(irregular, List.of());
    mixed = Objects.requireNonNullElse(mixed, List.of());
    written = Objects.requireNonNullElse(written, Map.of());
  }

  /** The path of a part of a nested column, as in {@code stops.element.hub}. */
  public static String pathOf(String parent, Field child) {
    return parent + "." + child.name();
  }

  /** The name under which the leaf at a path has what a column has, such as a doubt. */
  public static String leafName(String path) {
    return "\0" + path;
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
        refusesOnlyEmpty,
        irregular,
        mixed,
        written,
        files,
        zone);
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
        refusesOnlyEmpty,
        irregular,
        mixed,
        written,
        files,
        zone);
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
        false,
        irregular,
        mixed,
        written,
        files,
        zone);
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
        true,
        irregular,
        mixed,
        written,
        files,
        zone);
  }

  public TextSchema inZone(String other) {
    return new TextSchema(
        options,
        dateOrders,
        dateSeparators,
        doubts,
        versionLike,
        assumed,
        headerDoubt,
        refusesEmptyEnd,
        refusesOnlyEmpty,
        irregular,
        mixed,
        written,
        files,
        other);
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
