package dev.daybreak.storage.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.daybreak.engine.memory.Heap;
import dev.daybreak.engine.memory.TaskContext;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.storage.source.FileKind.Compression;
import dev.daybreak.storage.source.MalformedException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.Locale;
import java.util.function.IntConsumer;
import org.apache.commons.compress.compressors.bzip2.BZip2CompressorInputStream;
import org.jspecify.annotations.Nullable;

/** The part of a text that is in memory: from a position, which only moves on, to a limit. */
final class TextWindow implements AutoCloseable {
  private static final byte[] BYTE_ORDER_MARK = "\uFEFF".getBytes(UTF_8);
  private static final int FIRST_BYTES = 16 << 10;
  private static final int USUAL_BYTES = 256 << 10;
  static final int LARGE_GZIP_BYTES = 16 << 20;

  private final BlockStream stored;
  private final Compression compression;
  private final @Nullable TaskContext task;
  private @Nullable InputStream text;
  private byte[] bytes = {};
  private long firstOffset;
  private int position;
  private int limit;
  private boolean ended;
  private boolean isDocument;
  private IntConsumer beforeGrowing = _ -> {};

  TextWindow(BlockStream stored, Compression compression, long offset, @Nullable TaskContext task) {
    this.task = task;
    this.stored = stored;
    this.compression = compression;
    this.firstOffset = offset;
  }

  /** Has it read as a {@link JsonDocument}. */
  TextWindow asDocument() {
    isDocument = true;
    return this;
  }

  /** Has each new size of the window told, before the memory is taken. */
  void beforeGrowing(IntConsumer told) {
    beforeGrowing = told;
  }

  byte[] bytes() {
    return bytes;
  }

  int position() {
    return position;
  }

  int limit() {
    return limit;
  }

  /** Whether the text ends at the limit. */
  boolean ended() {
    return ended;
  }

  boolean exhausted() {
    return ended && position == limit;
  }

  /** The position as an offset in the text. */
  long offset() {
    return firstOffset + position;
  }

  /** How many bytes of text a stored byte has given so far. */
  double expansion() {
    return (double) Math.max(1, firstOffset + limit) / Math.max(1, stored.delivered());
  }

  void moveTo(int newPosition) {
    position = newPosition;
  }

  /**
   * Reads on, and returns false if nothing is left after the position. Bytes before the position
   * are dropped, and the rest may move.
   *
   * @param maxRecordBytes fails if more than this is already waiting after the position
   */
  boolean fill(int maxRecordBytes) {
    int kept = limit - position;
    requireWithin(kept - 1, maxRecordBytes);
    byte[] target = bytes;
    if (bytes.length < USUAL_BYTES || kept > bytes.length / 2) {
      int size = Math.max(FIRST_BYTES, bytes.length * (bytes.length < USUAL_BYTES ? 4 : 2));
      beforeGrowing.accept(size);
      target = Heap.newBytes(size);
    }
    System.arraycopy(bytes, position, target, 0, kept);
    bytes = target;
    firstOffset += position;
    position = 0;
    limit = kept;
    try {
      if (text == null) {
        text = isDocument ? new JsonDocument(decompressed()) : decompressed();
      }
      limit += ended ? 0 : text.readNBytes(bytes, kept, bytes.length - kept);
      ended = ended || limit < bytes.length;
      if (ended) {
        text.close();
      }
    } catch (IOException e) {
      throw new MalformedException(
          "it is not a whole %s file (%s)"
              .formatted(compression.name().toLowerCase(Locale.ROOT), e.getMessage()));
    }
    return limit > 0;
  }

  /** Frees what a decoder holds outside the heap. Reading to the end does that too. */
  @Override
  public void close() {
    try {
      if (text != null) {
        text.close();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Each of these reads every member of a file, and fails on other bytes after the last. */
  private InputStream decompressed() throws IOException {
    return switch (compression) {
      case NONE -> stored;
      case GZIP -> unzipped();
      case ZSTD -> new ZstdText(stored, ZstdWindows.OF_PROCESS, task);
      case BZIP2 -> new BZip2CompressorInputStream(stored, true);
      case DEFLATE -> new ZlibStreams(stored);
      case SNAPPY, LZ4 -> new HadoopBlocks(stored, compression);
    };
  }

  private InputStream unzipped() throws IOException {
    var gzip = new WholeGzip(stored, FIRST_BYTES);
    if (task == null || stored.fileSize() < LARGE_GZIP_BYTES) {
      return gzip;
    }
    stored.leaveTask();
    return new InflatedAhead(gzip, task);
  }

  static void requireWithin(int recordBytes, int maxRecordBytes) {
    if (recordBytes > maxRecordBytes) {
      throw new MalformedException(
          ErrorCode.LIMIT_EXCEEDED,
          "a record is longer than the limit of %d MiB. Look for a missing line end or closing quote"
              .formatted(maxRecordBytes >> 20));
    }
  }

  /** Fills the window at the start of a file, and steps over a byte-order mark. */
  void begin() {
    fill(0);
    if (startsWith(0xEF, 0xBB, 0xBF)) {
      do {
        position += BYTE_ORDER_MARK.length;
      } while (Arrays.equals(
          BYTE_ORDER_MARK,
          0,
          BYTE_ORDER_MARK.length,
          bytes,
          position,
          Math.min(limit, position + BYTE_ORDER_MARK.length)));
    } else if (startsWith(0xFF, 0xFE) || startsWith(0xFE, 0xFF) || holdsZeroAtStart()) {
      throw new MalformedException("it is UTF-16, or not text at all. Save it as UTF-8");
    } else if (startsWith(0x1F, 0x8B)) {
      throw new MalformedException("it is gzipped, so its name must end in .gz");
    } else if (startsWith(0x28, 0xB5, 0x2F, 0xFD)) {
      throw new MalformedException("it is compressed with zstd, so its name must end in .zst");
    } else if (startsWith('B', 'Z', 'h', '9', '1', 'A', 'Y')) {
      throw new MalformedException("it is compressed with bzip2, so its name must end in .bz2");
    } else if (startsWith('P', 'K', 3, 4)) {
      throw new MalformedException("it is a zip archive or a workbook. Save it as plain text");
    } else if (startsWith('P', 'A', 'R', '1', 0x15)) {
      throw new MalformedException("it is Parquet. Name it .parquet, or declare that format");
    }
  }

  private boolean holdsZeroAtStart() {
    return limit >= 2 && (bytes[0] == 0 || bytes[1] == 0);
  }

  private boolean startsWith(int... prefix) {
    for (int i = 0; i < prefix.length; i++) {
      if (i >= limit || bytes[i] != (byte) prefix[i]) {
        return false;
      }
    }
    return true;
  }
}
