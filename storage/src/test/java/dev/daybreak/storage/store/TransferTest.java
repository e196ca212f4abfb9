package dev.daybreak.storage.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import com.sun.net.httpserver.HttpServer;
import dev.daybreak.storage.store.StoreException.Kind;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class TransferTest {
  private static final String URL = "s3://bucket/key";
  private static final InetAddress HERE = InetAddress.ofLiteral("127.0.0.1");

  private final AtomicLong paused = new AtomicLong();

  /** Only this moves the transfer's clock, so a busy machine is no stall. Sockets see real time. */
  private void pause(Duration time) {
    paused.addAndGet(time.toNanos());
    Uninterruptibles.sleepUninterruptibly(time);
  }

  private static ObjectStores storeAt(int port, Duration stall) {
    return ObjectStores.of(new S3Settings(URI.create("http://127.0.0.1:" + port), "k", "s", stall));
  }

  /** Its size gives it 4 s. It takes 6 to leave, and the kernel 3 more to deliver it. */
  @Test
  void aPutIsNotGivenUpWhileItsBytesMove() throws IOException {
    byte[] object = new byte[1 << 20];
    var taken = new AtomicInteger();
    HttpServer server = HttpServer.create(new InetSocketAddress(HERE, 0), 0);
    server.createContext(
        "/",
        exchange -> {
          taken.addAndGet(exchange.getRequestBody().readAllBytes().length);
          pause(Duration.ofSeconds(3));
          exchange.getResponseHeaders().set("ETag", "\"1\"");
          exchange.sendResponseHeaders(200, -1);
          exchange.close();
        });
    server.start();
    try (var store = storeAt(server.getAddress().getPort(), Duration.ofMillis(1500))) {
      var _ =
          ScopedValue.where(Transfer.CLOCK, paused::get)
              .call(
                  () ->
                      Transfer.observe(
                          bytes -> pause(Duration.ofNanos(6_000L * bytes)),
                          () -> store.put(URL, object, Condition.ALWAYS)));
    } finally {
      server.stop(0);
    }
    assertThat(taken).hasValue(object.length);
  }

  /** The larger is more than the kernel's buffers take, so the write itself blocks. */
  @ParameterizedTest
  @ValueSource(ints = {1 << 20, 6 << 20})
  void aPutThatStandsStillIsGivenUp(int bytes) throws IOException {
    try (var deaf = new ServerSocket(0, 1, HERE);
        var store = storeAt(deaf.getLocalPort(), Duration.ofMillis(500))) {
      assertThatThrownBy(() -> store.put(URL, new byte[bytes], Condition.IF_ABSENT))
          .isInstanceOfSatisfying(
              StoreException.class, e -> assertThat(e.kind()).isEqualTo(Kind.DOUBTFUL));
    }
  }
}
