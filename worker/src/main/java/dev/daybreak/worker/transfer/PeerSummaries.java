package dev.daybreak.worker.transfer;

import dev.daybreak.plan.stage.PackedSummary;
import dev.daybreak.protocol.Range;
import dev.daybreak.protocol.RunId;
import dev.daybreak.task.run.CorruptRunException;
import dev.daybreak.worker.control.Command;
import dev.daybreak.worker.control.Event;
import dev.daybreak.worker.store.FileStore;
import dev.daybreak.worker.store.RunSummaries;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/**
 * Summaries that one worker merges for the leader. Any trouble is left for the leader to ask about.
 */
final class PeerSummaries {
  private PeerSummaries() {}

  static Call call(Command.AskSummary order, Consumer<Event> events) {
    Event refused = new Event.SummaryRefused(order.request());
    Consumer<Reply> onReply =
        reply ->
            events.accept(
                reply instanceof Reply.Summary(PackedSummary summary)
                    ? new Event.Summarized(order.request(), summary)
                    : refused);
    var request =
        new Request.Summarize(order.stage(), order.share().ranges(), order.share().samples());
    return new Call(
        request,
        -1,
        0,
        Connection.TURN_BYTES,
        onReply,
        Incoming::discard,
        () -> events.accept(refused));
  }

  /** May wait for the disk. */
  static Reply reply(Request.Summarize wanted, Host host, FileStore store) {
    var summaries = new RunSummaries(store);
    var slow = new AtomicBoolean();
    for (Range range : wanted.ranges()) {
      OptionalLong file = host.fileOf(new RunId(wanted.stage(), range));
      if (file.isEmpty() || slow.get()) {
        return new Reply.NotYet();
      }
      try {
        summaries.add(file.getAsLong(), () -> slow.set(true));
      } catch (CorruptRunException lost) {
        return new Reply.NotYet();
      }
    }
    return new Reply.Summary(summaries.pack(wanted.samples()));
  }
}
