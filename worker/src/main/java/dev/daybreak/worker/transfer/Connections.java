package dev.daybreak.worker.transfer;

import static java.util.Objects.requireNonNullElse;

import dev.daybreak.protocol.Peer;
import dev.daybreak.wire.Timers;
import dev.daybreak.wire.Transport;
import dev.daybreak.worker.store.FileStore;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A bounded set of connections to peers, of which only a few are busy at once: replies from a whole
 * pool at one time would starve each other until they timed out. Used only on the client's thread.
 */
final class Connections {
  private static final Logger LOG = LoggerFactory.getLogger(Connections.class);
  private static final int TICK_MILLIS = 250;
  private static final int SILENCE_TICKS = 16;
  // A whole pool may greet one peer at once, and a handshake that is given up has to be repeated.
  private static final int HANDSHAKE_TICKS = 48;
  private static final int IDLE_TICKS = 2400;
  private static final int GRACE_MILLIS_PER_PEER = 30;
  private static final int MOST_GRACE_MILLIS = 8000;

  private final Transport transport;
  private final FileStore store;
  private final DiskWork disk;
  private final int mostBusy;
  private final int mostOpen;
  private final Map<Peer, Connection> byPeer = new HashMap<>();
  private final TurnQueue waiting = new TurnQueue();

  /** Those that have a turn, and its {@link Connection#turnBytes}. */
  private final Map<Connection, Long> busy = new HashMap<>();

  private long busyBytes;
  private boolean dispatchDue;

  /** It has {@code mostBusy} full turns under way at once, or more that are short. */
  Connections(Transport transport, FileStore store, DiskWork disk, int mostBusy, int mostOpen) {
    this.transport = transport;
    this.store = store;
    this.disk = disk;
    this.mostBusy = mostBusy;
    this.mostOpen = mostOpen;
    Timers.every(Duration.ofMillis(TICK_MILLIS), transport.executor(), this::tick);
  }

  void call(Peer peer, Call call) {
    Connection connection =
        byPeer.computeIfAbsent(
            peer,
            _ ->
                new Connection(
                    peer,
                    transport,
                    store,
                    disk,
                    this::graceMillis,
                    this::takeTurns,
                    this::answeredOrClosed));
    connection.add(call);
    if (!busy.containsKey(connection)) {
      waiting.add(connection);
    }
    if (!dispatchDue) {
      dispatchDue = true;
      // The calls that are already on their way to this thread come first, and so go together.
      transport.executor().execute(this::dispatch);
    }
  }

  private void dispatch() {
    dispatchDue = false;
    admit();
    List.copyOf(busy.keySet()).forEach(Connection::send);
  }

  boolean holdsUp(Peer peer, Call call) {
    return byPeer.get(peer) instanceof Connection connection && connection.holdsUp(call);
  }

  void disconnect(String name) {
    List.copyOf(byPeer.values()).stream()
        .filter(connection -> connection.peer.name().equals(name))
        .forEach(Connection::close);
  }

  /**
   * Whether a peer gets one long call or a few short ones at a time, and then goes to the back of
   * the line. Otherwise the first peers would serve all waiting tasks before the last had served
   * any, and none could start. Turns keep every peer's connection open, so they are not taken among
   * too many.
   */
  private boolean takeTurns() {
    return !waiting.isEmpty() && byPeer.size() <= mostOpen;
  }

  private void answeredOrClosed(Connection connection) {
    busyBytes -= requireNonNullElse(busy.remove(connection), 0L);
    if (connection.isClosed()) {
      waiting.remove(connection);
      byPeer.remove(connection.peer, connection);
    } else if (!connection.isIdle()) {
      waiting.add(connection);
    } else if (byPeer.size() - waiting.size() > mostOpen) {
      // Peers are visited in cycles, so the one just used is the last that will be needed again.
      connection.close();
    }
    admit();
  }

  private void admit() {
    while (busyBytes < (long) mostBusy * Connection.TURN_BYTES && !waiting.isEmpty()) {
      Connection next = waiting.removeFirst();
      long bytes = next.turnBytes();
      busy.put(next, bytes);
      busyBytes += bytes;
      next.send();
    }
  }

  /**
   * A holder serves about as many peers as this worker has, in turn, so a busy one is silent for
   * longer in a large pool. The leader reports dead ones sooner in any case.
   */
  private int graceMillis() {
    return Math.min(MOST_GRACE_MILLIS, GRACE_MILLIS_PER_PEER * byPeer.size());
  }

  private void tick() {
    for (Connection connection : List.copyOf(byPeer.values())) {
      connection.quietTicks += connection.isAtDisk() ? 0 : 1;
      int limit =
          connection.isTrusted() ? SILENCE_TICKS + graceMillis() / TICK_MILLIS : HANDSHAKE_TICKS;
      if (busy.containsKey(connection) && connection.quietTicks > limit) {
        LOG.warn("{} has sent nothing for {} ms", connection.peer.name(), limit * TICK_MILLIS);
        connection.close();
      } else if (connection.isIdle() && connection.quietTicks > IDLE_TICKS) {
        connection.close();
      }
    }
  }
}
