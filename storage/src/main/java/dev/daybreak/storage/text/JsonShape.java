package dev.daybreak.storage.text;

import dev.daybreak.plan.Field;
import dev.daybreak.plan.NameCase;
import dev.daybreak.plan.Type;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/**
 * The nested type of a column's sampled JSON values. It has one only if they are regular: each
 * place always holds strings, or numbers, or booleans, or arrays, or objects.
 */
final class JsonShape {
  /** Objects with more keys are likely maps, whose keys are data. */
  private static final int MAX_KEYS = 200;

  private static final int MAX_PLACES = 2000;

  private enum Kind {
    UNSEEN,
    STRING,
    NUMBER_OR_BOOLEAN,
    ARRAY,
    OBJECT
  }

  /** What one path has held. An array has one child. */
  private static final class Place {
    final Map<String, Place> children = new LinkedHashMap<>();
    Kind kind = Kind.UNSEEN;
    TypeGuess guess = TypeGuess.NOTHING;
  }

  private final Place root = new Place();
  private int places;
  private boolean regular = true;

  /** Takes in a value of the column that is no JSON array or object. */
  void addScalar() {
    regular = false;
  }

  /** Takes in an array or an object, which is known to be valid JSON. */
  void add(byte[] bytes, int start, int length) {
    if (regular) {
      try (JsonParser parser = NestedJson.parserOf(bytes, start, length)) {
        add(root, parser.nextToken(), parser, 0);
      }
    }
  }

  private void add(Place place, JsonToken token, JsonParser parser, int depth) {
    regular &= depth < Type.MAX_DEPTH;
    switch (token) {
      case VALUE_NULL -> {}
      case VALUE_STRING -> note(place, Kind.STRING);
      case START_ARRAY -> {
        note(place, Kind.ARRAY);
        Place element = childOf(place, "");
        for (JsonToken next; regular && (next = parser.nextToken()) != JsonToken.END_ARRAY; ) {
          add(element, next, parser, depth + 1);
        }
      }
      case START_OBJECT -> {
        note(place, Kind.OBJECT);
        for (String name; regular && (name = parser.nextName()) != null; ) {
          add(childOf(place, name), parser.nextToken(), parser, depth + 1);
        }
      }
      default -> {
        note(place, Kind.NUMBER_OR_BOOLEAN);
        place.guess = place.guess.merge(TypeGuess.of(parser.getString()));
      }
    }
  }

  /** Takes in the values of another file, and leaves those as they are. */
  void addAll(JsonShape other) {
    regular &= other.regular;
    addAll(root, other.root);
  }

  private void addAll(Place place, Place other) {
    if (regular && other.kind != Kind.UNSEEN) {
      note(place, other.kind);
      place.guess = place.guess.merge(other.guess);
      other.children.forEach((name, child) -> addAll(childOf(place, name), child));
    }
  }

  private void note(Place place, Kind kind) {
    regular &= place.kind == Kind.UNSEEN || place.kind == kind;
    place.kind = kind;
  }

  private Place childOf(Place place, String name) {
    places += place.children.containsKey(name) ? 0 : 1;
    Place child = place.children.computeIfAbsent(name, _ -> new Place());
    regular &= places <= MAX_PLACES && place.children.size() <= MAX_KEYS;
    return child;
  }

  int places() {
    return places;
  }

  /** Null unless all values are regular arrays or objects. */
  @Nullable Type type() {
    return regular && root.kind != Kind.UNSEEN ? typeOf(root) : null;
  }

  private static @Nullable Type typeOf(Place place) {
    List<Field> fields = new ArrayList<>();
    for (var child : place.children.entrySet()) {
      if (!(typeOf(child.getValue()) instanceof Type type)) {
        return null;
      }
      fields.add(new Field(child.getKey(), type));
    }
    return switch (place.kind) {
      case UNSEEN, STRING -> Type.VARCHAR;
      case NUMBER_OR_BOOLEAN -> place.guess.type().string() ? null : place.guess.type();
      case ARRAY -> Type.array(fields.getFirst().type());
      case OBJECT -> canNameFields(fields) ? Type.struct(fields) : null;
    };
  }

  private static boolean canNameFields(List<Field> fields) {
    long names =
        fields.stream()
            .map(field -> NameCase.fold(field.name()))
            .filter(name -> !name.isEmpty())
            .distinct()
            .count();
    return names > 0 && names == fields.size();
  }
}
