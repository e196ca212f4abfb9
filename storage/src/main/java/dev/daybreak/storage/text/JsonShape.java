package dev.daybreak.storage.text;

import dev.daybreak.plan.Field;
import dev.daybreak.plan.NameCase;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.table.TextSchema;
import dev.daybreak.plan.table.WrittenForm;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/**
 * The nested type of a column's sampled JSON values. A place in them is regular if it always holds
 * strings, or numbers, or booleans, or arrays, or objects. Any other place is JSON text, so one odd
 * value changes the type of its own place alone.
 */
final class JsonShape {
  static final int FILES_THAT_DUCKDB_SAMPLES = 32;
  static final int RECORDS_THAT_DUCKDB_SAMPLES = 20_480;

  /** Objects with more keys are likely maps, whose keys are data. */
  private static final int MAX_KEYS = 200;

  private static final int MAX_PLACES = 2000;

  /** Adds a string, a number or a boolean to the values of its place. */
  interface Scalars {
    void add(TextValues into, String value, boolean string);
  }

  /**
   * A place that is not nested.
   *
   * @param values if it holds only scalars, of which some may be strings
   * @param irregular whether it takes any value, as its JSON text
   * @param beginsWithStrings whether it holds only strings in the records that DuckDB samples
   */
  record Leaf(
      Type type, @Nullable TextValues values, boolean irregular, boolean beginsWithStrings) {}

  private enum Kind {
    UNSEEN,
    STRING,
    NUMBER_OR_BOOLEAN,
    SCALARS,
    ARRAY,
    OBJECT,
    IRREGULAR;

    boolean scalar() {
      return this == STRING || this == NUMBER_OR_BOOLEAN || this == SCALARS;
    }

    Kind with(Kind other) {
      return this == UNSEEN || this == other
          ? other
          : scalar() && other.scalar() ? SCALARS : IRREGULAR;
    }
  }

  /** What one path has held. An array has one child. */
  private static final class Place {
    final Map<String, Place> children = new LinkedHashMap<>();
    Kind kind = Kind.UNSEEN;

    /** In the records that DuckDB samples. */
    Kind firstKind = Kind.UNSEEN;

    TypeGuess guess = TypeGuess.NOTHING;
    @Nullable TextValues values;

    TextValues values() {
      values = values == null ? new TextValues() : values;
      return values;
    }

    int below() {
      return children.values().stream().mapToInt(child -> 1 + child.below()).sum();
    }
  }

  private final Place root = new Place();
  private int places;

  /** Whether an object had too many keys to be a struct. */
  private boolean crowded;

  /** To Spark, an empty string says nothing of a type. */
  private boolean emptyIsNull;

  /** Whether the values that now come lie beyond the records that DuckDB samples. */
  boolean late;

  /** Takes in a value of the column that is no JSON array or object. */
  void addScalar(boolean string) {
    note(root, Kind.IRREGULAR);
    noteFirst(root, string);
  }

  private void noteFirst(Place place, boolean string) {
    if (!late) {
      place.firstKind = place.firstKind.with(string ? Kind.STRING : Kind.IRREGULAR);
    }
  }

  /** As a {@link Leaf}'s, of the whole column. */
  boolean beginsWithStrings() {
    return root.firstKind == Kind.STRING;
  }

  /** Takes in an array or an object, which is known to be valid JSON. */
  void add(byte[] bytes, int start, int length, boolean spark, Scalars scalars) {
    emptyIsNull = spark;
    noteFirst(root, false);
    if (root.kind != Kind.IRREGULAR) {
      try (JsonParser parser = NestedJson.parserOf(bytes, start, length)) {
        add(root, parser.nextToken(), parser, 0, scalars);
      }
    }
  }

  private void add(
      @Nullable Place place, JsonToken token, JsonParser parser, int depth, Scalars scalars) {
    if (place != null && token != JsonToken.VALUE_NULL) {
      noteFirst(place, token == JsonToken.VALUE_STRING);
    }
    if (place != null && token.isStructStart() && depth == Type.MAX_DEPTH - 1) {
      note(place, Kind.IRREGULAR);
    }
    if (place == null
        || place.kind == Kind.IRREGULAR
        || token == JsonToken.VALUE_NULL
        || (emptyIsNull && NestedJson.isEmptyString(parser))) {
      parser.skipChildren();
    } else if (token == JsonToken.START_ARRAY) {
      note(place, Kind.ARRAY);
      Place element = childOf(place, "");
      for (JsonToken next; (next = parser.nextToken()) != JsonToken.END_ARRAY; ) {
        add(element, next, parser, depth + 1, scalars);
      }
    } else if (token == JsonToken.START_OBJECT) {
      note(place, Kind.OBJECT);
      for (String name; (name = parser.nextName()) != null; ) {
        add(childOf(place, name), parser.nextToken(), parser, depth + 1, scalars);
      }
    } else {
      boolean string = token == JsonToken.VALUE_STRING;
      note(place, string ? Kind.STRING : Kind.NUMBER_OR_BOOLEAN);
      place.guess = string ? place.guess : place.guess.merge(TypeGuess.of(parser.getString()));
      // One number is enough to show that later strings lie among numbers.
      if (place.kind != Kind.NUMBER_OR_BOOLEAN || place.values == null) {
        scalars.add(place.values(), parser.getString(), string);
      }
    }
  }

  /** Takes in the values of another file, and leaves those as they are. */
  void addAll(JsonShape other, boolean ofLateFile) {
    late = ofLateFile;
    crowded |= other.crowded;
    addAll(root, other.root);
  }

  private void addAll(@Nullable Place place, Place other) {
    if (place != null && other.kind != Kind.UNSEEN) {
      note(place, other.kind);
      if (other.firstKind != Kind.UNSEEN) {
        noteFirst(place, other.firstKind == Kind.STRING);
      }
      place.guess = place.guess.merge(other.guess);
      if (other.values != null) {
        place.values().addAll(other.values);
      }
      other.children.forEach((name, child) -> addAll(childOf(place, name), child));
    }
  }

  private void note(Place place, Kind kind) {
    place.kind = place.kind.with(kind);
    if (place.kind == Kind.IRREGULAR && !place.children.isEmpty()) {
      places -= place.below();
      place.children.clear();
    }
  }

  /** Null if the place is irregular, or would be with this child. */
  private @Nullable Place childOf(Place place, String name) {
    if (place.kind != Kind.IRREGULAR && !place.children.containsKey(name)) {
      if (places >= MAX_PLACES || place.children.size() == MAX_KEYS) {
        crowded = true;
        note(place, Kind.IRREGULAR);
      } else {
        places++;
        place.children.put(name, new Place());
      }
    }
    return place.children.get(name);
  }

  /** Whether a place that holds only objects is text here. Spark has a struct there, or nothing. */
  boolean hasObjectsAsText() {
    return crowded || hasObjectsAsText(root);
  }

  private static boolean hasObjectsAsText(Place place) {
    return (place.kind == Kind.OBJECT && !canNameFields(place))
        || place.children.values().stream().anyMatch(JsonShape::hasObjectsAsText);
  }

  int places() {
    return root.below();
  }

  /** Null unless all values are arrays, or all are regular objects. */
  @Nullable Type type() {
    return isNested(root) ? typeOf(root, _ -> true, false) : null;
  }

  /** The same, where no string is a date or a time. Spark also orders fields by name. */
  @Nullable Type typeWithPlainStrings(boolean spark) {
    return isNested(root) ? typeOf(root, _ -> false, spark) : null;
  }

  /** Of a nested column. */
  WrittenForm written(boolean spark) {
    return new WrittenForm(
        typeOf(root, times -> !spark && !times.areRespelt(), false), hasOffset(root));
  }

  private static boolean hasOffset(Place place) {
    return (place.values != null && place.values.sawOffset())
        || place.children.values().stream().anyMatch(JsonShape::hasOffset);
  }

  private static Type typeOf(Place place, Predicate<TextValues> moments, boolean spark) {
    if (!isNested(place)) {
      return switch (place.kind) {
        case STRING ->
            moments.test(place.values()) && !place.values().sawBlankString()
                ? place.values().type()
                : Type.VARCHAR;
        case NUMBER_OR_BOOLEAN -> place.guess.type();
        default -> Type.VARCHAR;
      };
    }
    List<Field> fields = new ArrayList<>();
    place.children.forEach(
        (name, child) -> fields.add(new Field(name, typeOf(child, moments, spark))));
    if (spark) {
      fields.sort(Comparator.comparing(Field::name));
    }
    return place.kind == Kind.ARRAY ? Type.array(fields.getFirst().type()) : Type.struct(fields);
  }

  private static boolean isNested(Place place) {
    return place.kind == Kind.ARRAY || (place.kind == Kind.OBJECT && canNameFields(place));
  }

  private static boolean canNameFields(Place place) {
    long names =
        place.children.keySet().stream()
            .map(NameCase::fold)
            .filter(name -> !name.isEmpty())
            .distinct()
            .count();
    return names > 0 && names == place.children.size();
  }

  /**
   * Gives each sampled leaf of a column of this type, with its {@linkplain TextSchema#pathOf path}.
   */
  void eachLeaf(Field column, BiConsumer<String, Leaf> taker) {
    eachLeaf(root, column.name(), column.type(), taker);
  }

  private static void eachLeaf(
      Place place, String path, Type type, BiConsumer<String, Leaf> taker) {
    if (!type.nested()) {
      boolean strings = place.kind == Kind.STRING || place.kind == Kind.UNSEEN;
      TextValues values = place.kind == Kind.UNSEEN ? new TextValues() : place.values;
      taker.accept(
          path,
          new Leaf(
              type,
              strings || place.kind == Kind.SCALARS ? values : null,
              !strings && type.string(),
              place.firstKind == Kind.STRING));
    }
    for (Field child : type.children()) {
      place.children.forEach(
          (name, inner) -> {
            if (place.kind == Kind.ARRAY || NameCase.same(name, child.name())) {
              eachLeaf(inner, TextSchema.pathOf(path, child), child.type(), taker);
            }
          });
    }
  }
}
