package dev.daybreak.coordinator.host;

import dev.daybreak.protocol.Peer;
import dev.daybreak.protocol.PeerLists;
import dev.daybreak.protocol.ToWorker;
import dev.daybreak.wire.Link;
import dev.daybreak.wire.Shared;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;

/**
 * Numbers the workers for one coordinator's links, so that a link carries each address only once.
 *
 * <p>Invariant: a number never changes its meaning, and a link is told it before its first use.
 */
final class PeerNumbers {
  private record Encoded(Shared<ToWorker> message, BitSet uses) {}

  private final Map<Peer, Integer> numbers = new HashMap<>();
  private final List<Peer> peers = new ArrayList<>();
  private final Map<Link<ToWorker>, BitSet> told = new WeakHashMap<>();

  /** Sends the messages of one step, each of which it encodes once for all links. */
  final class Batch {
    private final IdentityHashMap<ToWorker, Encoded> encoded = new IdentityHashMap<>();
    private final Map<BitSet, Shared<ToWorker>> introductions = new HashMap<>();

    void send(Link<ToWorker> link, ToWorker message) {
      // The last term's loop may still be sending.
      synchronized (PeerNumbers.this) {
        Encoded known = encoded.computeIfAbsent(message, PeerNumbers.this::encode);
        if (!known.uses.isEmpty()) {
          introduce(link, known.uses);
        }
        link.sendShared(known.message);
      }
    }

    private void introduce(Link<ToWorker> link, BitSet uses) {
      BitSet before = told.computeIfAbsent(link, _ -> new BitSet());
      var strangers = (BitSet) uses.clone();
      strangers.andNot(before);
      if (!strangers.isEmpty()) {
        before.or(strangers);
        link.sendShared(introductions.computeIfAbsent(strangers, PeerNumbers.this::introduction));
      }
    }
  }

  Batch batch() {
    return new Batch();
  }

  private Encoded encode(ToWorker message) {
    var uses = new BitSet();
    if (!(PeerLists.numbered(message, this::numberOf) instanceof ToWorker.Numbered numbered)) {
      return new Encoded(new Shared<>(message), uses);
    }
    Arrays.stream(numbered.peers()).forEach(uses::set);
    return new Encoded(new Shared<>(numbered), uses);
  }

  private int numberOf(Peer peer) {
    if (numbers.putIfAbsent(peer, peers.size()) instanceof Integer number) {
      return number;
    }
    peers.add(peer);
    return peers.size() - 1;
  }

  private Shared<ToWorker> introduction(BitSet some) {
    return new Shared<>(
        new ToWorker.KnownPeers(
            some.stream().toArray(), some.stream().mapToObj(peers::get).toList()));
  }
}
