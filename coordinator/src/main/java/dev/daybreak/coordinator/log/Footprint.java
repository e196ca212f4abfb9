package dev.daybreak.coordinator.log;

import static java.util.Objects.requireNonNull;

import java.lang.reflect.RecordComponent;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * About what a value takes on the heap, whichever of its parts is large. It is never much less than
 * what the value takes in the log.
 */
public final class Footprint {
  private static final int OF_REFERENCE = 4;
  private static final int OF_OBJECT = 24;
  private static final int OF_TEXT = 40;
  private static final int OF_PAIR = 48;
  private static final int OF_WIDE_CHARACTER = 3;

  private static final ClassValue<List<RecordComponent>> COMPONENTS =
      new ClassValue<>() {
        @Override
        protected List<RecordComponent> computeValue(Class<?> type) {
          return List.of(requireNonNull(type.getRecordComponents()));
        }
      };

  private Footprint() {}

  /** In bytes. */
  public static long of(@Nullable Object value) {
    return OF_REFERENCE
        + switch (value) {
          case null -> 0;
          case String text -> OF_TEXT + text.length() * (isAscii(text) ? 1L : OF_WIDE_CHARACTER);
          case byte[] bytes -> OF_OBJECT + bytes.length;
          case Collection<?> items -> OF_OBJECT + items.stream().mapToLong(Footprint::of).sum();
          case Map<?, ?> map -> (long) map.size() * OF_PAIR + of(map.keySet()) + of(map.values());
          case Record record -> OF_OBJECT + ofComponents(record);
          default -> OF_OBJECT;
        };
  }

  private static boolean isAscii(String text) {
    for (int i = 0; i < text.length(); i++) {
      if (text.charAt(i) > Byte.MAX_VALUE) {
        return false;
      }
    }
    return true;
  }

  private static long ofComponents(Record record) {
    long bytes = 0;
    for (RecordComponent component : COMPONENTS.get(record.getClass())) {
      try {
        bytes +=
            component.getType().isPrimitive()
                ? Long.BYTES
                : of(component.getAccessor().invoke(record));
      } catch (ReflectiveOperationException e) {
        throw new IllegalStateException(e);
      }
    }
    return bytes;
  }
}
