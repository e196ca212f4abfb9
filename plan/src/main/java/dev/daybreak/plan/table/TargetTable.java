package dev.daybreak.plan.table;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.daybreak.plan.Type;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An Iceberg table that a job is about to write to. */
public record TargetTable(Version version, List<Column> columns, List<PartitionField> partition) {
  /** One of the values that it is partitioned by, which follows from the column of this id. */
  public record PartitionField(int source, Transform transform) {}

  /**
   * Which table it is, and how far its history had got.
   *
   * @param snapshot null if it had none
   * @param receipt the last job that had left a receipt in it, if any had
   */
  public record Version(
      String uuid,
      @Nullable Long snapshot,
      long sequence,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String receipt) {}

  /**
   * One of its columns.
   *
   * @param type null if its values cannot be written
   * @param required whether it takes no nulls
   * @param omissible whether a writer may leave it out, to be null
   * @param children the parts of a nested one
   */
  public record Column(
      int id,
      String name,
      @Nullable Type type,
      boolean required,
      boolean omissible,
      List<TableOutput.Column> children) {}
}
