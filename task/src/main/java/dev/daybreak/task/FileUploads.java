package dev.daybreak.task;

import dev.daybreak.engine.memory.Billing;
import dev.daybreak.engine.memory.TaskContext;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.storage.parquet.FileReport;
import dev.daybreak.storage.source.BackgroundReads;
import dev.daybreak.storage.store.StoreException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Sends one split's data files to the store. Small ones go many at once, since a year of small days
 * would otherwise wait for 730 replies in turn. Their reports keep the files' order.
 *
 * <p>Invariant: every attempt at a split writes the same bytes under the same names. Only a job
 * that a restored pool runs again can find other bytes there, and then names its file by its
 * content.
 */
final class FileUploads implements AutoCloseable {
  private static final int MAX_FILES = 32;
  private static final int MAX_NAMES = 5;
  private static final int MAX_PUTS = 8;
  private static final long MAX_PUTS_NANOS = 20_000_000_000L;
  private static final long FIRST_PAUSE_NANOS = 10_000_000;

  /** The files on their way may hold so much while the next is encoded. */
  private static final long MAX_BYTES = 8 << 20;

  private static final long LEASE_CHECK_NANOS = 20_000_000;
  private static final Executor THREADS =
      Billing.through(
          Executors.newCachedThreadPool(Thread.ofPlatform().name("data-files").daemon().factory()));

  private record Upload(PartContent content, CompletableFuture<FileReport> report) {}

  private final DataFolder folder;
  private final TaskContext context;
  private final LongFunction<String> spareName;

  /** If not null, it stores a file under another name at each call, and says where. */
  private @Nullable BiFunction<String, PartContent, String> stage;

  private final Consumer<FileReport> written;
  private final Deque<Upload> underWay = new ArrayDeque<>();
  private long bytesUnderWay;

  /** Takes the name for a number that no file of the split has by its place. */
  FileUploads(
      DataFolder folder,
      TaskContext context,
      LongFunction<String> spareName,
      Consumer<FileReport> written) {
    this.folder = folder;
    this.context = context;
    this.spareName = spareName;
    this.written = written;
  }

  /** For files whose names nobody knows in advance, and of which only the reported ones count. */
  static FileUploads renaming(
      DataFolder folder,
      TaskContext context,
      BiFunction<String, PartContent, String> stage,
      Consumer<FileReport> written) {
    var uploads = new FileUploads(folder, context, Long::toString, written);
    uploads.stage = stage;
    return uploads;
  }

  /** Takes over the content. If that had to spill, memory is short, so no other file joins it. */
  void start(FileReport file, PartContent content) {
    underWay.add(
        new Upload(content, CompletableFuture.supplyAsync(() -> send(file, content), THREADS)));
    bytesUnderWay += content.bytes();
    if (content.hasSpilled()) {
      finish();
    }
    while (underWay.size() >= MAX_FILES || bytesUnderWay > MAX_BYTES) {
      finishFirst();
    }
  }

  /** Waits until every file is stored. */
  void finish() {
    while (!underWay.isEmpty()) {
      finishFirst();
    }
  }

  private void finishFirst() {
    written.accept(BackgroundReads.await(endOfFirst(), null));
  }

  /** No cancellation ends this wait, since the upload still uses its content. */
  private Future<FileReport> endOfFirst() {
    Upload first = underWay.removeFirst();
    if (!first.report.isDone()) {
      var _ = context.slot().lendDuring(() -> first.report.handle((_, _) -> true).join());
    }
    bytesUnderWay -= first.content.bytes();
    first.content.close();
    return first.report;
  }

  private FileReport send(FileReport file, PartContent content) {
    if (stage != null) {
      return sendRenamed(file, content, stage);
    }
    if (putUntilAnswered(file.name(), content)) {
      return file;
    }
    String spare = spareName.apply(numberOf(content));
    if (!putUntilAnswered(spare, content)) {
      throw new JobException(
          ErrorCode.OUTPUT_EXISTS,
          "Another writer has put %s in %s. Submit the job again.".formatted(spare, folder.url()));
    }
    return file.named(spare);
  }

  /**
   * A full store may turn a write away by closing its connection. The same bytes can be sent again,
   * where a failed task would be computed again, and pause its job.
   */
  private boolean putUntilAnswered(String name, PartContent content) {
    long startNanos = System.nanoTime();
    for (int tries = 1; ; tries++) {
      try {
        return put(name, content);
      } catch (JobException e) {
        if (!(e.getCause() instanceof StoreException failure)
            || failure.kind() != StoreException.Kind.DOUBTFUL
            || tries == MAX_PUTS
            || System.nanoTime() - startNanos > MAX_PUTS_NANOS) {
          throw e;
        }
        LockSupport.parkNanos(FIRST_PAUSE_NANOS << (tries - 1));
      }
    }
  }

  /** A task that is tried again writes all its files again, so one lost reply must not fail it. */
  private FileReport sendRenamed(
      FileReport file, PartContent content, BiFunction<String, PartContent, String> stage) {
    for (int tries = 1; ; tries++) {
      awaitLease();
      try {
        return file.named(stage.apply(file.name(), content));
      } catch (JobException e) {
        if (e.code() != ErrorCode.STORE_UNAVAILABLE || tries >= MAX_NAMES) {
          throw e;
        }
      }
    }
  }

  /** Far above any file's place among its split's. */
  private static long numberOf(PartContent content) {
    var checksum = new CRC32C();
    content.forEach(piece -> checksum.update(piece.duplicate()));
    return content.bytes() << Integer.SIZE | checksum.getValue();
  }

  private boolean put(String name, PartContent content) {
    awaitLease();
    return folder.keep(name, content, content.bytes());
  }

  /** A worker that has lost its leader may not have heard that the job has ended, and was swept. */
  private void awaitLease() {
    while (!context.slot().isCountedOn()) {
      context.checkCancelled();
      LockSupport.parkNanos(LEASE_CHECK_NANOS);
    }
    context.checkCancelled();
  }

  /** Waits for what is under way, so that no file lands after its task has ended. */
  @Override
  public void close() {
    while (!underWay.isEmpty()) {
      var _ = endOfFirst();
    }
  }
}
