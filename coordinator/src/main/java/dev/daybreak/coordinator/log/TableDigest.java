package dev.daybreak.coordinator.log;

import dev.daybreak.api.TableDefinition;
import dev.daybreak.plan.table.PinnedTable;
import dev.daybreak.plan.table.TableRead;

/**
 * One table as a script's statement found it, before any filter left files out. So listing it again
 * tells whether it has changed, with no need to bind the statement.
 *
 * @param name as the statement's plan has it
 * @param url in the form that a job's output would have
 */
public record TableDigest(String name, String url, String digest) {
  public static TableDigest of(String name, TableDefinition definition, PinnedTable table) {
    String url = table.read() instanceof TableRead read ? read.url() : definition.path();
    return new TableDigest(name, url, InputDigest.ofTable(definition, table));
  }
}
