package dev.daybreak.scheduler.blame;

import static dev.daybreak.scheduler.core.Micros.SECOND;
import static java.util.Objects.requireNonNull;

import dev.daybreak.protocol.ToLeader;
import dev.daybreak.scheduler.Tuning;
import dev.daybreak.scheduler.core.State;
import dev.daybreak.scheduler.lineage.Run;
import dev.daybreak.scheduler.membership.Worker;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Finds the workers that tasks wait for and that move far less than the others can, for {@link
 * GreyFailures}.
 *
 * <p>Invariant: load is not failure. A holder that is awaited because it has much to send is not
 * slow, and neither are many workers at once.
 */
public final class PeerWaits {
  /**
   * One ping's sample of a reader's wait.
   *
   * @param holder null if it waited for many
   * @param tasks shared among the holders that they waited for
   */
  private record Wait(Worker reader, @Nullable Worker holder, double tasks, long ping) {
    boolean involves(Worker worker) {
      return reader == worker || holder == worker;
    }
  }

  /** A worker and the waits that are put down to it. */
  private record Cause(Worker worker, List<Wait> waits) {
    double awaitingTasks() {
      return waits.stream().filter(wait -> wait.holder == worker).mapToDouble(Wait::tasks).sum();
    }

    boolean isHolder() {
      return 2 * awaitingTasks() >= tasks();
    }

    /**
     * A wait between just two workers may be the fault of either, until a duplicate of the task or
     * a busy disk shows which.
     */
    boolean isAmbiguous() {
      Map<Worker, Double> byPeer =
          waits.stream()
              .filter(wait -> wait.holder != null)
              .collect(
                  Collectors.groupingBy(
                      wait -> wait.reader == worker ? requireNonNull(wait.holder) : wait.reader,
                      Collectors.summingDouble(Wait::tasks)));
      return !isAtDisk()
          && byPeer.values().stream().anyMatch(tasks -> tasks > (1 - Tuning.SIGNIFICANT) * tasks());
    }

    boolean isAtDisk() {
      return isHolder() && 2 * worker.peerSpeed.diskMicros >= micros();
    }

    double tasks() {
      return waits.stream().mapToDouble(Wait::tasks).sum();
    }

    long micros() {
      return waits.stream().mapToLong(Wait::ping).distinct().count() * Tuning.PING_MICROS;
    }

    /** In bytes a second, while it was awaited. */
    double speed() {
      PeerSpeed speed = worker.peerSpeed;
      return (double)
              (isHolder() ? Math.max(speed.sentBytes, speed.diskBytes) : speed.receivedBytes)
          * SECOND
          / (double) micros();
    }
  }

  private final State state;
  private final List<Wait> waits = new ArrayList<>();

  PeerWaits(State state) {
    this.state = state;
  }

  public void sampled(Worker reader, ToLeader.Awaiting sample) {
    if (sample.holders().isEmpty()) {
      waits.add(new Wait(reader, null, sample.tasks(), state.ping));
    }
    for (String name : sample.holders()) {
      if (state.pool.live(name) instanceof Worker holder) {
        waits.add(
            new Wait(
                reader, holder, (double) sample.tasks() / sample.holders().size(), state.ping));
      }
    }
  }

  /** Ends a period. */
  List<Symptom> takeSymptoms() {
    List<Symptom> symptoms =
        slowCauses().stream()
            .map(
                cause ->
                    new Symptom(
                        cause.worker, describe(cause), waitMicros(cause), strikes(cause), false))
            .toList();
    state.pool.live.forEach(worker -> worker.peerSpeed.startPeriod());
    waits.clear();
    return symptoms;
  }

  private List<Cause> slowCauses() {
    waits.removeIf(wait -> !wait.reader.live || (wait.holder != null && !wait.holder.live));
    List<Cause> slow = new ArrayList<>();
    // Where most disks are busy, a reader may only be last in line for them.
    boolean disksAreBusy =
        2
                * state.pool.live.stream()
                    .filter(w -> 2 * w.peerSpeed.diskMicros >= Symptom.PERIOD_MICROS)
                    .count()
            >= state.pool.live.size();
    for (int looked = 0; looked < Tuning.FAR * Tuning.SAMPLES && !waits.isEmpty(); looked++) {
      Worker worker = mostInvolved();
      Cause cause =
          new Cause(worker, waits.stream().filter(wait -> wait.involves(worker)).toList());
      waits.removeIf(wait -> wait.involves(worker));
      if (2 * cause.micros() >= Symptom.PERIOD_MICROS
          && !cause.isAmbiguous()
          && (cause.isHolder() || !disksAreBusy)
          && cause.speed() < leastSpeedBeside(worker)) {
        slow.add(cause);
      }
    }
    // More than a few have a cause in common.
    return slow.size() > Tuning.SAMPLES ? List.of() : slow;
  }

  /** A holder comes before a reader that is as much involved. */
  private Worker mostInvolved() {
    Map<Worker, Double> tasks = new LinkedHashMap<>();
    waits.stream()
        .filter(wait -> wait.holder != null)
        .forEach(wait -> tasks.merge(wait.holder, wait.tasks, Double::sum));
    waits.forEach(wait -> tasks.merge(wait.reader, wait.tasks, Double::sum));
    return tasks.entrySet().stream()
        .max(Comparator.comparingDouble(Map.Entry::getValue))
        .orElseThrow()
        .getKey();
  }

  /**
   * A stall moves nothing, and load is not this slow. A disk times its own reads, which need only
   * other disks' beside them.
   */
  private int strikes(Cause cause) {
    if (!cause.isHolder()
        || cause.speed() == 0
        || Tuning.FAR * cause.speed() > leastSpeedBeside(cause.worker)) {
      return 1;
    }
    double usual = PeerSpeed.usualDisk(state.pool.live.stream().map(worker -> worker.peerSpeed));
    return cause.isAtDisk() && Double.isFinite(usual) ? Tuning.STRIKES : Tuning.STRIKES - 1;
  }

  /** Far below what the median of the others can do, and below what any sound machine does. */
  double leastSpeedBeside(Worker worker) {
    List<PeerSpeed> others =
        state.pool.live.stream()
            .filter(other -> other != worker)
            .map(other -> other.peerSpeed)
            .toList();
    double[] abilities = others.stream().mapToDouble(PeerSpeed::ability).sorted().toArray();
    double usual = abilities.length == 0 ? 0 : abilities[abilities.length / 2];
    // Where runs mostly stay in memory, the median worker has never shown what its disk can do.
    usual = Math.min(usual, PeerSpeed.usualDisk(others.stream()));
    return Math.min(usual / Tuning.FAR, Tuning.MINOR * state.tuning.networkBytesPerSecond());
  }

  private static double waitMicros(Cause cause) {
    if (!cause.isHolder()) {
      return 0;
    }
    double neededBytes =
        cause.worker.runs.stream().filter(Run::needed).mapToDouble(run -> (double) run.bytes).sum();
    double waitingTasks = cause.awaitingTasks() * Tuning.PING_MICROS / (double) cause.micros();
    return waitingTasks * SECOND * neededBytes / Math.max(1, cause.speed());
  }

  private static String describe(Cause cause) {
    PeerSpeed speed = cause.worker.peerSpeed;
    if (!cause.isHolder()) {
      return "it receives only %s from its peers".formatted(rate(cause.speed()));
    }
    return cause.isAtDisk()
        ? "its disk reads only " + rate(speed.disk)
        : "it sends only %s to peers that wait for it".formatted(rate(cause.speed()));
  }

  private static String rate(double bytesPerSecond) {
    return String.format(Locale.ROOT, "%.1f MB/s", bytesPerSecond / 1e6);
  }
}
