package dev.daybreak.worker.control;

import dev.daybreak.plan.stage.PackedSummary;
import dev.daybreak.plan.stage.Samples;
import dev.daybreak.protocol.Peer;
import dev.daybreak.protocol.Range;
import dev.daybreak.protocol.RunId;
import dev.daybreak.protocol.ToLeader;
import dev.daybreak.protocol.ToWorker;
import dev.daybreak.protocol.ToWorker.Summarize.Share;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The leader's requests for merged summaries, of this worker's runs and of some peers'. */
final class Summaries {
  private static final class Request {
    final ToWorker.Summarize order;
    final long session;
    final List<PackedSummary> parts = new ArrayList<>();
    final List<String> without = new ArrayList<>();
    int awaited;

    Request(ToWorker.Summarize order, long session) {
      this.order = order;
      this.session = session;
      awaited = 1 + order.others().size();
    }
  }

  /** A command that is under way, with the runs that it reads or the peer that it asks. */
  private record Step(Request request, List<Blob> runs, @Nullable Peer peer) {}

  private final Outbox out;
  private final Blobs blobs;
  private final Holdings holdings;
  private final Map<Long, Step> steps = new HashMap<>();

  Summaries(Outbox out, Blobs blobs, Holdings holdings) {
    this.out = out;
    this.blobs = blobs;
    this.holdings = holdings;
  }

  void start(ToWorker.Summarize order) {
    var request = new Request(order, out.session());
    for (Share share : order.others()) {
      long id = begin(new Step(request, List.of(), share.holder()));
      out.add(new Command.AskSummary(id, order.stage(), share));
    }
    readOwnRuns(request);
  }

  void merged(long id, PackedSummary summary) {
    if (steps.remove(id) instanceof Step step) {
      step.runs.forEach(blobs::release);
      step.request.parts.add(summary);
      stepEnded(step.request);
    }
  }

  void refused(long id) {
    if (steps.remove(id) instanceof Step step && step.peer != null) {
      step.request.without.add(step.peer.name());
      stepEnded(step.request);
    }
  }

  void failed(long id, long file) {
    if (steps.remove(id) instanceof Step step) {
      step.runs.stream().filter(run -> run.file == file).forEach(holdings::lose);
      step.runs.forEach(blobs::release);
      // The run may have been replaced meanwhile. If not, this tells the leader that it is lost.
      readOwnRuns(step.request);
    }
  }

  private void stepEnded(Request request) {
    if (--request.awaited > 0) {
      return;
    }
    ToWorker.Summarize order = request.order;
    List<PackedSummary> parts = List.copyOf(request.parts);
    if (parts.size() == 1) {
      out.answer(
          request.session,
          new ToLeader.Summarized(order.request(), parts.getFirst(), request.without));
      return;
    }
    request.parts.clear();
    request.awaited = 1;
    long samples = order.samples() + order.others().stream().mapToLong(Share::samples).sum();
    long id = begin(new Step(request, List.of(), null));
    out.add(new Command.MergeSummaries(id, parts, (int) Math.min(samples, Samples.MAX_COUNT)));
  }

  private void readOwnRuns(Request request) {
    List<Blob> found = new ArrayList<>();
    List<RunId> lost = new ArrayList<>();
    for (Range range : request.order.ranges()) {
      RunId run = new RunId(request.order.stage(), range);
      Blob blob = holdings.find(run);
      if (blob == null) {
        lost.add(run);
      } else {
        found.add(blob);
      }
    }
    if (!lost.isEmpty()) {
      holdings.tellLost(lost);
      return;
    }
    found.forEach(blobs::retain);
    List<Long> files = found.stream().map(blob -> blob.file).toList();
    out.add(
        new Command.Summarize(
            begin(new Step(request, found, null)), files, request.order.samples()));
  }

  private long begin(Step step) {
    long id = out.newRequest();
    steps.put(id, step);
    return id;
  }
}
