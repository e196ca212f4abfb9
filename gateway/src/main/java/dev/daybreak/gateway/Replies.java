package dev.daybreak.gateway;

import static java.util.Objects.requireNonNull;

import dev.daybreak.api.TokenSeal;
import dev.daybreak.plan.JobException;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import org.apache.thrift.TException;
import org.jspecify.annotations.Nullable;

/**
 * Answers a copy of a session's last call with that call's reply. Hive's JDBC driver sends one by
 * itself when an HTTP connection breaks. Thread-safe.
 *
 * <p>Thrift's Java client numbers its calls, so two equal messages are one call. Python's gives
 * every call the same number, and sends none again.
 */
final class Replies {
  /**
   * A copy of an earlier call, which a proxy has held up, is refused. So many are known by their
   * messages, and older ones by their numbers.
   */
  private static final int REMEMBERED = 32;

  interface Call {
    byte[] answer() throws TException;
  }

  private final LongConsumer hold;
  private final SequencedMap<String, Integer> seen = new LinkedHashMap<>();
  private @Nullable Integer lastForgotten;
  private @Nullable CompletableFuture<byte[]> last;
  private long heldBytes;
  private boolean closed;
  private volatile int openingNumber;

  /** What is kept is counted as for {@link Connection#hold}. */
  Replies(LongConsumer hold) {
    this.hold = hold;
  }

  void openedBy(int number) {
    openingNumber = number;
  }

  /** Makes the call, unless it has been made. It throws if that one's reply is no longer kept. */
  byte[] once(int number, byte[] message, Call call) throws TException {
    if (number == openingNumber) {
      return call.answer();
    }
    var mine = new CompletableFuture<byte[]>();
    CompletableFuture<byte[]> first = enter(number, TokenSeal.digest(message), mine);
    if (first.equals(mine)) {
      try {
        byte[] reply = call.answer();
        keep(mine, reply.length);
        mine.complete(reply);
      } finally {
        mine.cancel(false);
      }
    }
    return first.join();
  }

  private synchronized CompletableFuture<byte[]> enter(
      int number, String digest, CompletableFuture<byte[]> mine) throws TException {
    if ((lastForgotten == null || number - lastForgotten > 0)
        && seen.putIfAbsent(digest, number) == null) {
      if (seen.size() > REMEMBERED) {
        lastForgotten = requireNonNull(seen.pollFirstEntry()).getValue();
      }
      forgetReply();
      last = mine;
    }
    if (last == null || !digest.equals(seen.sequencedKeySet().getLast())) {
      throw new TException("This call has been answered before.");
    }
    return last;
  }

  private synchronized void keep(CompletableFuture<byte[]> reply, int bytes) {
    if (closed || !reply.equals(last)) {
      return;
    }
    try {
      hold.accept(bytes);
      heldBytes = bytes;
    } catch (JobException _) {
      forgetReply();
    }
  }

  private void forgetReply() {
    hold.accept(-heldBytes);
    heldBytes = 0;
    last = null;
  }

  synchronized void close() {
    closed = true;
    forgetReply();
  }
}
