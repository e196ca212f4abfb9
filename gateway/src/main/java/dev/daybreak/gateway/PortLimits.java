package dev.daybreak.gateway;

import java.io.IOException;
import java.io.InterruptedIOException;

/**
 * What a team's clients hold outside their sessions: sockets, and messages whose calls have not
 * begun.
 */
final class PortLimits {
  /** More than sessions, so that a client beyond those is told so when it opens one. */
  static final int MAX_SOCKETS = 2 * Connections.MAX_OF_ALL;

  static final int MAX_SOCKETS_OF_TEAM = Connections.MAX_OF_TEAM + 100;

  /** A poll or a cancellation never waits behind its team's long statements. */
  static final int UNCOUNTED_BYTES = 1024;

  /** Something that is counted until this is closed. */
  interface Held extends AutoCloseable {
    @Override
    void close();
  }

  private final Quota sockets =
      new Quota(
          MAX_SOCKETS_OF_TEAM,
          MAX_SOCKETS,
          "This team has too many sockets open at this coordinator. Close some.");
  private final Quota messages;

  PortLimits(long heapBytes) {
    long ofTeam = Math.max(heapBytes / 64, HiveService.MAX_MESSAGE_BYTES + 1);
    messages = new Quota(ofTeam, 4 * ofTeam, "");
  }

  Held socket(Login login) {
    sockets.take(login.payer(), 1);
    return () -> sockets.give(login.payer(), 1);
  }

  /** Waits for room for a message of this length. */
  Held message(Login login, int length) throws IOException {
    if (length <= UNCOUNTED_BYTES) {
      return () -> {};
    }
    try {
      messages.await(login.payer(), length);
    } catch (InterruptedException _) {
      throw new InterruptedIOException();
    }
    return () -> messages.give(login.payer(), length);
  }
}
