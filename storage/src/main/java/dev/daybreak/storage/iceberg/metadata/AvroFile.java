package dev.daybreak.storage.iceberg.metadata;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.luben.zstd.ZstdInputStream;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.storage.store.HeapBudget;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.zip.Inflater;
import java.util.zip.InflaterInputStream;
import org.apache.avro.AvroRuntimeException;
import org.apache.avro.file.DataFileConstants;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.DecoderFactory;
import org.apache.commons.compress.compressors.bzip2.BZip2CompressorInputStream;

/**
 * What a walk over the blocks of a manifest or a list finds. Avro's own reader takes a cut block
 * for the file's end, and unpacks each whole.
 *
 * @param mayGoOn whether a writer could have begun another block where the file ends
 * @param parent the id that a list gives for its snapshot's parent, as text
 */
record AvroFile(
    long records, long unpackedBytes, long largestBlockBytes, boolean mayGoOn, String parent) {
  /** Avro's libraries end a block at this size or a greater one, or after so many records. */
  private static final int FULL_BLOCK_BYTES = 16_000;

  private static final int FULL_BLOCK_RECORDS = 100;

  /** Only Iceberg's Java library gives a header this key. It ends a block at Avro's default. */
  private static final String JAVA_KEY = "iceberg.schema";

  private static final String PARENT_KEY = "parent-snapshot-id";

  static {
    AvroSnappy.register();
  }

  /** Fails unless the file ends with a whole block. */
  static AvroFile of(String url, byte[] bytes) {
    var rest = new ByteArrayInputStream(bytes);
    BinaryDecoder in = DecoderFactory.get().directBinaryDecoder(rest, null);
    try {
      in.skipFixed(DataFileConstants.MAGIC.length);
      String codec = DataFileConstants.NULL_CODEC;
      boolean byJava = false;
      String parent = "";
      for (long left = in.readMapStart(); left > 0; left = left > 1 ? left - 1 : in.mapNext()) {
        String key = new String(sized(in, rest), UTF_8);
        byte[] value = sized(in, rest);
        codec = key.equals(DataFileConstants.CODEC) ? new String(value, UTF_8) : codec;
        parent = key.equals(PARENT_KEY) ? new String(value, UTF_8) : parent;
        byJava |= key.equals(JAVA_KEY);
      }
      byte[] marker = markerIn(in);
      var file = new AvroFile(0, 0, 0, true, parent);
      while (rest.available() > 0) {
        long records = in.readLong();
        byte[] block = sized(in, rest);
        if (records < 0 || records > Integer.MAX_VALUE || !Arrays.equals(marker, markerIn(in))) {
          throw cutShort(url);
        }
        long size = unpackedSize(url, codec, block);
        file =
            new AvroFile(
                file.records + records,
                file.unpackedBytes + size,
                Math.max(file.largestBlockBytes, size),
                byJava
                    ? size >= DataFileConstants.DEFAULT_SYNC_INTERVAL
                    : size >= FULL_BLOCK_BYTES || records == FULL_BLOCK_RECORDS,
                parent);
        HeapBudget.OF_PROCESS.requireAtMost(file.unpackedBytes);
      }
      return file;
    } catch (IOException | AvroRuntimeException _) {
      throw cutShort(url);
    }
  }

  private static byte[] sized(BinaryDecoder in, ByteArrayInputStream rest) throws IOException {
    long length = in.readLong();
    if (length < 0 || length > rest.available()) {
      throw new IOException("Past the end");
    }
    return rest.readNBytes((int) length);
  }

  private static byte[] markerIn(BinaryDecoder in) throws IOException {
    byte[] marker = new byte[DataFileConstants.SYNC_SIZE];
    in.readFixed(marker);
    return marker;
  }

  private static long unpackedSize(String url, String codec, byte[] block) throws IOException {
    var packed = new ByteArrayInputStream(block);
    return switch (codec) {
      case DataFileConstants.NULL_CODEC -> block.length;
      case DataFileConstants.DEFLATE_CODEC -> {
        try (var inflater = new Inflater(true)) {
          yield sizeOf(new InflaterInputStream(packed, inflater));
        }
      }
      case DataFileConstants.ZSTANDARD_CODEC -> sizeOf(new ZstdInputStream(packed));
      case DataFileConstants.BZIP2_CODEC -> sizeOf(new BZip2CompressorInputStream(packed));
      case DataFileConstants.SNAPPY_CODEC -> sizeOf(AvroSnappy.unpacking(packed));
      default ->
          throw new JobException(
              ErrorCode.NOT_SUPPORTED,
              "%s is compressed in a way that is not supported. Rewrite the table's manifests with gzip, zstd or snappy."
                  .formatted(url));
    };
  }

  private static long sizeOf(InputStream unpacked) throws IOException {
    try (unpacked) {
      byte[] buffer = new byte[8192];
      long size = 0;
      for (int read; (read = unpacked.read(buffer)) >= 0; ) {
        size += read;
        HeapBudget.OF_PROCESS.requireAtMost(size);
      }
      return size;
    }
  }

  static JobException cutShort(String url) {
    return new JobException(
        ErrorCode.BAD_DATA,
        "%s belongs to an Iceberg table, and is cut short or damaged. Restore it, or roll the table back."
            .formatted(url));
  }
}
