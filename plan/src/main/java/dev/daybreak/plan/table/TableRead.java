package dev.daybreak.plan.table;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import org.jspecify.annotations.Nullable;

/**
 * Which snapshot of an Iceberg table was current when its files were pinned.
 *
 * @param url by which it was read, since a copy of a table has the same uuid
 * @param snapshot null if it had none
 * @param otherColumns whether the names that a job writes did not mean the same columns then
 */
public record TableRead(
    String url,
    String uuid,
    @Nullable Long snapshot,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) @JsonSetter(nulls = Nulls.AS_EMPTY)
        boolean otherColumns,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Revision revision) {
  /**
   * The version of the table's metadata, which an ALTER changes too: its newest receipt, its time
   * and the id of its schema.
   */
  public record Revision(
      @Nullable String receipt,
      long millis,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer schema) {}

  public TableRead(String url, String uuid, @Nullable Long snapshot, boolean otherColumns) {
    this(url, uuid, snapshot, otherColumns, null);
  }

  public TableRead withoutRevision() {
    return new TableRead(url, uuid, snapshot, otherColumns);
  }
}
