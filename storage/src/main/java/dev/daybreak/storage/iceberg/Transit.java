package dev.daybreak.storage.iceberg;

import static java.util.Objects.requireNonNull;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.storage.store.StoreException;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;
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
 *
 * <p>Invariant: a table that has left it has the job's receipt exactly if it got its new name.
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

  /** It has yet to be opened. */
  static Transit forTry(CatalogClient client, NameChange change) {
    String name =
        PREFIX + digitsOf(change.from()) + digitsOf(change.to()) + digitsOf(UUID.randomUUID());
    return new Transit(client, Namespace.of(name), change);
  }

  void open() {
    var request =
        CreateNamespaceRequest.builder()
            .withNamespace(namespace)
            .setProperties(change.properties())
            .build();
    var _ = client.post(ResourcePaths::namespaces, request, CreateNamespaceResponse.class);
  }

  /** Those that lead from or to any of these names. */
  static List<Transit> of(CatalogClient client, TableIdentifier... names) {
    try {
      return client.namespaces(Namespace.empty()).orElse(List.of()).stream()
          .filter(
              namespace ->
                  is(namespace)
                      && Stream.of(names)
                          .map(Transit::digitsOf)
                          .anyMatch(namespace.toString()::contains))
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

  /** From here a table can only go back, so a late request to send it on fails. */
  private TableIdentifier wayBack() {
    return TableIdentifier.of(namespace, change.from().name() + "_back");
  }

  void enter() {
    names().rename(change.from(), place());
  }

  boolean isOpen() {
    return new RestSchema(client, namespace).get().isPresent();
  }

  boolean isOccupied() {
    return names().load(place()).isPresent() || names().load(wayBack()).isPresent();
  }

  /**
   * Sends on whatever it holds, and returns once a look has shown the namespace gone.
   *
   * @param beforeDrop notes that the job has got its table. Without it, a table that is to be
   *     dropped stays for its own job, and keeps any other out meanwhile
   */
  Closed close(@Nullable Consumer<Receipts> beforeDrop) {
    var closed = new AtomicReference<>(new Closed(null, false, false));
    Races.until(
        change.from().toString(),
        () -> {
          if (names().load(place()).orElse(null) instanceof RestNames.Entry held) {
            boolean another = !held.uuid().equals(change.uuid());
            if (!another && change.to() == null && beforeDrop == null) {
              return true;
            }
            StoreException refusal =
                another ? null : Races.refusalOf(() -> forward(held, beforeDrop));
            boolean stuck =
                (another || refusal != null)
                    && staysAt(place(), another ? change.from() : wayBack());
            closed.set(new Closed(refusal, stuck, another));
            return stuck;
          }
          if (names().load(wayBack()).orElse(null) instanceof RestNames.Entry held) {
            if (held.receipts().has(change.job())) {
              var _ =
                  Races.refusalOf(
                      () -> names().setReceipts(wayBack(), held.receipts().undoing(change.job())));
              return false;
            }
            boolean stuck = staysAt(wayBack(), change.from());
            closed.updateAndGet(so -> new Closed(so.refusal, stuck, false));
            return stuck;
          }
          client.delete(paths -> paths.namespace(namespace), Map.of());
          return !isOpen();
        });
    return requireNonNull(closed.get());
  }

  /** Renames it, and returns whether that was refused. */
  private boolean staysAt(TableIdentifier here, TableIdentifier next) {
    return Races.refusalOf(() -> names().rename(here, next)) != null
        && names().load(here).isPresent();
  }

  private void forward(RestNames.Entry held, @Nullable Consumer<Receipts> beforeDrop) {
    if (!(change.to() instanceof TableIdentifier to)) {
      requireNonNull(beforeDrop).accept(held.receipts());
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
        "What was %s is now in the namespace %s: the catalog would give it no other name. An operator can rename or drop it there."
            .formatted(change.from(), namespace));
  }
}
