package dev.daybreak.coordinator.leader;

import dev.daybreak.coordinator.log.Batch;
import dev.daybreak.coordinator.log.Change;
import dev.daybreak.coordinator.log.Footprint;
import dev.daybreak.coordinator.log.Verdict;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Group commit: gathers changes while a batch is being replicated, and sends them as the next. */
final class Outbox {
  /** By {@link Footprint}. A larger proposal goes alone. Ratis refuses an entry over 4 MiB. */
  static final long BATCH_BYTES = 2 << 20;

  /** Changes that go in one batch, and the request that awaits the verdict on the first. */
  record Proposal(List<Change> changes, @Nullable Long request, Precondition precondition) {
    Proposal(List<Change> changes, @Nullable Long request) {
      this(changes, request, Precondition.NONE);
    }
  }

  /**
   * A proposal that has had its turn.
   *
   * @param instead the verdict, if a barrier was logged in its place
   */
  record Sent(Proposal proposal, @Nullable Verdict instead) {
    List<Change> changes() {
      return instead == null ? proposal.changes() : List.of(new Change.Barrier());
    }
  }

  private final long epoch;
  private final Deque<Proposal> waiting = new ArrayDeque<>();
  private List<Sent> underWay = List.of();

  Outbox(long epoch) {
    this.epoch = epoch;
  }

  void add(Proposal proposal) {
    waiting.add(proposal);
  }

  /** Whether {@link #next} would give a batch. */
  boolean hasNext() {
    return underWay.isEmpty() && !waiting.isEmpty();
  }

  /** Whether the proposals that wait would end all of so many jobs. */
  boolean endsAll(int jobs) {
    return jobs > 0
        && waiting.size() >= jobs
        && waiting.stream()
                .flatMap(proposal -> proposal.changes().stream())
                .filter(Change.Ended.class::isInstance)
                .count()
            >= jobs;
  }

  /**
   * The next batch, if there is one and the last is committed.
   *
   * @param judge gives the verdict on a proposal that must be left out, and null for any other
   */
  @Nullable Batch next(Function<Proposal, @Nullable Verdict> judge) {
    if (!hasNext()) {
      return null;
    }
    underWay = new ArrayList<>();
    List<Change> changes = new ArrayList<>();
    long bytes = 0;
    boolean ends = false;
    // Invariant: a proposal is judged by a log that has every earlier change of rights, and a
    // submission by one that has every earlier end, since that job may have written its output.
    for (boolean last = false; !last && !waiting.isEmpty(); ) {
      List<Change> next = waiting.getFirst().changes();
      bytes += Footprint.of(next);
      if ((bytes > BATCH_BYTES && !changes.isEmpty())
          || (ends && next.stream().anyMatch(Change.Submitted.class::isInstance))) {
        break;
      }
      Proposal proposal = waiting.removeFirst();
      var sent = new Sent(proposal, judge.apply(proposal));
      underWay.add(sent);
      changes.addAll(sent.changes());
      last = sent.changes().stream().anyMatch(Change::changesRights);
      ends |= sent.changes().stream().anyMatch(Change.Ended.class::isInstance);
    }
    return new Batch(epoch, changes);
  }

  /** Takes the proposals of the batch that has just been committed. */
  List<Sent> committed() {
    List<Sent> done = underWay;
    underWay = List.of();
    return done;
  }
}
