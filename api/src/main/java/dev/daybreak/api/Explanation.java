package dev.daybreak.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A query's optimised plan, as text. */
public record Explanation(String plan) {
  /** The parts of a {@link Submission} that decide its plan. */
  public record Request(
      String sql,
      Map<String, TableDefinition> tables,
      Map<String, String> parameters,
      @Nullable String team,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String dialect) {
    /** In the default dialect. */
    public Request(
        String sql,
        Map<String, TableDefinition> tables,
        Map<String, String> parameters,
        @Nullable String team) {
      this(sql, tables, parameters, team, null);
    }
  }
}
