package dev.daybreak.coordinator.log;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.wire.Codec;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.zip.Deflater;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/** The format of all that coordinators store: a version byte, then gzipped Smile. */
public final class Stored {
  /**
   * Raised by every release that stores a new field. An older one would pass over the field, and
   * then write the state back without it.
   */
  private static final int VERSION = 5;

  private static final int VERSION_OF_0_4 = 3;
  private static final int OLDEST_VERSION = 1;

  private Stored() {}

  public static byte[] encode(Object value) {
    return pack(value).bytes();
  }

  /** An encoded value, and its size before compression. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record Packed(byte[] bytes, long plainBytes) {}

  // Invariant: the plain bytes are never held whole. A snapshot's are as large as the state itself.
  static Packed pack(Object value) {
    var bytes = new ByteArrayOutputStream();
    bytes.write(VERSION);
    try (var zipped = new QuickGzip(bytes)) {
      Codec.encode(value, zipped);
      zipped.finish();
      return new Packed(bytes.toByteArray(), zipped.plainBytes);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Fails if the bytes are damaged, since gzip carries a checksum. */
  public static <T> T decode(byte[] bytes, Class<T> type) {
    int version = bytes.length == 0 ? -1 : Byte.toUnsignedInt(bytes[0]);
    if (version < OLDEST_VERSION || version > VERSION) {
      throw new JobException(
          ErrorCode.NOT_SUPPORTED,
          "A stored %s has format %d, and this Daybreak reads up to %d. Run the newer version."
              .formatted(type.getSimpleName(), version, VERSION));
    }
    try (var checked = unzip(bytes);
        var parsed = unzip(bytes)) {
      checked.transferTo(OutputStream.nullOutputStream());
      return Codec.decode(parsed, type);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * The size before compression, with which gzip ends. Only the pool's own bytes can be believed.
   */
  public static long plainBytes(byte[] bytes) {
    return Integer.toUnsignedLong(
        ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).getInt(bytes.length - Integer.BYTES));
  }

  private static InputStream unzip(byte[] bytes) throws IOException {
    return new GZIPInputStream(new ByteArrayInputStream(bytes, 1, bytes.length - 1), 8192);
  }

  /** Whether a release up to 0.4.0 wrote it, in whose SQL no comment took in the next line. */
  public static boolean hasShortComments(byte[] bytes) {
    return bytes[0] <= VERSION_OF_0_4;
  }

  /** The SHA-256, in hexadecimal. */
  public static String digest(byte[] bytes) {
    return HexFormat.of().formatHex(sha256().digest(bytes));
  }

  public static String digest(String text) {
    return digest(text.getBytes(UTF_8));
  }

  static MessageDigest sha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  private static final class QuickGzip extends GZIPOutputStream {
    long plainBytes;

    QuickGzip(OutputStream out) throws IOException {
      super(out, 8192);
      def.setLevel(Deflater.BEST_SPEED);
    }

    @Override
    public synchronized void write(byte[] bytes, int offset, int length) throws IOException {
      plainBytes += length;
      super.write(bytes, offset, length);
    }
  }
}
