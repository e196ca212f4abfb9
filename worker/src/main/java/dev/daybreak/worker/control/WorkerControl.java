package dev.daybreak.worker.control;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.stage.KeySketch;
import dev.daybreak.protocol.Peer;
import dev.daybreak.protocol.Range;
import dev.daybreak.protocol.RunId;
import dev.daybreak.protocol.StageId;
import dev.daybreak.protocol.ToLeader;
import dev.daybreak.protocol.ToWorker;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BiConsumer;

/**
 * One worker's decisions. Events go in and commands come out; the host owns threads, clocks, disk
 * and network. The same events always give the same commands. Not thread-safe.
 */
public final class WorkerControl {
  /**
   * What a worker is, for the life of one process.
   *
   * @param blockBytes its memory for young runs and fetched blocks
   * @param diskBytes the most that its files may take
   */
  public record Identity(
      Peer peer, long incarnation, int slots, long memoryBytes, long blockBytes, long diskBytes) {
    public Identity(Peer peer, long incarnation, int slots, long memoryBytes, long diskBytes) {
      this(peer, incarnation, slots, memoryBytes, memoryBytes * 2 / 3, diskBytes);
    }
  }

  private final Identity self;
  private final Outbox out = new Outbox();
  private final Blobs blobs;
  private final Gathering gathering;
  private final Needs needs;
  private final Intakes intakes;
  private final Greetings greetings;
  private final Holdings holdings;
  private final Tasks tasks;
  private final IncomingReplicas replicas;
  private final Summaries summaries;
  private int poolSize;
  private boolean leaving;
  private boolean stopOrdered;
  private long movedBytes;
  private long excessBytes;

  public WorkerControl(Identity self) {
    this.self = self;
    blobs = new Blobs(out, self.diskBytes);
    gathering = new Gathering(self.peer.name(), out, blobs);
    needs = new Needs(blobs, gathering);
    greetings = new Greetings(self.peer, self.memoryBytes, out);
    intakes = new Intakes(self.peer.name(), self.blockBytes, out, blobs, gathering);
    holdings = new Holdings(self.peer.name(), out, blobs, gathering, needs, intakes);
    tasks = new Tasks(self.slots, out, blobs, needs, holdings);
    replicas = new IncomingReplicas(out, blobs, holdings);
    summaries = new Summaries(out, blobs, holdings);
  }

  public List<Command> step(Event event) {
    switch (event) {
      case Event.Recovered(long file, RunId run, long bytes) ->
          holdings.hold(
              run.range(), blobs.recover(file, holdings.stage(run.stage()), run.range(), bytes));
      case Event.Received(long link, ToWorker message) -> receive(link, message);
      case Event.LinkClosed(long link) -> out.closed(link);
      case Event.DiskMeasured(long freeBytes) -> blobs.measured(freeBytes);
      case Event.DiskRefused(Map<Long, Long> bytesByFile) -> blobs.tellWhoFills(bytesByFile);
      case Event.Writing(Map<Long, Long> bytesByFile) -> blobs.tellWhoWrites(bytesByFile);
      case Event.OverMemory(long bytes) -> {
        excessBytes = bytes;
        out.tell(new ToLeader.OverMemory(bytes));
      }
      case Event.StopAsked() -> {
        leaving = true;
        out.tell(new ToLeader.Leaving());
      }
      case Event.Listed listed -> {
        // Each passes over a request that is not its own.
        greetings.answered(listed.request());
        intakes.listed(listed.request(), listed.sent());
        gathering.listed(listed);
      }
      case Event.CopyAsked(RunId run) -> {
        if (holdings.find(run) instanceof Blob blob) {
          blob.sole = false;
        }
      }
      case Event.ListFailed(long request) -> {
        greetings.answered(request);
        intakes.listed(request, List.of());
        gathering.listFailed(request);
      }
      case Event.Fetched fetched -> fetched(fetched);
      case Event.FetchFailed(long file) -> {
        if (blobs.awaited(file) instanceof Blob blob) {
          unanswered(blob);
          gathering.fill(blob.stage);
        }
      }
      case Event.Probed(ToLeader.Probed answer) -> out.tell(answer);
      case Event.StoreFailed failed -> notStored(failed);
      case Event.FileLost(long file) -> {
        if (blobs.present(file) instanceof Blob blob) {
          holdings.lose(blob);
        }
      }
      case Event.SlotLent(long task, boolean lent) -> tasks.setLent(task, lent);
      case Event.TaskStalled(long task) -> out.tell(new ToLeader.TaskStalled(task));
      case Event.TaskPaused(long task, boolean paused) -> tasks.setPaused(task, paused);
      case Event.KeysSeen(long task, KeySketch sketch) ->
          out.tell(new ToLeader.KeysSeen(task, sketch));
      case Event.TaskSealed sealed -> tasks.sealed(sealed);
      case Event.TaskStopped stopped -> tasks.stopped(stopped);
      case Event.Folded folded -> intakes.folded(folded);
      case Event.FoldFailed(long file) -> intakes.foldFailed(file);
      case Event.Summarizing() -> out.tell(new ToLeader.Summarizing());
      case Event.Summarized merged -> summaries.merged(merged.request(), merged.summary());
      case Event.SummaryRefused(long request) -> summaries.refused(request);
      case Event.SummaryFailed(long request, long file) -> summaries.failed(request, file);
    }
    intakes.advance(tasks::anyAlone, tasks.count() == 0);
    tasks.advance();
    if (leaving && !stopOrdered && isEmpty()) {
      stopOrdered = true;
      out.add(new Command.Stop());
    }
    return out.take();
  }

  /** The runs of a stage that this worker offers its peers. */
  public List<Range> heldRuns(StageId stage) {
    StageState state = holdings.find(stage);
    return state == null ? List.of() : List.copyOf(state.runs.keySet());
  }

  /** Disjoint runs within these splits that no other worker is likely to hold, in order. */
  public List<Range> soleRuns(StageId stage, Range splits) {
    StageState state = holdings.find(stage);
    return state == null ? List.of() : state.soleRuns(splits);
  }

  /** The file to serve a run from. */
  public OptionalLong fileOf(RunId run) {
    Blob blob = holdings.find(run);
    return blob == null ? OptionalLong.empty() : OptionalLong.of(blob.file);
  }

  /** Gives each task that has not started, and whether its input is here. */
  public void forEachWaiting(BiConsumer<Command.Work, Boolean> action) {
    tasks.forEachWaiting(action);
  }

  public boolean hasLeader() {
    return out.hasLeader();
  }

  /** Whether this is the link to the newest leader. */
  public boolean obeys(long link) {
    return out.obeys(link);
  }

  /** Whether no job, task or file is left. */
  public boolean isEmpty() {
    return holdings.jobNames().isEmpty() && tasks.count() == 0 && blobs.count() == 0;
  }

  private void receive(long link, ToWorker message) {
    // Invariant: only the newest leader is obeyed. An old one may wake with orders in its socket.
    if (message instanceof ToWorker.Lead(long term) ? !out.follow(link, term) : !out.obeys(link)) {
      return;
    }
    switch (message) {
      case ToWorker.Lead _ -> register();
      case ToWorker.Ping ping -> {
        poolSize = ping.poolSize();
        holdings.stages().forEach(needs::age);
        out.tell(new ToLeader.Heartbeat(ping.number(), blobs.disk(), movedBytes));
        movedBytes = 0;
        tasks.tellWhomTheyAwait();
      }
      case ToWorker.DefineStage define -> holdings.stage(define.stage()).definition = define;
      case ToWorker.Holders(StageId stage, List<Peer> holders) ->
          gathering.addHolders(holdings.stage(stage), holders);
      case ToWorker.Peers(List<Peer> workers) -> greetings.greet(workers);
      case ToWorker.PeersLost(List<String> peers) -> forget(peers);
      case ToWorker.RunTask order -> tasks.add(order);
      case ToWorker.SetPriority(long task, int priority) -> tasks.setPriority(task, priority);
      case ToWorker.YieldStore order -> out.add(new Command.YieldStore(order.stage()));
      case ToWorker.TakeBack(long task) -> tasks.takeBack(task);
      case ToWorker.CancelTask(long task) -> tasks.cancel(task);
      case ToWorker.Summarize order -> summaries.start(order);
      case ToWorker.CopyRuns order -> replicas.start(order);
      case ToWorker.Probe order -> out.add(new Command.Probe(order));
      case ToWorker.Own order -> intakes.own(holdings.stage(order.stage()), order);
      case ToWorker.TakeIn order -> intakes.offer(holdings.stage(order.stage()), order);
      case ToWorker.Disown(StageId stage, int owner) ->
          intakes.drop(intake -> intake.stage.id.equals(stage) && intake.owner == owner);
      case ToWorker.Linked _,
          ToWorker.ReadFooters _,
          ToWorker.KnownPeers _,
          ToWorker.Numbered _ -> {}
      case ToWorker.MayStop() -> out.add(new Command.Stop());
      case ToWorker.DropRuns(List<RunId> runs) -> runs.forEach(holdings::drop);
      case ToWorker.DropJob(String name) -> {
        if (holdings.job(name) instanceof JobState job) {
          tasks.dropJob(job);
        }
      }
    }
  }

  private void register() {
    out.tell(
        new ToLeader.Register(
            self.peer,
            self.incarnation,
            self.slots,
            self.memoryBytes,
            blobs.disk(),
            poolSize,
            holdings.jobNames(),
            holdings.inventory(),
            tasks.inventory(),
            holdings.programs()));
    tasks.tellWhichArePaused();
    intakes.tellWhichAreOwned();
    if (excessBytes > 0) {
      out.tell(new ToLeader.OverMemory(excessBytes));
    }
    if (leaving) {
      out.tell(new ToLeader.Leaving());
    }
  }

  private void fetched(Event.Fetched fetched) {
    movedBytes += fetched.bytes();
    Blob blob = blobs.awaited(fetched.file());
    if (blob == null || blob.source == null) {
      out.add(new Command.Delete(fetched.file()));
      return;
    }
    blobs.arrived(blob, fetched.diskBytes());
    blob.bytes = fetched.bytes();
    if (!fetched.corrupt().isEmpty()) {
      List<RunId> runs = fetched.corrupt().stream().map(r -> new RunId(blob.stage.id, r)).toList();
      out.tell(new ToLeader.RunsLost(blob.source.peer.name(), runs));
    }
    Set<Range> absent = new HashSet<>(fetched.missing());
    absent.addAll(fetched.corrupt());
    if (replicas.isCopy(blob)) {
      replicas.ended(blob, absent.isEmpty());
    } else {
      gathering.arrived(blob, absent);
    }
  }

  private void unanswered(Blob blob) {
    if (blob.source != null) {
      blob.source.unreachable();
    }
    replicas.ended(blob, false);
    gathering.remove(blob);
  }

  private void notStored(Event.StoreFailed failed) {
    Blob blob = blobs.awaited(failed.file());
    if (blob == null) {
      return;
    }
    if (replicas.isCopy(blob)) {
      replicas.ended(blob, false);
      return;
    }
    boolean awaitedByTask = blob.stage.needs.stream().anyMatch(n -> n.tasks > 0 && n.awaits(blob));
    needs.discardUnused(blob.stage);
    if (awaitedByTask && !(failed.code() == ErrorCode.DISK_FULL && holdings.makeRoom())) {
      tasks.failThoseAwaiting(blob, failed.code(), failed.message());
    }
    gathering.remove(blob);
    gathering.fill(blob.stage);
  }

  private void forget(List<String> peers) {
    for (String peer : peers) {
      out.add(new Command.Disconnect(peer));
      gathering.forget(peer);
      intakes.forget(peer);
      greetings.forget(peer);
      blobs.awaitedFrom(peer).forEach(this::unanswered);
    }
    for (StageState stage : holdings.stages()) {
      if (stage.holders.keySet().removeAll(Set.copyOf(peers))) {
        stage.news++;
      }
      gathering.fill(stage);
    }
  }
}
