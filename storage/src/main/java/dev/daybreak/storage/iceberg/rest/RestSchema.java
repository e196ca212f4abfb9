package dev.daybreak.storage.iceberg.rest;

import static java.util.Objects.requireNonNull;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.storage.iceberg.Attempt;
import dev.daybreak.storage.iceberg.Races;
import dev.daybreak.storage.iceberg.Slot;
import dev.daybreak.storage.iceberg.commit.NextVersion;
import dev.daybreak.storage.iceberg.commit.Receipts;
import dev.daybreak.storage.iceberg.metadata.StoreIo;
import dev.daybreak.storage.store.StoreException;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.rest.ResourcePaths;
import org.apache.iceberg.rest.requests.CreateNamespaceRequest;
import org.apache.iceberg.rest.requests.UpdateNamespacePropertiesRequest;
import org.apache.iceberg.rest.responses.CreateNamespaceResponse;
import org.apache.iceberg.rest.responses.GetNamespaceResponse;
import org.apache.iceberg.rest.responses.UpdateNamespacePropertiesResponse;
import org.apache.iceberg.util.PropertyUtil;
import org.apache.iceberg.util.UUIDUtil;
import org.jspecify.annotations.Nullable;

/**
 * A namespace of a REST catalog, whose properties hold its receipts. Only its creation is
 * conditional.
 *
 * <p>Invariant: a statement sends its request a second time only under the same key, to a catalog
 * that was seen to heed keys, or once the first can no longer arrive. Otherwise that could undo
 * what a later statement has done. Each request is noted beforehand: in the schema, or for a
 * creation in a hidden namespace of the statement's own.
 */
public final class RestSchema implements Slot<Map<String, String>> {
  /** With a job's id, the property that has the key of a request that may be under way. */
  private static final String SENT = "daybreak.sent.";

  /** 0.4.0 noted a UUID of version 4, which was no key. */
  private static final Pattern KEY =
      Pattern.compile(
          "\\p{XDigit}{8}-\\p{XDigit}{4}-7\\p{XDigit}{3}-\\p{XDigit}{4}-\\p{XDigit}{12}");

  private final CatalogClient client;
  private final Namespace name;
  private final @Nullable StoreIo io;
  private Optional<Map<String, String>> seen = Optional.empty();

  private boolean creationSent;

  /** A change of properties has no condition, so its answer shows more than any later look can. */
  private boolean updateAnswered;

  /** For one that no statement drops. */
  RestSchema(CatalogClient client, Namespace name) {
    this(client, name, null);
  }

  RestSchema(CatalogClient client, Namespace name, @Nullable StoreIo io) {
    this.io = io;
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

  /** That the schema is gone is no sign of the statement's request if another has dropped it. */
  @Override
  public void change(
      String schema,
      Attempt attempt,
      @Nullable String base,
      UnaryOperator<Optional<Map<String, String>>> edit) {
    Slot.super.change(
        schema,
        attempt,
        base,
        found -> {
          if (updateAnswered) {
            return found;
          }
          if (valueOf(SENT + attempt.job()) == null
              && client.lateRequests.mayArriveFrom(attempt.job())) {
            throw new JobException(
                ErrorCode.OUTCOME_UNKNOWN,
                "A request to change the schema %s got no reply, and another statement has dropped that. It may still act on a new one."
                    .formatted(name));
          }
          return edit.apply(found);
        });
  }

  @Override
  public void send(Content<Map<String, String>> next, Attempt attempt) {
    if (next.value().isEmpty()) {
      NewEntry.dropAllIn(client, name, requireNonNull(io), attempt);
      sendNoted(attempt, key -> dropInTurn(key, attempt));
      return;
    }
    Map<String, String> properties = new HashMap<>(next.value().get());
    properties.put(Receipts.KEY, next.receipts().text());
    if (seen.isEmpty()) {
      createNoted(properties, attempt);
      return;
    }
    var request = UpdateNamespacePropertiesRequest.builder();
    Map<String, String> old = seen.get();
    old.keySet().stream().filter(key -> !properties.containsKey(key)).forEach(request::remove);
    properties.entrySet().removeAll(old.entrySet());
    sendNoted(
        attempt,
        key -> {
          var _ = update(request.updateAll(properties).remove(SENT + attempt.job()), key);
        });
    updateAnswered = true;
    client.awaitSight(
        () -> look().receipts().has(attempt.job()) || valueOf(SENT + attempt.job()) == null);
  }

  static RestSchema noteOfCreation(CatalogClient client, String job) {
    return new RestSchema(client, Transit.hiddenFor(SENT + job));
  }

  private void createNoted(Map<String, String> properties, Attempt attempt) {
    RestSchema note = noteOfCreation(client, attempt.job());
    attempt.confirm();
    var _ = Races.refusalOf(() -> note.create(Collections.emptyMap()));
    var sent = new AtomicBoolean();
    StoreException refusal =
        Races.refusalOf(
            () -> {
              if (note.get().isPresent()) {
                note.sendNoted(
                    attempt,
                    key -> {
                      sent.set(true);
                      create(properties, key);
                    });
              }
            });
    if (!sent.get()) {
      // The pool may keep no note. The statement's own key is spent once it has been answered.
      attempt.confirm();
      UUID key = creationSent ? UUIDUtil.generateUuidV7() : keyOf(attempt.job() + " " + name);
      creationSent = true;
      create(properties, key);
    } else if (refusal != null) {
      throw refusal;
    }
  }

  /**
   * Settles an earlier try's creation, even if another's schema has the name by now: it could land
   * after that one's drop. Returns whether it has succeeded.
   */
  public boolean wasCreated(Map<String, String> properties, Attempt attempt) {
    RestSchema note = noteOfCreation(client, attempt.job());
    if (note.ifAllowed().isEmpty() || look().receipts().has(attempt.job())) {
      return false;
    }
    Map<String, String> own = new HashMap<>(properties);
    own.put(Receipts.KEY, attempt.job());
    var created = new AtomicBoolean();
    var _ = Races.refusalOf(() -> created.set(note.repeats(attempt, key -> create(own, key))));
    return created.get();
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
    client.awaitSight(() -> get().isEmpty() || value.equals(valueOf(key)));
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
  private @Nullable String valueOf(String key) {
    return seen.orElse(Map.of()).get(key);
  }

  /** False if no request of the statement may be under way. */
  private boolean repeats(Attempt attempt, Consumer<UUID> request) {
    if (!(valueOf(SENT + attempt.job()) instanceof String earlier)) {
      return false;
    }
    attempt.confirm();
    if (!client.lateRequests.mayArrive(earlier)) {
      return false;
    }
    if (!KEY.matcher(earlier).matches() || !heedsKeys()) {
      throw new StoreException(
          StoreException.Kind.TRY_AGAIN,
          "A request for a schema got no reply, and the catalog ignores Idempotency-Key. It is sent again after %d minutes, when the first can no longer arrive."
              .formatted(LateRequests.LONGEST.toMinutes()));
    }
    attempt.confirm();
    request.accept(UUID.fromString(earlier));
    client.lateRequests.answered(earlier);
    return true;
  }

  /** Gives the request its key, which it first notes in this namespace. */
  private void sendNoted(Attempt attempt, Consumer<UUID> request) {
    if (repeats(attempt, request)) {
      return;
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
    try {
      request.accept(UUID.fromString(thisTry));
    } catch (StoreException e) {
      if (e.kind() != StoreException.Kind.DOUBTFUL) {
        client.lateRequests.answered(thisTry);
      }
      throw e;
    }
    client.lateRequests.answered(thisTry);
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

  /**
   * A 404 may answer a proxy's second copy of a request that worked, so it cannot tell the loser of
   * two drops. Those of one process take turns, and look first.
   */
  private void dropInTurn(UUID key, Attempt attempt) {
    synchronized (client.schemaDrops.get(name)) {
      if (!(get().orElse(null) instanceof Map<String, String> properties)) {
        throw new StoreException(
            StoreException.Kind.CONDITION_FAILED, "Another writer has dropped %s.".formatted(name));
      }
      var others = new HashMap<>(PropertyUtil.propertiesWithPrefix(properties, SENT));
      others.remove(attempt.job());
      client.lateRequests.remember(others);
      attempt.confirm();
      drop(key);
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
