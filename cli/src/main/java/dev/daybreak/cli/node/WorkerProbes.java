package dev.daybreak.cli.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.daybreak.api.Api;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;

/**
 * Tells an orchestrator, in plain HTTP, whether a worker runs and whether a leader has taken it.
 */
final class WorkerProbes {
  private WorkerProbes() {}

  static HttpServer serve(InetSocketAddress address, BooleanSupplier isLed) {
    HttpServer server;
    try {
      server = HttpServer.create(address, 0);
    } catch (IOException e) {
      throw new JobException(
          ErrorCode.NODE_FAILED,
          "Cannot serve probes on port %d (%s). Choose another.".formatted(address.getPort(), e),
          e);
    }
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.createContext(Api.HEALTH, exchange -> reply(exchange, 200, "It runs."));
    server.createContext(
        Api.READY,
        exchange -> {
          if (isLed.getAsBoolean()) {
            reply(exchange, 200, "A leader has taken it.");
          } else {
            reply(exchange, 503, "It is refused, or reaches no leader. Its log says which.");
          }
        });
    server.start();
    return server;
  }

  private static void reply(HttpExchange exchange, int status, String text) throws IOException {
    try (exchange) {
      byte[] body = (text + "\n").getBytes(UTF_8);
      exchange.sendResponseHeaders(status, body.length);
      exchange.getResponseBody().write(body);
    }
  }
}
