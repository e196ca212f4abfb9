package dev.daybreak.scheduler.blame;

import dev.daybreak.protocol.ToLeader;
import dev.daybreak.protocol.ToWorker;
import dev.daybreak.scheduler.Tuning;
import dev.daybreak.scheduler.core.State;
import dev.daybreak.scheduler.membership.Worker;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Tries the disks and links of workers that stand aside, so that none is given work to find out
 * whether it is well. Each has one probe at a time, with a pause after it.
 */
public final class Probes {
  private record Probe(
      long request, Worker reader, long nextMicros, Consumer<ToLeader.Probed> onAnswer) {}

  private final State state;
  private final Map<Worker, Probe> latest = new HashMap<>();
  private final Map<Long, Worker> subjects = new HashMap<>();

  public Probes(State state) {
    this.state = state;
  }

  boolean isDue(Worker subject) {
    return !(latest.get(subject) instanceof Probe probe)
        || state.now >= probe.nextMicros
        || !probe.reader.live;
  }

  /** The subject is one of the two. An answer may never come. */
  void send(Worker subject, Worker reader, Worker holder, Consumer<ToLeader.Probed> onAnswer) {
    long request = state.newId();
    Probe probe = new Probe(request, reader, state.now + Tuning.PATIENCE_MICROS, onAnswer);
    if (latest.put(subject, probe) instanceof Probe earlier) {
      subjects.remove(earlier.request);
    }
    subjects.put(request, subject);
    state.outbox.send(reader, new ToWorker.Probe(request, holder.peer));
  }

  /** Times the worker's disk, unless that is known or under way. */
  public void timeDisk(Worker worker) {
    if (Double.isInfinite(worker.peerSpeed.disk) && isDue(worker)) {
      send(worker, worker, worker, answer -> worker.peerSpeed.probed(answer));
    }
  }

  public void answered(ToLeader.Probed answer) {
    if (subjects.remove(answer.request()) instanceof Worker subject
        && latest.get(subject) instanceof Probe probe) {
      long nextMicros = state.now + Tuning.RETRY_MICROS;
      latest.put(subject, new Probe(probe.request, probe.reader, nextMicros, _ -> {}));
      probe.onAnswer.accept(answer);
    }
  }

  /** Call at each tick. */
  public void forgetThoseGone() {
    latest.keySet().removeIf(subject -> !subject.live);
    subjects.values().retainAll(latest.keySet());
  }
}
