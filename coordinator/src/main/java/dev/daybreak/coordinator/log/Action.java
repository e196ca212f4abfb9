package dev.daybreak.coordinator.log;

import dev.daybreak.plan.table.IcebergUrl;

/** The one effect that a job has. The log holds it as the URL of the job's output. */
public sealed interface Action {
  static Action of(String output) {
    return IcebergUrl.is(output) ? new WriteTable(output) : new WriteObject(output);
  }

  /** Publishes one object, which no other unfinished job may write. */
  record WriteObject(String url) implements Action {}

  /** Commits files to a table, which any number of jobs may write. */
  record WriteTable(String url) implements Action {
    /** Equal for all jobs that write one table, whichever folder a catalog has offered each. */
    public String table() {
      return IcebergUrl.catalogName(url) instanceof String name
          ? IcebergUrl.inCatalog(name)
          : IcebergUrl.place(url);
    }
  }
}
