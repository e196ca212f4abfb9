package dev.daybreak.testkit;

import com.google.common.util.concurrent.Striped;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.locks.Lock;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.gaul.s3proxy.blobstore.BlobStore;
import org.gaul.s3proxy.blobstore.ForwardingBlobStore;
import org.gaul.s3proxy.blobstore.domain.MultipartUpload;
import software.amazon.awssdk.core.ResponseInputStream;
import software.amazon.awssdk.services.s3.model.CompleteMultipartUploadRequest;
import software.amazon.awssdk.services.s3.model.CompleteMultipartUploadResponse;
import software.amazon.awssdk.services.s3.model.GetObjectRequest;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.HeadObjectRequest;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;

/**
 * Gives S3Proxy's folder two of S3's rules: a reply is about one version of its object, and an
 * upload is completed at most once.
 *
 * <p>S3Proxy reads a file's time, its ETag and its bytes by name, one after another, while a write
 * may rename a new file over it. And it deletes an upload's parts only after it has published them.
 */
final class WholeVersions extends ForwardingBlobStore {
  private final Path folder;
  private final Striped<Lock> uploads = Striped.lazyWeakLock(1 << 16);

  WholeVersions(BlobStore store, Path folder) {
    super(store);
    this.folder = folder;
  }

  @Override
  public ResponseInputStream<GetObjectResponse> getBlob(GetObjectRequest request) {
    return ofOneFile(
        request.bucket(), request.key(), () -> super.getBlob(request), ResponseInputStream::abort);
  }

  @Override
  public HeadObjectResponse blobMetadata(HeadObjectRequest request) {
    return ofOneFile(request.bucket(), request.key(), () -> super.blobMetadata(request), _ -> {});
  }

  /** A lock would let a writer that stalls in its body hold up readers. */
  private <T> T ofOneFile(String bucket, String key, Supplier<T> read, Consumer<T> discard) {
    while (true) {
      Map<String, Object> before = fileAt(bucket, key);
      T reply = read.get();
      if (before.equals(fileAt(bucket, key))) {
        return reply;
      }
      discard.accept(reply);
    }
  }

  /** A later file can get the inode of an earlier one. */
  private Map<String, Object> fileAt(String bucket, String key) {
    try {
      Path file = folder.resolve(bucket).resolve(key);
      return Files.isDirectory(file) ? Map.of() : Files.readAttributes(file, "unix:ino,ctime");
    } catch (IOException | InvalidPathException _) {
      return Map.of();
    }
  }

  @Override
  public CompleteMultipartUploadResponse completeMultipartUpload(
      MultipartUpload upload, CompleteMultipartUploadRequest request) {
    Lock turn = uploads.get(upload.id());
    turn.lock();
    try {
      return super.completeMultipartUpload(upload, request);
    } finally {
      turn.unlock();
    }
  }

  @Override
  public void abortMultipartUpload(MultipartUpload upload) {
    Lock turn = uploads.get(upload.id());
    turn.lock();
    try {
      super.abortMultipartUpload(upload);
    } finally {
      turn.unlock();
    }
  }
}
