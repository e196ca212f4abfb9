package dev.daybreak.plan;

import dev.daybreak.plan.table.PinnedTable;
import java.util.Map;

/** An optimised query with its pinned input: all that decides a job's answer. */
public record Query(Select select, Map<String, PinnedTable> tables, OutputFormat format) {}
