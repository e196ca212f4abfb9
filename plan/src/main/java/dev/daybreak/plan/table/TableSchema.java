package dev.daybreak.plan.table;

import dev.daybreak.plan.Field;
import java.util.List;

/**
 * What a worker needs to know of a table to read its files.
 *
 * @param columns all columns, with the partition columns last
 */
public record TableSchema(List<Field> columns, int partitionColumnCount) {}
