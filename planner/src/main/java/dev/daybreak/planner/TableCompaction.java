package dev.daybreak.planner;

import dev.daybreak.plan.OutputFormat;
import dev.daybreak.plan.Query;
import dev.daybreak.plan.Select;
import dev.daybreak.plan.table.PinnedFile;
import dev.daybreak.plan.table.PinnedTable;
import dev.daybreak.plan.table.RowEdit;
import dev.daybreak.plan.table.TableOutput;
import dev.daybreak.plan.table.TableWrite;
import dev.daybreak.plan.table.TargetTable;
import dev.daybreak.planner.rewrite.StrayFiles;
import java.util.List;
import java.util.Map;

/** Plans the rewriting of some of a table's files, with the same rows. */
public record TableCompaction(TargetTable table) {
  /**
   * The query, optimised.
   *
   * @param rows every row and column of the one table
   * @param tables that table, with only the files to rewrite
   */
  public Query queryOf(Select rows, Map<String, PinnedTable> tables) {
    TableStatement.requireRewritable(table);
    PinnedTable files = tables.values().iterator().next();
    TableFit fit = TableFit.of(rows, new TableWrite(TableWrite.Mode.APPEND, List.of()), table);
    var edit = RowEdit.rewriting(files.files().stream().map(PinnedFile::url).toList());
    TableOutput output = TableStatement.keyedAsMostOf(files, fit.output()).with(edit);
    return StrayFiles.setApart(
        new Query(Optimizer.optimize(fit.select(), tables), tables, OutputFormat.PARQUET, output));
  }
}
