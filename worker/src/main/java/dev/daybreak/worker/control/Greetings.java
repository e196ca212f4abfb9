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
final class Greetings {
  /** Few, so that the requests of a job which comes meanwhile find room. */
  private static final int AT_ONCE = 4;

  private static final StageId NO_STAGE = new StageId("", 0, "");

  private final Peer self;
  private final Outbox out;
  private final Deque<Peer> unasked = new ArrayDeque<>();
  private final Map<Long, Peer> asked = new HashMap<>();

  Greetings(Peer self, Outbox out) {
    this.self = self;
    this.out = out;
  }

  /** It begins with its neighbour, so that no peer is everyone's first. */
  void greet(List<Peer> workers) {
    List<Peer> peers = new ArrayList<>(workers);
    Collections.rotate(peers, -peers.indexOf(self));
    peers.remove(self);
    unasked.clear();
    unasked.addAll(peers);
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
