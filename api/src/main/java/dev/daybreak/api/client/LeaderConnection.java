package dev.daybreak.api.client;

import static java.net.HttpURLConnection.HTTP_BAD_REQUEST;
import static java.net.HttpURLConnection.HTTP_ENTITY_TOO_LARGE;
import static java.net.HttpURLConnection.HTTP_INTERNAL_ERROR;
import static java.net.HttpURLConnection.HTTP_MULT_CHOICE;
import static java.net.HttpURLConnection.HTTP_OK;
import static java.net.HttpURLConnection.HTTP_UNAUTHORIZED;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.daybreak.api.Api;
import dev.daybreak.api.ApiError;
import dev.daybreak.api.TokenSeal;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.ConnectException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/** Repeats a request, from coordinator to coordinator, until the leader answers it. */
final class LeaderConnection {
  private static final int CONNECT_TIMEOUT_MS = 1000;
  private static final Duration FIRST_REPLY_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration PAUSE_BETWEEN_ROUNDS = Duration.ofMillis(100);
  private static final Set<Integer> ERROR_STATUSES = Set.of(400, 401, 403, 404, 405, 409, 503);
  private static final Pattern PLAIN_URL =
      Pattern.compile("http://([A-Za-z0-9.-]+|\\[::1]):\\d{1,5}");

  @SuppressWarnings("ArrayRecordComponent") // Never compared or shared.
  private record Reply(int status, byte[] body, @Nullable String location, boolean begun) {
    boolean redirects() {
      return location != null && status >= HTTP_MULT_CHOICE && status < HTTP_BAD_REQUEST;
    }
  }

  /** A failure before the request itself was sent. */
  private static final class Unsent extends IOException {
    private static final long serialVersionUID = 1;

    Unsent(Exception cause) {
      super(cause.getMessage(), cause);
    }
  }

  /** A listener says that it does not know the token, as any stranger could. */
  private static final class Disowned extends Exception {
    private static final long serialVersionUID = 1;
    final transient ApiError error;

    Disowned(ApiError error) {
      this.error = error;
    }
  }

  private final List<String> coordinators;
  private final String token;
  private final @Nullable SSLSocketFactory tls;
  private final Duration patience;
  private volatile String lastLeader;

  LeaderConnection(
      List<String> coordinators, String token, @Nullable Path authority, Duration patience) {
    this.coordinators = List.copyOf(coordinators);
    this.token = token.strip();
    this.tls = authority == null ? null : trusting(authority);
    this.patience = patience;
    this.lastLeader = coordinators.getFirst();
  }

  /**
   * The leader's successful reply.
   *
   * @param held how long the request asks the leader to hold its reply
   * @param isAnswer tells the API's own reply from that of a gateway, which proves nothing
   */
  JsonNode send(
      String method,
      String path,
      @Nullable Object body,
      Duration held,
      Predicate<JsonNode> isAnswer) {
    return send(method, path, body, held, isAnswer, () -> false, () -> {});
  }

  /**
   * The same, unless the request is withdrawn before one of its tries.
   *
   * @param unanswered is run after each try that may have acted, and has not said so
   */
  JsonNode send(
      String method,
      String path,
      @Nullable Object body,
      Duration held,
      Predicate<JsonNode> isAnswer,
      BooleanSupplier withdrawn,
      Runnable unanswered) {
    byte[] request = body == null ? null : encode(body);
    String name = method.equals("GET") ? null : UUID.randomUUID().toString();
    long giveUpNanos = System.nanoTime() + patience.toNanos();
    Map<String, String> troubles = new LinkedHashMap<>();
    Set<String> silent = new LinkedHashSet<>();
    Map<String, ApiError> disowning = new LinkedHashMap<>();
    Set<String> namedLeaders = new HashSet<>(coordinators.size() == 1 ? coordinators : List.of());
    Duration timeout = FIRST_REPLY_TIMEOUT;
    String target = lastLeader;
    boolean acts = name != null && held.isZero();
    boolean mayHaveActed = false;
    int turn = coordinators.indexOf(target);
    for (int attempt = 1; ; attempt++) {
      if (withdrawn.getAsBoolean()) {
        throw new UnreachableException("The request was withdrawn before a leader answered it.");
      }
      String hint = null;
      disowning.remove(target);
      try {
        Reply reply = authorized(method, target, path, name, request, timeout, held);
        if (reply.status() < HTTP_BAD_REQUEST) {
          JsonNode answer = answerIn(reply, target, isAnswer);
          lastLeader = target;
          return answer;
        }
        ApiError error = errorIn(reply);
        if (reply.status() == HTTP_UNAUTHORIZED && mayHaveActed) {
          throw mayHaveActedBefore(error);
        }
        // A code that is not known may be a later version's, or a gateway's.
        boolean known = codeNamed(error.code()).isPresent();
        if (reply.status() != HTTP_UNAVAILABLE && (known || !mayHaveActed)) {
          throw new RefusedException(reply.status(), error);
        }
        if (reply.begun() || !known) {
          mayHaveActed = acts;
          unanswered.run();
        }
        troubles.put(target, error.message());
        hint = hintIn(error, target);
      } catch (Disowned e) {
        disowning.put(target, e.error);
        troubles.put(target, e.error.message());
      } catch (IOException | JacksonException e) {
        if (e.getCause() instanceof CertificateException untrusted) {
          throw new JobException(
              ErrorCode.ACCESS_DENIED,
              "%s has a certificate that is not this cluster's: %s"
                  .formatted(target, untrusted.getMessage()));
        }
        troubles.put(target, String.valueOf(e.getMessage()));
        if ((e instanceof Unsent ? e.getCause() : e) instanceof SocketTimeoutException) {
          // A paused leader should be left quickly, yet a slow request must get its time in the
          // end.
          timeout = timeout.plus(timeout.dividedBy(2));
          troubles.put(target, "no reply");
          silent.add(target);
        }
        if (!(e instanceof ConnectException || e instanceof Unsent)) {
          mayHaveActed = acts;
          unanswered.run();
        }
      }
      if (hint != null) {
        namedLeaders.add(hint);
      }
      // That counts only once all have been asked, and only from one that is said to lead.
      if (troubles.keySet().containsAll(coordinators)
          && troubles.keySet().containsAll(namedLeaders)) {
        for (String leader : namedLeaders) {
          if (disowning.get(leader) instanceof ApiError error) {
            throw mayHaveActed
                ? mayHaveActedBefore(error)
                : new RefusedException(HTTP_UNAUTHORIZED, error);
          }
        }
      }
      if (attempt >= coordinators.size() && System.nanoTime() - giveUpNanos > 0) {
        // A leader that is at work on the request, as on listing a large table, is not missing.
        if (silent.stream().noneMatch(this::leads)) {
          throw unreachable(troubles);
        }
        silent.clear();
        giveUpNanos = System.nanoTime() + patience.toNanos();
        attempt = 0;
      }
      if (attempt % (coordinators.size() + 1) == 0) {
        LockSupport.parkNanos(PAUSE_BETWEEN_ROUNDS.toNanos());
      }
      // Hints do not use up a turn, so stale ones cannot keep any coordinator from being asked.
      if (hint != null && turn >= 0 && target.equals(coordinators.get(turn))) {
        target = hint;
      } else {
        turn = (turn + 1) % coordinators.size();
        target = coordinators.get(turn);
      }
    }
  }

  private static UnreachableException mayHaveActedBefore(ApiError refusal) {
    return new UnreachableException(
        refusal.message() + " An earlier try got no answer, and may have taken effect.");
  }

  /** A stranger's hint must not lead to TLS, over which the token is sent as it is. */
  private static @Nullable String hintIn(ApiError error, String target) {
    String leader = error.leader();
    return leader == null
            || leader.equals(target)
            || !(hasTls(target) || PLAIN_URL.matcher(leader).matches())
        ? null
        : leader;
  }

  private static boolean hasTls(String url) {
    return url.toLowerCase(Locale.ROOT).startsWith("https:");
  }

  /** Without TLS, the request goes only to a listener that has proved that it knows the token. */
  private Reply authorized(
      String method,
      String target,
      String path,
      @Nullable String name,
      byte @Nullable [] request,
      Duration timeout,
      Duration held)
      throws IOException, Disowned {
    Map<String, String> headers = new LinkedHashMap<>();
    if (name != null) {
      headers.put(Api.REQUEST_NAME, name);
    }
    if (hasTls(target)) {
      headers.put("Authorization", "Bearer " + token);
    } else if (!path.equals(Api.HEALTH)) {
      String digest = TokenSeal.digest(token.getBytes(UTF_8));
      int port = Math.max(0, URI.create(target).getPort());
      String nonce = UUID.randomUUID().toString();
      String query = "?port=" + port + "&nonce=" + nonce;
      Map<String, String> challenge =
          Map.of(
              "Authorization", TokenSeal.CHALLENGE + TokenSeal.idOf(digest), "Connection", "close");
      try {
        Reply reply = exchange("GET", target + Api.PROOF + query, challenge, null, timeout);
        if (reply.status() == HTTP_UNAUTHORIZED) {
          throw new Disowned(errorIn(reply));
        }
        // A stranger's redirect must not end the search, if there is anyone else to ask.
        if (reply.status() == HTTP_UNAVAILABLE
            || (reply.redirects() && coordinators.equals(List.of(target)))) {
          return new Reply(reply.status(), reply.body(), reply.location(), false);
        }
        String process = provenBy(reply, digest, port, nonce);
        byte[] body = request == null ? new byte[0] : request;
        headers.put(
            "Authorization", TokenSeal.of(token, process, method + " " + path, body).header());
      } catch (IOException | RuntimeException e) {
        // A hint may name a port that cannot be, which the JDK reports as unchecked.
        throw new Unsent(e);
      }
    }
    return exchange(method, target + path, headers, request, timeout.plus(held));
  }

  /** The coordinator's process that the reply proves to know the token. */
  private static String provenBy(Reply reply, String digest, int port, String nonce)
      throws IOException {
    try {
      JsonNode answer = Api.JSON.readTree(reply.body());
      var due = TokenSeal.Proof.of(digest, answer.path("process").asString(""), port, nonce);
      if (due.proof().equals(answer.path("proof").asString(""))) {
        return due.process();
      }
    } catch (JacksonException _) {
      // It is some page, or was cut short.
    }
    throw new IOException(
        "its reply, with status %d, does not prove that it knows this token, so the request was not sent. It is another program, or a coordinator older than 0.4.0"
            .formatted(reply.status()));
  }

  private static JsonNode answerIn(Reply reply, String target, Predicate<JsonNode> isAnswer)
      throws IOException {
    if (reply.redirects()) {
      throw new JobException(
          ErrorCode.INVALID_ARGUMENT,
          "%s redirects to %s, so nothing was done. Put the coordinator's own URL in the cluster.json."
              .formatted(target, reply.location()));
    }
    try {
      JsonNode answer = Api.JSON.readTree(reply.body());
      if (reply.status() == HTTP_OK && isAnswer.test(answer)) {
        return answer;
      }
    } catch (JacksonException _) {
      // It is some page, or was cut short.
    }
    throw foreign(reply, "");
  }

  /**
   * A gateway may have passed the request on, whatever it then says, so its error is no refusal.
   */
  private static ApiError errorIn(Reply reply) throws IOException {
    JsonNode body;
    try {
      body = Api.JSON.readTree(reply.body());
    } catch (JacksonException _) {
      throw foreign(reply, "");
    }
    if (!body.path("message").isString()) {
      throw foreign(reply, "");
    }
    if (!body.path("code").isString() || !isOwn(reply.status(), body.path("code").asString())) {
      throw foreign(reply, ": " + body.path("message").asString());
    }
    return Api.JSON.treeToValue(body, ApiError.class);
  }

  /** A later version may have more codes. But gateways answer 500 too, after they have acted. */
  private static boolean isOwn(int status, String code) {
    return status == HTTP_INTERNAL_ERROR
        ? codeNamed(code).filter(own -> own.fault() == ErrorCode.Fault.INTERNAL).isPresent()
        : ERROR_STATUSES.contains(status) && code.matches("[A-Z][A-Z0-9_]*");
  }

  private static Optional<ErrorCode> codeNamed(String name) {
    return Stream.of(ErrorCode.values()).filter(code -> code.name().equals(name)).findAny();
  }

  private static IOException foreign(Reply reply, String detail) {
    return new IOException(
        "its reply, with status %d, is not the API's%s".formatted(reply.status(), detail));
  }

  private boolean leads(String coordinator) {
    try {
      Reply reply = exchange("GET", coordinator + Api.HEALTH, Map.of(), null, FIRST_REPLY_TIMEOUT);
      return Api.JSON.readTree(reply.body()).path("leading").asBoolean(false);
    } catch (IOException | JacksonException _) {
      return false;
    }
  }

  private static byte[] encode(Object body) {
    byte[] request = Api.JSON.writeValueAsBytes(body);
    if (request.length > Api.MAX_REQUEST_BYTES) {
      String message =
          "The request has %d bytes, and the limit is %d. Shorten it."
              .formatted(request.length, Api.MAX_REQUEST_BYTES);
      throw new RefusedException(
          HTTP_ENTITY_TOO_LARGE, new ApiError(ErrorCode.LIMIT_EXCEEDED.name(), message, null));
    }
    return request;
  }

  // HttpURLConnection, because java.net.http.HttpClient would double a command's start-up time.
  private Reply exchange(
      String method,
      String url,
      Map<String, String> headers,
      byte @Nullable [] request,
      Duration timeout)
      throws IOException {
    var http = (HttpURLConnection) URI.create(url).toURL().openConnection(Proxy.NO_PROXY);
    if (tls != null && http instanceof HttpsURLConnection https) {
      https.setSSLSocketFactory(tls);
    }
    http.setRequestMethod(method);
    http.setInstanceFollowRedirects(false);
    http.setConnectTimeout(CONNECT_TIMEOUT_MS);
    http.setReadTimeout(Math.toIntExact(timeout.toMillis()));
    headers.forEach(http::setRequestProperty);
    if (request != null) {
      http.setRequestProperty("Content-Type", "application/json");
      http.setDoOutput(true);
      try (OutputStream out = http.getOutputStream()) {
        out.write(request);
      }
    }
    int status = http.getResponseCode();
    try (InputStream in =
        status < HTTP_BAD_REQUEST ? http.getInputStream() : http.getErrorStream()) {
      byte[] body = in == null ? new byte[0] : in.readAllBytes();
      if (body.length < http.getContentLengthLong()) {
        throw new IOException("the reply was cut short");
      }
      return new Reply(
          status,
          body,
          http.getHeaderField("Location"),
          http.getHeaderField(ApiError.BEGUN) != null);
    }
  }

  private UnreachableException unreachable(Map<String, String> troubles) {
    StringBuilder message =
        new StringBuilder("No leader answered for %d s.".formatted(patience.toSeconds()));
    troubles.forEach((url, trouble) -> message.append("\n  " + url + ": " + trouble));
    return new UnreachableException(
        message
            + "\nThe request may have taken effect. Check that most of the coordinators are running and can reach the store.");
  }

  private static SSLSocketFactory trusting(Path authority) {
    try (InputStream pem = Files.newInputStream(authority)) {
      KeyStore trusted = KeyStore.getInstance(KeyStore.getDefaultType());
      trusted.load(null, null);
      trusted.setCertificateEntry(
          "authority", CertificateFactory.getInstance("X.509").generateCertificate(pem));
      var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      trust.init(trusted);
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, trust.getTrustManagers(), null);
      return context.getSocketFactory();
    } catch (NoSuchFileException _) {
      throw new JobException(
          ErrorCode.INVALID_ARGUMENT,
          "The cluster's certificate, %s, is missing. Copy it along with the cluster.json."
              .formatted(authority));
    } catch (IOException | GeneralSecurityException e) {
      throw new JobException(
          ErrorCode.INVALID_ARGUMENT,
          "Cannot read the cluster's certificate from %s: %s".formatted(authority, e));
    }
  }
}
