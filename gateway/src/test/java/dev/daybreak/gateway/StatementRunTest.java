package dev.daybreak.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import dev.daybreak.api.client.Client;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.TimeUnit;
import org.apache.hive.service.rpc.thrift.TCLIService;
import org.apache.hive.service.rpc.thrift.TFetchOrientation;
import org.apache.hive.service.rpc.thrift.TFetchResultsReq;
import org.apache.hive.service.rpc.thrift.TOpenSessionReq;
import org.apache.hive.service.rpc.thrift.TOperationHandle;
import org.apache.hive.service.rpc.thrift.TOperationType;
import org.apache.thrift.TException;
import org.apache.thrift.protocol.TBinaryProtocol;
import org.apache.thrift.transport.TIOStreamTransport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** An outage that outlasts the client's patience, which here is none. */
@Timeout(60)
class StatementRunTest {
  private static final int BEYOND_PATIENCE = 20;

  private final SynchronousQueue<String> requests = new SynchronousQueue<>();
  private final HttpServer leaderless = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
  private final Connections connections =
      new Connections(1 << 20, System::nanoTime, Duration.ofHours(1), _ -> false);
  private final Connection connection;

  StatementRunTest() throws IOException {
    leaderless.createContext(
        "/",
        exchange -> {
          try (exchange) {
            var _ = requests.offer(exchange.getRequestURI().getPath());
            exchange.sendResponseHeaders(503, -1);
          }
        });
    leaderless.start();
    var client =
        new Client(
            List.of("http://127.0.0.1:" + leaderless.getAddress().getPort()),
            "token",
            null,
            Duration.ZERO);
    connection = connections.open(new Login("token", "shop", client), null);
  }

  @AfterEach
  void close() {
    connections.close();
    leaderless.stop(0);
  }

  @Test
  void aCancellationIsNeverGivenUp() throws InterruptedException {
    UUID id = connection.start("", run -> run.execute("DELETE FROM t"));
    Operation operation = connection.get(id);
    awaitTries(1);
    connection.close(id);
    awaitTries(BEYOND_PATIENCE);
    assertThat(operation.hasEnded()).isFalse();
    connections.close();
    assertThat(operation.await(Duration.ofSeconds(30))).isTrue();
  }

  @Test
  void aFetchWaitsForALeaderWhileItsOperationIsOpen() throws InterruptedException {
    UUID id = connection.start("", _ -> Result.NONE);
    var handle = new TOperationHandle(Handles.of(id), TOperationType.EXECUTE_STATEMENT, true);
    var service = new HiveService(connection.login, connections, Heard.EVERYTHING);
    var reply =
        CompletableFuture.supplyAsync(
            () ->
                service.FetchResults(new TFetchResultsReq(handle, TFetchOrientation.FETCH_NEXT, 1)),
            Thread::startVirtualThread);
    awaitTries(BEYOND_PATIENCE);
    assertThat(reply).isNotDone();
    connection.close(id);
    assertThat(reply.join().getStatus().getErrorMessage()).contains("closed");
  }

  @Test
  void aCallThatWouldWaitIsChargedForItsWholeMessage() throws TException {
    var message = new ByteArrayOutputStream();
    var request = new TOpenSessionReq();
    request.setUsername("x".repeat(100_000));
    new TCLIService.Client(new TBinaryProtocol(new TIOStreamTransport(message)))
        .send_OpenSession(request);
    var service = new HiveService(connection.login, connections, Heard.EVERYTHING);
    var reply = new FutureTask<>(() -> new String(service.process(message.toByteArray()), UTF_8));
    Thread.startVirtualThread(reply);
    assertThat(reply)
        .succeedsWithin(Duration.ofSeconds(30))
        .asString()
        .contains("too much of this coordinator's memory");
  }

  private void awaitTries(int count) throws InterruptedException {
    for (int i = 0; i < count; i++) {
      assertThat(requests.poll(20, TimeUnit.SECONDS)).as("a further try").isNotNull();
    }
  }
}
