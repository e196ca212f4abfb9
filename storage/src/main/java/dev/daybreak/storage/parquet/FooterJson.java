package dev.daybreak.storage.parquet;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.json.JsonFactory;

/**
 * Reads the JSON that pandas and Spark leave in a footer. An entry that is damaged says nothing.
 */
final class FooterJson {
  private static final JsonFactory JSON =
      JsonFactory.builder().disable(JsonFactory.Feature.CANONICALIZE_PROPERTY_NAMES).build();

  /** In Spark's schema, a column is an object in the array of the top object's fields. */
  private static final int COLUMN_DEPTH = 3;

  private static final Set<String> TYPE_KEYS =
      Set.of("type", "elementType", "keyType", "valueType");

  private FooterJson() {}

  /** An object's strings, numbers and booleans, as text. */
  static Map<String, String> scalarsOf(String json) {
    try (JsonParser parser = JSON.createParser(ObjectReadContext.empty(), json)) {
      return parser.nextToken() == JsonToken.START_OBJECT ? readScalars(parser) : Map.of();
    } catch (JacksonException _) {
      return Map.of();
    }
  }

  /** The scalars of each object that has a name, in the array under a top-level key. */
  static List<Map<String, String>> namedObjects(String json, String key) {
    try (JsonParser parser = JSON.createParser(ObjectReadContext.empty(), json)) {
      if (parser.nextToken() != JsonToken.START_OBJECT) {
        return List.of();
      }
      while (!parser.nextValue().isStructEnd()) {
        if (key.equals(parser.currentName()) && parser.currentToken() == JsonToken.START_ARRAY) {
          return readNamedObjects(parser);
        }
        parser.skipChildren();
      }
      return List.of();
    } catch (JacksonException _) {
      return List.of();
    }
  }

  private static List<Map<String, String>> readNamedObjects(JsonParser parser) {
    List<Map<String, String>> objects = new ArrayList<>();
    while (!parser.nextToken().isStructEnd()) {
      if (parser.currentToken() == JsonToken.START_OBJECT) {
        Map<String, String> scalars = readScalars(parser);
        if (scalars.containsKey("name")) {
          objects.add(Map.copyOf(scalars));
        }
      } else {
        parser.skipChildren();
      }
    }
    return objects;
  }

  private static Map<String, String> readScalars(JsonParser parser) {
    Map<String, String> scalars = new HashMap<>();
    while (!parser.nextValue().isStructEnd()) {
      if (parser.currentToken().isScalarValue() && parser.currentToken() != JsonToken.VALUE_NULL) {
        scalars.put(parser.currentName(), parser.getString());
      }
      parser.skipChildren();
    }
    return scalars;
  }

  /** The columns of Spark's schema within which some type's name begins so. */
  static Set<String> columnsHolding(String json, String typePrefix) {
    Set<String> columns = new HashSet<>();
    try (JsonParser parser = JSON.createParser(ObjectReadContext.empty(), json)) {
      String column = "";
      for (JsonToken token; (token = parser.nextValue()) != null; ) {
        int depth = parser.streamReadContext().getNestingDepth();
        boolean isName = "name".equals(parser.currentName());
        if (token == JsonToken.VALUE_STRING && depth == COLUMN_DEPTH && isName) {
          column = parser.getString();
        } else if (token == JsonToken.VALUE_STRING
            && depth > COLUMN_DEPTH
            && TYPE_KEYS.contains(String.valueOf(parser.currentName()))
            && parser.getString().startsWith(typePrefix)) {
          columns.add(column);
        }
      }
      return columns;
    } catch (JacksonException _) {
      return Set.of();
    }
  }
}
