package dev.daybreak.coordinator.host;

import dev.daybreak.coordinator.raft.RaftNode;

/** Notices elections that lead nowhere, which only starting Raft again can mend. */
final class ElectionWatch {
  /** Five rounds. Ratis gives up on an election whose term it cannot write. */
  private static final int MOST_CHECKS_AS_CANDIDATE = 50;

  /** A term begins only if a majority answers. So votes come too late, as from slow disks. */
  private static final int MOST_TERMS_WITHOUT_LEADER = 4;

  private static final int SLOWER_BY = 4;
  private static final int MOST_SLOWNESS = 16;

  /** Ten seconds. As a term begins, its members sync again, and must not give its leader up. */
  private static final int CHECKS_UNTIL_SETTLED = 100;

  private long checksLed;
  private int checksAsCandidate;
  private long lastTermWithLeader;
  private int slowness = 1;

  /** How many times longer than usual an election may take, until a leader has settled in. */
  int slowness() {
    return slowness;
  }

  /** Raft has been started, at this term. */
  void started(long term) {
    checksLed = 0;
    checksAsCandidate = 0;
    lastTermWithLeader = term;
  }

  /** Call it ten times a second. */
  boolean isStuck(RaftNode node) {
    long term = node.term();
    boolean led = node.leader().isPresent();
    checksLed = led && term == lastTermWithLeader ? checksLed + 1 : 0;
    if (led) {
      lastTermWithLeader = term;
    }
    if (slowness > 1 && checksLed > CHECKS_UNTIL_SETTLED) {
      slowness = 1;
      node.endSlowness();
    }
    checksAsCandidate = node.isCandidate() ? checksAsCandidate + 1 : 0;
    boolean tooLong = checksAsCandidate > MOST_CHECKS_AS_CANDIDATE * slowness;
    long terms = term - lastTermWithLeader;
    if (slowness < MOST_SLOWNESS && terms >= (tooLong ? 2 : MOST_TERMS_WITHOUT_LEADER)) {
      slowness *= SLOWER_BY;
      return true;
    }
    return tooLong;
  }
}
