package dev.daybreak.worker.control;

import dev.daybreak.protocol.Peer;
import dev.daybreak.protocol.StageId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Asks each peer a question of no consequence, so that the connection is open when a task needs it.
 * A handshake with each of 600 peers takes a core about 3 s.
 */
public final class Greetings {
  private static final int POOL_BYTES_PER_CONNECTION = 512 << 10;
  private static final int LEAST_CONNECTIONS = 64;

  /** A third of these are kept for each rank of urgent tasks, which should reach 1,000 peers. */
  private static final int MOST_CONNECTIONS = 3072;

  /** Few, so that the requests of a job which comes meanwhile find room. */
  private static final int AT_ONCE = 4;

  private static final StageId NO_STAGE = new StageId("", 0, "");

  private final Peer self;
  private final int mostGreeted;
  private final Outbox out;
  private final Deque<Peer> unasked = new ArrayDeque<>();
  private final Map<Long, Peer> asked = new HashMap<>();

  Greetings(Peer self, long poolBytes, Outbox out) {
    mostGreeted = keptConnections(poolBytes);
    this.self = self;
    this.out = out;
  }

  /** How many a worker with so large a memory pool keeps open for its tasks. */
  public static int keptConnections(long poolBytes) {
    return Math.clamp(poolBytes / POOL_BYTES_PER_CONNECTION, LEAST_CONNECTIONS, MOST_CONNECTIONS);
  }

  /**
   * It begins with its neighbour, so that no peer is everyone's first, and stops where a further
   * connection would close an earlier one.
   */
  void greet(List<Peer> workers) {
    List<Peer> peers = new ArrayList<>(workers);
    Collections.rotate(peers, -peers.indexOf(self));
    peers.remove(self);
    unasked.clear();
    peers.stream().limit(mostGreeted).forEach(unasked::add);
    askMore();
  }

  void answered(long request) {
    asked.remove(request);
    askMore();
  }

  void forget(String peer) {
    unasked.removeIf(each -> each.name().equals(peer));
    asked.values().removeIf(each -> each.name().equals(peer));
    askMore();
  }

  private void askMore() {
    while (asked.size() < AT_ONCE && unasked.poll() instanceof Peer peer) {
      long request = out.newRequest();
      asked.put(request, peer);
      out.add(new Command.ListRuns(request, peer, NO_STAGE, 0));
    }
  }
}
