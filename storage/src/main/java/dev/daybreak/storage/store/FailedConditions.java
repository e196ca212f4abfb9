package dev.daybreak.storage.store;

import java.io.InputStream;
import java.util.Optional;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.http.Abortable;

/**
 * Discards a connection that has answered 412. MinIO closes it without saying so, and a write that
 * was sent on it next could not be told from one whose reply was lost.
 */
final class FailedConditions implements ExecutionInterceptor {
  @Override
  public Optional<InputStream> modifyHttpResponseContent(
      Context.ModifyHttpResponse call, ExecutionAttributes attributes) {
    if (call.httpResponse().statusCode() == 412
        && call.responseBody().orElse(null) instanceof Abortable connection) {
      // Reading the body would put the connection back in the pool. The status says enough.
      connection.abort();
      return Optional.of(InputStream.nullInputStream());
    }
    return call.responseBody();
  }
}
