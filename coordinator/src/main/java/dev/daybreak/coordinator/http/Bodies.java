package dev.daybreak.coordinator.http;

import com.sun.net.httpserver.HttpExchange;
import dev.daybreak.api.Api;
import dev.daybreak.coordinator.leader.Allowance;
import java.io.IOException;

/**
 * Keeps the bodies of the requests that are being served, and of their replies, within a part of
 * the heap.
 */
final class Bodies {
  /** There is no room for a body now. Another copy of the request may be under way. */
  static final class NoRoom extends RuntimeException {
    private static final long serialVersionUID = 1;

    NoRoom(String message) {
      super(message, null, false, false);
    }
  }

  private final Allowance<HttpExchange> room;

  Bodies(long heapBytes) {
    room = new Allowance<>(heapBytes / 32, heapBytes / 16);
  }

  /** The body's bytes, up to one more than the limit. They count until {@link #release}. */
  byte[] read(HttpExchange exchange, String caller) throws IOException {
    String declared = exchange.getRequestHeaders().getFirst("Content-Length");
    int most = Api.MAX_REQUEST_BYTES + 1;
    try {
      hold(exchange, caller, declared == null ? most : Math.min(Long.parseLong(declared), most));
    } catch (NoRoom e) {
      // A client that is still sending would not hear the reply.
      byte[] waste = new byte[8192];
      for (int left = most; left > 0; left -= waste.length) {
        if (exchange.getRequestBody().readNBytes(waste, 0, waste.length) < waste.length) {
          break;
        }
      }
      throw e;
    }
    return exchange.getRequestBody().readNBytes(most);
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
  }
}
