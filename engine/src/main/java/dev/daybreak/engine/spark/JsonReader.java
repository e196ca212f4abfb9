package dev.daybreak.engine.spark;

import dev.daybreak.engine.column.Bounds;
import dev.daybreak.engine.text.Civil;
import dev.daybreak.plan.Field;
import dev.daybreak.plan.Type;
import java.time.DateTimeException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.json.JsonReadFeature;

/**
 * Spark's from_json. It takes the text, the zone and any options. A field whose value has another
 * type is null, and a malformed text gives a struct of nulls.
 */
final class JsonReader implements SparkKernels.Body {
  static final JsonFactory JSON =
      JsonQueries.factory()
          .enable(JsonReadFeature.ALLOW_SINGLE_QUOTES, JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
          .build();

  /** About what a value costs until it is encoded. */
  private static final int BYTES_PER_VALUE = 8;

  /** By the name of its option, each leniency that a call may turn on or off. */
  private static final Map<String, JsonReadFeature> LENIENCIES =
      Map.of(
          "allowcomments",
          JsonReadFeature.ALLOW_JAVA_COMMENTS,
          "allowunquotedfieldnames",
          JsonReadFeature.ALLOW_UNQUOTED_PROPERTY_NAMES,
          "allowsinglequotes",
          JsonReadFeature.ALLOW_SINGLE_QUOTES,
          "allownumericleadingzeros",
          JsonReadFeature.ALLOW_LEADING_ZEROS_FOR_NUMBERS,
          "allowbackslashescapinganycharacter",
          JsonReadFeature.ALLOW_BACKSLASH_ESCAPING_ANY_CHARACTER,
          "allowunquotedcontrolchars",
          JsonReadFeature.ALLOW_UNESCAPED_CONTROL_CHARS);

  private @Nullable JsonFactory parsers;
  private String text = "";
  private long values;
  private boolean malformed;
  private boolean broken;

  /** The outermost struct's values so far, and which of them were met. */
  private @Nullable Object[] outermost = {};

  private final BitSet met = new BitSet();

  @Override
  public @Nullable Object apply(Args args) {
    values = 0;
    malformed = false;
    broken = false;
    outermost = new Object[args.resultType().children().size()];
    met.clear();
    Object value = parse(args);
    DocumentOptions options = DocumentOptions.of(args, 2);
    if (malformed) {
      options.requireLenient(args.text(0));
    }
    int corrupt =
        args.resultType().kind() == Type.Kind.STRUCT ? options.corruptField(args.resultType()) : -1;
    if (corrupt < 0 || !(value instanceof List<?> fields)) {
      return value;
    }
    if (options.flag(DocumentOptions.UNTIL_BROKEN, false)) {
      outermost[corrupt] =
          broken
              ? IntStream.range(0, outermost.length)
                  .mapToObj(field -> met.get(field) ? "1" : "0")
                  .collect(Collectors.joining())
              : null;
      return Arrays.asList(outermost);
    }
    List<@Nullable Object> marked = new ArrayList<>(fields);
    marked.set(corrupt, malformed ? args.text(0) : null);
    return marked;
  }

  static JsonFactory parsersFor(DocumentOptions options) {
    var builder = JSON.rebuild();
    LENIENCIES.forEach(
        (name, feature) -> builder.configure(feature, options.flag(name, JSON.isEnabled(feature))));
    return builder.build();
  }

  private @Nullable Object parse(Args args) {
    Type type = args.resultType();
    parsers = parsers == null ? parsersFor(DocumentOptions.of(args, 2)) : parsers;
    text = args.text(0);
    try (JsonParser parser = parsers.createParser(ObjectReadContext.empty(), text)) {
      if (parser.nextToken() == null) {
        return null;
      }
      Rejected.unless(parser.currentToken().isStructStart(), "the text is no object or array");
      boolean alone =
          type.kind() == Type.Kind.ARRAY
              && type.element().kind() == Type.Kind.STRUCT
              && parser.isExpectedStartObjectToken();
      return alone ? List.of(struct(type.element(), parser, args)) : read(type, parser, args);
    } catch (JacksonException
        | IllegalArgumentException
        | ArithmeticException
        | DateTimeException _) {
      malformed = true;
      broken = true;
      return type.kind() == Type.Kind.STRUCT
          ? Arrays.asList(new Object[type.children().size()])
          : null;
    }
  }

  private @Nullable Object read(Type type, JsonParser parser, Args args) {
    values += 1 + type.children().size();
    args.requireRoom(values * BYTES_PER_VALUE);
    if (parser.hasToken(JsonToken.VALUE_NULL)) {
      return null;
    }
    if (type.equals(Type.VARCHAR)
        && !parser.hasToken(JsonToken.VALUE_STRING)
        && DocumentOptions.of(args, 2).flag(DocumentOptions.AS_WRITTEN, false)) {
      int from = (int) parser.currentTokenLocation().getCharOffset();
      return parser.currentToken().isStructStart()
          ? text.substring(from, (int) parser.skipChildren().currentLocation().getCharOffset())
          : parser.getString();
    }
    if (!type.nested()) {
      return leaf(type, parser, args);
    }
    expect(
        parser.hasToken(
            type.kind() == Type.Kind.ARRAY ? JsonToken.START_ARRAY : JsonToken.START_OBJECT));
    if (type.kind() == Type.Kind.STRUCT) {
      return struct(type, parser, args);
    }
    if (type.kind() == Type.Kind.MAP) {
      return map(type, parser, args);
    }
    List<@Nullable Object> items = new ArrayList<>();
    while (hasNext(parser, JsonToken.END_ARRAY)) {
      items.add(read(type.element(), parser, args));
    }
    return items;
  }

  private List<@Nullable Object> struct(Type type, JsonParser parser, Args args) {
    List<Field> fields = type.children();
    boolean isOutermost = type.equals(args.resultType());
    @Nullable Object[] found = isOutermost ? outermost : new Object[fields.size()];
    while (hasNext(parser, JsonToken.END_OBJECT)) {
      int position = 0;
      while (position < found.length && !fields.get(position).name().equals(parser.currentName())) {
        position++;
      }
      int field = position;
      if (field < found.length) {
        readOrSkip(
            type.child(field),
            parser,
            args,
            value -> {
              found[field] = value;
              if (isOutermost) {
                met.set(field);
              }
            });
      } else {
        parser.skipChildren();
      }
    }
    return Arrays.asList(found);
  }

  private static boolean hasNext(JsonParser parser, JsonToken end) {
    JsonToken next = parser.nextToken();
    return next != null && next != end;
  }

  /** As in Spark, both of two equal keys stay, and a look-up finds the first. */
  private List<?> map(Type type, JsonParser parser, Args args) {
    List<List<@Nullable Object>> entries = new ArrayList<>();
    int keys = 0;
    for (; hasNext(parser, JsonToken.END_OBJECT); keys++) {
      String key = parser.currentName();
      readOrSkip(type.value(), parser, args, value -> entries.add(Arrays.asList(key, value)));
    }
    expect(entries.size() == keys);
    return entries;
  }

  /** After a bad value, or even bad syntax, Spark goes on from wherever its parser stands. */
  private void readOrSkip(Type type, JsonParser parser, Args args, Consumer<@Nullable Object> use) {
    try {
      if (parser.hasToken(JsonToken.PROPERTY_NAME)) {
        parser.nextToken();
      }
      use.accept(read(type, parser, args));
    } catch (JacksonException
        | IllegalArgumentException
        | ArithmeticException
        | DateTimeException _) {
      malformed = true;
      parser.skipChildren();
    }
  }

  /** Of a well-formed text. */
  static Object leaf(Type type, String json, Args args) {
    try (JsonParser parser = JSON.createParser(ObjectReadContext.empty(), json)) {
      parser.nextToken();
      return leaf(type, parser, args);
    } catch (JacksonException _) {
      throw new Rejected("the value has another type");
    }
  }

  private static Object leaf(Type type, JsonParser parser, Args args) {
    if (type.equals(Type.VARCHAR)) {
      return JsonQueries.asText(parser);
    }
    if (parser.hasToken(JsonToken.VALUE_STRING)) {
      return fromString(type, parser.getString(), args);
    }
    JsonToken token = parser.currentToken();
    if (type.equals(Type.BOOLEAN)) {
      expect(token.isBoolean());
      return parser.getBooleanValue();
    }
    expect(token.isNumeric());
    return switch (type.kind()) {
      case FLOAT -> Float.valueOf(parser.getFloatValue());
      case DOUBLE -> Double.valueOf(parser.getDoubleValue());
      case DECIMAL -> JavaValues.rounded(CastKernels.decimal(parser.getString()), type);
      default -> {
        expect(token == JsonToken.VALUE_NUMBER_INT && (type.integral() || type.zoned()));
        long value = Long.parseLong(parser.getString());
        // Spark's parser takes a byte with or without a sign.
        value = type.equals(Type.TINYINT) && value >> Byte.SIZE == 0 ? (byte) value : value;
        expect(Bounds.of(type).contains(value));
        yield Long.valueOf(type.zoned() ? value * Civil.MICROS_PER_SECOND : value);
      }
    };
  }

  private static Object fromString(Type type, String text, Args args) {
    return switch (type.kind()) {
      case DECIMAL -> JavaValues.rounded(CastKernels.decimal(text.replace(",", "")), type);
      case DATE -> Long.valueOf(date(text, args));
      case TIMESTAMP -> Long.valueOf(DocumentOptions.of(args, 2).parse(type, text, args.zone(1)));
      case BINARY -> {
        String digits = text.replaceAll("\\G\\s*+(\\S{4})\\s*+", "$1");
        expect(digits.length() % 4 == 0);
        yield Base64.getDecoder().decode(digits);
      }
      default -> {
        expect(type.floating() && text.matches("NaN|[+-]INF|[+-]?Infinity"));
        yield Double.valueOf(text.replace("INF", "Infinity"));
      }
    };
  }

  /** Spark takes a number that is no year for the days since 1970, as it once wrote dates. */
  private static long date(String text, Args args) {
    DocumentOptions options = DocumentOptions.of(args, 2);
    try {
      return options.parse(Type.DATE, text, args.zone(1));
    } catch (Rejected e) {
      if (options.given().containsKey("dateformat")) {
        throw e;
      }
      return Civil.fromJulian(Integer.parseInt(text));
    }
  }

  private static void expect(boolean suits) {
    Rejected.unless(suits, "the value has another type");
  }
}
