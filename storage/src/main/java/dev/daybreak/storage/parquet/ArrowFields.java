package dev.daybreak.storage.parquet;

import java.nio.ByteBuffer;
import java.time.temporal.ChronoUnit;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.apache.arrow.flatbuf.Duration;
import org.apache.arrow.flatbuf.Field;
import org.apache.arrow.flatbuf.Int;
import org.apache.arrow.flatbuf.Message;
import org.apache.arrow.flatbuf.Schema;
import org.apache.arrow.flatbuf.Type;
import org.jspecify.annotations.Nullable;

/** What only Arrow's own schema says: the unit of a duration, or that bytes are an integer. */
final class ArrowFields {
  /** In the order of Arrow's codes. */
  private static final List<ChronoUnit> UNITS =
      List.of(ChronoUnit.SECONDS, ChronoUnit.MILLIS, ChronoUnit.MICROS, ChronoUnit.NANOS);

  /** A message's length comes after this marker, which Arrow left out before 0.15. */
  private static final int CONTINUATION = -1;

  private ArrowFields() {}

  static Map<String, ChronoUnit> unitsIn(String encoded, int columns) {
    return read(
        encoded,
        columns,
        field ->
            field.typeType() == Type.Duration
                    && field.type(new Duration()) instanceof Duration duration
                ? UNITS.get(duration.unit())
                : null);
  }

  /** The columns of integers that have more than 64 bits, as Polars has. */
  static Set<String> wideIntegersIn(String encoded, int columns) {
    return read(
            encoded,
            columns,
            field ->
                field.typeType() == Type.Int
                        && field.type(new Int()) instanceof Int integer
                        && integer.bitWidth() > Long.SIZE
                    ? integer
                    : null)
        .keySet();
  }

  /** By the column's name. A schema that is damaged, or of other columns, says nothing. */
  private static <T> Map<String, T> read(
      String encoded, int columns, Function<Field, @Nullable T> factOf) {
    Map<String, T> facts = new HashMap<>();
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
        T fact = factOf.apply(field);
        if (fact != null && field.name() instanceof String name) {
          room -= name.length();
          facts.put(name, fact);
        }
      }
      return facts;
    } catch (RuntimeException _) {
      // FlatBuffers verifies nothing, and fails in several ways.
      return Map.of();
    }
  }
}
