package dev.daybreak.worker.control;

import dev.daybreak.protocol.ToLeader;
import java.util.ArrayList;
import java.util.List;

/** The commands of the present step, and the session that reports go to. */
final class Outbox {
  private static final long NO_LINK = -1;

  private List<Command> commands = new ArrayList<>();
  private long term = Long.MIN_VALUE;
  private long link = NO_LINK;
  private long session;
  private long lastRequest;

  /** Starts a session, unless the term is older than one seen before. */
  boolean follow(long newLink, long newTerm) {
    if (newTerm < term) {
      commands.add(new Command.Send(newLink, new ToLeader.Outranked(term)));
      return false;
    }
    term = newTerm;
    link = newLink;
    session++;
    return true;
  }

  boolean obeys(long someLink) {
    return link == someLink;
  }

  boolean hasLeader() {
    return link != NO_LINK;
  }

  void closed(long someLink) {
    if (link == someLink) {
      link = NO_LINK;
    }
  }

  long session() {
    return session;
  }

  long newRequest() {
    return ++lastRequest;
  }

  /** With no leader a report is dropped: the next registration says it all. */
  void tell(ToLeader message) {
    if (hasLeader()) {
      commands.add(new Command.Send(link, message));
    }
  }

  /** Answers a request, unless it came in an earlier session. */
  void answer(long askedInSession, ToLeader message) {
    if (askedInSession == session) {
      tell(message);
    }
  }

  void add(Command command) {
    commands.add(command);
  }

  List<Command> take() {
    List<Command> taken = commands;
    commands = new ArrayList<>();
    return taken;
  }
}
