package dev.daybreak.worker;

import dev.daybreak.engine.memory.Billing;
import dev.daybreak.engine.memory.MemoryPool;
import dev.daybreak.engine.memory.TaskContext;
import dev.daybreak.task.Folding;
import dev.daybreak.task.run.CorruptRunException;
import dev.daybreak.task.run.ReadWindows;
import dev.daybreak.task.run.RunBlocks;
import dev.daybreak.worker.control.Command;
import dev.daybreak.worker.control.Event;
import dev.daybreak.worker.store.FileStore;
import dev.daybreak.worker.store.HeldRuns;
import dev.daybreak.worker.store.Kind;
import dev.daybreak.worker.store.RunDraft;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs an owner's folds, each in a slot. Whatever one throws, it ends in exactly one event. */
final class Folds {
  private static final Logger LOG = LoggerFactory.getLogger(Folds.class);
  private static final int READ_WINDOWS = 16;

  /** A fold that leaves more of its input is given up. Its first bucket speaks for the rest. */
  private static final double WORTH_FOLDING = 0.7;

  private final MemoryPool memory;
  private final FileStore store;
  private final Executor threads;
  private final Consumer<Event> events;
  private final Map<Long, SlotGroup.Member> running = new ConcurrentHashMap<>();

  Folds(MemoryPool memory, FileStore store, Executor threads, Consumer<Event> events) {
    this.memory = memory;
    this.store = store;
    this.threads = threads;
    this.events = events;
  }

  void start(Command.Fold fold, HeldSlot slot) {
    TaskContext context = memory.openTask(store.spillFolder(), store.spillSpace(fold.file()), slot);
    running.put(fold.task(), new SlotGroup.Member(slot, context));
    threads.execute(
        () -> {
          Event outcome =
              Billing.to(store.ledger().stage(fold.stage()), () -> run(fold, context, slot.take()));
          slot.leave();
          running.remove(fold.task());
          events.accept(outcome);
        });
  }

  void cancel(long task) {
    if (running.get(task) instanceof SlotGroup.Member fold) {
      fold.context().cancel();
    }
  }

  void cancelAll() {
    running.keySet().forEach(this::cancel);
  }

  void setPriority(long task, int priority) {
    if (running.get(task) instanceof SlotGroup.Member fold) {
      fold.slot().setPriority(priority);
    }
  }

  private Event run(Command.Fold fold, TaskContext context, SlotClock clock) {
    FileStore.Size size;
    try (context;
        HeldRuns inputs = new HeldRuns(store);
        ReadWindows ahead = new ReadWindows(READ_WINDOWS);
        RunDraft output = store.newFold(fold.file())) {
      List<RunBlocks.Part> parts = open(fold, inputs);
      var folding = new Folding(fold.program(), output, context);
      long readBytes = 0;
      for (int bucket = fold.fromBucket(); bucket < fold.toBucket(); bucket++) {
        folding.fold(bucket, new RunBlocks(parts, bucket, bucket + 1, ahead));
        readBytes += bytesOf(parts, bucket);
        if ((double) folding.writtenBytes() > WORTH_FOLDING * (double) readBytes) {
          return new Event.FoldFailed(fold.file());
        }
      }
      size =
          store.sealFold(
              fold.file(),
              output,
              Kind.fetched(fold.stage(), fold.fromBucket(), fold.toBucket()),
              fold.sources().stream().map(Command.Source::range).toList());
    } catch (RuntimeException | Error failure) {
      // Its message may quote a row.
      LOG.info("A fold of {} stopped with {}", fold.stage(), failure.getClass().getSimpleName());
      store.delete(fold.file());
      return new Event.FoldFailed(fold.file());
    }
    return new Event.Folded(
        fold.file(), size.bytes(), size.diskBytes(), clock.slotMicros(), clock.waitMicros());
  }

  private static List<RunBlocks.Part> open(Command.Fold fold, HeldRuns inputs) {
    for (Command.Source source : fold.sources()) {
      if (!inputs.add(source.file(), source.range())) {
        throw new CorruptRunException(source, "it is not on this worker", null);
      }
    }
    return inputs.groups().stream()
        .map(group -> group.part(fold.fromBucket(), fold.toBucket()))
        .toList();
  }

  private static long bytesOf(List<RunBlocks.Part> parts, int bucket) {
    long bytes = 0;
    for (RunBlocks.Part part : parts) {
      bytes +=
          Arrays.stream(part.index().select(bucket, bucket + 1, part.runs()))
              .mapToLong(part.index()::length)
              .sum();
    }
    return bytes;
  }
}
