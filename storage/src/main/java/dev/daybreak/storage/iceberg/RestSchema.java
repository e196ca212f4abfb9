package dev.daybreak.storage.iceberg;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.storage.store.StoreException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.regex.Pattern;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.rest.ResourcePaths;
import org.apache.iceberg.rest.requests.CreateNamespaceRequest;
import org.apache.iceberg.rest.requests.UpdateNamespacePropertiesRequest;
import org.apache.iceberg.rest.responses.CreateNamespaceResponse;
import org.apache.iceberg.rest.responses.GetNamespaceResponse;
import org.apache.iceberg.rest.responses.UpdateNamespacePropertiesResponse;
import org.apache.iceberg.util.UUIDUtil;

/**
 * A namespace of a REST catalog, whose properties hold its receipts. Only its creation is
 * conditional.
 *
 * <p>Invariant: a statement sends its drop, or its change of properties, a second time only under
 * the same key, to a catalog that was seen to heed keys. Otherwise the first could still come, and
 * undo what a later statement has done.
 */
final class RestSchema implements Slot<Map<String, String>> {
  /** With a job's id, the property that has the key of a request that may be under way. */
  private static final String SENT = "daybreak.sent.";

  /** 0.4.0 noted a UUID of version 4, which was no key. */
  private static final Pattern KEY =
      Pattern.compile(
          "\\p{XDigit}{8}-\\p{XDigit}{4}-7\\p{XDigit}{3}-\\p{XDigit}{4}-\\p{XDigit}{12}");

  private final CatalogClient client;
  private final Namespace name;
  private Optional<Map<String, String>> seen = Optional.empty();

  private boolean creationSent;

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

  /** Its properties. Empty also if the pool may not read them. */
  Optional<Map<String, String>> ifAllowed() {
    return Races.refusalOf(this::look) == null ? seen : Optional.empty();
  }

  @Override
  public void send(Content<Map<String, String>> next, Attempt attempt) {
    if (next.value().isEmpty()) {
      List<Runnable> strays = dropsOfUnpublished();
      UUID key = announce(attempt);
      strays.forEach(Runnable::run);
      drop(key);
      return;
    }
    Map<String, String> properties = new HashMap<>(next.value().get());
    properties.put(Receipts.KEY, next.receipts().text());
    if (seen.isEmpty()) {
      attempt.confirm();
      // The statement's own key is spent once it has been answered.
      UUID key = creationSent ? UUIDUtil.generateUuidV7() : keyOf(attempt.job() + " " + name);
      creationSent = true;
      create(properties, key);
      return;
    }
    var request = UpdateNamespacePropertiesRequest.builder();
    Map<String, String> old = seen.get();
    old.keySet().stream().filter(key -> !properties.containsKey(key)).forEach(request::remove);
    properties.entrySet().removeAll(old.entrySet());
    var _ = update(request.updateAll(properties).remove(SENT + attempt.job()), announce(attempt));
    client.awaitSight(() -> look().receipts().has(attempt.job()) || !has(SENT + attempt.job()));
  }

  /** A key must have the form of version 7. */
  private static UUID keyOf(String text) {
    UUID digest = NextVersion.uuidOf(text);
    return new UUID(
        (digest.getMostSignificantBits() & ~0xf000L) | 0x7000L, digest.getLeastSignificantBits());
  }

  void create(Map<String, String> properties) {
    create(properties, UUIDUtil.generateUuidV7());
  }

  private void create(Map<String, String> properties, UUID key) {
    var request = CreateNamespaceRequest.builder().withNamespace(name).setProperties(properties);
    var _ =
        client.post(ResourcePaths::namespaces, request.build(), CreateNamespaceResponse.class, key);
    client.awaitSight(() -> get().isPresent());
  }

  void set(String key, String value) {
    var _ =
        update(
            UpdateNamespacePropertiesRequest.builder().update(key, value),
            UUIDUtil.generateUuidV7());
    client.awaitSight(() -> get().isEmpty() || has(key));
  }

  void delete() {
    delete(UUIDUtil.generateUuidV7());
  }

  private void delete(UUID key) {
    client.delete(paths -> paths.namespace(name), Map.of(), key);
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

  /** Gives the key under which the statement's request may be sent. */
  private UUID announce(Attempt attempt) {
    if (seen.orElse(Map.of()).get(SENT + attempt.job()) instanceof String earlier) {
      if (KEY.matcher(earlier).matches() && heedsKeys()) {
        attempt.confirm();
        return UUID.fromString(earlier);
      }
      throw new JobException(
          ErrorCode.OUTCOME_UNKNOWN,
          "A request to change the schema %s got no reply, and may still take effect. Look at it before running the statement again."
              .formatted(name));
    }
    String key = SENT + attempt.job();
    String thisTry = UUIDUtil.generateUuidV7().toString();
    try {
      set(key, thisTry);
    } catch (StoreException e) {
      // Only this try knows that nothing has followed its note.
      if (!thisTry.equals(get().orElse(Map.of()).get(key))) {
        throw e;
      }
    }
    attempt.confirm();
    return UUID.fromString(thisTry);
  }

  /** Tries it, since a catalog may heed them without saying so, and a gateway may strip them. */
  private boolean heedsKeys() {
    UUID key = UUIDUtil.generateUuidV7();
    return !setsNothing(key) && setsNothing(key);
  }

  private boolean setsNothing(UUID key) {
    String trial = SENT + key;
    var _ = update(UpdateNamespacePropertiesRequest.builder().update(trial, "trial"), key);
    return update(
            UpdateNamespacePropertiesRequest.builder().remove(trial), UUIDUtil.generateUuidV7())
        .missing()
        .contains(trial);
  }

  private UpdateNamespacePropertiesResponse update(
      UpdateNamespacePropertiesRequest.Builder request, UUID key) {
    try {
      return client.post(
          paths -> paths.namespaceProperties(name),
          request.build(),
          UpdateNamespacePropertiesResponse.class,
          key);
    } catch (StoreException e) {
      // A namespace that has gone is a lost race, and no refusal.
      throw e.kind() == StoreException.Kind.REFUSED && get().isEmpty()
          ? new StoreException(
              StoreException.Kind.CONDITION_FAILED, String.valueOf(e.getMessage()), e)
          : e;
    }
  }

  private void drop(UUID key) {
    try {
      delete(key);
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
