package dev.daybreak.sim.scale;

import static dev.daybreak.sim.Timeline.MILLI;
import static dev.daybreak.sim.Timeline.SECOND;
import static java.lang.Double.POSITIVE_INFINITY;
import static java.util.Objects.requireNonNull;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * What a pool's machines can do. Each rate is in bytes a second.
 *
 * @param linkRate of each worker, each way
 * @param memoryBytes a worker's {@code --memory}
 * @param cacheBytes what its machine has beyond that
 */
record Hardware(
    Cpu cpu,
    double linkRate,
    Disk disk,
    Store store,
    Leader leader,
    long memoryBytes,
    long cacheBytes) {
  private static final long MIB = 1 << 20;
  private static final long GIB = 1 << 30;

  /** A worker's process over its stages' threads: the collector, the compiler and the network. */
  private static final double RUNTIME = 1.43;

  /** Linux's weight for such a thread, over that of an ordinary one. */
  private static final double TEN_STEPS_NICER = 110.0 / 1024;

  /**
   * A worker's cores, which its slots and its transfers share.
   *
   * @param speed the part of a core's time that the host leaves it
   * @param runtime what a unit of a stage's work costs
   * @param peerMicrosPerByte at each end
   * @param requestMicros at each end, for one request to a peer
   * @param niceWeight the share of a core that a long job's task has, beside other work
   * @param uneven whether some machines are slower than others, as those with other tenants are
   */
  record Cpu(
      int cores,
      double speed,
      double runtime,
      double peerMicrosPerByte,
      double storeMicrosPerByte,
      double requestMicros,
      double niceWeight,
      boolean uneven) {
    /** The share that the host left each of 600 real workers, over the median one's. */
    private static final NavigableMap<Double, Double> SPEED_BY_QUANTILE =
        new TreeMap<>(
            Map.of(
                0.0, 0.55, 0.01, 0.64, 0.02, 0.7, 0.05, 0.77, 0.1, 0.86, 0.25, 0.96, 0.5, 1.03,
                0.75, 1.08));

    private static final double GOLDEN_RATIO = 0.6180339887;

    Cpu(int cores, double speed, double runtime, double peer, double store, double request) {
      this(cores, speed, runtime, peer, store, request, 1, false);
    }

    /** Those of the machine at this place in the pool. */
    Cpu at(int place) {
      double quantile = (place + 1) * GOLDEN_RATIO % 1;
      double own = uneven ? requireNonNull(SPEED_BY_QUANTILE.floorEntry(quantile)).getValue() : 1;
      return new Cpu(
          cores,
          own * speed,
          runtime,
          peerMicrosPerByte,
          storeMicrosPerByte,
          requestMicros,
          niceWeight,
          false);
    }

    static Cpu plain(int cores) {
      return new Cpu(cores, 1, 1, 0, 0, 0);
    }
  }

  /** A worker's disk. Reads and writes share both rates. */
  record Disk(double rate, double operationsPerSecond, long capacityBytes) {
    static final Disk LOCAL = new Disk(1e9, 20_000);
    static final Disk CAPPED = new Disk(125 * MIB, 750);

    private static final double LONGEST_OPERATION_BYTES = 512 << 10;

    Disk(double rate, double operationsPerSecond) {
      this(rate, operationsPerSecond, Long.MAX_VALUE);
    }

    /** The time that it takes over these bytes, which lie in so many places. */
    double micros(double bytes, double places) {
      double operations = Math.max(places, bytes / LONGEST_OPERATION_BYTES);
      return SECOND * Math.max(bytes / rate, operations / operationsPerSecond);
    }
  }

  /** Servers that each have these rates. One of them holds any one object. */
  record Store(int servers, double readRate, double uploadRate) {}

  /**
   * What the leader takes for all but scheduling.
   *
   * @param admitMicros from a submission to its first stage
   * @param stepMicros from a stage's end to the next one's start
   * @param commitMicros from the last stage's end to the job's
   * @param messageMicros of its network threads, for each message. With 0, messages cost nothing
   * @param summaryByteMicros of those threads, for each byte of a summary
   */
  record Leader(
      long admitMicros,
      long stepMicros,
      long commitMicros,
      double messageMicros,
      double summaryByteMicros) {
    static final Leader LOOPBACK = new Leader(40 * MILLI, 8 * MILLI, 32 * MILLI, 0, 0);
    static final Leader REMOTE = new Leader(700 * MILLI, 40 * MILLI, 60 * MILLI, 10, 0.002);

    Leader readingSummariesAt(double byteMicros) {
      return new Leader(admitMicros, stepMicros, commitMicros, messageMicros, byteMicros);
    }
  }

  /** The reference pool: two virtual cores, which also run the tunnels that are its links. */
  static Hardware tunnelled(int stores) {
    return new Hardware(
        new Cpu(2, 0.83, RUNTIME, 0.003, 0.0038, 300),
        235e6,
        Disk.LOCAL,
        new Store(stores, 900e6, 370e6),
        Leader.REMOTE,
        5 * GIB,
        3 * GIB);
  }

  /** The same machines with one core each, and outputs that all the stores share. */
  static Hardware oneCore(int stores) {
    return new Hardware(
            new Cpu(1, 0.84, RUNTIME, 0.003, 0.0038, 300, TEN_STEPS_NICER, true),
            125e6,
            Disk.LOCAL,
            new Store(stores, 900e6, 370e6),
            Leader.REMOTE,
            3 * GIB,
            GIB)
        .withPooledStore();
  }

  /** Eight cores, 32 GB and 10 Gbit/s. These are round figures, and were not measured. */
  static Hardware cloud(int workers) {
    return new Hardware(
        new Cpu(8, 1, RUNTIME, 0.0005, 0.0005, 20),
        1.25e9,
        Disk.LOCAL,
        new Store(workers, 900e6, 370e6),
        Leader.REMOTE,
        28 * GIB,
        4 * GIB);
  }

  /** One core and a small, capped disk, for each of several workers on one machine. */
  static Hardware cramped(long diskBytes) {
    return new Hardware(
        new Cpu(1, 1, 1, 0.0005, 0.0005, 100),
        1.25e9,
        new Disk(200 * MIB, 20_000, diskBytes),
        new Store(1, 900e6, 370e6),
        Leader.LOOPBACK,
        512 * MIB,
        64 * MIB);
  }

  /** Only slots and links limit anything. */
  static Hardware ample(double linkRate) {
    return new Hardware(
        Cpu.plain(Integer.MAX_VALUE),
        linkRate,
        new Disk(POSITIVE_INFINITY, POSITIVE_INFINITY),
        new Store(1, POSITIVE_INFINITY, POSITIVE_INFINITY),
        Leader.LOOPBACK,
        64 * GIB,
        0);
  }

  Hardware with(Cpu other) {
    return new Hardware(other, linkRate, disk, store, leader, memoryBytes, cacheBytes);
  }

  Hardware with(Leader other) {
    return new Hardware(cpu, linkRate, disk, store, other, memoryBytes, cacheBytes);
  }

  Hardware with(Disk other) {
    return new Hardware(cpu, linkRate, other, store, leader, memoryBytes, cacheBytes);
  }

  /** For an output of many objects, which the servers share. */
  Hardware withPooledStore() {
    var pooled = new Store(1, store.servers * store.readRate, store.servers * store.uploadRate);
    return new Hardware(cpu, linkRate, disk, pooled, leader, memoryBytes, cacheBytes);
  }

  Hardware tight() {
    return withMemory(1600 * MIB, 500 * MIB);
  }

  Hardware withMemory(long bytes, long beyondBytes) {
    return new Hardware(cpu, linkRate, disk, store, leader, bytes, beyondBytes);
  }

  /** The memory that holds runs. */
  long runMemoryBytes() {
    return memoryBytes / 3;
  }

  /** The memory from which operators reserve. */
  long poolBytes() {
    return memoryBytes / 3;
  }

  double linkMicros(double bytes) {
    return bytes / linkRate * SECOND;
  }
}
