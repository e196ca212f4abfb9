package dev.daybreak.storage.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import dev.daybreak.storage.store.PartPermit.State;
import dev.daybreak.storage.store.StoreException.Kind;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Parts on their way to a store that is a bare socket, for a client that never times out. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class PartRequestTest {
  private static final String URL = "s3://bucket/key";
  private static final String LAST_BYTES = "the last bytes";

  private final Semaphore timesAsked = new Semaphore(0);
  private volatile State state = State.GRANTED;
  private ServerSocket server;
  private ObjectStores store;

  @BeforeEach
  void start() throws IOException {
    server = new ServerSocket(0, 0, InetAddress.ofLiteral("127.0.0.1"));
    URI endpoint = URI.create("http://127.0.0.1:" + server.getLocalPort());
    store = ObjectStores.of(new S3Settings(endpoint, "key", "secret", Duration.ofHours(1)));
  }

  @AfterEach
  void stop() throws IOException {
    store.close();
    server.close();
  }

  @Test
  void aRevokedPartIsResetAndNotSentAgain() throws IOException {
    var upload = send(List.of(lastBytes()));
    try (Socket call = server.accept()) {
      readThrough(call, LAST_BYTES);
      state = State.REVOKED;
      assertReset(call);
    }
    assertGivenUp(upload);
  }

  @Test
  void aRevokedPartIsResetThoughTheStoreTakesNoMoreOfIt() throws IOException {
    var upload = send(List.of(ByteBuffer.allocate(32 << 20), lastBytes()));
    try (Socket call = server.accept()) {
      readThrough(call, "PUT");
      state = State.REVOKED;
      assertGivenUp(upload);
      assertReset(call);
    }
  }

  @Test
  void aSuspendedPartIsResetAndSentAgainOnceItIsGranted() throws IOException {
    var upload = send(List.of(lastBytes()));
    try (Socket call = server.accept()) {
      readThrough(call, LAST_BYTES);
      state = State.SUSPENDED;
      assertReset(call);
    }
    state = State.GRANTED;
    try (Socket call = server.accept()) {
      readThrough(call, LAST_BYTES);
      String reply = "HTTP/1.1 200 OK\r\nETag: 1\r\nContent-Length: 0\r\n\r\n";
      call.getOutputStream().write(reply.getBytes(ISO_8859_1));
      assertThat(upload.join()).isEqualTo("1");
    }
  }

  @Test
  void theLastBytesOfASuspendedPartAreHeldBack() throws IOException {
    var suspended = new CompletableFuture<Boolean>();
    Iterable<ByteBuffer> content =
        Iterables.transform(
            List.of(ByteBuffer.allocate(1 << 20), lastBytes()),
            buffer -> {
              if (buffer.remaining() == LAST_BYTES.length() && timesAsked.drainPermits() > 0) {
                state = State.SUSPENDED;
                suspended.complete(true);
              }
              return buffer;
            });
    var upload = send(content);
    Thread.startVirtualThread(
        () -> {
          suspended.join();
          timesAsked.acquireUninterruptibly(10);
          state = State.REVOKED;
        });
    try (Socket call = server.accept()) {
      assertThatThrownBy(() -> readThrough(call, LAST_BYTES)).isInstanceOf(SocketException.class);
    }
    assertGivenUp(upload);
  }

  private CompletableFuture<String> send(Iterable<ByteBuffer> content) {
    PartPermit permit =
        () -> {
          timesAsked.release();
          return state;
        };
    return CompletableFuture.supplyAsync(
        () -> store.uploadPart(URL, "id", 1, content, permit), Thread::startVirtualThread);
  }

  private static ByteBuffer lastBytes() {
    return ByteBuffer.wrap(LAST_BYTES.getBytes(ISO_8859_1));
  }

  private static void readThrough(Socket call, String text) throws IOException {
    var seen = new StringBuilder();
    byte[] block = new byte[1 << 16];
    while (seen.indexOf(text) < 0) {
      int count = call.getInputStream().read(block);
      if (count < 0) {
        throw new EOFException();
      }
      seen.append(new String(block, 0, count, ISO_8859_1));
    }
  }

  /** After an orderly close the sender's kernel would go on delivering. */
  private static void assertReset(Socket call) {
    assertThatThrownBy(() -> call.getInputStream().readAllBytes())
        .isInstanceOf(SocketException.class);
  }

  private static void assertGivenUp(CompletableFuture<String> upload) {
    assertThatThrownBy(upload::join)
        .cause()
        .isInstanceOfSatisfying(
            StoreException.class, failure -> assertThat(failure.kind()).isEqualTo(Kind.GIVEN_UP));
  }
}
