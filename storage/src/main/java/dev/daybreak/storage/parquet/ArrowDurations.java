package dev.daybreak.storage.parquet;

import java.nio.ByteBuffer;
import java.time.temporal.ChronoUnit;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.arrow.flatbuf.Duration;
import org.apache.arrow.flatbuf.Field;
import org.apache.arrow.flatbuf.Message;
import org.apache.arrow.flatbuf.Schema;
import org.apache.arrow.flatbuf.Type;

/** Arrow stores a duration as a plain INT64, and its unit only in a schema of its own. */
final class ArrowDurations {
  /** In the order of Arrow's codes. */
  private static final List<ChronoUnit> UNITS =
      List.of(ChronoUnit.SECONDS, ChronoUnit.MILLIS, ChronoUnit.MICROS, ChronoUnit.NANOS);

  /** A message's length comes after this marker, which Arrow left out before 0.15. */
  private static final int CONTINUATION = -1;

  private ArrowDurations() {}

  /** By the column's name. A schema that is damaged, or of other columns, says nothing. */
  static Map<String, ChronoUnit> unitsIn(String encoded, int columns) {
    Map<String, ChronoUnit> units = new HashMap<>();
    try {
      ByteBuffer bytes = ByteBuffer.wrap(Base64.getMimeDecoder().decode(encoded));
      if (bytes.getInt() == CONTINUATION) {
        bytes.getInt();
      }
      Schema schema = new Schema();
      if (Message.getRootAsMessage(bytes).header(schema) == null
          || schema.fieldsLength() != columns) {
        return Map.of();
      }
      // Fields that shared a name's bytes could make far more text than the footer has.
      long room = bytes.capacity();
      for (int i = 0; i < columns && room >= 0; i++) {
        Field field = schema.fields(i);
        if (field.typeType() == Type.Duration
            && field.type(new Duration()) instanceof Duration duration
            && field.name() instanceof String name) {
          room -= name.length();
          units.put(name, UNITS.get(duration.unit()));
        }
      }
      return units;
    } catch (RuntimeException _) {
      // FlatBuffers verifies nothing, and fails in several ways.
      return Map.of();
    }
  }
}
