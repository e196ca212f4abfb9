package dev.daybreak.reference;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.stage.Sink;
import dev.daybreak.plan.stage.Stage;
import dev.daybreak.plan.stage.StageSummary;
import dev.daybreak.plan.table.TableOutput;
import dev.daybreak.storage.iceberg.Catalog;
import dev.daybreak.storage.iceberg.commit.TableCommit;
import dev.daybreak.storage.iceberg.commit.TableSweep;
import dev.daybreak.storage.iceberg.commit.WrittenFiles;
import dev.daybreak.storage.store.JudgedFiles;
import dev.daybreak.storage.store.ObjectStore;
import dev.daybreak.storage.store.StoreException;
import java.util.Collections;
import java.util.List;
import java.util.UUID;

/** Writes a table's files and commits them, with no log to carry on from. */
final class LocalCommit {
  private static final int TRIES = 3;

  private LocalCommit() {}

  static void publish(
      TableOutput table,
      Stage last,
      LocalStages stages,
      String url,
      ObjectStore store,
      Catalog catalog) {
    String job = "reference-" + UUID.randomUUID();
    var sweep = new TableSweep(store, catalog, url, job, _ -> {});
    List<StageSummary.Result> results;
    try {
      new JudgedFiles(store, _ -> {}).makeFolder(TableOutput.dataFolder(url, job));
      results = stages.run(last.forUpload(last.id(), new Sink.Target(url, job))).results();
    } catch (RuntimeException e) {
      stages.stop();
      sweep.discard();
      throw e;
    }
    var files = new WrittenFiles(table, results.stream().map(StageSummary.Result::etag).toList());
    String trouble = "it was deleted or expired meanwhile";
    TableCommit.Doubt doubt = TableCommit.Doubt.NONE;
    for (int tries = 1; tries <= TRIES; tries++) {
      switch (new TableCommit(store, catalog, url, job, _ -> {}).publish(() -> files, doubt)) {
        case TableCommit.Committed() -> {
          try {
            sweep.tidy();
          } catch (JobException | StoreException _) {
            // The rows are in the table, and a failure would have them written again.
          }
          return;
        }
        case TableCommit.Rejected(JobException cause) -> {
          sweep.discard();
          throw cause;
        }
        case TableCommit.Untraceable _ -> doubt = TableCommit.Doubt.LIVE;
        case TableCommit.Unsettled(JobException cause, TableCommit.Doubt own) -> {
          trouble = cause.getMessage();
          doubt = Collections.max(List.of(doubt, own));
        }
      }
    }
    throw new JobException(
        ErrorCode.OUTCOME_UNKNOWN,
        "The rows may have been committed to %s, as job %s: %s".formatted(url, job, trouble));
  }
}
