package dev.daybreak.worker.control;

import dev.daybreak.plan.stage.StageSummary;
import dev.daybreak.protocol.Range;
import dev.daybreak.protocol.RunId;
import dev.daybreak.protocol.ToLeader;
import dev.daybreak.protocol.ToWorker;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The leader's requests for merged summaries. */
final class Summaries {
  private record Request(ToWorker.Summarize order, long session, List<Blob> runs) {}

  private final Outbox out;
  private final Blobs blobs;
  private final Holdings holdings;
  private final Map<Long, Request> requests = new HashMap<>();

  Summaries(Outbox out, Blobs blobs, Holdings holdings) {
    this.out = out;
    this.blobs = blobs;
    this.holdings = holdings;
  }

  void start(ToWorker.Summarize order) {
    begin(order, out.session());
  }

  void merged(long id, StageSummary summary) {
    Request request = requests.remove(id);
    if (request != null) {
      request.runs.forEach(blobs::release);
      out.answer(request.session, new ToLeader.Summarized(request.order.request(), summary));
    }
  }

  void failed(long id, long file) {
    Request request = requests.remove(id);
    if (request != null) {
      request.runs.stream().filter(run -> run.file == file).forEach(holdings::lose);
      request.runs.forEach(blobs::release);
      // The run may have been replaced meanwhile. If not, this tells the leader that it is lost.
      begin(request.order, request.session);
    }
  }

  private void begin(ToWorker.Summarize order, long session) {
    List<Blob> found = new ArrayList<>();
    List<RunId> lost = new ArrayList<>();
    for (Range range : order.ranges()) {
      RunId run = new RunId(order.stage(), range);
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
    long id = out.newRequest();
    found.forEach(blobs::retain);
    requests.put(id, new Request(order, session, found));
    out.add(new Command.Summarize(id, found.stream().map(blob -> blob.file).toList()));
  }
}
