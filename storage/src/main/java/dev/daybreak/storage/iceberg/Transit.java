package dev.daybreak.storage.iceberg;

import static java.util.Objects.requireNonNull;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.storage.store.StoreException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReference;
import java.util.regex.Pattern;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.rest.ResourcePaths;
import org.apache.iceberg.rest.requests.CreateNamespaceRequest;
import org.apache.iceberg.rest.responses.CreateNamespaceResponse;
import org.jspecify.annotations.Nullable;

/**
 * A namespace that one try of a drop or a rename opens in a REST catalog, and moves its table or
 * view through. Its properties say what is to happen, so any leader can finish that.
 *
 * <p>Invariant: its name is never used again. So once it has been dropped, every request of that
 * try fails, however late it comes. And what lies in it is judged by its UUID before it goes on:
 * anything else is put back.
 */
record Transit(CatalogClient client, Namespace namespace, NameChange change) {
  private static final String PREFIX = "daybreak_transit_";
  private static final int DIGITS = 12;
  private static final Pattern NAME = Pattern.compile(PREFIX + "\\p{XDigit}{" + 3 * DIGITS + "}");

  /**
   * What has come of closing one.
   *
   * @param refusal why what it held could not go on
   * @param stuck whether that could not be put back either, and so is still there
   * @param heldAnother whether that was not the table that the statement saw
   */
  record Closed(@Nullable StoreException refusal, boolean stuck, boolean heldAnother) {}

  static boolean is(Namespace namespace) {
    return NAME.matcher(namespace.toString()).matches();
  }

  private static String digitsOf(@Nullable Object part) {
    return RestNames.digitsOf(String.valueOf(part)).substring(0, DIGITS);
  }

  /** Empty if the catalog lets the pool create no namespace. */
  static Optional<Transit> open(CatalogClient client, NameChange change) {
    var namespace =
        Namespace.of(
            PREFIX + digitsOf(change.from()) + digitsOf(change.to()) + digitsOf(UUID.randomUUID()));
    var request =
        CreateNamespaceRequest.builder()
            .withNamespace(namespace)
            .setProperties(change.properties())
            .build();
    StoreException refusal =
        Races.refusalOf(
            () -> client.post(ResourcePaths::namespaces, request, CreateNamespaceResponse.class));
    return refusal != null && refusal.kind() == StoreException.Kind.REFUSED
        ? Optional.empty()
        : Optional.of(new Transit(client, namespace, change));
  }

  /** Those that lead from or to a name. */
  static List<Transit> of(CatalogClient client, TableIdentifier name) {
    try {
      return client.namespaces(Namespace.empty()).orElse(List.of()).stream()
          .filter(namespace -> is(namespace) && namespace.toString().contains(digitsOf(name)))
          .flatMap(
              namespace ->
                  new RestSchema(client, namespace)
                          .get()
                          .flatMap(NameChange::of)
                          .map(change -> new Transit(client, namespace, change))
                          .stream())
          .toList();
    } catch (StoreException e) {
      if (e.kind() != StoreException.Kind.REFUSED) {
        throw e;
      }
      return List.of();
    }
  }

  private RestNames names() {
    return new RestNames(client, change.kind());
  }

  private TableIdentifier place() {
    return TableIdentifier.of(namespace, change.from().name());
  }

  void enter() {
    names().rename(change.from(), place());
  }

  boolean isOpen() {
    return new RestSchema(client, namespace).get().isPresent();
  }

  boolean isOccupied() {
    return names().load(place()).isPresent();
  }

  /** Sends on whatever it holds, and returns once a look has shown the namespace gone. */
  Closed close() {
    var closed = new AtomicReference<>(new Closed(null, false, false));
    Races.until(
        change.from().toString(),
        () -> {
          if (names().load(place()).orElse(null) instanceof RestNames.Entry held) {
            Closed sent = sendOn(held);
            closed.set(sent);
            return sent.stuck;
          }
          client.delete(paths -> paths.namespace(namespace), Map.of());
          return !isOpen();
        });
    return requireNonNull(closed.get());
  }

  private Closed sendOn(RestNames.Entry held) {
    boolean another = !held.uuid().equals(change.uuid());
    StoreException refusal = another ? null : Races.refusalOf(() -> forward(held));
    boolean stuck =
        (another || refusal != null)
            && Races.refusalOf(() -> names().rename(place(), change.from())) != null
            && isOccupied();
    return new Closed(refusal, stuck, another);
  }

  private void forward(RestNames.Entry held) {
    if (!(change.to() instanceof TableIdentifier to)) {
      names().drop(place());
      return;
    }
    if (!held.receipts().has(change.job())) {
      names().setReceipts(place(), held.receipts().and(change.job()));
    }
    names().rename(place(), to);
  }

  JobException stuck() {
    return new JobException(
        ErrorCode.OUTCOME_UNKNOWN,
        "What was %s is now %s: the catalog would give it no other name. An operator can rename or drop it there."
            .formatted(change.from(), place()));
  }
}
