package dev.daybreak.coordinator.http;

import com.sun.net.httpserver.HttpExchange;
import dev.daybreak.api.Api;
import dev.daybreak.coordinator.leader.Allowance;
import java.io.IOException;

/**
 * Keeps the bodies of the requests that are being served, and of their replies, within a part of
 * the heap, and the requests themselves within the server's connections.
 */
final class Bodies {
  /** There is no room for a body now. Another copy of the request may be under way. */
  static final class NoRoom extends RuntimeException {
    private static final long serialVersionUID = 1;

    NoRoom(String message) {
      super(message, null, false, false);
    }
  }

  private static final int MAX_REQUESTS_OF_CALLER = 5000;

  /** A request's buffers and thread take about a tenth of this. */
  private static final int HEAP_PER_REQUEST = 512 << 10;

  private final Allowance<HttpExchange> room;
  private final Allowance<HttpExchange> requests;
  private final long requestsOfCaller;

  /** With those of callers that have few, they stay a tenth below the server's connections. */
  private final long requestsOfPool;

  Bodies(long heapBytes) {
    room = new Allowance<>(heapBytes / 32, heapBytes / 16);
    requestsOfCaller = Math.min(MAX_REQUESTS_OF_CALLER, heapBytes / HEAP_PER_REQUEST);
    requestsOfPool = requestsOfCaller * 6 / 5;
    requests = new Allowance<>(requestsOfCaller, requestsOfPool);
  }

  /** Counts a request until {@link #release}. */
  void admit(HttpExchange exchange, String caller) {
    if (!tryAdmit(exchange, caller)) {
      discard(exchange);
      throw new NoRoom(
          "Too many requests are under way: a team can have %d, and all together %d. Wait for many jobs with one call of %s."
              .formatted(requestsOfCaller, requestsOfPool, Api.WATCH));
    }
  }

  private synchronized boolean tryAdmit(HttpExchange exchange, String caller) {
    return requests.take(exchange, caller, 1);
  }

  /** The body's bytes, up to one more than the limit. They count until {@link #release}. */
  byte[] read(HttpExchange exchange, String caller) throws IOException {
    String declared = exchange.getRequestHeaders().getFirst("Content-Length");
    int most = Api.MAX_REQUEST_BYTES + 1;
    try {
      hold(exchange, caller, declared == null ? most : Math.min(Long.parseLong(declared), most));
    } catch (NoRoom e) {
      discard(exchange);
      throw e;
    }
    return exchange.getRequestBody().readNBytes(most);
  }

  /** A client that is still sending would not hear the reply. */
  private static void discard(HttpExchange exchange) {
    byte[] waste = new byte[8192];
    try {
      for (int left = Api.MAX_REQUEST_BYTES + 1; left > 0; left -= waste.length) {
        if (exchange.getRequestBody().readNBytes(waste, 0, waste.length) < waste.length) {
          break;
        }
      }
    } catch (IOException _) {
      // It has gone, and hears nothing.
    }
  }

  /** Counts so many bytes for the request, in place of any that it had. */
  synchronized void hold(HttpExchange exchange, String caller, long bytes) {
    if (!room.take(exchange, caller, bytes)) {
      throw new NoRoom(
          "Requests that wait take too much room: %s. Send fewer at once."
              .formatted(room.describe(caller)));
    }
  }

  synchronized void release(HttpExchange exchange) {
    room.release(exchange);
    requests.release(exchange);
  }
}
