package dev.daybreak.coordinator.leader;

import static java.util.Objects.requireNonNull;

import dev.daybreak.coordinator.disks.StateFolder;
import dev.daybreak.coordinator.log.Blob;
import dev.daybreak.coordinator.log.Stored;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Query;
import dev.daybreak.storage.store.Condition;
import dev.daybreak.storage.store.ObjectContent;
import dev.daybreak.storage.store.ObjectStore;
import java.util.List;
import java.util.Optional;

/**
 * Keeps a job's plans and lists of files in the state store, where they are too large for the log.
 */
public final class StoredPlans {
  private static final int MAX_LOGGED_BYTES = 64 << 10;
  private static final String PLANS = "/plans/";

  /** The state store lacks what the log names. */
  static final class MissingException extends JobException {
    private static final long serialVersionUID = 1;

    MissingException(String url) {
      super(
          ErrorCode.INTERNAL_ERROR,
          "The job's plan at %s is missing or damaged. Submit it again.".formatted(url));
    }
  }

  private final ObjectStore store;
  private final StateFolder state;
  private final Planning planning;

  StoredPlans(ObjectStore store, StateFolder state, Planning planning) {
    this.store = store;
    this.state = state;
    this.planning = planning;
  }

  UnloggedPlans unlogged() {
    return planning.unlogged();
  }

  boolean isInState(String url) {
    return url.startsWith(state.url() + "/");
  }

  /** Fails unless the store serves this node. */
  void requireServed() {
    var _ = state.call(() -> store.list(state.url() + PLANS, 1));
  }

  /** Encodes a value for the log. If it is large, it is in the state store when this returns. */
  public Blob keep(String job, Object value) {
    Blob blob = planning.aside(() -> Blob.of(value));
    Blob kept = blob.size() <= MAX_LOGGED_BYTES ? blob : keepInStore(job, blob);
    if (value instanceof Query query) {
      unlogged().kept(job, query, kept);
    }
    return kept;
  }

  Blob keepInStore(String job, Blob blob) {
    byte[] bytes = requireNonNull(blob.bytes());
    var _ = state.call(() -> store.put(plansOf(job) + blob.digest(), bytes, Condition.ALWAYS));
    return blob.elsewhere();
  }

  /** Deletes what {@link #keep} stored for a job. */
  public void discard(String job) {
    store.list(plansOf(job), Integer.MAX_VALUE).forEach(object -> store.delete(object.url()));
  }

  void discard(String job, String digest) {
    store.delete(plansOf(job) + digest);
  }

  /** The jobs for which {@link #keep} has stored anything that is still there. */
  public List<String> jobs() {
    return store.list(state.url() + PLANS, Integer.MAX_VALUE).stream()
        .map(object -> object.url().split("/", -1))
        .map(segments -> segments[segments.length - 2])
        .distinct()
        .toList();
  }

  <T> T read(String job, Blob blob, Class<T> type) {
    return find(job, blob, type)
        .orElseThrow(() -> new MissingException(plansOf(job) + blob.digest()));
  }

  /** Empty if it has been discarded, or is damaged. */
  <T> Optional<T> find(String job, Blob blob, Class<T> type) {
    if (blob.bytes() != null) {
      return Optional.of(planning.aside(() -> blob.decode(type)));
    }
    return state
        .call(() -> store.get(plansOf(job) + blob.digest()))
        .map(ObjectContent::bytes)
        .filter(bytes -> Stored.digest(bytes).equals(blob.digest()))
        .map(bytes -> planning.aside(() -> Stored.decode(bytes, type)));
  }

  private String plansOf(String job) {
    return state.url() + PLANS + job + "/";
  }
}
