package dev.daybreak.storage.iceberg.definition;

import static java.util.Objects.requireNonNullElse;

import dev.daybreak.plan.JobException;
import dev.daybreak.plan.table.DeleteFormat;
import dev.daybreak.plan.table.IcebergUrl;
import dev.daybreak.plan.table.TableEdit;
import dev.daybreak.storage.iceberg.Attempt;
import dev.daybreak.storage.iceberg.Catalog;
import dev.daybreak.storage.iceberg.DropNote;
import dev.daybreak.storage.iceberg.Races;
import dev.daybreak.storage.iceberg.TableHome;
import dev.daybreak.storage.iceberg.commit.JobTrace;
import dev.daybreak.storage.iceberg.commit.NextVersion;
import dev.daybreak.storage.iceberg.commit.Receipts;
import dev.daybreak.storage.iceberg.commit.TableCommit;
import dev.daybreak.storage.iceberg.commit.Targets;
import dev.daybreak.storage.iceberg.metadata.Draft;
import dev.daybreak.storage.iceberg.metadata.StandIn;
import dev.daybreak.storage.iceberg.metadata.StoreIo;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.apache.iceberg.TableMetadata;
import org.jspecify.annotations.Nullable;

/**
 * Creates a table with no rows, or changes a table's definition, once. Like {@link TableCommit} it
 * builds only on a version that surely lacks the job's receipt, and succeeds only on seeing that.
 *
 * <p>A REST catalog takes no condition on a table's version, only on its snapshot. So there each
 * change also adds a snapshot with the same rows, which a request that comes late cannot pass.
 */
public final class DefinitionCommit {
  private final StoreIo io;
  private final String url;
  private final String root;
  private final String name;
  private final String job;
  private final TableHome home;
  private final JobTrace trace;
  private final Attempt attempt;

  /** Even a refusal may answer a second copy of a request that has worked. */
  private boolean sent;

  public DefinitionCommit(Catalog catalog, StoreIo io, String url, Attempt attempt) {
    this.io = io;
    this.url = url;
    this.attempt = attempt;
    root = IcebergUrl.place(url);
    name = requireNonNullElse(IcebergUrl.catalogName(url), root);
    job = attempt.job();
    home = catalog.homeOf(url, io);
    trace = new JobTrace(io, root, job);
  }

  /** Edits the table of this UUID. */
  public void change(String uuid, @Nullable String receipt, UnaryOperator<TableMetadata> edit) {
    until(
        (current, beforeWrite) -> {
          if (current == null || !uuid.equals(String.valueOf(current.metadata().uuid()))) {
            if ((sent || attempt.mayHaveActed()) && hadChanged(uuid, receipt)) {
              return true;
            }
            throw attempt.overtaken(name);
          }
          if (Targets.obstacle(current, root) instanceof JobException obstacle) {
            throw obstacle;
          }
          attempt.requireTraceable(Receipts.of(current.metadata()), receipt, name);
          beforeWrite.run();
          return send(current, next(current.metadata(), edit));
        });
  }

  /** Asks a table that has left its name. */
  private boolean hadChanged(String uuid, @Nullable String receipt) {
    Receipts last = home.dropNote(trace, uuid).map(DropNote::receipts).orElse(null);
    if (last != null && last.has(job)) {
      return true;
    }
    if (home.findRenamed(other -> uuid.equals(other.uuid())).orElse(null)
        instanceof TableMetadata moved) {
      return trace.isNamedIn(moved);
    }
    if (last != null && last.goBackTo(receipt)) {
      attempt.hadNoEffect();
    }
    return false;
  }

  /**
   * Returns false if another table has the name. Then no try of this job can create it any more.
   */
  public boolean create(List<TableEdit> definition) {
    var taken = new AtomicBoolean();
    String uuid = NextVersion.uuidOf(job).toString();
    until(
        (current, beforeWrite) -> {
          if (home.dropped().contains(uuid)) {
            return true;
          }
          if (current != null) {
            home.withdraw(trace);
          }
          if (attempt.mayHaveActed() && home.showsCreationBy(trace)) {
            // The rename may have landed since the look.
            if (home.current().filter(now -> trace.isNamedIn(now.metadata())).isPresent()) {
              return true;
            }
            throw Attempt.unknown(name);
          }
          if (current != null) {
            home.deleteStraysOf(trace);
            taken.set(true);
            return true;
          }
          TableMetadata.Builder first =
              TableMetadata.buildFrom(
                      TableEdits.define(definition, null, IcebergUrl.location(url), io))
                  .setProperties(
                      Map.of(
                          NextVersion.CREATOR_KEY,
                          job,
                          Receipts.KEY,
                          job,
                          DeleteFormat.BY_DEFAULT,
                          "true"));
          TableMetadata made =
              (IcebergUrl.isInCatalog(url) ? first : first.assignUUID(uuid)).build();
          beforeWrite.run();
          return send(null, new TableHome.Next(made, made.changes()));
        });
    return !taken.get();
  }

  /** Looks and takes a step, until the table shows the job or the step says that it is done. */
  private void until(BiPredicate<TableHome.@Nullable Version, Runnable> step) {
    Races.until(
        name,
        attempt,
        beforeWrite -> io.briefly(root, () -> isDone(current -> step.test(current, beforeWrite))));
  }

  private boolean isDone(Predicate<TableHome.@Nullable Version> step) {
    TableHome.Version current = home.settled().orElse(null);
    if (current != null && trace.isNamedIn(current.metadata())) {
      home.announce(current);
      return true;
    }
    var _ = Races.refusalOf(() -> home.deleteSeenStraysOf(trace));
    return step.test(current);
  }

  /** Returns whether the reply proves it. */
  private boolean send(TableHome.@Nullable Version base, TableHome.Next next) {
    home.prepare(base, next, trace, NextVersion.uuidOf(job), attempt);
    attempt.confirm();
    sent = true;
    boolean proven = home.commit(base, next);
    attempt.accepted();
    return proven;
  }

  private TableHome.Next next(TableMetadata base, UnaryOperator<TableMetadata> edit) {
    Map<String, String> receipts = Map.of(Receipts.KEY, Receipts.of(base).with(job));
    if (!IcebergUrl.isInCatalog(url)) {
      TableMetadata next =
          TableMetadata.buildFrom(edit.apply(base)).setProperties(receipts).build();
      return new TableHome.Next(next, next.changes());
    }
    var standIn = new StandIn(base, false, home.nowMillis());
    var draft =
        new Draft(
            io,
            edit.apply(standIn.base()),
            NextVersion.manifestPrefix(IcebergUrl.location(url), job) + NextVersion.IN_CATALOG,
            NextVersion.uuidOf(job).getLeastSignificantBits() & Long.MAX_VALUE);
    draft.table().newFastAppend().set(NextVersion.JOB_KEY, job).commit();
    return standIn.successor(
        TableMetadata.buildFrom(draft.current()).setProperties(receipts).build());
  }
}
