package dev.daybreak.storage.parquet;

import java.math.BigInteger;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.json.JsonFactory;

/**
 * A named index of evenly spaced integers, which pandas keeps only in the footer. Another day's
 * keys are a column, so a file's index gives the values of the table's column of that name. It adds
 * no column to a table.
 */
public record RangeIndex(String name, long start, long stop, long step) {
  private static final JsonFactory JSON =
      JsonFactory.builder().disable(JsonFactory.Feature.CANONICALIZE_PROPERTY_NAMES).build();

  /** The one that a footer's entry "pandas" describes. An entry that is damaged says nothing. */
  static @Nullable RangeIndex in(String entry) {
    try (JsonParser parser = JSON.createParser(ObjectReadContext.empty(), entry)) {
      if (parser.nextToken() != JsonToken.START_OBJECT) {
        return null;
      }
      while (!parser.nextValue().isStructEnd()) {
        if ("index_columns".equals(parser.currentName())) {
          // An index of several levels is always stored in columns.
          return parser.currentToken() == JsonToken.START_ARRAY
                  && parser.nextToken() == JsonToken.START_OBJECT
              ? of(parser)
              : null;
        }
        parser.skipChildren();
      }
      return null;
    } catch (JacksonException | NumberFormatException _) {
      return null;
    }
  }

  private static @Nullable RangeIndex of(JsonParser parser) {
    Map<String, String> fields = new HashMap<>();
    while (!parser.nextValue().isStructEnd()) {
      if (parser.currentToken().isScalarValue() && parser.currentToken() != JsonToken.VALUE_NULL) {
        fields.put(parser.currentName(), parser.getString());
      }
      parser.skipChildren();
    }
    return "range".equals(fields.get("kind")) && fields.get("name") instanceof String name
        ? new RangeIndex(
            name,
            Long.parseLong(fields.getOrDefault("start", "")),
            Long.parseLong(fields.getOrDefault("stop", "")),
            Long.parseLong(fields.getOrDefault("step", "")))
        : null;
  }

  /** Each part of a frame that was filtered or cut up keeps the entry of the whole. */
  boolean hasLength(long rows) {
    BigInteger last =
        BigInteger.valueOf(rows - 1)
            .multiply(BigInteger.valueOf(step))
            .add(BigInteger.valueOf(start));
    BigInteger end = BigInteger.valueOf(stop);
    int sign = Long.signum(step);
    return last.subtract(end).signum() * sign < 0
        && last.add(BigInteger.valueOf(step)).subtract(end).signum() * sign >= 0;
  }

  long valueAt(long row) {
    return start + row * step;
  }
}
