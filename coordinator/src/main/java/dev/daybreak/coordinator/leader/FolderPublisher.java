package dev.daybreak.coordinator.leader;

import dev.daybreak.coordinator.leader.BlockingCall.Doubt;
import dev.daybreak.coordinator.log.Blob;
import dev.daybreak.plan.JobException;
import dev.daybreak.storage.folder.FolderChange;
import dev.daybreak.storage.folder.FolderCommit;
import dev.daybreak.storage.folder.OutputFolder;
import dev.daybreak.storage.store.ObjectStore;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * The store calls of the {@link Commit} protocol, for an output that is a folder. The upload's id
 * is the job's, its parts are files that wait in a hidden folder, and completing it moves them in.
 */
record FolderPublisher(
    ObjectStore store, StoredPlans plans, LateUploads late, Consumer<String> outputCheck)
    implements Publisher {
  @Override
  public BlockingCall.Opened open(BlockingCall.Open open) {
    folder(open.url(), open.job()).open();
    return new BlockingCall.Opened(open.job());
  }

  BlockingCall.FilesListed list(BlockingCall.ListFolder list) {
    FolderChange change =
        folder(list.url(), list.job())
            .prepare(list.output(), list.splits().stream().flatMap(String::lines).toList());
    return new BlockingCall.FilesListed(
        list.attempt(), plans.keepInStore(list.job(), Blob.of(change)).digest());
  }

  @Override
  public BlockingCall.Result publish(BlockingCall.Publish publish, BooleanSupplier stillLeads) {
    var list = new Blob(publish.upload().etags().getFirst(), null, 0);
    var commit =
        new FolderCommit(
            folder(publish.url(), publish.job()), publish.doubt() != Doubt.NONE, stillLeads);
    return switch (commit.publish(() -> plans.find(publish.job(), list, FolderChange.class))) {
      case FolderCommit.Committed() -> new BlockingCall.Published();
      case FolderCommit.Rejected(JobException cause) ->
          new BlockingCall.Unpublished(null, BlockingCall.Failed.of(cause), true);
      case FolderCommit.Unsettled(JobException cause, boolean changed) ->
          new BlockingCall.Unsettled(
              BlockingCall.Failed.of(cause), changed ? Doubt.LIVE : Doubt.NONE, false);
      case FolderCommit.Stuck(String visible) -> new BlockingCall.Stuck(visible);
    };
  }

  /** Only an upload that has not been decided is asked about. */
  @Override
  public BlockingCall.Result inquire(BlockingCall.Inquire inquiry) {
    return new BlockingCall.Unpublished(null, inquiry.cause(), true);
  }

  /** The files of a job whose outcome is unknown stay: they may be the only copy of rows. */
  @Override
  public BlockingCall.Cleaned clean(BlockingCall.Clean clean, BooleanSupplier stillLeads) {
    if (clean.published() != null || !clean.uploadIds().isEmpty() || clean.mayHaveStrays()) {
      folder(clean.url(), clean.job())
          .sweep(marked -> late.keysOf(clean.job(), clean.published() != null, marked));
    }
    return new BlockingCall.Cleaned();
  }

  private OutputFolder folder(String url, String job) {
    return new OutputFolder(store, url, job, outputCheck);
  }
}
