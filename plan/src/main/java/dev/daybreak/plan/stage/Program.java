package dev.daybreak.plan.stage;

import dev.daybreak.plan.Node;
import dev.daybreak.plan.table.TableSchema;
import java.util.Map;

/**
 * What every split of a stage does. A worker is sent it once.
 *
 * @param tables those that the root scans, by name
 */
public record Program(Node root, Sink sink, Map<String, TableSchema> tables) {}
