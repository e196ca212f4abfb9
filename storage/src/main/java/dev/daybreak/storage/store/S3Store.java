package dev.daybreak.storage.store;

import dev.daybreak.storage.store.StoreException.Kind;
import java.io.ByteArrayInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.awscore.AwsRequestOverrideConfiguration;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.GetObjectRequest;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Request;
import software.amazon.awssdk.services.s3.model.MultipartUpload;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;

/** An S3-compatible store, through the AWS SDK. */
final class S3Store implements ObjectStore {
  private static final String OWNER_KEY = "daybreak-owner";
  private static final String BINARY = "application/octet-stream";
  private static final int MAX_CONNECTIONS = 256;

  /** An upload slower than this is given up, since a socket's timeout does not cover writes. */
  private static final long SLOWEST_UPLOAD_BYTES_PER_SECOND = 1 << 20;

  private final S3Client client;
  private final Duration stallTimeout;

  private S3Store(S3Client client, Duration stallTimeout) {
    this.client = client;
    this.stallTimeout = stallTimeout;
  }

  static S3Store connect(@Nullable S3Settings settings) {
    Duration stall = settings == null ? S3Settings.DEFAULT_STALL_TIMEOUT : settings.stallTimeout();
    S3ClientBuilder builder =
        S3Client.builder()
            .httpClientBuilder(
                Apache5HttpClient.builder()
                    .maxConnections(MAX_CONNECTIONS)
                    .expectContinueEnabled(false)
                    .connectionTimeout(stall)
                    .socketTimeout(stall))
            .forcePathStyle(true)
            .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
            .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
            .overrideConfiguration(config -> config.retryStrategy(AwsRetryStrategy.doNotRetry()));
    if (settings != null) {
      settings.applyTo(builder);
    }
    try {
      return new S3Store(builder.build(), stall);
    } catch (SdkClientException e) {
      throw new StoreException(
          Kind.REFUSED, "Cannot set up S3. Set AWS_REGION. " + e.getMessage(), e);
    }
  }

  @Override
  public List<ObjectInfo> list(String folderUrl, int limit) {
    S3Location at = S3Location.parse(folderUrl);
    String prefix = at.key().isEmpty() || at.key().endsWith("/") ? at.key() : at.key() + "/";
    List<ObjectInfo> found = new ArrayList<>();
    String token = null;
    do {
      var request =
          ListObjectsV2Request.builder()
              .bucket(at.bucket())
              .prefix(prefix)
              .continuationToken(token)
              .build();
      var page = S3Calls.repeatable(folderUrl, () -> client.listObjectsV2(request));
      for (S3Object object : page.contents()) {
        if (!object.key().endsWith("/") && found.size() < limit) {
          found.add(new ObjectInfo(at.urlOf(object.key()), object.size(), object.eTag(), null));
        }
      }
      token = Boolean.TRUE.equals(page.isTruncated()) ? page.nextContinuationToken() : null;
    } while (token != null && found.size() < limit);
    found.sort(Comparator.comparing(ObjectInfo::url));
    return found;
  }

  @Override
  public Optional<ObjectInfo> head(String url) {
    S3Location at = S3Location.parse(url);
    if (at.key().isEmpty() || at.key().endsWith("/")) {
      return Optional.empty();
    }
    return ifPresent(
        url,
        () -> {
          var head = client.headObject(request -> request.bucket(at.bucket()).key(at.key()));
          return new ObjectInfo(
              url, head.contentLength(), head.eTag(), head.metadata().get(OWNER_KEY));
        });
  }

  @Override
  public Optional<ObjectContent> get(String url) {
    S3Location at = S3Location.parse(url);
    return ifPresent(
        url,
        () -> {
          try (var body = client.getObject(request -> request.bucket(at.bucket()).key(at.key()))) {
            return new ObjectContent(body.readAllBytes(), body.response().eTag());
          }
        });
  }

  private static <T> Optional<T> ifPresent(String url, S3Calls.Attempt<T> attempt) {
    return S3Calls.repeatable(
        url,
        () -> {
          try {
            return Optional.of(attempt.run());
          } catch (S3Exception e) {
            if (S3Calls.isMissingKey(e)) {
              return Optional.empty();
            }
            throw e;
          }
        });
  }

  @Override
  public void read(String url, String etag, long offset, byte[] into, int at, int length) {
    if (length == 0) {
      return;
    }
    S3Location location = S3Location.parse(url);
    GetObjectRequest request =
        GetObjectRequest.builder()
            .bucket(location.bucket())
            .key(location.key())
            .ifMatch(etag)
            .range("bytes=" + offset + "-" + (offset + length - 1))
            .build();
    S3Calls.repeatable(url, () -> readRange(url, request, offset, into, at, length));
  }

  private int readRange(
      String url, GetObjectRequest request, long offset, byte[] into, int at, int length)
      throws IOException {
    try (var body = client.getObject(request)) {
      String range = body.response().contentRange();
      if (range == null ? offset != 0 : !range.startsWith("bytes " + offset + "-")) {
        body.abort();
        throw new IOException("the store sent another range than the one asked for");
      }
      int received = body.readNBytes(into, at, length);
      if (received < length) {
        throw new EOFException("the reply ended after %d of %d bytes".formatted(received, length));
      }
      return received;
    } catch (S3Exception e) {
      if (e.statusCode() == 412 || e.statusCode() == 416 || S3Calls.isMissingKey(e)) {
        throw StoreException.changed(url);
      }
      throw e;
    }
  }

  @Override
  public String put(String url, byte[] content, Condition condition) {
    S3Location at = S3Location.parse(url);
    return conditionally(
        url,
        condition,
        () ->
            client
                .putObject(
                    request ->
                        request
                            .bucket(at.bucket())
                            .key(at.key())
                            .ifNoneMatch(ifNoneMatch(condition))
                            .ifMatch(ifMatch(condition))
                            .overrideConfiguration(timeoutFor(content.length)),
                    bodyOf(List.of(ByteBuffer.wrap(content))))
                .eTag());
  }

  @Override
  public void delete(String url) {
    S3Location at = S3Location.parse(url);
    S3Calls.repeatable(
        url, () -> client.deleteObject(request -> request.bucket(at.bucket()).key(at.key())));
  }

  @Override
  public String createUpload(String url, String owner) {
    S3Location at = S3Location.parse(url);
    return S3Calls.repeatable(
            url,
            () ->
                client.createMultipartUpload(
                    request ->
                        request
                            .bucket(at.bucket())
                            .key(at.key())
                            .metadata(Map.of(OWNER_KEY, owner))))
        .uploadId();
  }

  @Override
  public String uploadPart(String url, String uploadId, int partNumber, List<ByteBuffer> content) {
    S3Location at = S3Location.parse(url);
    return S3Calls.repeatable(
            url,
            () ->
                client.uploadPart(
                    request ->
                        request
                            .bucket(at.bucket())
                            .key(at.key())
                            .uploadId(uploadId)
                            .partNumber(partNumber)
                            .overrideConfiguration(timeoutFor(sizeOf(content))),
                    bodyOf(content)))
        .eTag();
  }

  @Override
  public void completeUpload(
      String url, String uploadId, List<String> partEtags, Condition condition) {
    S3Location at = S3Location.parse(url);
    List<CompletedPart> parts =
        IntStream.range(0, partEtags.size())
            .mapToObj(i -> CompletedPart.builder().partNumber(i + 1).eTag(partEtags.get(i)).build())
            .toList();
    conditionally(
        url,
        condition,
        () ->
            client.completeMultipartUpload(
                request ->
                    request
                        .bucket(at.bucket())
                        .key(at.key())
                        .uploadId(uploadId)
                        .multipartUpload(upload -> upload.parts(parts))
                        .ifNoneMatch(ifNoneMatch(condition))
                        .ifMatch(ifMatch(condition))));
  }

  @Override
  public void abortUpload(String url, String uploadId) {
    S3Location at = S3Location.parse(url);
    try {
      ifPresent(
          url,
          () ->
              client.abortMultipartUpload(
                  request -> request.bucket(at.bucket()).key(at.key()).uploadId(uploadId)));
    } catch (StoreException e) {
      if (e.kind() != Kind.UPLOAD_GONE) {
        throw e;
      }
    }
  }

  @Override
  public List<String> listUploads(String url) {
    S3Location at = S3Location.parse(url);
    return S3Calls.repeatable(
        url,
        () ->
            client
                .listMultipartUploadsPaginator(
                    request -> request.bucket(at.bucket()).prefix(at.key()))
                .uploads()
                .stream()
                .filter(upload -> upload.key().equals(at.key()))
                .map(MultipartUpload::uploadId)
                .toList());
  }

  void close() {
    client.close();
  }

  private static <T> T conditionally(String url, Condition condition, Supplier<T> write) {
    return S3Calls.atMostOnce(
        url,
        () -> {
          try {
            return write.get();
          } catch (S3Exception e) {
            if (condition instanceof Condition.IfMatch && S3Calls.isMissingKey(e)) {
              throw StoreException.conditionFailed(url);
            }
            throw e;
          }
        });
  }

  private static @Nullable String ifNoneMatch(Condition condition) {
    return condition instanceof Condition.IfAbsent ? "*" : null;
  }

  private static @Nullable String ifMatch(Condition condition) {
    return condition instanceof Condition.IfMatch(var etag) ? etag : null;
  }

  private AwsRequestOverrideConfiguration timeoutFor(long bytes) {
    return AwsRequestOverrideConfiguration.builder()
        .apiCallTimeout(
            stallTimeout.multipliedBy(2).plusSeconds(bytes / SLOWEST_UPLOAD_BYTES_PER_SECOND))
        .build();
  }

  private static long sizeOf(List<ByteBuffer> content) {
    return content.stream().mapToLong(ByteBuffer::remaining).sum();
  }

  private static RequestBody bodyOf(List<ByteBuffer> content) {
    return RequestBody.fromContentProvider(
        () -> {
          List<InputStream> streams = new ArrayList<>();
          for (ByteBuffer buffer : content) {
            streams.add(
                new ByteArrayInputStream(
                    buffer.array(), buffer.arrayOffset() + buffer.position(), buffer.remaining()));
          }
          return new SequenceInputStream(Collections.enumeration(streams));
        },
        sizeOf(content),
        BINARY);
  }
}
