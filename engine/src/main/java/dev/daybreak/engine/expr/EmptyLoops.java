package dev.daybreak.engine.expr;

import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;

/**
 * Follows the parts of a regular expression, to find the loops whose body can match nothing. The
 * library ends such a loop after an empty round, as Java does, where RE2 drops that round and tries
 * the body's other choices. Whether a text matches is the same, but not always where.
 */
final class EmptyLoops {
  /**
   * @param emptyFirst whether an empty match may be tried before a longer one
   * @param groupsBefore how many capturing groups start before it
   */
  private record Item(boolean mayBeEmpty, boolean emptyFirst, int groupsBefore) {}

  /** A group that is still open, or the whole expression. */
  private static final class Group {
    final int groupsBefore;
    boolean hasEmptyBranch;
    boolean emptyFirst;

    /** Whether the current branch can match nothing, but for its last item. */
    boolean emptySoFar = true;

    Item last = NOTHING;

    Group(int groupsBefore) {
      this.groupsBefore = groupsBefore;
    }

    void add(Item item) {
      emptySoFar &= last.mayBeEmpty;
      emptyFirst |= last.emptyFirst;
      last = item;
    }

    void endBranch() {
      add(NOTHING);
      emptyFirst |= hasEmptyBranch;
      hasEmptyBranch |= emptySoFar;
      emptySoFar = true;
    }
  }

  private static final Item NOTHING = new Item(true, false, 0);

  private final Deque<Group> outer = new ArrayDeque<>();
  private final BitSet affectedGroups = new BitSet();
  private Group current = new Group(0);
  private int groups;
  private boolean affectsMatch;

  /** A character or class, or else an assertion, which matches nothing. */
  void atom(boolean assertion) {
    current.add(new Item(assertion, false, groups));
  }

  void open(boolean captures) {
    outer.push(current);
    current = new Group(groups);
    groups += captures ? 1 : 0;
  }

  void or() {
    current.endBranch();
  }

  void close() {
    Group closed = current;
    closed.endBranch();
    current = outer.pop();
    current.add(new Item(closed.hasEmptyBranch, closed.emptyFirst, closed.groupsBefore));
  }

  void repeat(boolean optional, boolean unbounded, boolean lazy) {
    Item body = current.last;
    if (unbounded && body.mayBeEmpty) {
      affectsMatch |= body.emptyFirst;
      affectedGroups.set(body.groupsBefore + 1, groups + 1);
    }
    current.last =
        new Item(
            optional || body.mayBeEmpty, body.emptyFirst || (lazy && optional), body.groupsBefore);
  }

  /** Whether this group, or with 0 the whole match, could differ from RE2's. */
  boolean affect(int group) {
    return affectsMatch || affectedGroups.get(group);
  }
}
