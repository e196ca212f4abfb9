package dev.daybreak.sim.scale;

import static dev.daybreak.sim.Timeline.HOUR;
import static dev.daybreak.sim.Timeline.MINUTE;

import dev.daybreak.scheduler.Tuning;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A pool, its jobs and its misfortunes. */
record Scenario(
    long seed,
    int workers,
    int slots,
    Hardware hardware,
    Tuning tuning,
    List<JobSpec> jobs,
    List<Loss> losses,
    List<Long> leaderDeaths,
    List<GreyFault> greyFaults,
    Map<String, Double> weights) {
  /** Neighbouring places make up a rack, which its workers name. */
  static final int RACK_SIZE = 30;

  /** As the time until a lost machine is replaced. */
  static final long NEVER = 1000 * HOUR;

  /**
   * A machine goes for good, with its disk, and an empty one takes its place.
   *
   * @param silent whether it goes without closing its sockets
   */
  record Loss(long micros, int place, boolean silent, long replacedAfterMicros) {}

  static Scenario of(long seed, int workers, int slots, List<JobSpec> jobs) {
    return new Scenario(
        seed,
        workers,
        slots,
        Hardware.ample(1.25e9),
        Tuning.DEFAULT,
        jobs,
        List.of(),
        List.of(),
        List.of(),
        Map.of());
  }

  Scenario with(Tuning other) {
    return new Scenario(
        seed, workers, slots, hardware, other, jobs, losses, leaderDeaths, greyFaults, weights);
  }

  Scenario on(Hardware machines) {
    return new Scenario(
        seed, workers, slots, machines, tuning, jobs, losses, leaderDeaths, greyFaults, weights);
  }

  /** Any other team has a weight of 1. */
  Scenario weighing(Map<String, Double> teams) {
    return new Scenario(
        seed, workers, slots, hardware, tuning, jobs, losses, leaderDeaths, greyFaults, teams);
  }

  Scenario withFaults(List<Loss> machines, List<Long> leaders) {
    return new Scenario(
        seed, workers, slots, hardware, tuning, jobs, machines, leaders, greyFaults, weights);
  }

  Scenario suffering(GreyFault... faults) {
    return new Scenario(
        seed,
        workers,
        slots,
        hardware,
        tuning,
        jobs,
        losses,
        leaderDeaths,
        List.of(faults),
        weights);
  }

  /**
   * Kills a random machine of those that are up, at even gaps from one moment until another. A
   * place may be struck again once it has been refilled.
   */
  Scenario losingSteadily(long from, long until, long gapMicros, long replacedAfterMicros) {
    var random = new SplittableRandom(~seed);
    long[] backAt = new long[workers];
    List<Loss> drawn = new ArrayList<>();
    for (long at = from; at < until; at += gapMicros) {
      long now = at;
      int[] up = IntStream.range(0, workers).filter(place -> backAt[place] <= now).toArray();
      int place = up[random.nextInt(up.length)];
      backAt[place] = at + replacedAfterMicros;
      drawn.add(new Loss(at, place, false, replacedAfterMicros));
    }
    return withFaults(drawn, leaderDeaths);
  }

  /**
   * The time that the jobs would take if a fault cost only its machine's slots, for as long as that
   * is away or ailing.
   */
  double idealMicros(long cleanMicros) {
    NavigableMap<Long, Integer> changes = new TreeMap<>();
    for (Loss loss : losses) {
      changes.merge(loss.micros, -1, Integer::sum);
      changes.merge(loss.micros + loss.replacedAfterMicros, 1, Integer::sum);
    }
    for (GreyFault fault : greyFaults) {
      int struck = (int) IntStream.range(0, workers).filter(fault::strikesWorker).count();
      changes.merge(fault.fromMicros(), -struck, Integer::sum);
      changes.merge(fault.untilMicros(), struck, Integer::sum);
    }
    double left = (double) cleanMicros * workers;
    long now = 0;
    int up = workers;
    for (Map.Entry<Long, Integer> change : changes.entrySet()) {
      double done = (double) up * (double) (change.getKey() - now);
      if (done >= left) {
        break;
      }
      left -= done;
      now = change.getKey();
      up += change.getValue();
    }
    return (double) now + left / up;
  }

  /** Machines go silent at random, at this rate each, and are replaced two minutes later. */
  Scenario losing(double perWorkerHour) {
    var random = new SplittableRandom(~seed);
    double meanGap = HOUR / (perWorkerHour * workers);
    List<Loss> drawn = new ArrayList<>();
    for (double at = 0; at < 24 * HOUR; ) {
      at -= meanGap * StrictMath.log(1 - random.nextDouble());
      drawn.add(new Loss((long) at, random.nextInt(workers), true, 2 * MINUTE));
    }
    return withFaults(drawn, leaderDeaths);
  }

  /** Also loses this many neighbours at once. */
  Scenario losingRack(long micros, int size) {
    int first = new SplittableRandom(seed).nextInt(workers / size) * size;
    Stream<Loss> rack =
        IntStream.range(first, first + size)
            .mapToObj(place -> new Loss(micros, place, true, 2 * MINUTE));
    return withFaults(
        Stream.concat(losses.stream(), rack)
            .sorted(Comparator.comparingLong(Loss::micros))
            .toList(),
        leaderDeaths);
  }

  /** How much longer or shorter than its mean a split is, whichever policy runs it. */
  double luck(String job, int stage, int split) {
    return new SplittableRandom(seed + 1_000_003L * (31L * job.hashCode() + stage) + split)
        .nextDouble(0.8, 1.2);
  }

  /** The jobs' work divided by the pool's slots. */
  double packedMicros() {
    return (double) jobs.stream().mapToLong(JobSpec::totalMicros).sum() / (workers * slots);
  }
}
