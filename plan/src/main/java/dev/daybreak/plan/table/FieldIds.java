package dev.daybreak.plan.table;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Map;
import java.util.Objects;

/**
 * How a table whose columns may have been renamed finds them in its files.
 *
 * @param columns the name that each id has now
 * @param mapping ids by the names in files that have no ids; empty if such files are refused
 * @param formerIds by a name that the mapping gives to a later column, the one that had it first
 */
public record FieldIds(
    Map<Integer, String> columns,
    Map<String, Integer> mapping,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, Integer> formerIds) {
  public FieldIds {
    formerIds = Objects.requireNonNullElse(formerIds, Map.of());
  }

  public FieldIds(Map<Integer, String> columns, Map<String, Integer> mapping) {
    this(columns, mapping, Map.of());
  }
}
