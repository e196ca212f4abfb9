package dev.daybreak.coordinator.leader;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Consumer;

/**
 * Bounds the calls of one kind that are under way, and gives teams turns at them.
 *
 * <p>Thousands of jobs can end together. All their calls at once would starve the witness, which
 * shares the store with them, and each next leader would begin them again.
 */
final class CallTurns {
  private static final int MAX_OF_POOL = 64;

  /** So that one team's bucket, where calls hang, does not take every turn. */
  private static final int MAX_OF_TEAM = 16;

  private final Consumer<BlockingCall> start;

  /** By team, in the order of their turns. */
  private final SequencedMap<String, Deque<BlockingCall>> waiting = new LinkedHashMap<>();

  private final Map<String, Integer> underWay = new HashMap<>();
  private int total;

  CallTurns(Consumer<BlockingCall> start) {
    this.start = start;
  }

  void add(String team, BlockingCall call) {
    waiting.computeIfAbsent(team, _ -> new ArrayDeque<>()).add(call);
    startNext();
  }

  void done(String team) {
    underWay.computeIfPresent(team, (_, calls) -> calls == 1 ? null : calls - 1);
    total--;
    startNext();
  }

  private void startNext() {
    if (total < MAX_OF_POOL) {
      waiting.keySet().stream()
          .filter(team -> underWay.getOrDefault(team, 0) < MAX_OF_TEAM)
          .findFirst()
          .ifPresent(this::startOneOf);
    }
  }

  private void startOneOf(String team) {
    Deque<BlockingCall> calls = requireNonNull(waiting.remove(team));
    underWay.merge(team, 1, Integer::sum);
    total++;
    start.accept(calls.removeFirst());
    if (!calls.isEmpty()) {
      waiting.putLast(team, calls);
    }
  }
}
