package dev.daybreak.reference;

import dev.daybreak.engine.block.BlockSource;
import dev.daybreak.engine.memory.DiskSpace;
import dev.daybreak.engine.memory.MemoryPool;
import dev.daybreak.engine.memory.TaskContext;
import dev.daybreak.plan.stage.Program;
import dev.daybreak.plan.stage.Slice;
import dev.daybreak.plan.stage.Stage;
import dev.daybreak.plan.stage.StageSummary;
import dev.daybreak.storage.store.ObjectStore;
import dev.daybreak.task.Inputs;
import dev.daybreak.task.Task;
import dev.daybreak.task.TaskRunner;
import dev.daybreak.task.TaskSlots;
import dev.daybreak.task.python.Interpreters;
import dev.daybreak.task.run.RunBlocks;
import dev.daybreak.task.run.RunFile;
import dev.daybreak.task.run.RunReader;
import dev.daybreak.task.run.RunWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/** Runs stages one at a time on a pool of threads, and keeps their runs in a scratch folder. */
final class LocalStages implements AutoCloseable {
  private static final String JOB = "reference";
  private static final String ONLY_PLAN = "";

  private record Run(int firstSplit, RunFile file, StageSummary summary) {}

  private final Reference.Options options;
  private final MemoryPool memory;
  private final TaskRunner runner;
  private final ExecutorService threads;
  private final Path folder;
  private final Map<Integer, List<Run>> runs = new ConcurrentHashMap<>();
  private final Map<Path, RunReader> readers = new ConcurrentHashMap<>();

  LocalStages(ObjectStore store, Reference.Options options) {
    this.options = options;
    // Blocks are made small only in a run that stands in for several machines.
    double byteNanos = options.workers() > 1 ? MemoryPool.NETWORK_BYTE_NANOS : 0;
    memory = new MemoryPool(options.memoryBytes(), options.slots(), byteNanos);
    runner = new TaskRunner(memory, store, false, Interpreters.NONE);
    threads = Executors.newFixedThreadPool(options.slots());
    try {
      folder = Files.createTempDirectory(options.scratch(), "daybreak-reference");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  StageSummary run(Stage stage) {
    options.onStage().accept(stage);
    int count = stage.splits().size();
    // As on a cluster, where one worker would have no bytes to save.
    boolean wide =
        options.workers() > 1
            && !Program.combinedKeys(stage.program().root(), stage.program().sink()).isEmpty();
    int width =
        Integer.highestOneBit(Math.clamp(count / (2 * options.slots()), 1, stage.maxRange()));
    List<CompletableFuture<Run>> tasks = new ArrayList<>();
    for (int first = 0; first < count; first += width) {
      Task task =
          new Task(
              JOB,
              stage.id(),
              ONLY_PLAN,
              stage.program(),
              first,
              stage.splits().subList(first, Math.min(count, first + width)));
      tasks.add(CompletableFuture.supplyAsync(() -> run(task, wide), threads));
    }
    try {
      List<Run> made = tasks.stream().map(CompletableFuture::join).toList();
      runs.put(stage.id(), made);
      return StageSummary.merge(made.stream().map(Run::summary).toList());
    } catch (CompletionException e) {
      tasks.forEach(task -> task.cancel(false));
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  /** Deletes the runs of all other stages. */
  void keepOnly(List<Integer> stages) {
    for (int stage : List.copyOf(runs.keySet())) {
      if (!stages.contains(stage)) {
        Objects.requireNonNull(runs.remove(stage)).forEach(this::delete);
      }
    }
  }

  /** Waits for the tasks that a failed stage left running. No stage can run after it. */
  void stop() {
    threads.close();
  }

  @Override
  public void close() {
    stop();
    runner.release(JOB);
    readers.values().forEach(RunReader::close);
    try (Stream<Path> paths = Files.walk(folder)) {
      for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(path);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Run run(Task task, boolean wide) {
    try (TaskContext context =
            memory.openTask(folder.resolve("spill"), DiskSpace.UNBOUNDED, options.slot());
        RunWriter writer = new RunWriter(folder.resolve(task.stage() + "-" + task.firstSplit()))) {
      StageSummary summary =
          wide ? runWide(task, context, writer) : runner.run(task, context, this::open, writer);
      return new Run(task.firstSplit(), writer.seal(new byte[0]), summary);
    }
  }

  /** Its slots take turns, since the threads have other tasks. */
  private StageSummary runWide(Task task, TaskContext first, RunWriter writer) {
    try (TaskContext second = memory.openTask(first.spillFolder())) {
      TaskSlots slots =
          new TaskSlots() {
            @Override
            public int count() {
              return 2;
            }

            @Override
            public void inEach(BiConsumer<TaskContext, Inputs> work) {
              work.accept(second, LocalStages.this::open);
              work.accept(first, LocalStages.this::open);
            }
          };
      return runner.runWide(task, first, slots, writer);
    }
  }

  private BlockSource open(Slice slice) {
    return new RunBlocks(
        Objects.requireNonNull(runs.get(slice.stage())).stream()
            .filter(
                run -> run.firstSplit() >= slice.fromSplit() && run.firstSplit() < slice.toSplit())
            .map(run -> readers.computeIfAbsent(run.file().path(), _ -> run.file().open()).part())
            .toList(),
        slice.fromBucket(),
        slice.toBucket());
  }

  private void delete(Run run) {
    Optional.ofNullable(readers.remove(run.file().path())).ifPresent(RunReader::close);
    try {
      Files.delete(run.file().path());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
