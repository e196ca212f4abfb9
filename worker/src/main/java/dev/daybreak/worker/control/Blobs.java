package dev.daybreak.worker.control;

import dev.daybreak.protocol.Range;
import dev.daybreak.protocol.ToLeader;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Every file of the worker, and the room that they take. */
final class Blobs {
  private final Outbox out;
  private final long limitBytes;
  private final Map<Long, Blob> present = new LinkedHashMap<>();
  private final Map<Long, Blob> awaited = new LinkedHashMap<>();
  private long lastFile;
  private long usedBytes;
  private long capacityBytes;
  private boolean toldOfWriting;

  Blobs(Outbox out, long limitBytes) {
    this.out = out;
    this.limitBytes = limitBytes;
    capacityBytes = limitBytes;
  }

  /** A new file, to which the caller must add a reference. */
  Blob expect(StageState stage, @Nullable Range run, @Nullable Holder source) {
    Blob blob = new Blob(++lastFile, stage, run, source);
    awaited.put(blob.file, blob);
    return blob;
  }

  Blob recover(long file, StageState stage, Range run, long bytes) {
    lastFile = Math.max(lastFile, file);
    Blob blob = new Blob(file, stage, run, null);
    arrived(blob, bytes);
    return blob;
  }

  void arrived(Blob blob, long diskBytes) {
    awaited.remove(blob.file);
    present.put(blob.file, blob);
    blob.present = true;
    blob.diskBytes = diskBytes;
    usedBytes += diskBytes;
  }

  @Nullable Blob awaited(long file) {
    return awaited.get(file);
  }

  List<Blob> awaitedFrom(String peer) {
    return awaited.values().stream()
        .filter(blob -> blob.source != null && blob.source.peer.name().equals(peer))
        .toList();
  }

  @Nullable Blob present(long file) {
    return present.get(file);
  }

  void retain(Blob blob) {
    blob.references++;
  }

  /** A file that is let go while on its way is forgotten, and deleted when it arrives. */
  void release(Blob blob) {
    if (--blob.references > 0) {
      return;
    }
    awaited.remove(blob.file);
    if (present.remove(blob.file) != null) {
      usedBytes -= blob.diskBytes;
      out.add(new Command.Delete(blob.file));
    }
  }

  void measured(long freeBytes) {
    capacityBytes = usedBytes + Math.min(limitBytes - usedBytes, freeBytes);
  }

  /** Tells the leader whose bytes fill the disk, ahead of the failure that this causes. */
  void tellWhoFills(Map<Long, Long> unfinishedBytes) {
    Map<String, Long> byJob = new TreeMap<>();
    present.values().forEach(blob -> byJob.merge(blob.stage.job.name, blob.diskBytes, Long::sum));
    unfinishedBytes.forEach(
        (file, bytes) -> {
          if (awaited.get(file) instanceof Blob blob) {
            byJob.merge(blob.stage.job.name, bytes, Long::sum);
          }
        });
    out.tell(new ToLeader.DiskFull(byJob));
  }

  /** Lets the leader hold a task that never ends to its team's limit. */
  void tellWhoWrites(Map<Long, Long> unfinishedBytes) {
    Map<String, Long> byJob = new TreeMap<>();
    unfinishedBytes.forEach(
        (file, bytes) -> {
          if (awaited.get(file) instanceof Blob blob && blob.source == null) {
            byJob.merge(blob.stage.job.name, bytes, Long::sum);
          }
        });
    if (toldOfWriting || !byJob.isEmpty()) {
      out.tell(new ToLeader.Writing(byJob));
    }
    toldOfWriting = !byJob.isEmpty();
  }

  boolean overLimit() {
    return usedBytes > limitBytes;
  }

  /** Whether there is room for blocks that no task has asked for. */
  boolean hasSpareRoom() {
    return usedBytes < capacityBytes - capacityBytes / 4;
  }

  ToLeader.Disk disk() {
    return new ToLeader.Disk(usedBytes, capacityBytes, limitBytes);
  }

  int count() {
    return present.size() + awaited.size();
  }
}
