package dev.daybreak.bench.faults;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.time.format.DateTimeFormatter.RFC_1123_DATE_TIME;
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
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Stands on loopback before a plain-HTTP store, and spoils a share of the requests. */
final class StoreProxy implements AutoCloseable {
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
    WRITE_AFTER_ERROR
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

  StoreProxy(URI store, long seed) throws IOException {
    this.store = store;
    this.random = new Random(seed);
    Thread.ofPlatform().daemon().start(this::accept);
  }

  URI endpoint() {
    return URI.create("http://127.0.0.1:" + server.getLocalPort());
  }

  synchronized void spoil(Mishap mishap, double share) {
    shares.put(mishap, share);
  }

  synchronized void heal() {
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
        answer(head.strip() + "\r\nConnection: close\r\n\r\n", body, client.getOutputStream());
      }
    } catch (IOException | InterruptedException _) {
      // One side hung up, and closing both sockets has passed that on.
    }
  }

  private void answer(String head, byte[] body, OutputStream client)
      throws IOException, InterruptedException {
    if (befalls(Mishap.THROTTLED)) {
      client.write(error(head, 503, "SlowDown", Instant.now()));
      return;
    }
    if (befalls(Mishap.SERVER_ERROR) || namesDamagedUpload(head)) {
      client.write(internalError(head));
      return;
    }
    // A request that already follows the wrong clock is for the real store to refuse.
    if (isSignedByTrueClock(head) && befalls(Mishap.WRONG_CLOCK)) {
      client.write(error(head, 403, "RequestTimeTooSkewed", Instant.now().plus(CLOCK_ERROR)));
      return;
    }
    if (befalls(Mishap.STALLED)) {
      Thread.sleep(STALL);
    }
    boolean writes = !head.startsWith("GET") && !head.startsWith("HEAD");
    if (writes && befalls(Mishap.WRITE_AFTER_ERROR)) {
      client.write(internalError(head));
      Thread.sleep(STALL);
      pass(head, body, OutputStream.nullOutputStream(), true);
    } else {
      pass(head, body, client, writes);
    }
  }

  private void pass(String head, byte[] body, OutputStream client, boolean writes)
      throws IOException {
    try (Socket socket = new Socket(store.getHost(), store.getPort())) {
      socket.setTcpNoDelay(true);
      socket.getOutputStream().write(head.getBytes(ISO_8859_1));
      socket.getOutputStream().write(body);
      InputStream reply = new BufferedInputStream(socket.getInputStream());
      if (writes && befalls(Mishap.REPLY_LOST)) {
        reply.transferTo(OutputStream.nullOutputStream());
      } else if (writes && befalls(Mishap.ERROR_AFTER_WRITE)) {
        reply.transferTo(OutputStream.nullOutputStream());
        client.write(internalError(head));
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

  private static byte[] internalError(String request) {
    return error(request, 500, "InternalError", Instant.now());
  }

  private static byte[] error(String request, int status, String code, Instant at) {
    String xml = "<Error><Code>" + code + "</Code><Message>Injected</Message></Error>";
    String date = RFC_1123_DATE_TIME.format(at.atOffset(ZoneOffset.UTC));
    return "HTTP/1.1 %d %s\r\nConnection: close\r\nDate: %s\r\nContent-Length: %d\r\n\r\n%s"
        .formatted(status, code, date, xml.length(), request.startsWith("HEAD") ? "" : xml)
        .getBytes(ISO_8859_1);
  }

  @Override
  public void close() throws IOException {
    server.close();
  }
}
