package dev.daybreak.coordinator.leader;

import dev.daybreak.coordinator.leader.BlockingCall.Doubt;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.table.TableOutput;
import dev.daybreak.plan.table.TargetTable;
import dev.daybreak.storage.iceberg.Catalog;
import dev.daybreak.storage.iceberg.TableCommit;
import dev.daybreak.storage.iceberg.TableSweep;
import dev.daybreak.storage.iceberg.WrittenFiles;
import dev.daybreak.storage.store.JudgedFiles;
import dev.daybreak.storage.store.ObjectStore;
import dev.daybreak.storage.store.StoreException;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The store calls of the {@link Commit} protocol, for an output that is a table. The upload's id is
 * the job's, its parts are data files, and completing it commits them. Every attempt writes the
 * same files, so nothing is deleted before the job has ended.
 */
final class TablePublishing {
  private final ObjectStore store;
  private final Catalog catalog;
  private final Consumer<String> outputCheck;

  TablePublishing(ObjectStore store, Catalog catalog, Consumer<String> outputCheck) {
    this.store = store;
    this.catalog = catalog;
    this.outputCheck = outputCheck;
  }

  BlockingCall.Opened open(BlockingCall.Open open) {
    String folder = TableOutput.dataFolder(open.url(), open.job());
    outputCheck.accept(folder);
    new JudgedFiles(store, outputCheck).makeFolder(folder);
    return new BlockingCall.Opened(open.job());
  }

  BlockingCall.Result publish(BlockingCall.Publish publish, Supplier<WrittenFiles> files) {
    try {
      sweepOf(publish.job(), publish.url()).dropTemporaryNames();
    } catch (StoreException | JobException _) {
      // The commit meets the same trouble, and knows what it means.
    }
    var commit =
        new TableCommit(store, catalog, publish.url(), publish.job(), outputCheck)
            .vouchingFor(publish.rival());
    return switch (commit.publish(files, TableCommit.Doubt.valueOf(publish.doubt().name()))) {
      case TableCommit.Committed() -> new BlockingCall.Published();
      case TableCommit.Rejected(JobException cause) -> unpublished(BlockingCall.Failed.of(cause));
      case TableCommit.Untraceable lack -> untraceable(lack);
      case TableCommit.Unsettled(JobException cause, TableCommit.Doubt own) ->
          new BlockingCall.Unsettled(
              BlockingCall.Failed.of(cause), Doubt.valueOf(own.name()), false);
    };
  }

  BlockingCall.Result recall(
      BlockingCall.Recall recall, Supplier<TargetTable.@Nullable Version> base) {
    var commit =
        new TableCommit(store, catalog, recall.url(), recall.job(), outputCheck)
            .vouchingFor(recall.rival());
    return switch (commit.recall(base)) {
      case TableCommit.Committed() -> new BlockingCall.Published();
      case TableCommit.Rejected(JobException cause) ->
          new BlockingCall.NoneRecalled(cause.code() == ErrorCode.TABLE_NOT_FOUND);
      case TableCommit.Untraceable lack -> untraceable(lack);
      case TableCommit.Unsettled(JobException cause, _) -> BlockingCall.Failed.of(cause);
    };
  }

  /** Only an upload that has not been decided is asked about: its workers could write no file. */
  static BlockingCall.Result inquire(BlockingCall.Inquire inquiry) {
    return unpublished(inquiry.cause());
  }

  void clean(BlockingCall.Clean clean) {
    if (clean.published() != null) {
      sweepOf(clean.job(), clean.url()).tidy();
    } else if (!clean.uploadIds().isEmpty()) {
      sweepOf(clean.job(), clean.url()).discard(clean.mayBeRestored());
    } else {
      sweepOf(clean.job(), clean.url()).dropStrays();
    }
  }

  private static BlockingCall.Result untraceable(TableCommit.Untraceable lack) {
    return lack.firstWriter() instanceof String job
        ? new BlockingCall.BegunBy(job)
        : new BlockingCall.Vanished();
  }

  private static BlockingCall.Result unpublished(BlockingCall.Failed cause) {
    return new BlockingCall.Unpublished(null, cause, true);
  }

  private TableSweep sweepOf(String job, String url) {
    return new TableSweep(store, catalog, url, job, outputCheck);
  }
}
