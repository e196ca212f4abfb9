package dev.daybreak.storage.iceberg;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.Arrays;
import org.apache.avro.AvroRuntimeException;
import org.apache.avro.file.DataFileConstants;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.DecoderFactory;

/** Walks the blocks of a manifest or a list. Avro's reader takes a cut one for the file's end. */
final class AvroFile {
  private AvroFile() {}

  /** Counts the file's records, and fails unless it ends with a whole block. */
  static long records(String url, byte[] bytes) {
    var rest = new ByteArrayInputStream(bytes);
    BinaryDecoder in = DecoderFactory.get().directBinaryDecoder(rest, null);
    try {
      in.skipFixed(DataFileConstants.MAGIC.length);
      for (long left = in.readMapStart(); left > 0; left = left > 1 ? left - 1 : in.mapNext()) {
        skip(in, rest);
        skip(in, rest);
      }
      byte[] marker = markerIn(in);
      long records = 0;
      while (rest.available() > 0) {
        records += in.readLong();
        skip(in, rest);
        if (!Arrays.equals(marker, markerIn(in))) {
          throw cutShort(url);
        }
      }
      return records;
    } catch (IOException | AvroRuntimeException _) {
      throw cutShort(url);
    }
  }

  private static void skip(BinaryDecoder in, ByteArrayInputStream rest) throws IOException {
    rest.skipNBytes(in.readLong());
  }

  private static byte[] markerIn(BinaryDecoder in) throws IOException {
    byte[] marker = new byte[DataFileConstants.SYNC_SIZE];
    in.readFixed(marker);
    return marker;
  }

  static JobException cutShort(String url) {
    return new JobException(
        ErrorCode.BAD_DATA,
        "%s belongs to an Iceberg table, and is cut short or damaged. Restore it, or roll the table back."
            .formatted(url));
  }
}
