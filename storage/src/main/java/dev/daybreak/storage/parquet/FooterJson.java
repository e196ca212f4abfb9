package dev.daybreak.storage.parquet;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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
}
