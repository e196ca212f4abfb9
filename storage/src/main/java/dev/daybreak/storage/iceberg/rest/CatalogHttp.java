package dev.daybreak.storage.iceberg.rest;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.storage.iceberg.metadata.JsonSize;
import dev.daybreak.storage.store.HeapBudget;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.apache.hc.client5.http.classic.methods.HttpUriRequestBase;
import org.apache.hc.client5.http.config.ConnectionConfig;
import org.apache.hc.client5.http.impl.classic.CloseableHttpClient;
import org.apache.hc.client5.http.impl.classic.HttpClients;
import org.apache.hc.client5.http.impl.io.PoolingHttpClientConnectionManagerBuilder;
import org.apache.hc.client5.http.protocol.HttpClientContext;
import org.apache.hc.client5.http.utils.DateUtils;
import org.apache.hc.core5.http.ContentType;
import org.apache.hc.core5.http.Header;
import org.apache.hc.core5.http.HttpHeaders;
import org.apache.hc.core5.http.HttpStatus;
import org.apache.hc.core5.http.io.entity.ByteArrayEntity;
import org.apache.hc.core5.util.TimeValue;
import org.apache.hc.core5.util.Timeout;
import org.apache.iceberg.rest.BaseHTTPClient;
import org.apache.iceberg.rest.ErrorHandler;
import org.apache.iceberg.rest.HTTPHeaders;
import org.apache.iceberg.rest.HTTPRequest;
import org.apache.iceberg.rest.ImmutableHTTPRequest;
import org.apache.iceberg.rest.RESTClient;
import org.apache.iceberg.rest.RESTResponse;
import org.apache.iceberg.rest.RESTUtil;
import org.apache.iceberg.rest.auth.AuthSession;
import org.apache.iceberg.rest.responses.ConfigResponse;
import org.apache.iceberg.rest.responses.CreateNamespaceResponse;
import org.apache.iceberg.rest.responses.ErrorResponse;
import org.apache.iceberg.rest.responses.GetNamespaceResponse;
import org.apache.iceberg.rest.responses.ListNamespacesResponse;
import org.apache.iceberg.rest.responses.ListTablesResponse;
import org.apache.iceberg.rest.responses.UpdateNamespacePropertiesResponse;
import org.jspecify.annotations.Nullable;

/**
 * Sends each request to a catalog once, as it is. Thread-safe.
 *
 * <p>The library's own client repeats a commit after 429 or 503, and so hides a reply that left it
 * in doubt. After 301 or 302 it turns a commit into a GET.
 */
final class CatalogHttp extends BaseHTTPClient {
  private static final int MAX_CONNECTIONS = 100;
  private static final int STEP_BYTES = 1 << 20;
  private static final Set<Integer> MOVED =
      Set.of(HttpStatus.SC_MOVED_PERMANENTLY, HttpStatus.SC_MOVED_TEMPORARILY);

  /** How AWS refuses a request with no signature, or with a bearer token in its place. */
  private static final Pattern UNSIGNED =
      Pattern.compile("MissingAuthenticationToken|IncompleteSignature");

  /** Whoever gives one of these, the request has done nothing, and wants another token. */
  static final Set<Integer> TOKEN_REFUSED = Set.of(401, 419);

  /** The fields of the replies that the library would make of any JSON object. */
  private static final Map<Class<?>, Set<String>> OWN_FIELDS =
      Map.of(
          ConfigResponse.class, Set.of("defaults", "overrides", "endpoints"),
          ListNamespacesResponse.class, Set.of("namespaces", "next-page-token"),
          ListTablesResponse.class, Set.of("identifiers", "next-page-token"),
          GetNamespaceResponse.class, Set.of("namespace", "properties"),
          CreateNamespaceResponse.class, Set.of("namespace", "properties"),
          UpdateNamespacePropertiesResponse.class, Set.of("updated", "removed", "missing"));

  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Reply(int status, byte[] body) {}

  /** The reply to a request that is answered with no body. */
  record NoContent() implements RESTResponse {
    @Override
    public void validate() {}
  }

  private final URI uri;
  private volatile long aheadMillis;
  private final CloseableHttpClient http =
      HttpClients.custom()
          .setConnectionManager(
              PoolingHttpClientConnectionManagerBuilder.create()
                  .useSystemProperties()
                  .setMaxConnTotal(MAX_CONNECTIONS)
                  .setMaxConnPerRoute(MAX_CONNECTIONS)
                  .setDefaultConnectionConfig(
                      ConnectionConfig.custom()
                          .setConnectTimeout(Timeout.ofSeconds(5))
                          .setSocketTimeout(Timeout.ofSeconds(30))
                          .setValidateAfterInactivity(TimeValue.ofSeconds(1))
                          .build())
                  .build())
          .disableAutomaticRetries()
          .addResponseInterceptorLast(
              (reply, _, _) -> {
                if (MOVED.contains(reply.getCode())) {
                  reply.setCode(HttpStatus.SC_TEMPORARY_REDIRECT);
                }
              })
          .build();

  CatalogHttp(String uri) {
    this.uri = URI.create(RESTUtil.stripTrailingSlash(uri));
  }

  static JobException needsSignature(String uri) {
    return new JobException(
        ErrorCode.NOT_SUPPORTED,
        "The catalog at %s needs AWS SigV4, as Glue and S3 Tables do, and that is not supported. Use one that takes a token, or a warehouse."
            .formatted(uri));
  }

  /** The time by the catalog's clock, to about a second, as its last reply gave it. */
  long nowMillis() {
    return System.currentTimeMillis() + aheadMillis;
  }

  @Override
  public RESTClient withAuthSession(AuthSession session) {
    return this;
  }

  @Override
  protected HTTPRequest buildRequest(
      HTTPRequest.HTTPMethod method,
      String path,
      @Nullable Map<String, String> query,
      Map<String, String> headers,
      @Nullable Object body) {
    Map<String, String> all = new HashMap<>(headers);
    ContentType type =
        body instanceof Map
            ? ContentType.APPLICATION_FORM_URLENCODED
            : ContentType.APPLICATION_JSON;
    all.put(HttpHeaders.CONTENT_TYPE, type.getMimeType());
    all.put(HttpHeaders.ACCEPT, ContentType.APPLICATION_JSON.getMimeType());
    return ImmutableHTTPRequest.builder()
        .baseUri(uri)
        .method(method)
        .path(path)
        .queryParameters(query == null ? Map.of() : query)
        .headers(HTTPHeaders.of(all))
        .body(body)
        .build();
  }

  @Override
  protected <T extends RESTResponse> T execute(
      HTTPRequest request,
      Class<T> type,
      Consumer<ErrorResponse> onError,
      Consumer<Map<String, String>> onHeaders) {
    try {
      var exchange = HttpClientContext.create();
      Reply reply = send(request, exchange);
      if (type == NoContent.class
          && (reply.status == HttpStatus.SC_NO_CONTENT
              || (reply.status == HttpStatus.SC_OK
                  && request.mapper().readTree(reply.body).isEmpty()))) {
        return type.cast(new NoContent());
      }
      if (reply.status != HttpStatus.SC_OK) {
        String body = new String(reply.body, UTF_8);
        ErrorResponse error = ((ErrorHandler) onError).parseResponse(reply.status, body);
        // A gateway may redirect to a page of its own, whose status is not the catalog's.
        if (error.type() == null
            && exchange.getRedirectLocations().size() > 0
            && !TOKEN_REFUSED.contains(reply.status)) {
          throw new IOException("a redirect led to a page with status " + reply.status);
        }
        onError.accept(error);
        throw new IOException("status " + reply.status);
      }
      HeapBudget.current().take(JsonSize.of(new ByteArrayInputStream(reply.body)));
      if (OWN_FIELDS.get(type) instanceof Set<String> own) {
        requireResult(request.mapper().readTree(reply.body), own);
      }
      return type == LoadedTable.class
          ? type.cast(LoadedTable.of(request.mapper().readTree(reply.body)))
          : request.mapper().readValue(reply.body, type);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** A catalog may leave out all that is empty. A gateway's page has only other fields. */
  private static void requireResult(JsonNode reply, Set<String> own) throws IOException {
    if (!reply.isObject() || !(reply.isEmpty() || own.stream().anyMatch(reply::has))) {
      throw new IOException("its reply is a page, and not the result");
    }
  }

  private Reply send(HTTPRequest request, HttpClientContext exchange) throws IOException {
    var sent = new HttpUriRequestBase(request.method().name(), request.requestUri());
    request.headers().entries().forEach(header -> sent.addHeader(header.name(), header.value()));
    if (request.encodedBody() instanceof String body) {
      sent.setEntity(new ByteArrayEntity(body.getBytes(UTF_8), null));
    }
    return http.execute(
        sent,
        exchange,
        reply -> {
          if (DateUtils.parseStandardDate(reply, HttpHeaders.DATE) instanceof Instant now) {
            aheadMillis = now.toEpochMilli() - System.currentTimeMillis();
          }
          if (reply.getFirstHeader("x-amzn-ErrorType") instanceof Header type
              && UNSIGNED.matcher(type.getValue()).lookingAt()) {
            throw needsSignature(uri.toString());
          }
          if (reply.getEntity() == null) {
            return new Reply(reply.getCode(), new byte[0]);
          }
          InputStream body = reply.getEntity().getContent();
          return new Reply(
              reply.getCode(),
              reply.getCode() == HttpStatus.SC_OK ? whole(body) : body.readNBytes(STEP_BYTES));
        });
  }

  private static byte[] whole(InputStream body) throws IOException {
    var bytes = new ByteArrayOutputStream();
    for (byte[] step; (step = body.readNBytes(STEP_BYTES)).length > 0; ) {
      // Most replies are one step, and wait for no room with a connection in hand.
      if (bytes.size() > 0) {
        HeapBudget.current().take(2L * step.length);
      }
      bytes.writeBytes(step);
    }
    return bytes.toByteArray();
  }

  @Override
  public void close() throws IOException {
    http.close();
  }
}
