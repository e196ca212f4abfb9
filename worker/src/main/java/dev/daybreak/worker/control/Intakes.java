package dev.daybreak.worker.control;

import static java.util.Objects.requireNonNull;

import dev.daybreak.plan.stage.Owners;
import dev.daybreak.plan.stage.Program;
import dev.daybreak.protocol.Priorities;
import dev.daybreak.protocol.Range;
import dev.daybreak.protocol.ToLeader;
import dev.daybreak.protocol.ToWorker;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/**
 * Takes in the buckets that this worker owns while their stage still runs, folds them if their rows
 * can be combined, and hands them to the tasks that come to read them.
 *
 * <p>Invariant: all of that is optional. Nothing here complains of a holder or fails a task, and it
 * stops when its share of memory is full, since blocks on disk would cost more than they save.
 */
final class Intakes {
  /** All intakes together hold at most this fraction of the worker's memory for blocks. */
  private static final int MEMORY_DIVISOR = 2;

  /** Fewer rows than fill this part of that are not worth a fold. */
  private static final double LEAST_FOLDED = 0.25;

  /** The last fold's rows are read again, so the next waits for this many times their bytes. */
  private static final int FRESH_PER_FOLDED = 6;

  /**
   * But it waits only until they fill this part of the room, which leaves some for more to come.
   */
  private static final double MOST_UNFOLDED = 0.6;

  /** A worker with no task folds this part of the room, if that is twice the last fold's bytes. */
  private static final double LEAST_FOLDED_IF_IDLE = 1.0 / 16;

  /** Keys repeat more among more rows, so a fold that failed is tried again with so many. */
  private static final double RETRY_GROWTH = 1.5;

  /** A holder with so many times an even share has a hot bucket, which will be cut among tasks. */
  private static final int HOT_SHARES = 3;

  private static final int ALWAYS_TAKEN_BYTES = 16 << 10;

  /** It holds a reference to its file. */
  private record Ask(Intake intake, ToWorker.TakeIn.Offer offer, Blob blob) {}

  /** It holds references to its output and inputs. */
  private record Fold(Intake intake, Blob output, List<Blob> inputs, List<Range> runs) {}

  private final String self;
  private final Outbox out;
  private final Blobs blobs;
  private final Gathering gathering;
  private final long mostBytes;
  private final List<Intake> all = new ArrayList<>();
  private final Map<Long, Ask> asks = new LinkedHashMap<>();
  private final Map<Long, Fold> folds = new LinkedHashMap<>();

  Intakes(String self, long blockBytes, Outbox out, Blobs blobs, Gathering gathering) {
    this.self = self;
    this.out = out;
    this.blobs = blobs;
    this.gathering = gathering;
    mostBytes = blockBytes / MEMORY_DIVISOR;
  }

  void own(StageState stage, ToWorker.Own order) {
    if (stage.definition instanceof ToWorker.DefineStage(_, Program program, _)
        && program.owners() instanceof Owners owners
        && !stage.intakes.containsKey(order.owner())) {
      var intake = new Intake(blobs, stage, owners, order, program.folds());
      stage.intakes.put(order.owner(), intake);
      all.add(intake);
    }
  }

  void offer(StageState stage, ToWorker.TakeIn order) {
    // Each owner starts elsewhere, so that no holder is everyone's first.
    List<ToWorker.TakeIn.Offer> offers = new ArrayList<>(order.offers());
    offers.removeIf(offer -> offer.holder().name().equals(self));
    // Every task's fetches pass it, and so do those of a smaller exchange.
    double offeredBytes =
        offers.stream().mapToLong(ToWorker.TakeIn.Offer::bytes).average().orElse(0);
    for (Intake intake : stage.intakes.values()) {
      Collections.rotate(offers, -intake.owner);
      intake.fetchPriority = Priorities.BACKGROUND + Math.getExponent(1.0 + offeredBytes);
      // A fold pauses no task until one waits for it.
      intake.priority = Math.max(0, order.priority());
      if (intake.read.isEmpty()) {
        offers.forEach(offer -> intake.offers.put(offer.holder().name(), offer));
      }
    }
  }

  void listed(long request, List<Range> sent) {
    if (!(asks.remove(request) instanceof Ask ask)) {
      return;
    }
    Intake intake = ask.intake;
    if (ask.blob.present && !sent.isEmpty()) {
      Intake.Sent earlier =
          intake.sent.computeIfAbsent(ask.offer.holder().name(), _ -> new Intake.Sent());
      earlier.runs.addAll(sent);
      earlier.offeredBytes = ask.offer.bytes();
      intake.keep(ask.blob, sent.stream().filter(intake.taken::fits).toList());
    }
    close(ask);
  }

  void folded(Event.Folded event) {
    Fold fold = requireNonNull(folds.remove(event.file()));
    Intake intake = fold.intake;
    blobs.arrived(fold.output, event.diskBytes());
    fold.output.bytes = event.bytes();
    // An input may have been lost meanwhile, and its runs taken in again.
    if (intake.taken.blobs().containsAll(fold.inputs)) {
      intake.failedBytes = 0;
      fold.inputs.forEach(intake::lose);
      intake.keep(fold.output, fold.runs);
    }
    out.tell(new ToLeader.Folded(intake.stage.id, event.slotMicros(), event.waitMicros()));
    close(fold);
  }

  /** If the rows are at fault, the task that reads them will say so. */
  void foldFailed(long file) {
    Fold fold = requireNonNull(folds.remove(file));
    fold.intake.failedBytes =
        fold.inputs.stream().filter(input -> !input.folded).mapToLong(input -> input.bytes).sum();
    close(fold);
  }

  /** Stops waiting for a peer that is gone. */
  void forget(String peer) {
    abandon(ask -> ask.offer.holder().name().equals(peer));
    all.forEach(intake -> intake.offers.remove(peer));
  }

  /** Deletes these intakes. Tasks that waited for them fetch for themselves. */
  void drop(Predicate<Intake> unwanted) {
    for (Intake intake : all.stream().filter(unwanted).toList()) {
      all.remove(intake);
      intake.stage.intakes.remove(intake.owner);
      abandon(ask -> ask.intake.equals(intake));
      if (intake.folding instanceof Blob output) {
        out.add(new Command.Cancel(taskOf(output)));
      }
      List.copyOf(intake.taken.blobs()).forEach(intake::lose);
      for (Need need : intake.readers()) {
        need.intake = null;
        gathering.fill(need);
      }
    }
  }

  void tellWhichAreOwned() {
    all.forEach(intake -> out.tell(new ToLeader.Owning(intake.stage.id, intake.owner)));
  }

  /** Call after every event. No fold starts beside a task that must run alone. */
  void advance(BooleanSupplier anyAlone, boolean idle) {
    for (Intake intake : all) {
      ask(intake);
      List<Need> readers = intake.readers();
      if (!readers.isEmpty()) {
        serve(intake, readers);
      } else if (isDueToFold(intake, idle) && !anyAlone.getAsBoolean()) {
        fold(intake);
      }
    }
    drop(intake -> intake.read.cardinality() == intake.width());
  }

  private void ask(Intake intake) {
    long room = mostBytes - all.stream().mapToLong(Intake::bytes).sum();
    int buckets = requireNonNull(intake.stage.definition).program().sink().buckets();
    for (Iterator<ToWorker.TakeIn.Offer> offers = intake.offers.values().iterator();
        offers.hasNext(); ) {
      ToWorker.TakeIn.Offer offer = offers.next();
      String holder = offer.holder().name();
      Intake.Sent earlier = intake.sent.getOrDefault(holder, new Intake.Sent());
      long expected = Math.max(0, offer.bytes() - earlier.offeredBytes) * intake.width() / buckets;
      if (expected > mostBytes / 2) {
        offers.remove();
      } else if (expected > room) {
        return;
      } else if (!intake.asking.containsKey(holder)) {
        offers.remove();
        room -= expected;
        request(intake, offer, expected, List.copyOf(earlier.runs));
      }
    }
  }

  private void request(Intake intake, ToWorker.TakeIn.Offer offer, long expected, List<Range> had) {
    Blob blob = blobs.expect(intake.stage, null, new Holder(offer.holder()));
    blobs.retain(blob);
    intake.asking.put(offer.holder().name(), expected);
    intake.comingBytes += expected;
    long request = out.newRequest();
    asks.put(request, new Ask(intake, offer, blob));
    Need taken = intake.taken;
    int most =
        Math.clamp(
            Math.min(HOT_SHARES * expected, mostBytes / 2), ALWAYS_TAKEN_BYTES, Integer.MAX_VALUE);
    out.add(
        new Command.ListRuns(
            request,
            offer.holder(),
            intake.stage.id,
            intake.fetchPriority,
            new Command.Along(
                blob.file, taken.fromBucket, taken.toBucket, taken.splits, expected, most, had)));
  }

  private void serve(Intake intake, List<Need> readers) {
    int priority = readers.stream().mapToInt(need -> need.priority).min().orElseThrow();
    if (intake.folding instanceof Blob output && priority < intake.priority) {
      intake.priority = priority;
      out.add(new Command.SetPriority(taskOf(output), priority));
    }
    if (intake.isBusy()) {
      return;
    }
    intake.offers.clear();
    for (Need need : readers) {
      need.addAll(intake.taken);
      need.primed = !need.blobs().isEmpty();
      need.intake = null;
      intake.read.set(need.fromBucket, need.toBucket);
      gathering.fill(need);
    }
  }

  private boolean isDueToFold(Intake intake, boolean idle) {
    double fresh = (double) intake.unfoldedBytes;
    if (!intake.folds
        || intake.folding != null
        || !intake.read.isEmpty()
        || fresh <= RETRY_GROWTH * (double) intake.failedBytes) {
      return false;
    }
    double share = (double) mostBytes / all.size();
    double folded = (double) intake.foldedBytes;
    boolean lacksRoom = !intake.offers.isEmpty() && intake.asking.isEmpty();
    // While the pool waits for a stage's last tasks, this shortens the stage that follows.
    boolean usesIdleTime =
        idle
            && folded > 0
            && intake.asking.isEmpty()
            && fresh > Math.max(LEAST_FOLDED_IF_IDLE * share, 2 * folded);
    return lacksRoom
        || usesIdleTime
        || fresh
            > Math.min(
                MOST_UNFOLDED * (share - folded),
                Math.max(LEAST_FOLDED * share, FRESH_PER_FOLDED * folded));
  }

  private void fold(Intake intake) {
    Need taken = intake.taken;
    Blob output = blobs.expect(intake.stage, null, null);
    output.folded = true;
    blobs.retain(output);
    List<Blob> inputs = List.copyOf(taken.blobs());
    inputs.forEach(blobs::retain);
    List<Command.Source> sources = taken.sources();
    folds.put(
        output.file,
        new Fold(intake, output, inputs, sources.stream().map(Command.Source::range).toList()));
    intake.folding = output;
    out.add(
        new Command.Fold(
            taskOf(output),
            intake.priority,
            output.file,
            intake.stage.id,
            requireNonNull(intake.stage.definition).program(),
            taken.fromBucket,
            taken.toBucket,
            sources));
  }

  /** The leader's tasks are never below zero. */
  private static long taskOf(Blob output) {
    return -output.file;
  }

  private void abandon(Predicate<Ask> unwanted) {
    asks.values().stream().filter(unwanted).forEach(this::close);
    asks.values().removeIf(unwanted);
  }

  private void close(Ask ask) {
    ask.intake.comingBytes -= requireNonNull(ask.intake.asking.remove(ask.offer.holder().name()));
    blobs.release(ask.blob);
  }

  private void close(Fold fold) {
    fold.intake.folding = null;
    fold.inputs.forEach(blobs::release);
    blobs.release(fold.output);
  }
}
