package dev.daybreak.storage.store;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.awscore.exception.AwsServiceException;
import software.amazon.awssdk.http.SdkHttpResponse;
import software.amazon.awssdk.services.s3.model.S3Response;

/**
 * What a reply must hold to count.
 *
 * <p>Invariant: a status alone proves nothing. A gateway may have sent it, or the connection may
 * have ended after it, and the SDK makes an empty result of either. Such a reply is a lost one.
 */
final class S3Replies {
  private static final int NO_CONTENT = 204;

  private S3Replies() {}

  static <T> T required(@Nullable T field, String name) throws IOException {
    if (field == null || field.equals("")) {
      throw new IOException("the reply has no " + name + ": it was cut short, or is a gateway's");
    }
    return field;
  }

  /** The ETag of the object that the reply is about. A gateway's page may have one of its own. */
  static String etag(@Nullable String etag, S3Response reply) throws IOException {
    SdkHttpResponse head = reply.sdkHttpResponse();
    boolean page =
        !isStoresOwn(head)
            && head.firstMatchingHeader("Content-Type").orElse("").startsWith("text/html");
    boolean cut = etag != null && etag.startsWith("\"") && etag.lastIndexOf('"') == 0;
    return required(page || cut ? null : etag, "object's ETag");
  }

  /** For a call whose success has neither a body nor an ETag. */
  static <R extends S3Response> R done(R reply) throws IOException {
    SdkHttpResponse head = reply.sdkHttpResponse();
    return required(head.statusCode() == NO_CONTENT || isStoresOwn(head) ? reply : null, "result");
  }

  /** False proves nothing, since not every store names its requests. */
  static boolean isStoresOwn(AwsServiceException failure) {
    var details = failure.awsErrorDetails();
    return details != null
        && details.sdkHttpResponse() != null
        && isStoresOwn(details.sdkHttpResponse());
  }

  private static boolean isStoresOwn(SdkHttpResponse head) {
    return head.firstMatchingHeader("x-amz-request-id").isPresent();
  }

  /** Whether the store says that the bucket is there, or may be, and the key is not. */
  static boolean isMissingKey(AwsServiceException failure) {
    return codeOf(failure).equals("NoSuchKey");
  }

  static boolean isMissingBucket(AwsServiceException failure) {
    return codeOf(failure).equals("NoSuchBucket");
  }

  static boolean isMissingUpload(AwsServiceException failure) {
    return codeOf(failure).equals("NoSuchUpload");
  }

  /** The bucket's region, or nothing if the reply names none. */
  static String regionOf(AwsServiceException failure) {
    SdkHttpResponse head = failure.awsErrorDetails().sdkHttpResponse();
    return head.firstMatchingHeader("x-amz-bucket-region").orElse("");
  }

  /** The SDK makes up a code for a 404 to a HEAD, whoever sent it. */
  static String codeOf(AwsServiceException failure) {
    var details = failure.awsErrorDetails();
    return details == null || details.errorCode() == null ? "" : details.errorCode();
  }
}
