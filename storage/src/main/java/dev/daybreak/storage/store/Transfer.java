package dev.daybreak.storage.store;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import software.amazon.awssdk.http.Abortable;
import software.amazon.awssdk.http.ExecutableHttpRequest;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.SdkHttpMethod;

/**
 * One try at putting a whole object to S3.
 *
 * <p>Invariant: slow is not dead. It is never given up while its bytes move.
 */
public final class Transfer {
  /** Twice the most that Linux buffers for a socket by default. */
  private static final long BUFFERED_BYTES = 8 << 20;

  private static final Duration WATCH_EVERY = Duration.ofMillis(100);
  private static final ScopedValue<Transfer> SENDING = ScopedValue.newInstance();
  private static final ScopedValue<Observer> OBSERVER = ScopedValue.newInstance();

  /** Nanoseconds, for a test whose own pauses alone must count. */
  static final ScopedValue<LongSupplier> CLOCK = ScopedValue.newInstance();

  /** Hears, on the caller's thread, of the bytes of whole objects as they cross to or from S3. */
  public interface Observer {
    /** Fails the call if it throws. */
    void moved(int bytes) throws IOException;
  }

  private record Sent(long bytes, long atNanos) {}

  private volatile Abortable connection = () -> {};
  private final LongSupplier clock = CLOCK.orElse(System::nanoTime);
  private final long beganNanos = clock.getAsLong();
  private volatile Sent sent = new Sent(0, beganNanos);
  private volatile boolean stalled;

  private Transfer() {}

  /** Makes calls to a store. One that is a folder shows nothing. */
  public static <T> T observe(Observer observer, Supplier<T> calls) {
    return ScopedValue.where(OBSERVER, observer).call(calls::get);
  }

  /** How long the last of these bytes may yet be on their way, to judge by the time they took. */
  public static Duration lag(long bytes, Duration took) {
    return bytes <= BUFFERED_BYTES
        ? took
        : Duration.ofNanos((long) ((double) took.toNanos() * BUFFERED_BYTES / bytes));
  }

  /**
   * Makes the call, which must use a {@link #watched} client, and gives it up once it stands still.
   * A socket's timeout neither covers writes, nor knows what the kernel has yet to deliver.
   *
   * @param toSend the least time that the store has to take the bytes
   * @param silence how long it may then take to answer
   */
  static <T> T send(long bytes, Duration toSend, Duration silence, Supplier<T> call)
      throws IOException {
    var transfer = new Transfer();
    Thread watcher = Thread.startVirtualThread(() -> transfer.watch(bytes, toSend, silence));
    try {
      return ScopedValue.where(SENDING, transfer).call(call::get);
    } catch (RuntimeException e) {
      if (transfer.stalled) {
        var timeout =
            new SocketTimeoutException("the store stopped taking the object, or did not answer");
        timeout.addSuppressed(e);
        throw timeout;
      }
      throw e;
    } finally {
      watcher.interrupt();
    }
  }

  private void watch(long bytes, Duration toSend, Duration silence) {
    try {
      for (Thread.sleep(silence); ; Thread.sleep(WATCH_EVERY)) {
        long now = clock.getAsLong();
        Sent last = sent;
        Duration lag = lag(last.bytes(), Duration.ofNanos(last.atNanos() - beganNanos));
        if (now - last.atNanos() >= silence.plus(lag).toNanos()
            && ((bytes > 0 && last.bytes() >= bytes) || now - beganNanos >= toSend.toNanos())) {
          stalled = true;
          connection.abort();
        }
      }
    } catch (InterruptedException _) {
      // The call has returned.
    }
  }

  /** The body is watched here, since the SDK may read it once before, to sign it. */
  static SdkHttpClient watched(SdkHttpClient http) {
    return new SdkHttpClient() {
      @Override
      public ExecutableHttpRequest prepareRequest(HttpExecuteRequest request) {
        return SENDING.isBound() && request.httpRequest().method() == SdkHttpMethod.PUT
            ? SENDING.get().prepare(http, request)
            : http.prepareRequest(request);
      }

      @Override
      public String clientName() {
        return http.clientName();
      }

      @Override
      public void close() {
        http.close();
      }
    };
  }

  private ExecutableHttpRequest prepare(SdkHttpClient http, HttpExecuteRequest request) {
    var watched = HttpExecuteRequest.builder().request(request.httpRequest());
    request.metricCollector().ifPresent(watched::metricCollector);
    Observer moving = bytes -> sent = new Sent(sent.bytes() + bytes, clock.getAsLong());
    request
        .contentStreamProvider()
        .ifPresent(
            body ->
                watched.contentStreamProvider(() -> counted(observed(body.newStream()), moving)));
    ExecutableHttpRequest call = http.prepareRequest(watched.build());
    connection = call;
    return call;
  }

  /** The same body, which the caller's observer hears being read. */
  static InputStream observed(InputStream body) {
    return OBSERVER.isBound() ? counted(body, OBSERVER.get()) : body;
  }

  private static InputStream counted(InputStream body, Observer observer) {
    return new FilterInputStream(body) {
      @Override
      public int read(byte[] into, int at, int length) throws IOException {
        int count = body.read(into, at, length);
        if (count > 0) {
          observer.moved(count);
        }
        return count;
      }
    };
  }
}
