package dev.daybreak.storage.table;

import dev.daybreak.engine.expr.Constants;
import dev.daybreak.plan.Call;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Field;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.table.TableSchema;
import dev.daybreak.storage.source.Bounds;
import dev.daybreak.storage.source.Partitions;
import dev.daybreak.storage.source.Pruning;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Rules out folders by putting their partition values into a scan's filters. */
final class PartitionFilter {
  private final List<Field> columns;
  private final List<Expr> filters;
  private final Map<String, Boolean> byFolder = new HashMap<>();

  PartitionFilter(TableSchema schema, List<Expr> filters) {
    this.columns = schema.partitionColumns();
    this.filters = filters.stream().filter(this::usesPartitions).toList();
  }

  boolean mayMatch(String url) {
    return filters.isEmpty() || byFolder.computeIfAbsent(Partitions.folderOf(url), this::judge);
  }

  private boolean judge(String folder) {
    Map<String, Literal> values = new HashMap<>();
    columns.forEach(column -> values.put(column.name(), Partitions.valueOf(column, folder)));
    List<Expr> folded = filters.stream().map(filter -> fold(substitute(filter, values))).toList();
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

  private boolean usesPartitions(Expr expr) {
    return switch (expr) {
      case Symbol symbol -> columns.stream().anyMatch(field -> field.name().equals(symbol.name()));
      case Call call -> call.args().stream().anyMatch(this::usesPartitions);
      case Literal _ -> false;
    };
  }

  private static Expr substitute(Expr expr, Map<String, Literal> values) {
    return switch (expr) {
      case Symbol symbol -> {
        Literal value = values.get(symbol.name());
        yield value == null ? symbol : value;
      }
      case Call(var function, var args, var type) ->
          new Call(function, args.stream().map(arg -> substitute(arg, values)).toList(), type);
      case Literal literal -> literal;
    };
  }
}
