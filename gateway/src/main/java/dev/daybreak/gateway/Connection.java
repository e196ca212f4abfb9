package dev.daybreak.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.daybreak.api.Outcome;
import dev.daybreak.api.Rows;
import dev.daybreak.api.Submission;
import dev.daybreak.api.TokenSeal;
import dev.daybreak.api.client.RefusedException;
import dev.daybreak.api.client.UnreachableException;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** One client's session: what its statements have set, and its open operations. Thread-safe. */
final class Connection {
  /** Beyond this the oldest that has ended is closed, since dbt closes none. */
  static final int MAX_OPERATIONS = 100;

  /** In place of a reply's number, for a request that has no cookie. */
  static final long NO_REPLY = 0;

  /** About what a digest takes in a set. */
  private static final long DIGEST_BYTES = 150;

  private static final Pattern CACHE = Pattern.compile("(?i)\\bCACHE\\b");

  final UUID id = UUID.randomUUID();
  final Login login;
  final SharedSession session;

  /** False once the gateway has stopped. */
  final BooleanSupplier isServed;

  final Replies replies = new Replies(this::hold);
  private final @Nullable String team;
  private final Quota bytes;
  private final Map<UUID, Connection> byOperation;
  private final LongSupplier clockNanos;
  private final Map<UUID, Operation> operations = new LinkedHashMap<>();

  /** The digests of dbt's statements that were closed unfetched, to make room for others. */
  private final Set<String> displaced = new HashSet<>();

  private @Nullable Operation last;
  private @Nullable String lastNode;
  private boolean closed;
  private boolean ofDbt;
  private volatile boolean mayHaveCached;
  private long newestReply = NO_REPLY;
  private volatile long usedNanos;

  /** The team is null for the token's own. */
  Connection(
      Login login,
      @Nullable String team,
      Quota bytes,
      Map<UUID, Connection> byOperation,
      LongSupplier clockNanos,
      BooleanSupplier isServed) {
    this.isServed = isServed;
    this.login = login;
    this.team = team;
    this.bytes = bytes;
    this.byOperation = byOperation;
    this.clockNanos = clockNanos;
    session = new SharedSession(team, this::hold);
    touch();
  }

  void touch() {
    usedNanos = clockNanos.getAsLong();
  }

  boolean isIdleFor(Duration time) {
    return clockNanos.getAsLong() - usedNanos >= time.toNanos();
  }

  /** Counts what an operation holds against the team. A negative amount is given back. */
  void hold(long amount) {
    if (amount > 0) {
      bytes.take(login.payer(), amount);
    } else {
      bytes.give(login.payer(), -amount);
    }
  }

  /** Runs the statements once, however often it is sent. */
  Submission submissionOf(String sql) {
    if (CACHE.matcher(sql).find()) {
      mayHaveCached = true;
    }
    return new Submission(
        sql,
        Map.of(),
        Map.of(),
        Rows.SPARK_OUTPUT,
        false,
        team,
        Dbt.nodeOf(sql).orElse("sql"),
        null,
        null,
        List.of(),
        null,
        "spark");
  }

  /** Its statements are dbt's from now on, whatever their comments say. */
  synchronized void openedByDbt() {
    ofDbt = true;
  }

  /** A request shows that its client has had the reply of this number. */
  synchronized void clientHad(long reply) {
    newestReply = Math.max(newestReply, reply);
  }

  /**
   * dbt makes one call at a time. It has no cookie in the one that follows a proxy's error page.
   */
  private boolean mayBeLateCopy(String sql, long lastReply) {
    return lastReply < newestReply
        && (lastReply != NO_REPLY
            || ((last == null || !sql.equals(last.sql)) && wasLeftUnfetched(sql)));
  }

  private boolean wasLeftUnfetched(String sql) {
    return displaced.contains(digestOf(sql))
        || operations.values().stream()
            .anyMatch(each -> each.sql.equals(sql) && !each.wasFetched());
  }

  private static String digestOf(String sql) {
    return TokenSeal.digest(sql.getBytes(UTF_8));
  }

  /** Null unless dbt has sent it. */
  private @Nullable String nodeOf(String sql) {
    String node = Dbt.nodeOf(sql, lastNode);
    return node == null && ofDbt ? "" : node;
  }

  /** Starts a statement, unless it is dbt's retry of the last one. */
  synchronized UUID execute(String sql, Map<String, String> given, Heard heard, long lastReply) {
    if (nodeOf(sql) != null && mayBeLateCopy(sql, lastReply)) {
      throw new JobException(
          ErrorCode.OUTCOME_UNKNOWN,
          "This statement was not run, since it may be a late copy of one that dbt has sent again meanwhile.");
    }
    Map<String, String> overlay = SessionOptions.ofStatement(given, team);
    Function<StatementRun, Result> work =
        run -> run.executeWithOverlay(overlay, Dbt.withOwnStagingView(sql));
    if (last == null || !overlay.equals(last.overlay)) {
      return start(sql, overlay, work);
    }
    return switch (Dbt.sendingOf(sql, heard, last)) {
      case NEW -> start(sql, overlay, work);
      case NEW_OR_RETRY -> start(sql, overlay, _ -> refusePossibleRetry());
      case RETRY -> add(last);
    };
  }

  private static Result refusePossibleRetry() {
    throw new JobException(
        ErrorCode.OUTCOME_UNKNOWN,
        "This statement equals the one before, which has acted. It was not run again, since it may be dbt's retry after a lost reply. If both are meant, make them differ, as by a comment, or use the binary port.");
  }

  /** Starts work that gives rows, in the background. */
  UUID start(String sql, Function<StatementRun, Result> work) {
    return start(sql, Map.of(), work);
  }

  private synchronized UUID start(
      String sql, Map<String, String> overlay, Function<StatementRun, Result> work) {
    if (closed) {
      throw new JobException(ErrorCode.CANCELLED, "The session is closed.");
    }
    makeRoomFor(1);
    var operation = new Operation(sql, overlay, nodeOf(sql), this);
    last = operation;
    lastNode = operation.node;
    operation.start(work);
    return add(operation);
  }

  private UUID add(Operation operation) {
    UUID handle = UUID.randomUUID();
    operations.put(handle, operation);
    byOperation.put(handle, this);
    makeRoomFor(0);
    return handle;
  }

  private void makeRoomFor(int more) {
    while (operations.size() + more > MAX_OPERATIONS) {
      displace(
          operations.entrySet().stream()
              .filter(
                  each ->
                      each.getValue().hasEnded()
                          || Collections.frequency(operations.values(), each.getValue()) > 1)
              .findFirst()
              .orElseThrow(
                  () ->
                      new JobException(
                          ErrorCode.LIMIT_EXCEEDED,
                          "A connection can run %d statements at once.".formatted(MAX_OPERATIONS)))
              .getKey());
    }
  }

  private void displace(UUID handle) {
    Operation oldest = get(handle);
    close(handle);
    if (oldest.node != null && !oldest.wasFetched() && !displaced.contains(digestOf(oldest.sql))) {
      hold(DIGEST_BYTES);
      displaced.add(digestOf(oldest.sql));
    }
  }

  synchronized Operation get(UUID handle) {
    if (!(operations.get(handle) instanceof Operation operation)) {
      throw new JobException(ErrorCode.JOB_NOT_FOUND, "The operation is closed.");
    }
    return operation;
  }

  /** An operation that was repeated has several handles, and goes with the last. */
  synchronized void close(UUID handle) {
    byOperation.remove(handle);
    if (operations.remove(handle) instanceof Operation operation
        && !operations.containsValue(operation)) {
      operation.close();
      // It is no longer counted.
      last = operation.equals(last) ? null : last;
    }
  }

  synchronized void close() {
    List.copyOf(operations.keySet()).forEach(this::close);
    hold(-DIGEST_BYTES * displaced.size());
    displaced.clear();
    if (session.close() instanceof String sealed && mayHaveCached) {
      Thread.startVirtualThread(() -> freeCachedRows(sealed));
    }
    replies.close();
    closed = true;
  }

  private void freeCachedRows(String sealed) {
    try {
      var request = new Outcome.Request(submissionOf("CLEAR CACHE"), sealed, Map.of());
      var _ = login.client().execute(request, Duration.ZERO, () -> !isServed.getAsBoolean());
    } catch (UnreachableException | RefusedException _) {
      // They expire in a day.
    }
  }
}
