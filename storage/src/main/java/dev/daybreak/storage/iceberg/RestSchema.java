package dev.daybreak.storage.iceberg;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.storage.store.StoreException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.rest.ResourcePaths;
import org.apache.iceberg.rest.requests.CreateNamespaceRequest;
import org.apache.iceberg.rest.requests.UpdateNamespacePropertiesRequest;
import org.apache.iceberg.rest.responses.CreateNamespaceResponse;
import org.apache.iceberg.rest.responses.GetNamespaceResponse;
import org.apache.iceberg.rest.responses.UpdateNamespacePropertiesResponse;

/**
 * A namespace of a REST catalog, whose properties hold its receipts. Only its creation is
 * conditional.
 *
 * <p>Invariant: a statement sends its drop, or its change of properties, at most once. If it sent a
 * second and succeeded, the first could still come, and undo what a later statement has done.
 */
final class RestSchema implements Slot<Map<String, String>> {
  /** With a job's id, the property that says that its one request may be under way. */
  private static final String SENT = "daybreak.sent.";

  private final CatalogClient client;
  private final Namespace name;
  private Optional<Map<String, String>> seen = Optional.empty();

  RestSchema(CatalogClient client, Namespace name) {
    this.client = client;
    this.name = name;
  }

  @Override
  public Content<Map<String, String>> look() {
    seen =
        client
            .get(paths -> paths.namespace(name), Map.of(), GetNamespaceResponse.class)
            .map(GetNamespaceResponse::properties);
    return new Content<>(seen, Receipts.parse(seen.orElse(Map.of()).get(Receipts.KEY)));
  }

  @Override
  public void send(Content<Map<String, String>> next, Attempt attempt) {
    if (next.value().isEmpty()) {
      List<Runnable> strays = dropsOfUnpublished();
      announce(attempt);
      strays.forEach(Runnable::run);
      drop();
      return;
    }
    Map<String, String> properties = new HashMap<>(next.value().get());
    properties.put(Receipts.KEY, next.receipts().text());
    if (seen.isEmpty()) {
      attempt.confirm();
      create(properties);
      return;
    }
    var request = UpdateNamespacePropertiesRequest.builder();
    Map<String, String> old = seen.get();
    old.keySet().stream().filter(key -> !properties.containsKey(key)).forEach(request::remove);
    properties.entrySet().removeAll(old.entrySet());
    announce(attempt);
    update(request.updateAll(properties).remove(SENT + attempt.job()));
    client.awaitSight(() -> look().receipts().has(attempt.job()) || !has(SENT + attempt.job()));
  }

  void create(Map<String, String> properties) {
    var request = CreateNamespaceRequest.builder().withNamespace(name).setProperties(properties);
    var _ = client.post(ResourcePaths::namespaces, request.build(), CreateNamespaceResponse.class);
    client.awaitSight(() -> get().isPresent());
  }

  void set(String key, String value) {
    update(UpdateNamespacePropertiesRequest.builder().update(key, value));
    client.awaitSight(() -> get().isEmpty() || has(key));
  }

  void delete() {
    client.delete(paths -> paths.namespace(name), Map.of());
    Optional<Map<String, String>> before = seen;
    client.awaitSight(() -> get().isEmpty() || (before.isPresent() && !before.equals(seen)));
  }

  /** As of the last look. */
  private boolean has(String key) {
    return seen.orElse(Map.of()).containsKey(key);
  }

  /** A creation that came late leaves a table that no list shows, and the schema is not empty. */
  private List<Runnable> dropsOfUnpublished() {
    return RestNames.allOf(client).stream()
        .flatMap(
            names ->
                names
                    .in(name)
                    .filter(NewEntry::isUnpublished)
                    .<Runnable>map(stray -> () -> names.drop(stray)))
        .toList();
  }

  private void announce(Attempt attempt) {
    if (has(SENT + attempt.job())) {
      throw new JobException(
          ErrorCode.OUTCOME_UNKNOWN,
          "A request to change the schema %s got no reply, and may still take effect. Look at it before running the statement again."
              .formatted(name));
    }
    String key = SENT + attempt.job();
    String thisTry = UUID.randomUUID().toString();
    try {
      set(key, thisTry);
    } catch (StoreException e) {
      // Only this try knows that nothing has followed its note.
      if (!thisTry.equals(get().orElse(Map.of()).get(key))) {
        throw e;
      }
    }
    attempt.confirm();
  }

  private void update(UpdateNamespacePropertiesRequest.Builder request) {
    try {
      var _ =
          client.post(
              paths -> paths.namespaceProperties(name),
              request.build(),
              UpdateNamespacePropertiesResponse.class);
    } catch (StoreException e) {
      // A namespace that has gone is a lost race, and no refusal.
      throw e.kind() == StoreException.Kind.REFUSED && get().isEmpty()
          ? new StoreException(
              StoreException.Kind.CONDITION_FAILED, String.valueOf(e.getMessage()), e)
          : e;
    }
  }

  private void drop() {
    try {
      delete();
    } catch (StoreException e) {
      if (e.kind() != StoreException.Kind.CONDITION_FAILED) {
        throw e;
      }
      throw new JobException(
          ErrorCode.OUTPUT_EXISTS,
          "Cannot drop the schema %s, which is not empty. %s".formatted(name, e.getMessage()));
    }
  }
}
