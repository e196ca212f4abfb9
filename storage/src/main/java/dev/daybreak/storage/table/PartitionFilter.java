package dev.daybreak.storage.table;

import dev.daybreak.engine.expr.Constants;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Exprs;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.table.FolderCheck;
import dev.daybreak.plan.table.RowPlace;
import dev.daybreak.plan.table.TableSchema;
import dev.daybreak.storage.source.Bounds;
import dev.daybreak.storage.source.Partitions;
import dev.daybreak.storage.source.Pruning;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Rules out folders by putting their partition values into a scan's filters. */
final class PartitionFilter {
  private final List<Symbol> columns;
  private final List<Expr> filters;
  private final Map<String, Boolean> byFolder = new HashMap<>();

  PartitionFilter(TableSchema schema, Node.Scan scan) {
    columns =
        scan.columns().stream()
            .filter(
                column -> schema.isPartition(column.name()) && !RowPlace.isUnlisted(column.name()))
            .filter(column -> schema.folderChecks().get(column.name()) != FolderCheck.EVERYWHERE)
            .toList();
    filters =
        scan.filters().stream()
            .filter(filter -> !Collections.disjoint(Exprs.symbols(filter), columns))
            .toList();
  }

  /** Takes the columns whose values a folder is to give. The filters may use others too. */
  PartitionFilter(List<Symbol> columns, List<Expr> filters) {
    this.columns = columns;
    this.filters = filters;
  }

  boolean mayMatch(String url) {
    return filters.isEmpty() || byFolder.computeIfAbsent(Partitions.folderOf(url), this::judge);
  }

  private boolean judge(String folder) {
    List<Literal> values =
        columns.stream().map(column -> Partitions.valueOf(column, folder)).toList();
    List<Expr> folded =
        Exprs.substitute(filters, columns, values).stream().map(PartitionFilter::fold).toList();
    return Pruning.judge(folded, _ -> Bounds.UNKNOWN) != Pruning.Verdict.NONE;
  }

  /** A filter that fails for these values is left for the scan, which fails only if it has rows. */
  private static Expr fold(Expr filter) {
    try {
      return Constants.fold(filter);
    } catch (JobException e) {
      return filter;
    }
  }
}
