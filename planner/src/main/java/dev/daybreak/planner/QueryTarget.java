package dev.daybreak.planner;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.OutputFormat;
import dev.daybreak.plan.Query;
import dev.daybreak.plan.Select;
import dev.daybreak.plan.table.PinnedTable;
import dev.daybreak.plan.table.TableWrite;
import dev.daybreak.plan.table.TargetTable;
import dev.daybreak.plan.table.Transform;
import dev.daybreak.planner.rewrite.StrayFiles;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Where a query's rows go. It is looked at before the input is pinned, so that a job which reads
 * the table that it replaces notices every commit that it has not read.
 *
 * @param write null if the output is one object
 * @param table null if there is none yet
 */
public record QueryTarget(
    OutputFormat format, @Nullable TableWrite write, @Nullable TargetTable table) {
  /** How many of the query's columns do not fit the table that is there, or any table. */
  public int misfits(Select select) {
    if (table != null) {
      return TableFit.misfits(select, table);
    }
    return write == null ? 0 : misfitsOfAnyTable(select);
  }

  /** How many of the query's columns no table could hold. */
  public static int misfitsOfAnyTable(Select select) {
    return (int) select.fields().stream().filter(field -> field.type().interval()).count();
  }

  /** The query, optimised, with the tables as its scans will read them. */
  public Query queryOf(Select select, Map<String, PinnedTable> tables) {
    Map<String, PinnedTable> pinned = EmptyRows.guard(select, tables);
    TableFit fit = write == null ? null : TableFit.of(select, write, table);
    if (fit != null
        && fit.output().mode() == TableWrite.Mode.OVERWRITE_PARTITIONS
        && fit.output().partitionFields().stream()
            .allMatch(field -> field.transform().kind() == Transform.Kind.VOID)) {
      throw new JobException(
          ErrorCode.INVALID_ARGUMENT,
          "The table has no partitions to overwrite. Give a new one --partition-by, or use --overwrite.");
    }
    return StrayFiles.setApart(
        fit == null
            ? new Query(Optimizer.optimize(select, pinned), pinned, format)
            : new Query(Optimizer.optimize(fit.select(), pinned), pinned, format, fit.output()));
  }
}
