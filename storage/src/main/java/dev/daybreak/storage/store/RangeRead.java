package dev.daybreak.storage.store;

import dev.daybreak.storage.store.S3Clients.Line;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.http.Abortable;
import software.amazon.awssdk.http.AbortableInputStream;
import software.amazon.awssdk.http.HttpExecuteResponse;
import software.amazon.awssdk.http.SdkHttpResponse;
import software.amazon.awssdk.services.s3.model.GetObjectRequest;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** A range of one version of an object, and where its bytes go. */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record RangeRead(String url, String etag, long offset, byte[] into, int at, int length) {
  /** One attempt. Returns the number of bytes. */
  int send(Line line) throws IOException {
    S3Location location = S3Location.parse(url);
    String range = "bytes=" + offset + "-" + (offset + length - 1);
    boolean byTime = Versions.isByTime(etag);
    HttpExecuteResponse reply = byTime ? null : line.plainGets().send(line, location, range, etag);
    if (reply != null) {
      SdkHttpResponse head = reply.httpResponse();
      try (AbortableInputStream body = reply.responseBody().orElseThrow()) {
        return receive(
            head.firstMatchingHeader("ETag").orElse(null),
            head.firstMatchingHeader("Content-Range").orElse(null),
            body);
      }
    }
    GetObjectRequest request =
        GetObjectRequest.builder()
            .bucket(location.bucket())
            .key(location.key())
            .ifMatch(byTime ? null : etag)
            .range(range)
            .build();
    try (var body = line.s3().getObject(request)) {
      GetObjectResponse head = body.response();
      String sent = byTime ? Versions.of(head.eTag(), head.lastModified()) : head.eTag();
      return receive(sent, head.contentRange(), body);
    } catch (S3Exception e) {
      if (e.statusCode() == 412 || e.statusCode() == 416 || S3Replies.isMissingKey(e)) {
        throw StoreException.changed(url);
      }
      throw e;
    }
  }

  private <B extends InputStream & Abortable> int receive(
      @Nullable String sentEtag, @Nullable String sentRange, B body) throws IOException {
    boolean same = sentEtag != null && Versions.same(sentEtag, etag);
    // With no range it is the whole object, or a gateway's page.
    if (sentRange == null ? offset != 0 || !same : !sentRange.startsWith("bytes " + offset + "-")) {
      body.abort();
      throw new IOException("the store sent another range than the one asked for");
    }
    if (sentEtag != null && !same) {
      body.abort();
      throw StoreException.changed(url);
    }
    int received = body.readNBytes(into, at, length);
    if (received < length) {
      throw new EOFException("the reply ended after %d of %d bytes".formatted(received, length));
    }
    return received;
  }
}
