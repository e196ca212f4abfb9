package dev.daybreak.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import dev.daybreak.api.client.UnreachableException;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Base64;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.SSLContext;
import org.apache.thrift.TException;
import org.jspecify.annotations.Nullable;

/**
 * Thrift over HTTP: each POST, to any path, is one message. Each reply sets a cookie, and Thrift's
 * client for Python sends back that of the last reply that it got. So a lost reply shows, and so
 * does a request that a later one has overtaken.
 */
final class HttpPort implements Closeable {
  private static final int BACKLOG = 1024;
  private static final String RUNNING_COOKIE = "daybreak_heard=running";
  private static final String NUMBER_COOKIE = "daybreak_reply=";
  private static final Pattern NUMBER = Pattern.compile(NUMBER_COOKIE + "(\\d{1,18})");
  private static final String END_COOKIE = "daybreak_heard=end";

  private final AtomicLong replies = new AtomicLong();
  private final HttpServer server;
  private final Logins logins;
  private final Connections connections;
  private final PortLimits limits;

  HttpPort(
      InetSocketAddress address,
      @Nullable SSLContext tls,
      Logins logins,
      Connections connections,
      PortLimits limits)
      throws IOException {
    this.logins = logins;
    this.connections = connections;
    this.limits = limits;
    if (tls == null) {
      server = HttpServer.create(address, BACKLOG);
    } else {
      HttpsServer secure = HttpsServer.create(address, BACKLOG);
      secure.setHttpsConfigurator(new HttpsConfigurator(tls));
      server = secure;
    }
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.createContext("/", this::serve);
    server.start();
  }

  private void serve(HttpExchange exchange) throws IOException {
    try (exchange) {
      try {
        answer(exchange);
      } catch (UnreachableException _) {
        refuse(exchange, 503, "The pool has no leader. Try again later.");
      } catch (TException | RuntimeException | StackOverflowError _) {
        refuse(exchange, 400, "This is no message of HiveServer2's protocol.");
      }
    }
  }

  private void answer(HttpExchange exchange) throws IOException, TException {
    if (!exchange.getRequestMethod().equals("POST")) {
      refuse(exchange, 405, "This port serves HiveServer2's clients.");
      return;
    }
    if (!(logins.recall(tokenOf(exchange)).orElse(null) instanceof Login login)) {
      exchange.getResponseHeaders().set("WWW-Authenticate", "Basic realm=\"Daybreak\"");
      refuse(exchange, 401, "Give a token as the password.");
      return;
    }
    byte[] message;
    try (var _ = limits.message(login, lengthOf(exchange))) {
      message = exchange.getRequestBody().readNBytes(HiveService.MAX_MESSAGE_BYTES + 1);
    }
    answer(exchange, login, message);
  }

  /** The most that will be read of the body. */
  private static int lengthOf(HttpExchange exchange) {
    Headers headers = exchange.getRequestHeaders();
    String stated = headers.getFirst("Content-Length");
    long length =
        stated == null || headers.containsKey("Transfer-Encoding")
            ? Long.MAX_VALUE
            : Long.parseLong(stated);
    return Math.clamp(length, 0, HiveService.MAX_MESSAGE_BYTES + 1);
  }

  private void answer(HttpExchange exchange, Login login, byte[] message)
      throws IOException, TException {
    if (message.length > HiveService.MAX_MESSAGE_BYTES) {
      refuse(
          exchange, 413, "A message can have %d bytes.".formatted(HiveService.MAX_MESSAGE_BYTES));
      return;
    }
    var service = new HiveService(login, connections, heardBy(exchange));
    byte[] reply = service.processOnce(message, lastReplyOf(exchange));
    if (Dbt.postsTo(requireNonNullElse(exchange.getRequestURI().getPath(), ""))) {
      service.cameFromDbt();
    }
    exchange
        .getResponseHeaders()
        .set(
            "Set-Cookie",
            NUMBER_COOKIE
                + replies.incrementAndGet()
                + "&"
                + (service.leftRunning() ? RUNNING_COOKIE : END_COOKIE));
    send(exchange, 200, "application/x-thrift", reply);
  }

  private static Heard heardBy(HttpExchange exchange) {
    return cookiesOf(exchange).contains(RUNNING_COOKIE) ? Heard.RUNNING : Heard.UNKNOWN;
  }

  private static long lastReplyOf(HttpExchange exchange) {
    Matcher number = NUMBER.matcher(cookiesOf(exchange));
    return number.find() ? Long.parseLong(requireNonNull(number.group(1))) : Connection.NO_REPLY;
  }

  private static String cookiesOf(HttpExchange exchange) {
    return requireNonNullElse(exchange.getRequestHeaders().getFirst("Cookie"), "");
  }

  private static String tokenOf(HttpExchange exchange) {
    String[] header =
        requireNonNullElse(exchange.getRequestHeaders().getFirst("Authorization"), "")
            .split(" +", 2);
    if (!header[0].equalsIgnoreCase("Basic")) {
      return header[header.length - 1];
    }
    String pair = new String(Base64.getMimeDecoder().decode(header[header.length - 1]), UTF_8);
    return pair.substring(pair.indexOf(':') + 1);
  }

  private static void refuse(HttpExchange exchange, int status, String why) throws IOException {
    send(exchange, status, "text/plain", why.getBytes(UTF_8));
  }

  private static void send(HttpExchange exchange, int status, String type, byte[] body)
      throws IOException {
    exchange.getResponseHeaders().set("Content-Type", type);
    exchange.sendResponseHeaders(status, body.length);
    exchange.getResponseBody().write(body);
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
