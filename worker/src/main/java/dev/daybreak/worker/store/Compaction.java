package dev.daybreak.worker.store;

import dev.daybreak.protocol.StageId;
import dev.daybreak.task.run.CorruptRunException;
import dev.daybreak.task.run.RunIndex;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.Executor;

/**
 * Merges a stage's files on disk into fewer, once its consumers prove to be so many that each gets
 * only a sliver of a file. Thread-safe.
 *
 * <p>That reads and writes every byte once more, so it pays only where reads are very short, really
 * wait for the disk, and have mostly yet to come. All reads since the last merge count, since after
 * a loss every reader comes back at once for a sliver.
 */
final class Compaction {
  private static final int READS_JUDGED = 256;
  private static final int SHORT_READ_BYTES = 64 << 10;
  private static final int SLOW_READ_NANOS = 200_000;
  private static final int STAGES_REMEMBERED = 64;

  /** An index takes 32 bytes of heap a block, so this keeps it to 3% of the memory for blocks. */
  private static final int MEMORY_BYTES_PER_BLOCK = 1024;

  private static final class Tally {
    long reads;
    long bytes;
    long nanos;
    long bytesEver;
    boolean merging;
  }

  private final FileStore store;
  private final Executor background;
  private final long mostBlocks;
  private final SequencedMap<StageId, Tally> tallies = new LinkedHashMap<>(16, 0.75f, true);

  Compaction(FileStore store, long memoryBytes, Executor background) {
    this.store = store;
    this.background = background;
    mostBlocks = Math.max(1 << 16, memoryBytes / MEMORY_BYTES_PER_BLOCK);
  }

  synchronized void noteRead(StageId stage, long bytes, long nanos) {
    Tally tally = tallies.computeIfAbsent(stage, _ -> new Tally());
    if (tallies.size() > STAGES_REMEMBERED) {
      tallies.pollFirstEntry();
    }
    tally.bytes += bytes;
    tally.bytesEver += bytes;
    tally.nanos += nanos;
    if (++tally.reads % READS_JUDGED == 0
        && !tally.merging
        && tally.bytes < tally.reads * SHORT_READ_BYTES
        && tally.nanos > tally.reads * SLOW_READ_NANOS) {
      tally.merging = true;
      long servedBytes = tally.bytesEver;
      background.execute(() -> merge(stage, servedBytes, tally));
    }
  }

  private void merge(StageId stage, long servedBytes, Tally tally) {
    Map<DiskBacking, List<Long>> onDisk = store.onDisk(Kind.runsOf(stage));
    if (4 * servedBytes > onDisk.keySet().stream().mapToLong(file -> file.bytes).sum()) {
      return;
    }
    boolean merged = false;
    List<Long> batch = new ArrayList<>();
    long segments = 0;
    long blocks = 0;
    for (var file : onDisk.entrySet()) {
      RunIndex index;
      try {
        index = file.getKey().index();
      } catch (CorruptRunException deletedOrDamaged) {
        continue;
      }
      if (segments + index.segments() > store.mergeWindows()
          || blocks + index.blocks() > mostBlocks) {
        merged |= mergeIfMany(batch, segments);
        batch.clear();
        segments = blocks = 0;
      }
      batch.addAll(file.getValue());
      segments += index.segments();
      blocks += index.blocks();
    }
    merged |= mergeIfMany(batch, segments);
    // Only after a gain may it be tried again.
    synchronized (this) {
      tally.merging = !merged;
      tally.reads = tally.bytes = tally.nanos = 0;
    }
  }

  private boolean mergeIfMany(List<Long> files, long segments) {
    return segments >= 4 && store.merge(files);
  }
}
