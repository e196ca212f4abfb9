package dev.daybreak.storage.store;

import java.io.IOException;
import java.io.InputStream;

/**
 * The body of a part. If sending it has taken long, it withholds its last bytes unless the upload
 * is still open. A store looks for the upload only when a request begins, and MinIO keeps a part
 * that ends after the abort where no call can remove it.
 */
final class PartStream extends InputStream {
  /** Less than the time that a leader gives its workers to stop before it aborts. */
  private static final long PROMPT_NANOS = 1_000_000_000;

  private final InputStream body;
  private final Runnable requireOpenUpload;
  private final long beganNanos = System.nanoTime();
  private long bytesLeft;

  PartStream(InputStream body, long bytes, Runnable requireOpenUpload) {
    this.body = body;
    this.bytesLeft = bytes;
    this.requireOpenUpload = requireOpenUpload;
  }

  @Override
  public int read() throws IOException {
    byte[] one = new byte[1];
    return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
  }

  @Override
  public int read(byte[] into, int at, int length) throws IOException {
    int count = body.read(into, at, length);
    if (count > 0) {
      bytesLeft -= count;
      if (bytesLeft == 0 && System.nanoTime() - beganNanos > PROMPT_NANOS) {
        requireOpenUpload.run();
      }
    }
    return count;
  }
}
