package dev.daybreak.gateway;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import java.util.HashMap;
import java.util.Map;

/** A limit for each team, and one for all together. Thread-safe. */
final class Quota {
  private final String advice;
  private final long ofTeam;
  private final long ofAll;
  private final Map<String, Long> used = new HashMap<>();
  private long total;

  /** The advice says what is used up, and what to do about it. */
  Quota(long ofTeam, long ofAll, String advice) {
    this.ofTeam = ofTeam;
    this.ofAll = ofAll;
    this.advice = advice;
  }

  synchronized void take(String team, long amount) {
    if (!hasRoom(team, amount)) {
      throw new JobException(ErrorCode.LIMIT_EXCEEDED, advice);
    }
    give(team, -amount);
  }

  /** The same, but it waits for room. */
  synchronized void await(String team, long amount) throws InterruptedException {
    while (!hasRoom(team, amount)) {
      wait();
    }
    give(team, -amount);
  }

  synchronized boolean hasRoom(String team, long amount) {
    return total + amount <= ofAll && used.getOrDefault(team, 0L) + amount <= ofTeam;
  }

  synchronized void give(String team, long amount) {
    total -= amount;
    used.merge(team, -amount, Long::sum);
    notifyAll();
  }
}
