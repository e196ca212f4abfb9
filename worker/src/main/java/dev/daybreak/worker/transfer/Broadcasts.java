package dev.daybreak.worker.transfer;

import dev.daybreak.protocol.Peer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Spreads the sending of a broadcast over those that want it. They form a tree in the order in
 * which they ask the holder, so each worker sends it a few times whatever the size of the pool.
 */
public final class Broadcasts {
  static final int CHILDREN = 4;

  /** Sending less than this costs no more than sending the asker elsewhere. */
  static final long SMALL_BYTES = 256 << 10;

  private final Map<Request.Buckets, List<Peer>> askers = new HashMap<>();
  private final Map<Request.Buckets, Fetch> fetches = new HashMap<>();

  /** This worker's own fetch of a broadcast. */
  record Fetch(long file, boolean ended) {}

  /** Adds an asker to the tree, and returns its parent, or null if that is this holder. */
  synchronized @Nullable Peer parentOf(Request.Broadcast request) {
    List<Peer> earlier = askers.computeIfAbsent(request.buckets(), _ -> new ArrayList<>());
    int place = earlier.indexOf(request.asker());
    if (place < 0) {
      place = earlier.size();
      earlier.add(request.asker());
    }
    return place < CHILDREN ? null : earlier.get(place / CHILDREN - 1);
  }

  synchronized void began(Request.Buckets buckets, long file) {
    fetches.put(buckets, new Fetch(file, false));
  }

  synchronized void ended(Request.Buckets buckets, long file) {
    fetches.replace(buckets, new Fetch(file, false), new Fetch(file, true));
  }

  synchronized @Nullable Fetch fetchOf(Request.Buckets buckets) {
    return fetches.get(buckets);
  }

  public synchronized void forget(String job) {
    askers.keySet().removeIf(buckets -> buckets.stage().job().equals(job));
    fetches.keySet().removeIf(buckets -> buckets.stage().job().equals(job));
  }
}
