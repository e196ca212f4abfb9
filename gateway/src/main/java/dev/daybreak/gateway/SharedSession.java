package dev.daybreak.gateway;

import dev.daybreak.api.SessionMerge;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A connection's session, which several calls may change at once. Thread-safe.
 *
 * <p>Invariant: each part of it, such as the schema, has the value of the latest call that has set
 * it, in whatever order the calls end.
 */
final class SharedSession {
  /** The session at one moment, which is null while it is new. */
  record Version(long number, @Nullable String sealed) {}

  private final @Nullable String team;
  private final LongConsumer hold;
  private final List<Call> running = new ArrayList<>();

  /** By part, the last call that has set it, for as long as an earlier one runs. */
  private Map<String, Long> setBy = Map.of();

  private Version current = new Version(0, null);
  private long calls;
  private long heldBytes;
  private boolean closed;

  /** What is kept is counted as for {@link Connection#hold}. */
  SharedSession(@Nullable String team, LongConsumer hold) {
    this.team = team;
    this.hold = hold;
  }

  synchronized Call begin() {
    running.add(new Call(++calls));
    return running.getLast();
  }

  /** Throws, and changes nothing, if the team has no room for them. */
  private synchronized void keep(Version version, Map<String, Long> setters) {
    if (closed) {
      return;
    }
    Map<String, Long> needed = new HashMap<>(setters);
    needed.values().removeIf(call -> running.isEmpty() || call <= running.getFirst().number);
    long bytes =
        (version.sealed == null ? 0 : version.sealed.length())
            + needed.keySet().stream().mapToLong(String::length).sum();
    hold.accept(bytes - heldBytes);
    heldBytes = bytes;
    current = version;
    setBy = needed;
  }

  /** Returns the session as it was left. */
  synchronized @Nullable String close() {
    String last = current.sealed;
    keep(new Version(0, null), Map.of());
    closed = true;
    return last;
  }

  /** One call of the client, from its arrival until its work has ended. */
  final class Call {
    private final long number;
    private final CompletableFuture<Boolean> cancelled = new CompletableFuture<>();
    private final CompletableFuture<Boolean> ended = new CompletableFuture<>();

    private Call(long number) {
      this.number = number;
    }

    /** Waits for earlier calls that were cancelled, since their client takes them to be over. */
    Version session() {
      for (Call earlier : cancelledBefore()) {
        var _ = CompletableFuture.anyOf(earlier.ended, cancelled).join();
      }
      synchronized (SharedSession.this) {
        return current;
      }
    }

    private List<Call> cancelledBefore() {
      synchronized (SharedSession.this) {
        return running.stream().filter(call -> call.number < number && call.isCancelled()).toList();
      }
    }

    /**
     * Takes over what its statements have set.
     *
     * @param found the session that they began with; null if that had settings of their own
     */
    void adopt(
        @Nullable Version found,
        String after,
        List<String> touched,
        Function<SessionMerge, String> merge) {
      Version base = found;
      String next = after;
      List<String> kept = List.of();
      while (true) {
        SessionMerge needed;
        synchronized (SharedSession.this) {
          List<String> later =
              setBy.entrySet().stream()
                  .filter(part -> part.getValue() > number)
                  .map(Map.Entry::getKey)
                  .sorted()
                  .toList();
          String sealed = current.sealed;
          if (closed || (current.equals(base) && later.equals(kept))) {
            Map<String, Long> setters = new HashMap<>(setBy);
            touched.forEach(part -> setters.merge(part, number, Math::max));
            keep(new Version(current.number + 1, next), setters);
            return;
          }
          base = current;
          kept = later;
          needed = new SessionMerge(after, touched, sealed, kept, team);
        }
        next = merge.apply(needed);
      }
    }

    /** False if it had been cancelled before. */
    boolean cancel() {
      return cancelled.complete(true);
    }

    boolean isCancelled() {
      return cancelled.isDone();
    }

    void end() {
      synchronized (SharedSession.this) {
        running.remove(this);
        keep(current, setBy);
      }
      ended.complete(true);
    }
  }
}
