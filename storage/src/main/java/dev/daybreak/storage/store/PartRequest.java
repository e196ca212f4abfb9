package dev.daybreak.storage.store;

import dev.daybreak.storage.store.PartPermit.State;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.function.Supplier;
import software.amazon.awssdk.http.Abortable;
import software.amazon.awssdk.http.ExecutableHttpRequest;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.SdkHttpMethod;

/**
 * One try at sending a part.
 *
 * <p>Invariant: its last bytes are on their way only while its permit is granted. A store may look
 * for the upload only when a request begins, and then keep a part that ends after the upload did,
 * where no call can remove it. So those bytes wait for the permit, and if that lapses the
 * connection is reset, which discards what the kernel has yet to deliver.
 */
final class PartRequest {
  /** A process that has been held up for longer may hold a permit that is out of date. */
  private static final long PROMPT_NANOS = 1_000_000_000;

  private static final Duration WATCH_EVERY = Duration.ofMillis(20);
  private static final ScopedValue<PartRequest> SENDING = ScopedValue.newInstance();

  private final String url;
  private final PartPermit permit;
  private final Runnable requireOpenUpload;
  private volatile Abortable connection = () -> {};
  private volatile boolean lastBytesLeft;
  private volatile boolean wasReset;

  PartRequest(String url, PartPermit permit, Runnable requireOpenUpload) {
    this.url = url;
    this.permit = permit;
    this.requireOpenUpload = requireOpenUpload;
  }

  /** Lets parts reset their connections, for which the SDK's blocking client has no call. */
  static SdkHttpClient resettable(SdkHttpClient http) {
    return new SdkHttpClient() {
      @Override
      public ExecutableHttpRequest prepareRequest(HttpExecuteRequest request) {
        ExecutableHttpRequest call = http.prepareRequest(request);
        // A part's own call can look at the upload, or fetch credentials, on the same thread.
        if (SENDING.isBound() && request.httpRequest().method() == SdkHttpMethod.PUT) {
          SENDING.get().connection = call;
        }
        return call;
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

  void awaitPermit() throws InterruptedIOException {
    for (State state; (state = permit.state()) != State.GRANTED; ) {
      if (state == State.REVOKED) {
        throw new StoreException(
            StoreException.Kind.GIVEN_UP, "A part of %s is no longer wanted.".formatted(url));
      }
      pause();
    }
  }

  /** Makes the call, which must use a {@link #resettable} client and a {@link #body}. */
  <T> T send(Supplier<T> call) throws IOException {
    Thread watcher = Thread.startVirtualThread(this::watch);
    try {
      return ScopedValue.where(SENDING, this).call(call::get);
    } catch (RuntimeException e) {
      if (wasReset) {
        throw new IOException("the part was called back", e);
      }
      throw e;
    } finally {
      watcher.interrupt();
    }
  }

  private void watch() {
    try {
      while (true) {
        pause();
        State state = permit.state();
        if (state == State.REVOKED || (state == State.SUSPENDED && lastBytesLeft)) {
          wasReset = true;
          connection.abort();
        }
      }
    } catch (InterruptedIOException _) {
      // The call has returned.
    }
  }

  private static void pause() throws InterruptedIOException {
    try {
      Thread.sleep(WATCH_EVERY);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("Interrupted while a part waited");
    }
  }

  /** The SDK may ask for this twice, and read the first only to sign it. */
  InputStream body(InputStream content, long bytes) {
    lastBytesLeft = false;
    return new InputStream() {
      private final long beganNanos = System.nanoTime();
      private long unread = bytes;

      @Override
      public int read() throws IOException {
        byte[] one = new byte[1];
        return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
      }

      @Override
      public int read(byte[] into, int at, int length) throws IOException {
        int count = content.read(into, at, length);
        if (count > 0 && (unread -= count) == 0) {
          awaitPermit();
          if (System.nanoTime() - beganNanos > PROMPT_NANOS) {
            requireOpenUpload.run();
            awaitPermit();
          }
          lastBytesLeft = true;
        }
        return count;
      }
    };
  }
}
