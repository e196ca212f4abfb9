package dev.daybreak.storage.store;

import static dev.daybreak.storage.store.S3Bodies.BINARY;
import static dev.daybreak.storage.store.S3Bodies.md5Of;
import static dev.daybreak.storage.store.S3Bodies.sizeOf;
import static dev.daybreak.storage.store.S3Bodies.streamOf;
import static dev.daybreak.storage.store.S3Replies.done;
import static dev.daybreak.storage.store.S3Replies.etag;
import static dev.daybreak.storage.store.S3Replies.required;
import static dev.daybreak.storage.store.S3Requests.ifMatch;
import static dev.daybreak.storage.store.S3Requests.ifNoneMatch;

import dev.daybreak.storage.store.S3Clients.Purpose;
import dev.daybreak.storage.store.S3Clients.Request;
import dev.daybreak.storage.store.StoreException.Kind;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.model.CompleteMultipartUploadRequest;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.CreateMultipartUploadRequest;
import software.amazon.awssdk.services.s3.model.EncodingType;
import software.amazon.awssdk.services.s3.model.ListMultipartUploadsRequest;
import software.amazon.awssdk.services.s3.model.ListPartsRequest;
import software.amazon.awssdk.services.s3.model.Part;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.UploadPartRequest;

/**
 * The multipart uploads of an {@link S3Store}. {@link ObjectStore} says what each call promises.
 */
final class S3Uploads {
  /** A store joins so few parts within seconds. */
  private static final int FEW_PARTS = 16;

  private final S3Requests requests;
  private final CallWindow window;

  S3Uploads(S3Requests requests, CallWindow window) {
    this.requests = requests;
    this.window = window;
  }

  String create(String url, String owner, CreateMultipartUploadRequest.Builder request) {
    S3Location at = S3Location.forWriting(url);
    request.bucket(at.bucket()).key(at.key()).metadata(Map.of(S3Store.OWNER_KEY, owner));
    // A silent repeat could leave a second upload that the caller has no cause to look for.
    Request<String> opening =
        line -> required(line.s3().createMultipartUpload(request.build()).uploadId(), "UploadId");
    return requests.atMostOnce(url, opening);
  }

  String uploadPart(
      String url,
      String uploadId,
      int partNumber,
      Iterable<ByteBuffer> content,
      PartPermit permit) {
    long bytes = sizeOf(content);
    S3Location at = S3Location.parse(url);
    var request =
        UploadPartRequest.builder()
            .bucket(at.bucket())
            .key(at.key())
            .uploadId(uploadId)
            .partNumber(partNumber)
            .contentMD5(md5Of(content));
    return requests
        .calls()
        .repeatable(
            url,
            () -> {
              var part = new PartRequest(url, permit, () -> firstParts(url, uploadId));
              var body =
                  RequestBody.fromContentProvider(
                      () -> part.body(streamOf(content.iterator()), bytes), bytes, BINARY);
              Request<String> sending =
                  line -> {
                    var timed = request.overrideConfiguration(line.timeoutFor(bytes)).build();
                    var reply = part.send(() -> line.s3().uploadPart(timed, body));
                    return etag(reply.eTag(), reply);
                  };
              part.awaitPermit();
              return window.run(bytes, () -> requests.clients().send(Purpose.PART, url, sending));
            });
  }

  void completeUpload(String url, String uploadId, List<String> partEtags, Condition condition) {
    S3Location at = S3Location.parse(url);
    List<CompletedPart> parts =
        IntStream.range(0, partEtags.size())
            .mapToObj(i -> CompletedPart.builder().partNumber(i + 1).eTag(partEtags.get(i)).build())
            .toList();
    var request =
        CompleteMultipartUploadRequest.builder()
            .bucket(at.bucket())
            .key(at.key())
            .uploadId(uploadId)
            .multipartUpload(upload -> upload.parts(parts))
            .ifNoneMatch(ifNoneMatch(condition))
            .ifMatch(ifMatch(condition))
            .build();
    Purpose purpose = parts.size() <= FEW_PARTS ? Purpose.COMPLETE : Purpose.COMPLETE_MANY;
    requests.conditionally(
        purpose,
        url,
        condition,
        line -> required(line.s3().completeMultipartUpload(request).eTag(), "ETag"));
  }

  void abortUpload(String url, String uploadId) {
    S3Location at = S3Location.parse(url);
    requests.repeatable(
        Purpose.WRITE,
        url,
        line -> {
          try {
            done(
                line.s3()
                    .abortMultipartUpload(
                        request -> request.bucket(at.bucket()).key(at.key()).uploadId(uploadId)));
            return true;
          } catch (S3Exception e) {
            // The upload has gone, perhaps with its bucket.
            if (S3Replies.isMissingUpload(e)
                || S3Replies.isMissingKey(e)
                || S3Replies.isMissingBucket(e)) {
              return false;
            }
            throw e;
          }
        });
  }

  List<String> listUploads(String url) {
    S3Location at = S3Location.parse(url);
    var request =
        ListMultipartUploadsRequest.builder()
            .bucket(at.bucket())
            .prefix(at.key())
            .encodingType(EncodingType.URL)
            .build();
    return unlessBucketIsGone(
        Purpose.LIST,
        url,
        line -> {
          List<String> ids = new ArrayList<>();
          for (var page : line.s3().listMultipartUploadsPaginator(request)) {
            required(page.isTruncated(), "IsTruncated");
            page.uploads().stream()
                .filter(upload -> upload.key().equals(at.key()))
                .forEach(upload -> ids.add(upload.uploadId()));
          }
          return ids;
        });
  }

  boolean hasParts(String url, String uploadId) {
    try {
      return !firstParts(url, uploadId).isEmpty();
    } catch (StoreException e) {
      if (e.kind() != Kind.UPLOAD_GONE) {
        throw e;
      }
      return false;
    }
  }

  /** Fails with {@code UPLOAD_GONE} if the bucket has no such upload. */
  private List<Part> firstParts(String url, String uploadId) {
    S3Location at = S3Location.parse(url);
    var request =
        ListPartsRequest.builder().bucket(at.bucket()).key(at.key()).uploadId(uploadId).build();
    return unlessBucketIsGone(
        Purpose.LOOK,
        url,
        line -> {
          var page = line.s3().listParts(request);
          if (page.parts().isEmpty()) {
            required(page.isTruncated(), "IsTruncated");
          }
          return page.parts();
        });
  }

  /** A bucket takes its uploads with it. */
  private <T> List<T> unlessBucketIsGone(Purpose purpose, String url, Request<List<T>> listing) {
    return requests.repeatable(
        purpose,
        url,
        line -> {
          try {
            return listing.send(line);
          } catch (S3Exception e) {
            if (S3Replies.isMissingBucket(e)) {
              return List.of();
            }
            throw e;
          }
        });
  }
}
