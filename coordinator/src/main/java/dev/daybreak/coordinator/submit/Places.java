package dev.daybreak.coordinator.submit;

import dev.daybreak.api.Grants;
import dev.daybreak.api.TableDefinition;
import dev.daybreak.coordinator.disks.SharedDisks;
import dev.daybreak.plan.table.IcebergUrl;
import dev.daybreak.sql.SqlCompiler;
import org.jspecify.annotations.Nullable;

/** Judges the places that a job names, with their disks mounted. An operator has no grants. */
public record Places(PathGuard guard, SharedDisks disks) {
  /** Refuses a table that could not be used. */
  public void check(TableDefinition table, @Nullable Grants grants) {
    Requests.require(table.path() != null, "A table needs a 'path'.");
    // Where a table in the catalog lies is judged when it is pinned.
    if (IcebergUrl.catalogName(table.path()) == null) {
      var _ = readable(table.path(), table.grantsIn(grants));
    }
    var _ = table.toSpec(SqlCompiler::declaredType);
  }

  String readable(String url, @Nullable Grants grants) {
    return disks.guarding(
        url, grants == null ? null : grants.read(), () -> guard.checkRead(url, grants));
  }

  String writable(String url, @Nullable Grants grants) {
    return disks.guarding(
        url, grants == null ? null : grants.write(), () -> guard.checkWrite(url, grants));
  }
}
