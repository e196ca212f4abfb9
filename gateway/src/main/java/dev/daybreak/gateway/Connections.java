package dev.daybreak.gateway;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.apache.hive.service.rpc.thrift.TOperationHandle;
import org.apache.hive.service.rpc.thrift.TSessionHandle;
import org.jspecify.annotations.Nullable;

/**
 * The open sessions and their operations, by handle. Only the token that opened one reaches it.
 * Thread-safe.
 */
final class Connections {
  static final int MAX_OF_TEAM = 1000;
  static final int MAX_OF_ALL = 4000;
  static final Duration IDLE_FOR = Duration.ofHours(8);
  private static final int CLOSED_REMEMBERED = 20_000;

  private final Map<UUID, Connection> open = new ConcurrentHashMap<>();
  private final Map<UUID, Connection> byOperation = new ConcurrentHashMap<>();
  private final Map<Closeable, Login> sockets = new ConcurrentHashMap<>();
  private final SequencedSet<UUID> closedByClients = new LinkedHashSet<>();
  private final Quota count =
      new Quota(
          MAX_OF_TEAM,
          MAX_OF_ALL,
          "A coordinator serves %d connections, and %d of one team. Close some."
              .formatted(MAX_OF_ALL, MAX_OF_TEAM));
  private final Quota bytes;
  private final LongSupplier clockNanos;
  private final Duration checkEvery;
  private final Predicate<Login> tokenEnded;
  private final Thread expiry = Thread.ofVirtual().unstarted(this::expire);
  private volatile boolean stopped;

  Connections(
      long heapBytes, LongSupplier clockNanos, Duration checkEvery, Predicate<Login> tokenEnded) {
    this.tokenEnded = tokenEnded;
    this.clockNanos = clockNanos;
    this.checkEvery = checkEvery;
    bytes =
        new Quota(
            heapBytes / 16,
            heapBytes / 8,
            "Open statements, results and sessions take too much of this coordinator's memory. Close some.");
  }

  Connection open(Login login, @Nullable String team) {
    if (!count.hasRoom(login.payer(), 1)) {
      closeRevoked();
    }
    count.take(login.payer(), 1);
    var connection = new Connection(login, team, bytes, byOperation, clockNanos, () -> !stopped);
    open.put(connection.id, connection);
    return connection;
  }

  /** Closes the socket if its token ends first. */
  PortLimits.Held watch(Closeable socket, Login login) {
    sockets.put(socket, login);
    return () -> sockets.remove(socket);
  }

  /** Closes the sessions and sockets of each token that has been revoked or has expired. */
  void closeRevoked() {
    Map<String, Boolean> ended = new HashMap<>();
    Predicate<Login> hasEnded =
        login -> ended.computeIfAbsent(login.token(), _ -> tokenEnded.test(login));
    try {
      open.values().stream().filter(each -> hasEnded.test(each.login)).forEach(this::close);
      for (var socket : sockets.entrySet()) {
        if (hasEnded.test(socket.getValue())) {
          socket.getKey().close();
        }
      }
    } catch (IOException | RuntimeException _) {
      // No leader answers, and only a leader can tell. The next round asks again.
    }
  }

  /**
   * Counts a call's message, which stays on the heap beside its text for as long as the call waits.
   */
  PortLimits.Held holdMessage(Login login, int length) {
    if (length <= PortLimits.UNCOUNTED_BYTES) {
      return () -> {};
    }
    long amount = (1L + Character.BYTES) * length;
    bytes.take(login.payer(), amount);
    return () -> bytes.give(login.payer(), amount);
  }

  Connection get(@Nullable TSessionHandle handle, Login login) {
    return own(open.get(Handles.idOf(handle)), login, "session");
  }

  Connection holding(@Nullable TOperationHandle handle, Login login) {
    return own(byOperation.get(Handles.idOf(handle)), login, "operation");
  }

  private static Connection own(@Nullable Connection connection, Login login, String what) {
    if (connection == null || !connection.login.has(login.token())) {
      throw new JobException(
          ErrorCode.JOB_NOT_FOUND,
          "This coordinator has no such %s. It was closed, has expired, or was opened at another."
              .formatted(what));
    }
    connection.touch();
    return connection;
  }

  Optional<Login> loginWith(String token) {
    return open.values().stream()
        .map(connection -> connection.login)
        .filter(login -> login.has(token))
        .findAny();
  }

  /** Closes a handle, unless a client has done so: JDBC repeats a call whose reply was lost. */
  synchronized void closeOnce(UUID handle, Runnable close) {
    if (!closedByClients.contains(handle)) {
      close.run();
      closedByClients.add(handle);
      if (closedByClients.size() > CLOSED_REMEMBERED) {
        closedByClients.removeFirst();
      }
    }
  }

  /** Cancels what it still runs. */
  void close(Connection connection) {
    if (open.remove(connection.id) != null) {
      connection.close();
      count.give(connection.login.payer(), 1);
    }
  }

  void closeIdle() {
    open.values().stream()
        .filter(connection -> connection.isIdleFor(IDLE_FOR))
        .forEach(this::close);
  }

  void expireInBackground() {
    expiry.start();
  }

  private void expire() {
    try {
      while (true) {
        Thread.sleep(checkEvery);
        closeIdle();
        closeRevoked();
      }
    } catch (InterruptedException _) {
      // The gateway is closed.
    }
  }

  void close() {
    stopped = true;
    expiry.interrupt();
    open.values().forEach(this::close);
  }
}
