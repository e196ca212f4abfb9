package dev.daybreak.storage.folder;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.table.FolderOutput;
import dev.daybreak.storage.iceberg.metadata.SideBySide;
import dev.daybreak.storage.source.Partitions;
import dev.daybreak.storage.store.Condition;
import dev.daybreak.storage.store.ObjectInfo;
import dev.daybreak.storage.store.ObjectStore;
import dev.daybreak.storage.store.ObjectStores;
import dev.daybreak.storage.store.StoreException;
import dev.daybreak.storage.store.Versions;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * One try at making a logged {@link FolderChange}. The store shows how far earlier tries got.
 *
 * <pre>
 * delete _SUCCESS -> move _UNFINISHED in -> delete the replaced files -> move the new ones in
 *   -> delete _UNFINISHED -> move _SUCCESS in
 * </pre>
 *
 * <p>Invariant: a step that comes late, from a paused leader or a slow request, does nothing. Each
 * file appears by a move, marks too, or as an upload is completed, and either needs what the first
 * one has taken away. Each delete names a version that was seen before the step was known to be
 * due.
 */
public final class FolderCommit {
  /** How a try has ended. */
  public sealed interface Outcome {}

  public record Committed() implements Outcome {}

  /** The folder is as it was. */
  public record Rejected(JobException cause) implements Outcome {}

  /**
   * Another try may finish it.
   *
   * @param changed whether this one may have changed the folder
   */
  public record Unsettled(JobException cause, boolean changed) implements Outcome {}

  /** The folder may have been changed, and the change cannot be finished. */
  public record Stuck(String whatIsVisible) implements Outcome {}

  private final OutputFolder folder;
  private final ObjectStore store;
  private final String url;
  private final BooleanSupplier stillLeads;
  private final boolean triedBefore;
  private boolean changed;

  /** Takes whether any earlier try, of any leader, may have changed the folder. */
  public FolderCommit(OutputFolder folder, boolean triedBefore, BooleanSupplier stillLeads) {
    this.folder = folder;
    this.store = folder.store();
    this.url = folder.url();
    this.triedBefore = triedBefore;
    this.stillLeads = stillLeads;
  }

  /** Takes the change, which is empty if the state store has lost it. */
  public Outcome publish(Supplier<Optional<FolderChange>> logged) {
    try {
      attempt(logged);
      sweepIfLocal();
      return new Committed();
    } catch (StoreException e) {
      return e.refusesTheCall()
          ? cannotFinish(e.asJobException())
          : new Unsettled(e.asJobException(), changed);
    } catch (JobException e) {
      return e.codeAtLeader().fault() == ErrorCode.Fault.ENVIRONMENT
          ? new Unsettled(e, changed)
          : cannotFinish(e);
    }
  }

  /** A program may list or move the folder as soon as its write has returned. */
  private void sweepIfLocal() {
    try {
      if (ObjectStores.isLocal(url)) {
        folder.sweep();
      }
    } catch (JobException | StoreException _) {
      // The job's end sweeps again.
    }
  }

  private void attempt(Supplier<Optional<FolderChange>> logged) {
    Optional<ObjectInfo> success = store.head(url + OutputFolder.SUCCESS);
    if (success.filter(this::isOwn).isPresent()) {
      waiting().stream()
          .filter(name -> name.startsWith(OutputFolder.SUCCESS))
          .forEach(name -> folder.files().delete(folder.staging() + name));
      store.syncFolder(url);
      return;
    }
    FolderChange change =
        logged
            .get()
            .orElseThrow(() -> lost("The state store has lost the list of the job's files."));
    Set<String> waiting = waiting();
    List<WaitingFile> toMove = stillWaiting(change, waiting);
    if (!waiting.contains(FolderOutput.staged(OutputFolder.SUCCESS, change.marks()))) {
      if (triedBefore
          && toMove.isEmpty()
          && !change.added().isEmpty()
          && store.head(url + OutputFolder.UNFINISHED).isEmpty()) {
        // A reader has taken the mark away.
        return;
      }
      throw lost("Something has deleted the job's hidden files.");
    }
    if (waiting.contains(FolderOutput.staged(OutputFolder.UNFINISHED, change.marks()))) {
      begin(success, change);
    }
    changed = true;
    if (toMove.size() == change.added().size()) {
      deleteReplaced(change);
    }
    SideBySide.each(toMove, OutputFolder.CALLS_AT_ONCE, this::bringIn);
    syncFoldersOf(
        Nodes.concat(
            change.added().stream().map(WaitingFile::path).toList(),
            List.copyOf(change.replaced().keySet())));
    store
        .head(url + OutputFolder.UNFINISHED)
        .filter(this::isOwn)
        .ifPresent(mark -> delete(mark.url(), mark.etag(), change));
    moveIn(FolderOutput.staged(OutputFolder.SUCCESS, change.marks()));
    store.syncFolder(url);
  }

  /** It fails unless all the others are in place. */
  private List<WaitingFile> stillWaiting(FolderChange change, Set<String> names) {
    Set<WaitingFile> placed = ConcurrentHashMap.newKeySet();
    SideBySide.each(
        change.added().stream()
            .filter(file -> file.upload() != null || !names.contains(file.name()))
            .toList(),
        OutputFolder.CALLS_AT_ONCE,
        file -> {
          if (!(file.upload() instanceof WaitingFile.Upload upload
              && store.hasParts(url + file.path(), upload.id()))) {
            requireInPlace(file.path());
            placed.add(file);
          }
        });
    return change.added().stream().filter(file -> !placed.contains(file)).toList();
  }

  private void begin(Optional<ObjectInfo> success, FolderChange change) {
    try {
      success.ifPresent(
          mark -> {
            if (change.conditional()) {
              delete(mark.url(), mark.etag(), change);
            } else {
              store.deleteSoon(mark.url(), mark.etag());
            }
          });
    } catch (StoreException e) {
      changed = !e.refusesTheCall();
      throw e;
    }
    changed = true;
    if (!change.conditional() && (change.marked() || success.isPresent())) {
      // No delete of the old mark may be on its way when the new one comes: an earlier try's must
      // have expired, and a later leader must not have seen that mark.
      if (triedBefore) {
        outwaitDeletes();
      }
      requireLead(change);
    }
    moveIn(FolderOutput.staged(OutputFolder.UNFINISHED, change.marks()));
    store.syncFolder(url);
  }

  private static void outwaitDeletes() {
    try {
      Thread.sleep(ObjectStore.FLEETING.plusSeconds(2));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new StoreException(StoreException.Kind.TRY_AGAIN, "The commit was interrupted.", e);
    }
  }

  private void deleteReplaced(FolderChange change) {
    if (change.replaced().isEmpty()) {
      return;
    }
    requireLead(change);
    // Another job's sweep will no longer find them.
    folder.abortUploadsOf(change.replaced().keySet().stream().map(path -> url + path));
    SideBySide.each(
        change.replaced().entrySet(), file -> delete(url + file.getKey(), file.getValue(), change));
    folder.foldersOf(change.replaced().keySet()).reversed().forEach(folder.files()::removeIfEmpty);
  }

  /** Where a delete takes no condition, this is all that stops one of a deposed leader. */
  private void requireLead(FolderChange change) {
    if (!change.conditional() && !stillLeads.getAsBoolean()) {
      throw new StoreException(
          StoreException.Kind.TRY_AGAIN, "Its commit is left to the next leader.");
    }
  }

  private void delete(String file, String etag, FolderChange change) {
    if (!change.conditional() || Versions.isByTime(etag)) {
      folder.files().delete(file);
    } else if (!ObjectStores.isLocal(file) || store.hasFolder(Partitions.folderOf(file))) {
      folder.files().delete(file, etag);
    }
  }

  private void bringIn(WaitingFile file) {
    if (file.upload() instanceof WaitingFile.Upload(String id, String etag)) {
      folder.check().accept(url + file.path());
      store.completeUpload(url + file.path(), id, List.of(etag), Condition.ALWAYS);
    } else {
      moveIn(file.name());
    }
  }

  private void moveIn(String staged) {
    String path = FolderOutput.pathOf(staged);
    folder.check().accept(url + path);
    store.move(folder.staging() + staged, url + path);
  }

  private void syncFoldersOf(List<String> paths) {
    if (ObjectStores.isLocal(url)) {
      SideBySide.each(folder.foldersOf(paths), store::syncFolder);
      store.syncFolder(url);
    }
  }

  private Set<String> waiting() {
    return store.list(folder.staging(), Integer.MAX_VALUE).stream()
        .map(file -> file.url().substring(folder.staging().length()))
        .collect(Collectors.toSet());
  }

  private void requireInPlace(String path) {
    if (store.head(url + path).isEmpty()) {
      throw lost("Something has deleted its file %s.".formatted(path));
    }
  }

  private boolean isOwn(ObjectInfo mark) {
    return mark.size() == folder.signature().length
        && store
            .get(mark.url())
            .filter(content -> Arrays.equals(content.bytes(), folder.signature()))
            .isPresent();
  }

  /** If the folder is untouched, the job writes its files again. */
  private static JobException lost(String what) {
    return new JobException(ErrorCode.UPLOAD_GONE, what);
  }

  private Outcome cannotFinish(JobException cause) {
    return triedBefore || changed
        ? new Stuck(
            "The job could not finish writing %s. %s\n%s"
                .formatted(url, cause.getMessage(), whatIsVisible()))
        : new Rejected(cause);
  }

  private String whatIsVisible() {
    try {
      List<ObjectInfo> all = store.list(url, Integer.MAX_VALUE);
      List<ObjectInfo> data = all.stream().filter(file -> OutputFolder.isData(url, file)).toList();
      long own =
          data.stream().filter(file -> file.url().contains("-" + folder.job() + ".c")).count();
      return "The folder shows %,d of its files and %,d others, and has %s _SUCCESS. Any that it has not published are in %s. Mend the folder, or overwrite it."
          .formatted(
              own,
              data.size() - own,
              all.stream().anyMatch(file -> file.url().equals(url + OutputFolder.SUCCESS))
                  ? "a"
                  : "no",
              folder.staging());
    } catch (StoreException e) {
      return "The folder cannot be listed. Unless its _SUCCESS names this job, it may have only some of its old and new files.";
    }
  }
}
