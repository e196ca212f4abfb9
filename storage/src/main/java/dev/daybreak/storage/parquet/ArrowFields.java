package dev.daybreak.storage.parquet;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.daybreak.plan.table.CountUnit;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Base64;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.apache.arrow.flatbuf.Duration;
import org.apache.arrow.flatbuf.Field;
import org.apache.arrow.flatbuf.Int;
import org.apache.arrow.flatbuf.KeyValue;
import org.apache.arrow.flatbuf.Message;
import org.apache.arrow.flatbuf.Schema;
import org.apache.arrow.flatbuf.Type;
import org.jspecify.annotations.Nullable;

/**
 * What only Arrow's own schema says: what a duration or period counts, or that bytes are an
 * integer.
 */
final class ArrowFields {
  /** In the order of Arrow's codes. */
  private static final List<CountUnit> UNITS =
      List.of(CountUnit.SECONDS, CountUnit.MILLIS, CountUnit.MICROS, CountUnit.NANOS);

  /** A message's length comes after this marker, which Arrow left out before 0.15. */
  private static final int CONTINUATION = -1;

  /**
   * Fields can share their metadata's bytes, so these bound the work that a damaged schema causes.
   */
  private static final int MAX_ENTRIES = 256;

  private static final int MAX_ENTRY_BYTES = 256;

  private ArrowFields() {}

  static Map<String, CountUnit> unitsIn(String encoded, int columns) {
    return read(encoded, columns, ArrowFields::unitOf);
  }

  private static @Nullable CountUnit unitOf(Field field) {
    if (field.typeType() == Type.Duration
        && field.type(new Duration()) instanceof Duration duration) {
      return UNITS.get(duration.unit());
    }
    return entryOf(field, "ARROW:extension:name").equals("pandas.period")
            && FooterJson.scalarsOf(entryOf(field, "ARROW:extension:metadata")).get("freq")
                instanceof String frequency
        ? CountUnit.periods(frequency)
        : null;
  }

  /** A short value in a field's metadata, or else the empty string. */
  private static String entryOf(Field field, String key) {
    for (int i = 0; i < Math.min(field.customMetadataLength(), MAX_ENTRIES); i++) {
      KeyValue entry = field.customMetadata(i);
      if (UTF_8.encode(key).equals(entry.keyAsByteBuffer())
          && entry.valueAsByteBuffer() instanceof ByteBuffer value
          && value.remaining() <= MAX_ENTRY_BYTES) {
        return UTF_8.decode(value).toString();
      }
    }
    return "";
  }

  /** The columns of integers that have more than 64 bits, as Polars has. */
  static Set<String> wideIntegersIn(String encoded, int columns) {
    return read(encoded, columns, field -> isWideInteger(field) ? field : null).keySet();
  }

  private static boolean isWideInteger(Field field) {
    return field.typeType() == Type.Int
        && field.type(new Int()) instanceof Int integer
        && integer.bitWidth() > Long.SIZE;
  }

  /** The nested columns that hold a duration, a period or such an integer. */
  static Set<String> hidersIn(String encoded, int columns) {
    // Fields can share their children, so a damaged schema could have more than it has bytes.
    var left = new AtomicInteger(encoded.length());
    return read(encoded, columns, field -> hides(field, left) ? field : null).keySet();
  }

  private static boolean hides(Field column, AtomicInteger fieldsLeft) {
    Deque<Field> unread = new ArrayDeque<>(List.of(column));
    while (unread.poll() instanceof Field field) {
      for (int i = 0; i < field.childrenLength() && fieldsLeft.decrementAndGet() > 0; i++) {
        Field child = field.children(i);
        if (unitOf(child) != null || isWideInteger(child)) {
          return true;
        }
        unread.add(child);
      }
    }
    return false;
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
