package dev.daybreak.coordinator.leader;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Has each table's commits take turns, in their order of arrival. Of n that race, one wins and the
 * rest begin again, so a backfill would make about n²/2 tries. No commit's safety rests on this.
 */
final class CommitQueues {
  /** A commit that takes longer may hang, so the next one starts beside it. */
  static final long TURN_MICROS = 3_000_000;

  /** Where every commit is that slow, more at once would only race. */
  private static final int MAX_UNDER_WAY = 2;

  private static final class Line {
    final Deque<BlockingCall> waiting = new ArrayDeque<>();
    int underWay;
    @Nullable Turn turn;
  }

  private record Turn(String job, long number) {}

  private final Consumer<BlockingCall> start;
  private final BiConsumer<Long, Runnable> later;
  private final Map<String, Line> byTable = new HashMap<>();
  private long turns;

  /** Takes how to start a call, and how to do something after a pause in microseconds. */
  CommitQueues(Consumer<BlockingCall> start, BiConsumer<Long, Runnable> later) {
    this.start = start;
    this.later = later;
  }

  void add(String table, BlockingCall commit) {
    Line line = byTable.computeIfAbsent(table, _ -> new Line());
    line.waiting.add(commit);
    startNext(line);
  }

  void done(String table, BlockingCall commit) {
    Line line = requireNonNull(byTable.get(table));
    line.underWay--;
    if (line.turn != null && line.turn.job().equals(commit.job())) {
      line.turn = null;
    }
    startNext(line);
    if (line.underWay == 0) {
      byTable.remove(table);
    }
  }

  private void startNext(Line line) {
    if (line.turn == null
        && line.underWay < MAX_UNDER_WAY
        && line.waiting.poll() instanceof BlockingCall commit) {
      var turn = new Turn(commit.job(), ++turns);
      line.turn = turn;
      line.underWay++;
      later.accept(TURN_MICROS, () -> runOut(line, turn));
      start.accept(commit);
    }
  }

  private void runOut(Line line, Turn turn) {
    if (turn.equals(line.turn)) {
      line.turn = null;
      startNext(line);
    }
  }
}
