package dev.daybreak.worker.control;

import dev.daybreak.protocol.Range;
import dev.daybreak.protocol.RunId;
import dev.daybreak.protocol.StageId;
import dev.daybreak.protocol.ToLeader;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The jobs of which the worker keeps anything, and the runs that it offers. */
final class Holdings {
  private final String self;
  private final Outbox out;
  private final Blobs blobs;
  private final Gathering gathering;
  private final Needs needs;
  private final Intakes intakes;
  private final Map<String, JobState> jobs = new LinkedHashMap<>();

  Holdings(
      String self, Outbox out, Blobs blobs, Gathering gathering, Needs needs, Intakes intakes) {
    this.intakes = intakes;
    this.self = self;
    this.out = out;
    this.blobs = blobs;
    this.gathering = gathering;
    this.needs = needs;
  }

  StageState stage(StageId id) {
    return jobs.computeIfAbsent(id.job(), JobState::new).stage(id);
  }

  @Nullable StageState find(StageId id) {
    JobState job = jobs.get(id.job());
    return job == null ? null : job.stages.get(id);
  }

  @Nullable Blob find(RunId run) {
    StageState stage = find(run.stage());
    return stage == null ? null : stage.runs.get(run.range());
  }

  @Nullable JobState job(String name) {
    return jobs.get(name);
  }

  List<String> jobNames() {
    return List.copyOf(jobs.keySet());
  }

  List<StageState> stages() {
    return jobs.values().stream().flatMap(job -> job.stages.values().stream()).toList();
  }

  /** Offers a run. It replaces an older one, which may have been made again for being corrupt. */
  void hold(Range range, Blob blob) {
    blobs.retain(blob);
    Blob older = blob.stage.runs.put(range, blob);
    if (older != null) {
      letGo(older);
    }
    gathering.fill(blob.stage);
  }

  /** Stops offering a run. Tasks that already count on it keep it until they end. */
  void drop(RunId run) {
    Blob blob = find(run);
    if (blob != null) {
      blob.stage.runs.remove(run.range());
      letGo(blob);
    }
  }

  /** A file cannot be read. Tasks that have not started look elsewhere. */
  void lose(Blob blob) {
    if (blob.run != null && blob.stage.runs.remove(blob.run, blob)) {
      tellLost(List.of(new RunId(blob.stage.id, blob.run)));
      blobs.release(blob);
    }
    gathering.remove(blob);
    gathering.fill(blob.stage);
  }

  void tellLost(List<RunId> runs) {
    out.tell(new ToLeader.RunsLost(self, runs));
  }

  /** Deletes all of a job that has no waiting tasks left. */
  void drop(JobState job) {
    jobs.remove(job.name);
    job.dropped = true;
    gathering.forget(job);
    intakes.drop(intake -> intake.stage.job.equals(job));
    for (StageState stage : job.stages.values()) {
      needs.discardUnused(stage);
      stage.runs.values().forEach(blobs::release);
      stage.runs.clear();
      stage.holders.clear();
    }
  }

  /**
   * Deletes the fetched blocks that no task waits for, and returns whether that freed any disk.
   * Which runs to evict is for the leader to say: only it knows how jobs rank.
   */
  boolean makeRoom() {
    long usedBytes = blobs.disk().usedBytes();
    stages().forEach(needs::discardUnused);
    intakes.drop(intake -> intake.readers().isEmpty());
    return blobs.disk().usedBytes() < usedBytes;
  }

  List<ToLeader.HeldRuns> inventory() {
    List<ToLeader.HeldRuns> inventory = new ArrayList<>();
    for (StageState stage : stages()) {
      List<ToLeader.HeldRun> runs = new ArrayList<>();
      stage.runs.forEach((range, blob) -> runs.add(new ToLeader.HeldRun(range, blob.diskBytes)));
      if (!runs.isEmpty()) {
        inventory.add(new ToLeader.HeldRuns(stage.id, runs));
      }
    }
    return inventory;
  }

  List<StageId> programs() {
    return stages().stream()
        .filter(stage -> stage.definition != null)
        .map(stage -> stage.id)
        .toList();
  }

  private void letGo(Blob run) {
    for (Need need : run.stage.needs) {
      if (need.tasks == 0 && run.references > 1) {
        need.remove(run, _ -> true);
      }
    }
    blobs.release(run);
  }
}
