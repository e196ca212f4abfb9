package dev.daybreak.storage.iceberg;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Path;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How to reach an Iceberg REST catalog. It names the files of secrets, and holds none.
 *
 * @param warehouse which of the server's catalogs to use
 * @param tokenFile holds a bearer token
 * @param credentialFile holds an OAuth 2 client's {@code ID:SECRET}
 * @param oauthUri where that gets its tokens; by default, from the catalog
 * @param scope of those tokens; by default {@code catalog}
 * @param headers sent with every request, such as {@code Polaris-Realm}
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record CatalogSettings(
    @JsonProperty(required = true) String uri,
    @Nullable String warehouse,
    @Nullable String tokenFile,
    @Nullable String credentialFile,
    @Nullable String oauthUri,
    @Nullable String scope,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, String> headers)
    implements CatalogPlace {
  /** The headers that Daybreak or its HTTP client sets. */
  private static final Pattern OWN_HEADERS =
      Pattern.compile(
          "(?i)authorization|accept|content-(type|length)|host|idempotency-key|transfer-encoding");

  public CatalogSettings {
    if (uri != null && uri.matches("(?is)(thrift|glue|arn:aws:glue):.*")) {
      throw invalid(
          "A Hive metastore and Glue are not supported. Give a warehouse or an Iceberg REST catalog, and run each table's SHOW CREATE TABLE there, with AS SERDE for one in Hive's format. If that shows no LOCATION, add the one from DESCRIBE EXTENDED. The files stay where they are.");
    }
    if (uri == null || !isPlain(uri) || (oauthUri != null && !isPlain(oauthUri))) {
      throw invalid(
          "A catalog's URIs must be http(s)://HOST[:PORT][/PATH], with no password or query. Put a secret in a token_file or a credential_file.");
    }
    if (tokenFile != null && credentialFile != null) {
      throw invalid("Give a catalog a token_file or a credential_file, not both.");
    }
    headers = requireNonNullElse(headers, Map.of());
    headers.forEach(CatalogSettings::checkHeader);
  }

  public CatalogSettings(
      String uri,
      @Nullable String warehouse,
      @Nullable String tokenFile,
      @Nullable String credentialFile,
      @Nullable String oauthUri,
      @Nullable String scope) {
    this(uri, warehouse, tokenFile, credentialFile, oauthUri, scope, Map.of());
  }

  private static void checkHeader(String name, @Nullable String value) {
    if (OWN_HEADERS.matcher(name).matches()) {
      throw invalid(
          "Daybreak sets a catalog's header %s itself. A token belongs in a token_file."
              .formatted(name));
    }
    if (!name.matches("[-\\w.]+") || value == null || !value.matches("\\p{Print}+")) {
      throw invalid(
          "A catalog's header needs a name of letters, digits and '-', and one line of ASCII as its value.");
    }
  }

  /** A catalog that asks for no secret. */
  public static CatalogSettings of(String uri) {
    return new CatalogSettings(uri, null, null, null, null, null);
  }

  /** The same, with its relative paths taken from this folder. */
  public CatalogSettings in(Path folder) {
    return new CatalogSettings(
        uri,
        warehouse,
        tokenFile == null ? null : folder.resolve(tokenFile).toString(),
        credentialFile == null ? null : folder.resolve(credentialFile).toString(),
        oauthUri,
        scope,
        headers);
  }

  @Override
  public Stream<String> secretFiles() {
    return Stream.concat(Stream.ofNullable(tokenFile), Stream.ofNullable(credentialFile));
  }

  private static boolean isPlain(String text) {
    try {
      var parsed = new URI(text);
      return text.matches("https?://[^@?#]+") && parsed.getRawAuthority() != null;
    } catch (URISyntaxException _) {
      return false;
    }
  }

  private static JobException invalid(String message) {
    return new JobException(ErrorCode.INVALID_ARGUMENT, message);
  }
}
