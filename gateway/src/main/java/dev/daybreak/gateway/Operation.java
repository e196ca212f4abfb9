package dev.daybreak.gateway;

import dev.daybreak.plan.ErrorCode;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.apache.hive.service.rpc.thrift.TOperationState;
import org.jspecify.annotations.Nullable;

/**
 * One statement, or one question about the catalog, from its start until it is closed. Thread-safe.
 */
final class Operation {
  /** Clients wait on their socket, and cannot cancel meanwhile. */
  private static final Duration POLL = Duration.ofMillis(500);

  final String sql;

  /** The settings that came with it. */
  final Map<String, String> overlay;

  /** Null unless dbt has sent it. */
  final @Nullable String node;

  private final long startNanos = System.nanoTime();
  private final Connection connection;
  private final StatementRun run;
  private final CompletableFuture<Cursor> ended = new CompletableFuture<>();
  private volatile boolean told;
  private volatile boolean fetched;
  private volatile boolean timedOut;

  Operation(String sql, Map<String, String> overlay, @Nullable String node, Connection connection) {
    this.sql = sql;
    this.overlay = overlay;
    connection.hold(characters());
    this.node = node;
    this.connection = connection;
    run = new StatementRun(connection);
  }

  private long characters() {
    return sql.length()
        + overlay.entrySet().stream().mapToLong(each -> each.toString().length()).sum();
  }

  void start(Function<StatementRun, Result> work) {
    var _ =
        ended.completeAsync(
            () -> new Cursor(run.perform(work), connection), Thread::startVirtualThread);
  }

  void cancelAfter(Duration limit) {
    Thread.startVirtualThread(
        () -> {
          if (!await(limit)) {
            timedOut = true;
            cancel();
          }
        });
  }

  /** Says whether it has ended within the time. */
  boolean await(Duration limit) {
    return ended
        .handle((_, _) -> true)
        .completeOnTimeout(false, limit.toMillis(), TimeUnit.MILLISECONDS)
        .join();
  }

  boolean hasEnded() {
    return ended.isDone();
  }

  /** Null unless it has ended so. */
  @Nullable Failure failure() {
    return ended.isCompletedExceptionally() ? Failure.of(ended.exceptionNow()) : null;
  }

  /** Its state, for a client that is about to be told. */
  TOperationState tell() {
    if (!hasEnded()) {
      return TOperationState.RUNNING_STATE;
    }
    told = true;
    if (!(failure() instanceof Failure failure)) {
      return TOperationState.FINISHED_STATE;
    }
    if (failure.is(ErrorCode.CANCELLED)) {
      return timedOut ? TOperationState.TIMEDOUT_STATE : TOperationState.CANCELED_STATE;
    }
    return TOperationState.ERROR_STATE;
  }

  /** Returns when a poll should be answered. */
  void holdPoll() {
    var _ =
        await(
            node == null ? POLL : Dbt.holdOfPoll(Duration.ofNanos(System.nanoTime() - startNanos)));
  }

  boolean endWasTold() {
    return told;
  }

  /**
   * Whether a client has asked for its result, which dbt does only once it has heard of its end.
   */
  boolean wasFetched() {
    return fetched;
  }

  boolean mayHaveActed() {
    return !(failure() instanceof Failure failure)
        || failure.is(ErrorCode.OUTCOME_UNKNOWN)
        || run.failedHalfway();
  }

  /** Waits for its rows, or throws its failure. */
  Cursor rows() {
    var _ = ended.handle((_, _) -> true).join();
    fetched = true;
    if (failure() instanceof Failure failure) {
      throw new Failure.Raised(failure);
    }
    return ended.resultNow();
  }

  @Nullable String job() {
    return run.job();
  }

  void cancel() {
    if (!hasEnded()) {
      run.cancel();
    }
  }

  void close() {
    cancel();
    connection.hold(-characters());
    var _ = ended.thenAcceptAsync(Cursor::close, Thread::startVirtualThread);
  }
}
