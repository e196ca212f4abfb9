package dev.daybreak.worker.control;

import dev.daybreak.protocol.Peer;
import dev.daybreak.protocol.Range;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * What is known of one peer's runs of one stage. Each time that the leader names the peer there is
 * a new one of these, so that the failure of an older request does not count against it.
 */
final class Holder {
  enum State {
    UNASKED,
    ASKED,
    ANSWERED,
    UNREACHABLE
  }

  final Peer peer;
  State state = State.UNASKED;

  /** In order, so that a range comes before those nested in it. */
  List<Range> runs = List.of();

  Holder(Peer peer) {
    this.peer = peer;
  }

  boolean isHeard() {
    return state == State.ANSWERED || state == State.UNREACHABLE;
  }

  void answered(List<Range> held) {
    state = State.ANSWERED;
    runs = new ArrayList<>(held);
    Collections.sort(runs);
  }

  void unreachable() {
    state = State.UNREACHABLE;
    runs = List.of();
  }
}
