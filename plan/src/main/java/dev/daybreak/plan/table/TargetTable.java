package dev.daybreak.plan.table;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.daybreak.plan.Call;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Field;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.Type;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * An Iceberg table that a job is about to write to.
 *
 * @param hashedNames as {@link TableOutput#hashedNames}
 */
public record TargetTable(
    Version version, List<Column> columns, List<PartitionField> partition, boolean hashedNames) {
  /**
   * Fails, so that the statement is bound again, if the table's files were pinned with other
   * columns. Values are read and written by name, so two swapped names would swap their values.
   */
  public void requireSameColumns(PinnedTable pinned) {
    FieldIds ids = requireNonNull(pinned.schema().fieldIds());
    List<Field> fields = pinned.schema().columns();
    boolean same = fields.size() == columns.size();
    for (int i = 0; same && i < columns.size(); i++) {
      Column column = columns.get(i);
      same =
          ids.has(column.id, column.name, column.children)
              && (column.type == null || fields.get(i).equals(new Field(column.name, column.type)));
    }
    if (!same) {
      throw new JobException(
          ErrorCode.WRITE_CONFLICT, "Another writer has just changed the table's columns.");
    }
  }

  /** Without the columns that an earlier plan left null, such as those that were added since. */
  public TargetTable writtenBy(TableOutput earlier) {
    Set<Integer> kept = new HashSet<>();
    earlier.columns().forEach(column -> kept.add(column.id()));
    partition.forEach(field -> kept.add(field.source()));
    return new TargetTable(
        version,
        columns.stream().filter(column -> kept.contains(column.id) || !column.omissible).toList(),
        partition,
        hashedNames);
  }

  /** One of the values that it is partitioned by, which follows from the column of this id. */
  public record PartitionField(int source, Transform transform) {
    public Expr valueOf(Symbol column) {
      Type type = requireNonNull(transform.resultOf(column.type()));
      return transform.kind() == Transform.Kind.VOID
          ? new Literal.Null(type)
          : Call.of(Function.PARTITION_VALUE, type, column, Literal.of(transform.toString()));
    }
  }

  /**
   * Which table it is, and how far its history had got.
   *
   * @param snapshot null if it had none
   * @param receipt the last job that had left a receipt in it, if any had
   * @param schema the id of its columns; null if an older release has looked
   */
  public record Version(
      String uuid,
      @Nullable Long snapshot,
      long sequence,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String receipt,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer schema) {}

  /**
   * One of its columns.
   *
   * @param type null if its values cannot be written
   * @param required whether it takes no nulls
   * @param omissible whether a writer may leave it out, to be null
   * @param children the parts of a nested one
   * @param otherwise its DEFAULT, if it has one
   */
  public record Column(
      int id,
      String name,
      @Nullable Type type,
      boolean required,
      boolean omissible,
      List<TableOutput.Column> children,
      @Nullable Literal otherwise) {}
}
