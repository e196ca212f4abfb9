package dev.daybreak.plan.table;

import java.util.List;
import java.util.Map;

/**
 * A table's files, fixed for the life of a job.
 *
 * @param rows an estimate
 * @param stats by column name
 */
public record PinnedTable(
    TableSchema schema, List<PinnedFile> files, long rows, Map<String, ColumnStats> stats) {}
