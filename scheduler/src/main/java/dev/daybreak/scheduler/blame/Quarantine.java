package dev.daybreak.scheduler.blame;

import dev.daybreak.scheduler.Command;
import dev.daybreak.scheduler.Tuning;
import dev.daybreak.scheduler.core.Micros;
import dev.daybreak.scheduler.core.State;
import dev.daybreak.scheduler.lineage.Attempts;
import dev.daybreak.scheduler.membership.Member;
import dev.daybreak.scheduler.membership.Worker;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.function.Predicate;

/**
 * Keeps a worker that answers pings but cannot do its work out of use for a while.
 *
 * <p>Each return that fails doubles the time, so a lasting fault ends up costing nothing. One
 * usable worker is always left, since one is enough to finish any job.
 */
public final class Quarantine {

  private final State state;
  private final Attempts attempts;
  private final Set<Member> quarantined = new LinkedHashSet<>();

  public Quarantine(State state, Attempts attempts) {
    this.state = state;
    this.attempts = attempts;
  }

  public void impose(Worker worker, String reason) {
    impose(worker, reason, 0);
  }

  /** For a fault that does not pass in seconds, the first term is at least so long. */
  public void impose(Worker worker, String reason, long leastMicros) {
    impose(worker, reason, leastMicros, micros -> "for %d s".formatted(micros / Micros.SECOND));
  }

  /** For a fault that keeps it out beyond its term: see {@link #releaseDue}. */
  void imposeUntilWell(Worker worker, String reason) {
    impose(worker, reason, 0, _ -> "until it is well");
  }

  private void impose(Worker worker, String reason, long leastMicros, LongFunction<String> term) {
    if (!worker.usable() || (state.pool.usable.size() == 1 && !tryReleaseOne())) {
      return;
    }
    Member member = worker.member;
    long last = member.quarantineMicros;
    boolean relapse = state.now - member.quarantinedUntil < Tuning.MEMORY_MICROS + last;
    // One that was put back early, for want of others, still has the fault that it was quarantined
    // for.
    if (state.now >= member.quarantinedUntil) {
      last = relapse ? Math.min(Tuning.MAX_QUARANTINE_MICROS, 2 * last) : 0;
    }
    long micros = Math.max(last, Math.max(Tuning.HITCH_MICROS, leastMicros));
    member.quarantineMicros = micros;
    member.quarantined = true;
    member.quarantinedFor = reason;
    member.quarantinedUntil = state.now + micros;
    quarantined.add(member);
    worker.failuresInRow = 0;
    state.pool.statusChanged(worker);
    worker.unstarted().forEach(attempts::recall);
    String text = "gets no work %s: %s".formatted(term.apply(micros), reason);
    state.outbox.add(
        new Command.Notice(Command.Notice.Kind.QUARANTINED, worker.name(), text, List.of()));
  }

  /** A worker that has been restarted may have been mended. */
  public void pardon(Member member) {
    release(member);
    member.quarantinedUntil = Long.MIN_VALUE / 2;
    member.badKeys = false;
    member.storeSuspectUntil = Long.MIN_VALUE;
  }

  /** Ends the terms that are over, but for workers whose faults are known to last. */
  public void releaseDue(Predicate<Worker> isUnwell) {
    for (Member member : List.copyOf(quarantined)) {
      if (member.quarantinedUntil <= state.now
          && !(member.live() instanceof Worker worker && isUnwell.test(worker))) {
        member.quarantinedUntil = state.now;
        release(member);
      }
    }
    if (state.pool.usable.isEmpty()) {
      tryReleaseOne();
    }
  }

  /** Puts the worker that is due soonest back in use, and returns whether there was one. */
  public boolean tryReleaseOne() {
    Optional<Member> next =
        quarantined.stream()
            .filter(member -> member.live() != null && !member.draining)
            .min(Comparator.comparingLong(member -> member.quarantinedUntil));
    next.ifPresent(this::release);
    return next.isPresent();
  }

  void release(Member member) {
    quarantined.remove(member);
    member.quarantined = false;
    Worker worker = member.live();
    if (worker != null) {
      state.pool.statusChanged(worker);
    }
  }
}
