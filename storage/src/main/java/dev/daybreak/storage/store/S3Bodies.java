package dev.daybreak.storage.store;

import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.Enumeration;
import java.util.Iterator;
import software.amazon.awssdk.checksums.DefaultChecksumAlgorithm;
import software.amazon.awssdk.checksums.SdkChecksum;

/** The body of a request, from the buffers that hold it. */
final class S3Bodies {
  static final String BINARY = "application/octet-stream";

  private S3Bodies() {}

  /**
   * A bucket with Object Lock takes no bytes without a checksum. Any other kind would have to be
   * announced with the upload, and logged for each part.
   */
  static String md5Of(Iterable<ByteBuffer> content) {
    SdkChecksum md5 = SdkChecksum.forAlgorithm(DefaultChecksumAlgorithm.MD5);
    content.forEach(buffer -> md5.update(buffer.duplicate()));
    return Base64.getEncoder().encodeToString(md5.getChecksumBytes());
  }

  static long sizeOf(Iterable<ByteBuffer> content) {
    long bytes = 0;
    for (ByteBuffer buffer : content) {
      bytes += buffer.remaining();
    }
    return bytes;
  }

  @SuppressWarnings("JdkObsolete") // SequenceInputStream takes nothing newer.
  static InputStream streamOf(Iterator<ByteBuffer> content) {
    return new SequenceInputStream(
        new Enumeration<InputStream>() {
          @Override
          public boolean hasMoreElements() {
            return content.hasNext();
          }

          @Override
          public InputStream nextElement() {
            ByteBuffer buffer = content.next();
            return new ByteArrayInputStream(
                buffer.array(), buffer.arrayOffset() + buffer.position(), buffer.remaining());
          }
        });
  }
}
