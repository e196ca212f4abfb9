package dev.daybreak.plan.table;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * How a table whose columns may have been renamed finds them in its files.
 *
 * @param columns the name that each id has now
 * @param mapping ids by the names in files that have no ids; empty if such files are refused
 * @param formerIds by a name that the mapping gives to a later column, the one that had it first
 * @param laterIds by such a name, any other columns that have had it
 */
public record FieldIds(
    Map<Integer, String> columns,
    Map<String, Integer> mapping,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, Integer> formerIds,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, List<Integer>> laterIds) {
  public FieldIds {
    formerIds = Objects.requireNonNullElse(formerIds, Map.of());
    laterIds = Objects.requireNonNullElse(laterIds, Map.of());
  }

  public FieldIds(Map<Integer, String> columns, Map<String, Integer> mapping) {
    this(columns, mapping, Map.of(), Map.of());
  }

  /** The present names of the columns that had this one before the mapping's column. */
  public List<String> renamedFrom(String name) {
    return Stream.concat(
            Stream.ofNullable(formerIds.get(name)), laterIds.getOrDefault(name, List.of()).stream())
        .flatMap(id -> Stream.ofNullable(columns.get(id)))
        .toList();
  }
}
