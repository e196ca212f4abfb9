package dev.daybreak.engine.expr;

import dev.daybreak.plan.Call;
import dev.daybreak.plan.Literal;
import java.io.StringWriter;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.json.JsonReadFeature;

/** Takes one value out of a JSON text. */
final class JsonText {
  /** Whose rules apply. A call gives the ordinal. */
  @SuppressWarnings("ImmutableEnumChecker") // A factory is not changed once it is built.
  private enum Reading {
    TRINO,
    DUCKDB(JsonReadFeature.ALLOW_TRAILING_COMMA, JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS),
    SPARK(JsonReadFeature.ALLOW_SINGLE_QUOTES, JsonReadFeature.ALLOW_UNESCAPED_CONTROL_CHARS);

    final JsonFactory json;

    Reading(JsonReadFeature... features) {
      var builder = JsonFactory.builder().disable(JsonFactory.Feature.CANONICALIZE_PROPERTY_NAMES);
      Arrays.stream(features).forEach(builder::enable);
      json = builder.build();
    }
  }

  private static final double LOSES_HUNDREDTHS = 0x1p46;

  private JsonText() {}

  static Kernel kernel(Call call) {
    List<Literal> path =
        IntStream.range(2, call.args().size()).mapToObj(i -> Constants.argument(call, i)).toList();
    Reading reading =
        Reading.values()[((Literal.Exact) Constants.argument(call, 1)).value().intValue()];
    return new RowWise(
        call,
        (row, out) -> {
          String value = extract(row, path, reading);
          if (value == null) {
            out.setNull();
          } else {
            out.beginText().append(value);
            out.endText();
          }
        });
  }

  private static @Nullable String extract(Row row, List<Literal> path, Reading reading) {
    try (JsonParser parser =
        reading.json.createParser(ObjectReadContext.empty(), row.text(0).toString())) {
      boolean empty = parser.nextToken() == null;

      String value = null;
      if (!empty
          && path.stream().allMatch(step -> enter(parser, step, reading))
          && (parser.currentToken() != JsonToken.VALUE_NULL
              // Spark gives the word, except for the value of a key.
              || (reading == Reading.SPARK && !parser.streamReadContext().inObject()))) {
        value =
            parser.currentToken().isScalarValue()
                ? scalar(parser, reading)
                : reading == Reading.TRINO ? null : compact(parser, reading);
      }
      if (reading == Reading.TRINO) {
        return value;
      }
      while (!parser.streamReadContext().inRoot()) {
        parser.nextToken();
      }
      if (reading != Reading.SPARK && (empty || parser.nextToken() != null)) {
        return ofNoJson(row, reading, "the text must be one JSON value.");
      }
      return value;
    } catch (JacksonException _) {
      return ofNoJson(row, reading, "the text is not JSON.");
    }
  }

  private static @Nullable String ofNoJson(Row row, Reading reading, String problem) {
    return switch (reading) {
      case DUCKDB -> throw row.invalid(problem + " TRY gives null.");

      case TRINO, SPARK -> null;
    };
  }

  /** Moves from the start of an object or array to that of one member, if it has it. */
  private static boolean enter(JsonParser parser, Literal step, Reading reading) {
    boolean inObject = parser.currentToken() == JsonToken.START_OBJECT;
    // To Trino a step is a key or a position, whichever the value has.
    if (!parser.currentToken().isStructStart()
        || (reading != Reading.TRINO && inObject != step instanceof Literal.Text)) {
      return false;
    }
    String key =
        step instanceof Literal.Text text
            ? text.value()
            : ((Literal.Exact) step).value().toString();
    for (long position = 0; !parser.nextValue().isStructEnd(); position++) {
      if (key.equals(inObject ? parser.currentName() : Long.toString(position))) {
        return true;
      }
      parser.skipChildren();
    }
    return false;
  }

  private static String compact(JsonParser parser, Reading reading) {
    StringWriter text = new StringWriter();
    try (JsonGenerator out = reading.json.createGenerator(ObjectWriteContext.empty(), text)) {
      for (int depth = 0; ; parser.nextToken()) {
        JsonToken token = parser.currentToken();
        if (token.isNumeric()) {
          out.writeNumber(scalar(parser, reading));
        } else {
          out.copyCurrentEvent(parser);
        }
        depth += token.isStructStart() ? 1 : token.isStructEnd() ? -1 : 0;
        if (depth == 0) {
          break;
        }
      }
    }
    return text.toString();
  }

  /**
   * A fraction gets the shortest digits of its double, except in Trino. A large amount keeps its
   * own.
   */
  private static String scalar(JsonParser parser, Reading reading) {
    if (reading == Reading.SPARK && parser.currentToken().isNumeric()) {
      return parser.getNumberValue().toString();
    }
    if (reading == Reading.TRINO
        || parser.currentToken() != JsonToken.VALUE_NUMBER_FLOAT
        || !Double.isFinite(parser.getDoubleValue())) {
      return parser.getString();
    }
    double size = Math.abs(parser.getDoubleValue());
    if (size >= LOSES_HUNDREDTHS
        && parser.getString().chars().noneMatch(c -> c == 'e' || c == 'E')
        && new BigDecimal(parser.getString()).compareTo(BigDecimal.valueOf(parser.getDoubleValue()))
            != 0) {
      return parser.getString();
    }
    if (size < 1e-6 || size >= 1e21) {
      return Double.toString(parser.getDoubleValue()).replace(".0E", "E").replace('E', 'e');
    }
    BigDecimal digits = BigDecimal.valueOf(parser.getDoubleValue()).stripTrailingZeros();
    return digits.setScale(Math.max(1, digits.scale())).toPlainString();
  }
}
