package dev.daybreak.sim.scale;

import static dev.daybreak.sim.Timeline.SECOND;

import dev.daybreak.protocol.StageId;
import dev.daybreak.protocol.ToLeader;
import dev.daybreak.sim.Timeline;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * Where one worker's runs lie: in its memory, in the page cache or on its disk. The rules are those
 * of docs/contributing/exchanges.md, "Runs on disk". All three count against its capacity.
 */
final class ModelDisk {
  private static final double WRITTEN_ABOVE = 0.75;
  private static final double LARGEST_FILE = 0.5;
  private static final double FIRST_FILE = 1.0 / 16;
  private static final double SPENT_FILE = 1.0 / 8;
  private static final double SPENT_WITHIN = 0.1;
  private static final double SHORT_READ_BYTES = 64 << 10;
  private static final double MERGED_UNTIL_READ = 0.25;

  /** What the worker holds of one stage. */
  static final class Holding {
    final ModelWorker worker;

    /** Null for the blocks that a task has fetched. */
    private final @Nullable StageId stage;

    double bytes;
    private double inMemory;
    private double cached;
    private double onDisk;
    private int files;
    private double partRead;
    private int readers;

    Holding(ModelWorker worker, @Nullable StageId stage) {
      this.stage = stage;
      this.worker = worker;
    }

    /** How much of so many of its bytes the disk must read. */
    double onDiskOf(double wanted) {
      return onDisk == 0 ? 0 : wanted * onDisk / bytes;
    }
  }

  private final Hardware hardware;
  private final Tally tally;
  private final Timeline time;
  private final ModelTraffic traffic;
  private final ModelQueue reads;

  /** Those with runs in memory, in the order in which they are written. */
  private final SequencedSet<Holding> unwritten = new LinkedHashSet<>();

  /** The bytes of each file since the disk last had none to write. */
  private final List<Double> beingWritten = new ArrayList<>();

  private final SequencedSet<Holding> writtenUnread = new LinkedHashSet<>();
  private double inMemory;
  private double cached;
  private double writtenAt;
  private double usedBytes;

  ModelDisk(ModelPool pool, ModelTraffic traffic) {
    this.traffic = traffic;
    hardware = pool.scenario.hardware();
    tally = pool.tally;
    time = pool.time;
    reads = new ModelQueue(time);
  }

  ToLeader.Disk report() {
    return new ToLeader.Disk((long) usedBytes, hardware.disk().capacityBytes());
  }

  boolean hasRoomFor(double bytes) {
    return usedBytes + bytes <= (double) hardware.disk().capacityBytes();
  }

  /** How long new bytes must wait for memory. A file holds its own until all of it is written. */
  long microsUntilRoom() {
    double freeBytes = (double) hardware.runMemoryBytes() - inMemory;
    double micros = writeBacklog();
    for (double bytes : beingWritten.reversed()) {
      freeBytes -= bytes;
      if (freeBytes < 0 || micros <= 0) {
        return (long) Math.max(0, micros);
      }
      micros -= hardware.disk().micros(bytes, 1);
    }
    return 0;
  }

  void add(Holding holding, double bytes) {
    unwritten.addLast(holding);
    keep(holding, bytes);
  }

  /** Blocks that a task has fetched are written only if writing all runs leaves too little room. */
  void addFetched(Holding holding, double bytes) {
    keep(holding, bytes);
    if (inMemory > (double) hardware.runMemoryBytes()) {
      write(holding);
    }
  }

  private void keep(Holding holding, double bytes) {
    use(bytes);
    holding.bytes += bytes;
    holding.inMemory += bytes;
    inMemory += bytes;
    while (inMemory > WRITTEN_ABOVE * (double) hardware.runMemoryBytes() && !unwritten.isEmpty()) {
      write(unwritten.getFirst());
    }
  }

  private void write(Holding holding) {
    boolean isSpent = holding.stage != null && Math.abs(holding.partRead - 1) < SPENT_WITHIN;
    double bytes = Math.min(holding.inMemory, largestFileBytes(holding, isSpent));
    if (!isSpent) {
      writtenUnread.add(holding);
    }
    inMemory -= bytes;
    holding.inMemory -= bytes;
    if (holding.inMemory == 0) {
      unwritten.remove(holding);
    }
    if (!isSpent && 2 * (cached + bytes) <= (double) hardware.cacheBytes()) {
      cached += bytes;
      holding.cached += bytes;
    } else {
      holding.onDisk += bytes;
      holding.files++;
      if (writeBacklog() == 0) {
        beingWritten.clear();
      }
      beingWritten.add(bytes);
      bookWrite(micros(bytes, 1));
    }
  }

  private double largestFileBytes(Holding holding, boolean isSpent) {
    double memory = (double) hardware.runMemoryBytes();
    if (isSpent || holding.stage == null) {
      return (isSpent ? SPENT_FILE : LARGEST_FILE) * memory;
    }
    double unread = writtenUnread.stream().mapToDouble(each -> each.bytes - each.inMemory).sum();
    return Math.clamp(unread / 2, FIRST_FILE * memory, LARGEST_FILE * memory);
  }

  /** It is not known where one run lies, so each place gives up its part. */
  void remove(Holding holding, double bytes) {
    double part = bytes >= holding.bytes ? 1 : bytes / holding.bytes;
    use(-part * holding.bytes);
    inMemory -= part * holding.inMemory;
    cached -= part * holding.cached;
    holding.bytes *= 1 - part;
    holding.inMemory *= 1 - part;
    holding.cached *= 1 - part;
    holding.onDisk *= 1 - part;
    if (part == 1) {
      unwritten.remove(holding);
      writtenUnread.remove(holding);
    }
  }

  private void use(double bytes) {
    usedBytes += bytes;
    tally.useDisk(bytes);
  }

  /** Reads this part of every run, and returns how long that takes. */
  long read(Holding holding, double part, boolean urgent) {
    boolean wasUnread = holding.partRead < 1;
    holding.partRead += part;
    holding.readers++;
    if (wasUnread && holding.partRead > 1 - part / 2 && unwritten.contains(holding)) {
      unwritten.addFirst(holding);
    }
    if (holding.onDisk == 0) {
      return 0;
    }
    if (holding.files > 1
        && holding.partRead / holding.readers * holding.onDisk < SHORT_READ_BYTES * holding.files
        && holding.partRead < MERGED_UNTIL_READ
        && reads.book(0, false) > 0) {
      bookWrite(micros(2 * holding.onDisk, holding.files));
      holding.files = 1;
    }
    return bookRead(holding, part * holding.onDisk, holding.files, urgent);
  }

  /** Reads one run, to copy it, and returns how long that takes. */
  long readRun(Holding holding, double bytes) {
    return holding.onDisk == 0
        ? 0
        : bookRead(holding, bytes * holding.onDisk / holding.bytes, 1, false);
  }

  private long bookRead(Holding holding, double bytes, int places, boolean urgent) {
    double micros = micros(bytes, places);
    double shared = Math.min(micros, writeBacklog());
    double crawling = bytes / holding.worker.health.diskReads.rate() * SECOND;
    traffic.readDisk(bytes, Math.max(crawling, micros + shared));
    writtenAt += shared;
    return reads.book(micros + shared, urgent);
  }

  /** Reads and writes each get half of the disk while there are both. */
  private void bookWrite(double micros) {
    double backlog = writeBacklog();
    double shared = backlog > 0 ? 0 : Math.min(micros, (double) reads.book(0, false));
    reads.book(shared, false);
    writtenAt = time.now() + backlog + micros + shared;
  }

  private double writeBacklog() {
    return Math.max(0, writtenAt - time.now());
  }

  private double micros(double bytes, int places) {
    tally.diskBytes += bytes;
    return hardware.disk().micros(bytes, places);
  }
}
