package dev.daybreak.coordinator.leader;

import static java.util.Objects.requireNonNull;

import dev.daybreak.coordinator.leader.BlockingCall.Doubt;
import dev.daybreak.coordinator.log.Blob;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Query;
import dev.daybreak.plan.table.TableOutput;
import dev.daybreak.plan.table.TargetTable;
import dev.daybreak.storage.iceberg.Catalog;
import dev.daybreak.storage.iceberg.commit.TableCommit;
import dev.daybreak.storage.iceberg.commit.TableSweep;
import dev.daybreak.storage.iceberg.commit.WrittenFiles;
import dev.daybreak.storage.store.JudgedFiles;
import dev.daybreak.storage.store.ObjectStore;
import dev.daybreak.storage.store.StoreException;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The store calls of the {@link Commit} protocol, for an output that is a table. The upload's id is
 * the job's, its parts are data files, and completing it commits them. Every attempt writes the
 * same files, so nothing is deleted before the job has ended.
 */
final class TablePublisher implements Publisher {
  static final BlockingCall.Failed LIST_LOST =
      new BlockingCall.Failed(
          ErrorCode.UPLOAD_GONE,
          "The state store has lost the list of the job's files. They are written again once no earlier commit can land, within 15 minutes.");

  private final ObjectStore store;
  private final Catalog catalog;
  private final StoredPlans plans;
  private final Consumer<String> outputCheck;

  TablePublisher(
      ObjectStore store, Catalog catalog, StoredPlans plans, Consumer<String> outputCheck) {
    this.plans = plans;
    this.store = store;
    this.catalog = catalog;
    this.outputCheck = outputCheck;
  }

  @Override
  public BlockingCall.Opened open(BlockingCall.Open open) {
    String folder = TableOutput.dataFolder(open.url(), open.job());
    outputCheck.accept(folder);
    new JudgedFiles(store, outputCheck).makeFolder(folder);
    return new BlockingCall.Opened(open.job());
  }

  /** Gives the key of a list of the commits that the job will send. */
  String beginList(String job, String url) {
    return new TableCommit(store, catalog, url, job, outputCheck).beginList();
  }

  @Override
  public BlockingCall.Result publish(BlockingCall.Publish publish, BooleanSupplier stillLeads) {
    var list = new Blob(publish.upload().etags().getFirst(), null, 0);
    Supplier<WrittenFiles> files = () -> plans.read(publish.job(), list, WrittenFiles.class);
    try {
      sweepOf(publish.job(), publish.url()).dropTemporaryNames();
    } catch (StoreException | JobException _) {
      // The commit meets the same trouble, and knows what it means.
    }
    var commit =
        new TableCommit(store, catalog, publish.url(), publish.job(), outputCheck)
            .vouchingFor(publish.rival())
            .asLongAs(stillLeads);
    return switch (commit.publish(files, TableCommit.Doubt.valueOf(publish.doubt().name()))) {
      case TableCommit.Committed() ->
          new BlockingCall.Published(commit.hasLeftNothing() ? list.digest() : null);
      case TableCommit.Rejected(JobException cause) -> unpublished(BlockingCall.Failed.of(cause));
      case TableCommit.Untraceable _
          when plans.find(publish.job(), list, WrittenFiles.class).isEmpty() ->
          publish.doubt() == Doubt.LIVE
              ? new BlockingCall.Unsettled(LIST_LOST, Doubt.NONE, false)
              : new BlockingCall.Lost(LIST_LOST.message());
      case TableCommit.Untraceable lack -> untraceable(lack);
      case TableCommit.Unsettled(JobException cause, TableCommit.Doubt own) ->
          new BlockingCall.Unsettled(
              BlockingCall.Failed.of(cause), Doubt.valueOf(own.name()), false);
    };
  }

  BlockingCall.Result recall(BlockingCall.Recall recall) {
    Supplier<TargetTable.@Nullable Version> base =
        () -> requireNonNull(plans.read(recall.job(), recall.query(), Query.class).output()).base();
    var commit =
        new TableCommit(store, catalog, recall.url(), recall.job(), outputCheck)
            .vouchingFor(recall.rival());
    return switch (commit.recall(base)) {
      case TableCommit.Committed() -> new BlockingCall.Published();
      case TableCommit.Uncommitted() -> new BlockingCall.NoneRecalled();
      case TableCommit.Untraceable lack -> untraceable(lack);
    };
  }

  /** Only an upload that has not been decided is asked about: its workers could write no file. */
  @Override
  public BlockingCall.Result inquire(BlockingCall.Inquire inquiry) {
    return unpublished(inquiry.cause());
  }

  @Override
  public BlockingCall.Cleaned clean(BlockingCall.Clean clean, BooleanSupplier stillLeads) {
    if (clean.published() != null) {
      sweepOf(clean.job(), clean.url()).tidy();
    } else if (!clean.uploadIds().isEmpty()) {
      sweepOf(clean.job(), clean.url()).discard();
    } else {
      sweepOf(clean.job(), clean.url()).dropStrays();
    }
    return new BlockingCall.Cleaned();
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
