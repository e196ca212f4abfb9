package dev.daybreak.coordinator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.stage.Program;
import dev.daybreak.plan.stage.Sink;
import dev.daybreak.plan.stage.StageSummary;
import dev.daybreak.plan.table.IcebergUrl;
import dev.daybreak.protocol.Peer;
import dev.daybreak.protocol.RunId;
import dev.daybreak.protocol.StageId;
import dev.daybreak.protocol.ToLeader;
import dev.daybreak.protocol.ToWorker;
import dev.daybreak.storage.store.ObjectStore;
import dev.daybreak.storage.store.StoreException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** Speaks the worker's protocol, and does each task at once. A job's output is the job's id. */
public final class FakeWorker {
  public static final String NAME = "worker";
  private static final ToLeader.Disk DISK = new ToLeader.Disk(0, 1L << 40);

  private final ObjectStore store;
  private final Map<StageId, Program> programs = new HashMap<>();
  private final Map<RunId, String> etags = new LinkedHashMap<>();
  private final List<Supplier<String>> partsSent = new ArrayList<>();
  private final List<Integer> stagesRun = new ArrayList<>();
  private final List<Sink.Target> targets = new ArrayList<>();
  private final List<ToWorker.RunTask> held = new ArrayList<>();
  private int scansDone;
  private long term;
  private long incarnation = 1;
  private boolean holdsTasks;
  private boolean defersTasks;
  private boolean lacksInput;
  private String input = "It";

  public FakeWorker(ObjectStore store) {
    this.store = store;
  }

  /** The tasks that it is given meanwhile begin, and never end. */
  public synchronized void holdsTasks(boolean holds) {
    holdsTasks = holds;
  }

  /** The tasks that it is given meanwhile get no slot. */
  public synchronized void defersTasks(boolean defers) {
    defersTasks = defers;
  }

  /** Its scans meanwhile do not find their local file. */
  public synchronized void lacksInput(boolean lacks) {
    lacksInput = lacks;
  }

  /** The same, and they name the file. */
  public synchronized void lacksInput(Path file) {
    input = file.toString();
    lacksInput = true;
  }

  /** Does the tasks that it has held after all, and gives their reports. */
  public synchronized List<ToLeader> endHeldTasks() {
    holdsTasks = false;
    List<ToLeader> reports = held.stream().map(this::run).toList();
    held.clear();
    return reports;
  }

  public synchronized int scansDone() {
    return scansDone;
  }

  public synchronized int partsSent() {
    return partsSent.size();
  }

  /** The stage of each task so far. */
  public synchronized List<Integer> stagesRun() {
    return List.copyOf(stagesRun);
  }

  /** Where each part so far was sent. */
  public synchronized List<Sink.Target> targets() {
    return List.copyOf(targets);
  }

  /** Sends the first part again, as a paused process would on waking. */
  public synchronized void resendFirstPart() {
    try {
      var _ = partsSent.getFirst().get();
    } catch (StoreException e) {
      assertThat(e.kind()).isEqualTo(StoreException.Kind.UPLOAD_GONE);
    }
  }

  public synchronized void wipe() {
    programs.clear();
    etags.clear();
  }

  /** It is a new process on an empty disk, the next time that it registers. */
  public synchronized void restart() {
    wipe();
    incarnation++;
  }

  public synchronized int runsHeld() {
    return etags.size();
  }

  public synchronized List<ToLeader> answer(ToWorker message) {
    return switch (message) {
      case ToWorker.Lead lead when lead.term() >= term -> {
        term = lead.term();
        yield List.of(register());
      }
      case ToWorker.Lead _ -> List.of(new ToLeader.Outranked(term));
      case ToWorker.Ping ping -> List.of(new ToLeader.Heartbeat(ping.number(), DISK));
      case ToWorker.DefineStage define -> {
        programs.put(define.stage(), define.program());
        yield List.of();
      }
      case ToWorker.RunTask task when defersTasks -> {
        held.add(task);
        yield List.of();
      }
      case ToWorker.RunTask task when holdsTasks -> {
        held.add(task);
        yield List.of(new ToLeader.TaskStarted(task.task()));
      }
      case ToWorker.RunTask task -> List.of(new ToLeader.TaskStarted(task.task()), run(task));
      case ToWorker.Summarize ask -> List.of(summarize(ask));
      case ToWorker.DropRuns drop -> {
        drop.runs().forEach(etags::remove);
        yield List.of();
      }
      case ToWorker.DropJob drop -> {
        etags.keySet().removeIf(run -> run.stage().job().equals(drop.job()));
        programs.keySet().removeIf(stage -> stage.job().equals(drop.job()));
        yield List.of();
      }
      default -> List.of();
    };
  }

  private ToLeader register() {
    List<String> jobs = programs.keySet().stream().map(StageId::job).distinct().toList();
    List<ToLeader.HeldRuns> runs =
        etags.keySet().stream()
            .map(
                run ->
                    new ToLeader.HeldRuns(
                        run.stage(), List.of(new ToLeader.HeldRun(run.range(), 1))))
            .toList();
    var self = new Peer(NAME, "127.0.0.1", 1);
    return new ToLeader.Register(
        self, incarnation, 64, 1L << 30, DISK, 1, jobs, runs, List.of(), List.of());
  }

  private ToLeader run(ToWorker.RunTask task) {
    String etag = "";
    stagesRun.add(task.run().stage().stage());
    if (programs.get(task.run().stage()).sink() instanceof Sink.Upload upload) {
      targets.add(upload.target());
      ByteBuffer content = UTF_8.encode(task.run().stage().job());
      partsSent.add(
          () ->
              IcebergUrl.is(upload.target().url())
                  ? FakeTable.write(store, upload.target())
                  : store.uploadPart(
                      upload.target().url(), upload.target().uploadId(), 1, List.of(content)));
      try {
        etag = partsSent.getLast().get();
      } catch (StoreException e) {
        boolean gone = e.kind() == StoreException.Kind.UPLOAD_GONE;
        ErrorCode code = gone ? ErrorCode.UPLOAD_GONE : ErrorCode.STORE_UNAVAILABLE;
        return new ToLeader.TaskFailed(task.task(), code, e.getMessage(), 1);
      }
    } else if (lacksInput) {
      String message = input + " was deleted. " + JobException.UNSEEN_HERE;
      return new ToLeader.TaskFailed(task.task(), ErrorCode.INPUT_CHANGED, message, 1);
    } else {
      scansDone++;
    }
    etags.put(task.run(), etag);
    return new ToLeader.TaskFinished(task.task(), 1000, 0, 1);
  }

  private ToLeader summarize(ToWorker.Summarize ask) {
    List<StageSummary.Result> results =
        ask.ranges().stream()
            .map(
                range ->
                    new StageSummary.Result(
                        range.start(), 1, etags.getOrDefault(new RunId(ask.stage(), range), "")))
            .toList();
    long[] counts = {results.size()};
    return new ToLeader.Summarized(
        ask.request(), new StageSummary(counts, counts, List.of(), List.of(), List.of(), results));
  }
}
