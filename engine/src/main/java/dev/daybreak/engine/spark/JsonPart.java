package dev.daybreak.engine.spark;

import dev.daybreak.plan.NameCase;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.json.JsonReadFeature;

/**
 * The text of an array or an object that lies in another, exactly as it is written. It takes the
 * outer text, and a field's name in any case or a position from 0, or back from -1.
 */
final class JsonPart implements SparkKernels.Body {
  private static final JsonFactory JSON =
      JsonFactory.builder()
          .disable(JsonFactory.Feature.CANONICALIZE_PROPERTY_NAMES)
          .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
          .build();

  private record Part(@Nullable String key, @Nullable String text) {}

  /** The rows of an unnested array all have one outer text. */
  @Override
  public @Nullable Object apply(Args args) {
    List<Part> parts = args.compiled(0, JsonPart::partsOf);
    if (args.type(1).string()) {
      String name = args.text(1);
      return parts.stream()
          .filter(part -> part.key != null && NameCase.same(part.key, name))
          .findFirst()
          .map(Part::text)
          .orElse(null);
    }
    long position = args.whole(1) + (args.whole(1) < 0 ? parts.size() : 0);
    return position >= 0 && position < parts.size() ? parts.get((int) position).text : null;
  }

  private static List<Part> partsOf(String outer) {
    List<Part> parts = new ArrayList<>();
    try (JsonParser parser = JSON.createParser(ObjectReadContext.empty(), outer)) {
      JsonToken first = parser.nextToken();
      Rejected.unless(first != null && first.isStructStart(), "it is no JSON array or object");
      for (JsonToken token; !(token = parser.nextValue()).isStructEnd(); ) {
        String key = parser.currentName();
        int start = (int) parser.currentLocation().getCharOffset() - 1;
        int end = (int) parser.skipChildren().currentLocation().getCharOffset();
        parts.add(new Part(key, token.isStructStart() ? outer.substring(start, end) : null));
      }
    } catch (JacksonException _) {
      throw new Rejected("it is not valid JSON");
    }
    return parts;
  }
}
