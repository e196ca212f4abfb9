package dev.daybreak.coordinator.log;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.wire.Codec;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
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
  private static final int VERSION = 2;

  private static final int OLDEST_VERSION = 1;

  private Stored() {}

  public static byte[] encode(Object value) {
    return pack(Codec.encode(value));
  }

  static byte[] pack(byte[] plain) {
    var bytes = new ByteArrayOutputStream();
    bytes.write(VERSION);
    try (var zipped = new QuickGzip(bytes)) {
      zipped.write(plain);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }

  /** Fails if the bytes are damaged, since gzip carries a checksum. */
  public static <T> T decode(byte[] bytes, Class<T> type) {
    var in = new ByteArrayInputStream(bytes);
    int version = in.read();
    if (version < OLDEST_VERSION || version > VERSION) {
      throw new JobException(
          ErrorCode.NOT_SUPPORTED,
          "A stored %s has format %d, and this Daybreak reads up to %d. Run the newer version."
              .formatted(type.getSimpleName(), version, VERSION));
    }
    try (var unzipped = new GZIPInputStream(in, 8192)) {
      return Codec.decode(unzipped.readAllBytes(), type);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The SHA-256, in hexadecimal. */
  public static String digest(byte[] bytes) {
    try {
      return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(bytes));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  public static String digest(String text) {
    return digest(text.getBytes(UTF_8));
  }

  private static final class QuickGzip extends GZIPOutputStream {
    QuickGzip(OutputStream out) throws IOException {
      super(out, 8192);
      def.setLevel(Deflater.BEST_SPEED);
    }
  }
}
