package dev.daybreak.bench.faults;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;

import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Stands on loopback before a plain-HTTP store. It spoils a share of the requests, or lets a {@link
 * Rule} decide on each.
 */
public final class StoreProxy implements AutoCloseable {
  /** What can happen to a request. */
  enum Mishap {
    THROTTLED,
    SERVER_ERROR,
    /** It is held until its sender has given up, and then takes effect. */
    STALLED,
    SHORT_BODY,
    /** A write takes effect, and the connection closes with no reply. */
    REPLY_LOST,
    /** A write takes effect, and the reply says that it failed. */
    ERROR_AFTER_WRITE,
    /** It is refused by a clock that is hours away. A client that follows that is then wrong. */
    WRONG_CLOCK,
    /** This and every later request about its upload fails, until the store is healed. */
    DAMAGED_UPLOAD,
    /** A write is reported as failed, and takes effect some seconds later. */
    WRITE_AFTER_ERROR,
    /** The answer is a 200 that ends after its head, and nothing takes effect. */
    EMPTY_SUCCESS,
    /** The reply states no length, and ends anywhere in its body. */
    CUT_REPLY,
    /** A write takes effect, and the reply says to slow down. */
    THROTTLED_AFTER_WRITE,
    GATEWAY_404,
    GATEWAY_REDIRECT,
    /** A call that publishes or commits is answered, and arrives again some seconds later. */
    LATE_COPY;

    /** Those that show as failures. */
    static final List<Mishap> FAILURES = List.copyOf(EnumSet.range(THROTTLED, WRITE_AFTER_ERROR));

    /** Those that can pass for the store's answer. */
    static final List<Mishap> DECEPTIONS = List.copyOf(EnumSet.range(EMPTY_SUCCESS, LATE_COPY));
  }

  /** Decides what becomes of each request, on a thread that it may hold up. */
  public interface Rule {
    /** The whole reply. With no bytes, the connection is closed without one. */
    byte[] answer(StoreRequest request) throws IOException, InterruptedException;
  }

  private static final Duration STALL = Duration.ofSeconds(7);
  private static final Pattern CONTENT_LENGTH = Pattern.compile("(?im)^content-length: *(\\d+)");
  private static final Pattern UPLOAD_ID = Pattern.compile("uploadId=[^& ]+");
  private static final Duration CLOCK_ERROR = Duration.ofHours(30);
  private static final String SIGNED_AT = "X-Amz-Date: ";
  private static final DateTimeFormatter SIGNED_AT_LINE =
      DateTimeFormatter.ofPattern("'" + SIGNED_AT + "'yyyyMMdd'T'HHmmssX");

  private final ServerSocket server = new ServerSocket(0, 1024, InetAddress.getLoopbackAddress());
  private final URI store;
  private final Random random;
  private final Map<Mishap, Double> shares = new EnumMap<>(Mishap.class);
  private final Map<Mishap, Integer> spoiled = new EnumMap<>(Mishap.class);
  private final Set<String> damagedUploads = new HashSet<>();
  private volatile @Nullable Rule rule;
  private volatile @Nullable URI catalog;

  public StoreProxy(URI store) throws IOException {
    this(store, 0);
  }

  StoreProxy(URI store, long seed) throws IOException {
    this.store = store;
    this.random = new Random(seed);
    Thread.ofPlatform().daemon().start(this::accept);
  }

  /** The store's own variables, with this proxy as the endpoint. */
  public Map<String, String> before(Map<String, String> environment) {
    var changed = new HashMap<>(environment);
    changed.put("AWS_ENDPOINT_URL", endpoint().toString());
    return changed;
  }

  /** Stands before a REST catalog too. No bucket can be named as its routes begin. */
  void standBefore(URI restCatalog) {
    catalog = restCatalog;
  }

  /** Puts every later request to this rule, in place of the last. */
  public void follow(Rule next) {
    rule = next;
  }

  public URI endpoint() {
    return URI.create("http://127.0.0.1:" + server.getLocalPort());
  }

  synchronized void spoil(Mishap mishap, double share) {
    shares.put(mishap, share);
  }

  public synchronized void heal() {
    rule = null;
    shares.clear();
    damagedUploads.clear();
  }

  /** How many requests have met each mishap. */
  synchronized Map<Mishap, Integer> spoiled() {
    return new EnumMap<>(spoiled);
  }

  private synchronized boolean befalls(Mishap mishap) {
    boolean hit = random.nextDouble() < shares.getOrDefault(mishap, 0.0);
    if (hit) {
      spoiled.merge(mishap, 1, Integer::sum);
    }
    return hit;
  }

  private synchronized boolean namesDamagedUpload(String head) {
    Matcher id = UPLOAD_ID.matcher(head);
    if (!id.find()) {
      return false;
    }
    if (befalls(Mishap.DAMAGED_UPLOAD)) {
      damagedUploads.add(requireNonNull(id.group()));
    }
    return damagedUploads.contains(id.group());
  }

  private void accept() {
    try {
      while (true) {
        Socket client = server.accept();
        Thread.startVirtualThread(() -> serve(client));
      }
    } catch (IOException _) {
      // The proxy was closed.
    }
  }

  /** One request a connection, so the store's closing it marks the end of the reply. */
  private void serve(Socket client) {
    try (client) {
      client.setTcpNoDelay(true);
      InputStream in = new BufferedInputStream(client.getInputStream());
      String head = readHead(in).replaceAll("(?im)^connection:.*\r\n", "");
      Matcher length = CONTENT_LENGTH.matcher(head);
      byte[] body = new byte[length.find() ? Integer.parseInt(requireNonNull(length.group(1))) : 0];
      if (in.readNBytes(body, 0, body.length) == body.length) {
        URI origin =
            catalog instanceof URI rest && head.startsWith(" /v1/", head.indexOf(' '))
                ? rest
                : store;
        var request =
            new StoreRequest(origin, head.strip() + "\r\nConnection: close\r\n\r\n", body);
        Rule current = rule;
        if (current == null) {
          answer(request, client.getOutputStream());
        } else {
          client.getOutputStream().write(current.answer(request));
        }
      }
    } catch (IOException | InterruptedException _) {
      // One side hung up, and closing both sockets has passed that on.
    }
  }

  private void answer(StoreRequest request, OutputStream client)
      throws IOException, InterruptedException {
    String head = request.head();
    if (befalls(Mishap.GATEWAY_404)) {
      client.write(request.reply(404, "404 page not found", "Content-Type: text/plain"));
      return;
    }
    if (befalls(Mishap.GATEWAY_REDIRECT)) {
      client.write(request.reply(302, "", "Location: " + endpoint() + "/maintenance"));
      return;
    }
    if (befalls(Mishap.EMPTY_SUCCESS)) {
      client.write("HTTP/1.1 200 OK\r\nConnection: close\r\n\r\n".getBytes(ISO_8859_1));
      return;
    }
    if (befalls(Mishap.THROTTLED)) {
      client.write(request.error(503, "SlowDown"));
      return;
    }
    if (befalls(Mishap.SERVER_ERROR) || namesDamagedUpload(head)) {
      client.write(internalError(request));
      return;
    }
    // A request that already follows the wrong clock is for the real store to refuse.
    if (isSignedByTrueClock(head) && befalls(Mishap.WRONG_CLOCK)) {
      client.write(request.errorAt(403, "RequestTimeTooSkewed", Instant.now().plus(CLOCK_ERROR)));
      return;
    }
    if (befalls(Mishap.STALLED)) {
      Thread.sleep(STALL);
    }
    boolean writes = !head.startsWith("GET") && !head.startsWith("HEAD");
    if (writes && befalls(Mishap.WRITE_AFTER_ERROR)) {
      client.write(internalError(request));
      Thread.sleep(STALL);
      pass(request, OutputStream.nullOutputStream(), true);
    } else {
      pass(request, client, writes);
    }
    if (publishes(request) && befalls(Mishap.LATE_COPY)) {
      client.close();
      Thread.sleep(STALL);
      var _ = request.pass();
    }
  }

  /** A copy of any other write makes a thing that its sender, who was answered, cannot know of. */
  private static boolean publishes(StoreRequest request) {
    return request.method().equals("POST")
        ? !request.opensUpload()
        : request.body().length > 0 && request.header("If-None-Match").isPresent();
  }

  private synchronized int anyOf(int choices) {
    return random.nextInt(choices);
  }

  private void pass(StoreRequest request, OutputStream client, boolean writes) throws IOException {
    try (Socket socket = request.send()) {
      InputStream reply = new BufferedInputStream(socket.getInputStream());
      if (writes && befalls(Mishap.REPLY_LOST)) {
        reply.transferTo(OutputStream.nullOutputStream());
      } else if (writes && befalls(Mishap.ERROR_AFTER_WRITE)) {
        reply.transferTo(OutputStream.nullOutputStream());
        client.write(internalError(request));
      } else if (writes && befalls(Mishap.THROTTLED_AFTER_WRITE)) {
        reply.transferTo(OutputStream.nullOutputStream());
        client.write(request.error(503, "SlowDown"));
      } else if (!request.method().equals("HEAD") && befalls(Mishap.CUT_REPLY)) {
        String head = readHead(reply).replaceAll("(?im)^content-length:.*\r\n", "");
        client.write(head.getBytes(ISO_8859_1));
        byte[] content = reply.readAllBytes();
        client.write(content, 0, anyOf(2) * anyOf(content.length + 1));
      } else if (befalls(Mishap.SHORT_BODY)) {
        client.write(readHead(reply).getBytes(ISO_8859_1));
        byte[] content = reply.readAllBytes();
        client.write(content, 0, content.length / 2);
      } else {
        reply.transferTo(client);
      }
    }
  }

  private static boolean isSignedByTrueClock(String head) {
    return head.lines()
        .filter(line -> line.startsWith(SIGNED_AT))
        .map(line -> SIGNED_AT_LINE.parse(line, Instant::from))
        .anyMatch(signed -> Duration.between(signed, Instant.now()).toHours() == 0);
  }

  private static String readHead(InputStream in) throws IOException {
    StringBuilder head = new StringBuilder();
    while (head.indexOf("\r\n\r\n", head.length() - 4) < 0) {
      int next = in.read();
      if (next < 0) {
        throw new EOFException();
      }
      head.append((char) next);
    }
    return head.toString();
  }

  private static byte[] internalError(StoreRequest request) {
    return request.error(500, "InternalError");
  }

  @Override
  public void close() throws IOException {
    server.close();
  }
}
