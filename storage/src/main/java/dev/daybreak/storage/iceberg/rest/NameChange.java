package dev.daybreak.storage.iceberg.rest;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.storage.iceberg.Attempt;
import dev.daybreak.storage.iceberg.Races;
import dev.daybreak.storage.iceberg.commit.NextVersion;
import dev.daybreak.storage.iceberg.commit.Receipts;
import dev.daybreak.storage.store.StoreException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.rest.RESTUtil;
import org.jspecify.annotations.Nullable;

/**
 * A job's drop or rename of one table or view in a REST catalog. Those calls take no condition, so
 * one that came late would act on whatever had the name by then. They go through a {@link Transit}.
 *
 * <p>Invariant: a try opens its transit, closes all others of its names, and only then looks and
 * moves. So of any two tries, of any jobs, one has stopped the other's request before its own.
 *
 * @param to null for a drop
 */
public record NameChange(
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
        to != null ? Map.of(TO, to.toString()) : Map.of());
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
   * Returns once the table is no longer due to leave its old name, and no request of the job can
   * still act. The caller then looks whose doing that was.
   *
   * @param due whether a table with these receipts has yet to be moved
   * @param drop as for {@link Transit#close}
   */
  void run(
      CatalogClient client, Attempt attempt, Predicate<Receipts> due, @Nullable RestDrop drop) {
    BooleanSupplier isDue =
        () ->
            new RestNames(client, kind)
                .load(from)
                .filter(entry -> entry.uuid().equals(uuid) && due.test(entry.receipts()))
                .isPresent();
    Races.until(
        from.toString(),
        () -> {
          JobException refusal = move(client, attempt, isDue, drop);
          if (!isDue.getAsBoolean()) {
            return true;
          }
          attempt.hadNoEffect();
          if (refusal != null) {
            throw refusal;
          }
          return false;
        });
  }

  /** For a job that has ended: finishes a move that has begun, and begins none. */
  public void finish(CatalogClient client, @Nullable RestDrop drop) {
    for (Transit transit : Transit.beside(client, this)) {
      if (transit.change().equals(this)) {
        var _ = transit.close(drop);
      }
    }
  }

  /** Null unless the catalog has refused a step. */
  private @Nullable JobException move(
      CatalogClient client, Attempt attempt, BooleanSupplier isDue, @Nullable RestDrop drop) {
    Transit own = Transit.forTry(client, this);
    StoreException unopened = Races.refusalOf(own::open);
    try {
      attempt.confirm();
    } catch (StoreException deposed) {
      var _ = own.close(null);
      throw deposed;
    }
    List<Transit> open = new ArrayList<>();
    if (Races.refusalOf(() -> open.addAll(Transit.beside(client, this)))
        instanceof StoreException unlisted) {
      // No later try could find a table that this one had left in its transit.
      var _ = own.close(null);
      return needsTransit(unlisted);
    }
    Transit stuck = null;
    for (Transit other : open) {
      boolean same = other.change().equals(this);
      if (!other.namespace().equals(own.namespace())
          && other.close(same ? drop : null).stuck()
          && same) {
        stuck = other;
      }
    }
    if (unopened != null && unopened.kind() == StoreException.Kind.REFUSED) {
      return needsTransit(unopened);
    }
    boolean actedBefore = attempt.mayHaveActed();
    boolean due = isDue.getAsBoolean();
    if (due && to != null) {
      if (!NewEntry.stopTwins(client, to).stream().allMatch(from::equals)) {
        var _ = own.close(null);
        return new JobException(
            ErrorCode.WRITE_CONFLICT, "Another writer has taken %s.".formatted(to));
      }
      // If the new name is refused, the old one must still be free.
      NewEntry.withdrawAll(client, from);
    }
    attempt.accepted();
    StoreException unmoved = due ? Races.refusalOf(own::enter) : null;
    // A refusal may answer a proxy's second copy of a request that worked.
    boolean entered = due && (unmoved == null || own.isOccupied());
    // A transit that another try has closed refuses too.
    boolean barred =
        !entered
            && unmoved != null
            && unmoved.kind() == StoreException.Kind.REFUSED
            && own.isOpen();
    Transit.Closed closed = own.close(drop);
    if (closed.stuck() || stuck != null) {
      throw requireNonNullElse(stuck, own).stuck();
    }
    if (!actedBefore && (!entered || closed.heldAnother())) {
      attempt.hadNoEffect();
    }
    if (closed.refusal() instanceof StoreException refusal) {
      return refusal.asJobException();
    }
    return barred ? needsTransit(requireNonNull(unmoved)) : null;
  }

  private JobException needsTransit(StoreException refusal) {
    return new JobException(
        ErrorCode.NOT_SUPPORTED,
        """
        Cannot %s %s safely: that goes through a namespace of its own, so that no late request can \
        take a newer table. Let the pool create and drop namespaces, list them, and rename between them, or \
        use another engine. %s"""
            .formatted(to == null ? "drop" : "rename", from, refusal.getMessage()));
  }
}
