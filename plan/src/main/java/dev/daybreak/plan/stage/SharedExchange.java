package dev.daybreak.plan.stage;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.List;

/**
 * A table that is redistributed once for all the jobs that scan it. Each of them cuts the same
 * stages from this, and the scheduler runs equal stages once.
 *
 * @param pool what the stages are cut for, so that they stay equal when workers come and go
 * @param readers how many jobs read it when they last ran, or 0 if that is not known
 */
public record SharedExchange(
    String table,
    String key,
    List<String> columns,
    PoolShape pool,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) @JsonSetter(nulls = Nulls.AS_EMPTY) int readers) {
  public SharedExchange(String table, String key, List<String> columns, PoolShape pool) {
    this(table, key, columns, pool, 0);
  }

  public SharedExchange readBy(int jobs) {
    return new SharedExchange(table, key, columns, pool, jobs);
  }

  public boolean serves(TableUse use) {
    return table.equals(use.table()) && columns.containsAll(use.columns());
  }
}
