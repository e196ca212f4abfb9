package dev.daybreak.planner;

import static java.util.Objects.requireNonNull;

import dev.daybreak.plan.Exprs;
import dev.daybreak.plan.OutputFormat;
import dev.daybreak.plan.Query;
import dev.daybreak.plan.Select;
import dev.daybreak.plan.table.PinnedTable;
import dev.daybreak.plan.table.RowEdit;
import dev.daybreak.plan.table.TableOutput;
import dev.daybreak.plan.table.TableWrite;
import dev.daybreak.storage.iceberg.commit.ReplacedTable;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Plans a CREATE TABLE AS.
 *
 * @param partitionBy as {@link TableWrite} has them
 * @param replaced null if there is no table
 */
public record TableCreation(
    List<String> partitionBy, Map<String, String> properties, @Nullable ReplacedTable replaced) {
  /** The query, optimised. */
  public Query queryOf(Select rows, Map<String, PinnedTable> given) {
    Query query =
        new QueryTarget(
                OutputFormat.PARQUET, new TableWrite(TableWrite.Mode.CREATE, partitionBy), null)
            .queryOf(rows, given);
    TableOutput created =
        requireNonNull(query.output()).with(new RowEdit(Exprs.FALSE, List.of(), null, properties));
    return new Query(
        query.select(),
        query.tables(),
        query.format(),
        replaced == null ? created : replaced.replacedBy(created));
  }
}
