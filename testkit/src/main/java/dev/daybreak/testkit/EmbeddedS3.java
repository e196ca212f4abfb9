package dev.daybreak.testkit;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Properties;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.gaul.s3proxy.BlobStores;
import org.gaul.s3proxy.S3Proxy;
import org.gaul.s3proxy.auth.AuthenticationType;
import org.gaul.s3proxy.blobstore.BlobStore;
import org.gaul.s3proxy.blobstore.ForwardingBlobStore;
import org.gaul.s3proxy.blobstore.domain.MultipartUpload;
import software.amazon.awssdk.services.s3.model.UploadPartRequest;
import software.amazon.awssdk.services.s3.model.UploadPartResponse;

/** S3Proxy on a free loopback port, with fresh credentials, keeping its objects in a folder. */
public final class EmbeddedS3 implements AutoCloseable {
  private final Path folder;
  private final S3Proxy proxy;
  private final String secretKey = UUID.randomUUID().toString();
  private volatile CompletableFuture<?> partsMayPass = CompletableFuture.completedFuture(true);

  private final class Gated extends ForwardingBlobStore {
    Gated(BlobStore store) {
      super(store);
    }

    @Override
    public UploadPartResponse uploadMultipartPart(
        MultipartUpload upload, UploadPartRequest request, InputStream body) {
      // The leader tries a store out with an upload of its own, before any task has a part.
      if (!upload.blobName().contains(".daybreak-trial-")) {
        partsMayPass.join();
      }
      return super.uploadMultipartPart(upload, request, body);
    }
  }

  private EmbeddedS3(Path folder) throws Exception {
    this.folder = Files.createDirectories(folder);
    Properties properties = new Properties();
    properties.setProperty("jclouds.filesystem.basedir", folder.toString());
    proxy =
        S3Proxy.builder()
            .blobStore(
                new Gated(new WholeVersions(BlobStores.create("filesystem", properties), folder)))
            .endpoint(URI.create("http://127.0.0.1:0"))
            .awsAuthentication(AuthenticationType.AWS_V2_OR_V4, accessKey(), secretKey)
            .v4MaxNonChunkedRequestSize(1L << 30)
            .stopTimeout(0)
            .build();
    proxy.start();
  }

  /** Starts the service. Each folder directly below {@code folder} is a bucket. */
  public static EmbeddedS3 start(Path folder) {
    try {
      return new EmbeddedS3(folder);
    } catch (Exception e) {
      throw new IllegalStateException("Cannot start S3Proxy in " + folder, e);
    }
  }

  /** Makes a bucket if it is not there, and returns {@code s3://name}. */
  public String createBucket(String name) {
    try {
      Files.createDirectories(folder.resolve(name));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return "s3://" + name;
  }

  /** Takes no part of any output until the result is closed, so that no job can end. */
  public Closeable holdParts() {
    var gate = new CompletableFuture<Boolean>();
    partsMayPass = gate;
    return () -> gate.complete(true);
  }

  /** The file that holds the object at an {@code s3://} URL. */
  public Path fileOf(String url) {
    return folder.resolve(url.substring("s3://".length()));
  }

  public URI endpoint() {
    return URI.create("http://127.0.0.1:" + proxy.getPort());
  }

  public String accessKey() {
    return "daybreak";
  }

  public String secretKey() {
    return secretKey;
  }

  /** The variables that point a child process at this service and nowhere else. */
  public Map<String, String> environment() {
    return Map.of(
        "AWS_ENDPOINT_URL",
        endpoint().toString(),
        "AWS_REGION",
        "us-east-1",
        "AWS_ACCESS_KEY_ID",
        accessKey(),
        "AWS_SECRET_ACCESS_KEY",
        secretKey,
        "AWS_EC2_METADATA_DISABLED",
        "true");
  }

  @Override
  public void close() {
    try {
      proxy.stop();
    } catch (Exception e) {
      throw new IllegalStateException("Cannot stop S3Proxy", e);
    }
  }
}
