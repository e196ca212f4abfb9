package dev.daybreak.storage.iceberg;

import static java.util.Objects.requireNonNullElse;

import dev.daybreak.storage.store.StoreException;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.rest.RESTUtil;
import org.jspecify.annotations.Nullable;

/**
 * A job's drop or rename of one table or view in a REST catalog. Those calls take no condition, so
 * one that came late would act on whatever had the name by then. They go through a {@link Transit}.
 *
 * <p>Invariant: a try opens its transit, closes all others of the name, and only then looks and
 * moves. So of any two tries, of any jobs, one has stopped the other's request before its own.
 *
 * @param to null for a drop
 */
record NameChange(
    RestNames.Kind kind,
    TableIdentifier from,
    @Nullable TableIdentifier to,
    String uuid,
    String job) {
  private static final String KIND = "daybreak.kind";
  private static final String FROM = "daybreak.from";
  private static final String TO = "daybreak.to";
  private static final String ID = "daybreak.uuid";

  Map<String, String> properties() {
    return RESTUtil.merge(
        Map.of(KIND, kind.name(), FROM, from.toString(), ID, uuid, NextVersion.JOB_KEY, job),
        to == null ? Map.of() : Map.of(TO, to.toString()));
  }

  /** Empty unless these are a transit's properties. */
  static Optional<NameChange> of(Map<String, String> properties) {
    return properties.get(KIND) instanceof String kind
            && properties.get(FROM) instanceof String from
            && properties.get(ID) instanceof String uuid
            && properties.get(NextVersion.JOB_KEY) instanceof String job
        ? Optional.of(
            new NameChange(
                RestNames.Kind.valueOf(kind),
                TableIdentifier.parse(from),
                properties.get(TO) instanceof String to ? TableIdentifier.parse(to) : null,
                uuid,
                job))
        : Optional.empty();
  }

  /**
   * Returns once the table has left its old name, and no request of the job can still act.
   *
   * @return whether this call has taken it from there
   */
  boolean run(CatalogClient client, Attempt attempt) {
    var names = new RestNames(client, kind);
    var moved = new AtomicBoolean();
    try {
      Races.until(
          from.toString(),
          () -> {
            moved.set(move(names));
            return !isDue(names);
          });
    } catch (StoreException e) {
      moved.set(true);
      throw e;
    } finally {
      if (moved.get()) {
        attempt.accepted();
      }
    }
    return moved.get();
  }

  /** A table that has been renamed back has its old name and UUID, but also the job's receipt. */
  private boolean isDue(RestNames names) {
    return names
        .load(from)
        .filter(entry -> entry.uuid().equals(uuid) && (to == null || !entry.receipts().has(job)))
        .isPresent();
  }

  private boolean move(RestNames names) {
    Transit own = Transit.open(names.client(), this).orElse(null);
    Transit stuck = null;
    for (Transit other : Transit.of(names.client(), from)) {
      if (!other.equals(own) && other.close().stuck() && other.change().equals(this)) {
        stuck = other;
      }
    }
    if (own == null) {
      return moveDirectly(names);
    }
    boolean due = isDue(names);
    // A refusal may answer a proxy's second copy of a request that worked.
    boolean entered = due && (Races.refusalOf(own::enter) == null || own.isOccupied());
    // A catalog need not allow a rename between namespaces.
    boolean refused = due && !entered && own.isOpen();
    Transit.Closed closed = own.close();
    if (closed.stuck() || stuck != null) {
      throw requireNonNullElse(stuck, own).stuck();
    }
    if (closed.refusal() instanceof StoreException refusal && names.has(from, uuid)) {
      throw refusal.asJobException();
    }
    return refused ? moveDirectly(names) : entered && !closed.heldAnother();
  }

  /** With no transit, all that is left is to look just before. */
  private boolean moveDirectly(RestNames names) {
    if (!isDue(names)) {
      return false;
    }
    Runnable request =
        to instanceof TableIdentifier name
            ? () -> names.rename(from, name)
            : () -> names.drop(from);
    if (Races.refusalOf(request) instanceof StoreException refusal && names.has(from, uuid)) {
      throw refusal.asJobException();
    }
    return true;
  }
}
