package dev.daybreak.engine.spark;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import java.io.StringWriter;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.StreamWriteConstraints;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.json.JsonFactoryBuilder;
import tools.jackson.core.json.JsonReadFeature;
import tools.jackson.core.util.JsonRecyclerPools;

/** Spark's functions that look into a JSON text. Each gives null for one that is malformed. */
final class JsonQueries {
  /** The depth that Spark's version of the parser allows. */
  private static final int MAX_DEPTH = 1_000;

  private static final JsonFactory JSON =
      factory()
          .enable(
              JsonReadFeature.ALLOW_SINGLE_QUOTES, JsonReadFeature.ALLOW_UNESCAPED_CONTROL_CHARS)
          .build();
  private static final Pattern STEP =
      Pattern.compile(
          "\\G(?:\\.(?!\\*)\\s*+([^.\\[]++)|\\['(?!\\*')\\s*+([^']++)']|\\[(\\s*+\\d{1,9}|\\*)])");
  private static final Pattern SURROGATE = Pattern.compile("\\\\u[dD][89a-fA-F]");
  private static final int EVERY = -1;

  /** What a string in a list takes of the heap, beside its characters. */
  private static final int BYTES_PER_NAME = 48;

  private JsonQueries() {}

  /** A key, or else a position, which may be {@link #EVERY}. */
  record Step(@Nullable String key, int position) {
    static final Step EVERY_ELEMENT = new Step(null, EVERY);
  }

  private interface Query {
    @Nullable Object apply(Args args, JsonParser parser);
  }

  static JsonFactoryBuilder factory() {
    return JsonFactory.builder()
        .recyclerPool(JsonRecyclerPools.threadLocalPool())
        .disable(JsonFactory.Feature.CANONICALIZE_PROPERTY_NAMES)
        .streamReadConstraints(StreamReadConstraints.builder().maxNestingDepth(MAX_DEPTH).build())
        .streamWriteConstraints(
            StreamWriteConstraints.builder().maxNestingDepth(MAX_DEPTH).build());
  }

  static void define(SparkKernels kernels) {
    define(kernels, "get_json_object", JsonQueries::atPath);
    define(kernels, "json_tuple", JsonQueries::member);
    kernels.defineForNullsToo("text of json_tuple", JsonQueries::unlessCut);
    define(
        kernels,
        "json_array_length",
        (_, parser) -> parser.isExpectedStartArrayToken() ? skipRest(parser) : null);
    define(
        kernels,
        "json_object_keys",
        (args, parser) -> parser.isExpectedStartObjectToken() ? names(args, parser) : null);
  }

  private static void define(SparkKernels kernels, String name, Query query) {
    kernels.define(
        name,
        args -> {
          try (JsonParser parser = JSON.createParser(ObjectReadContext.empty(), args.text(0))) {
            return parser.nextToken() == null ? null : query.apply(args, parser);
          } catch (JacksonException _) {
            return null;
          }
        });
  }

  private static List<@Nullable String> names(Args args, JsonParser parser) {
    List<@Nullable String> names = new ArrayList<>();
    for (; !parser.nextValue().isStructEnd(); parser.skipChildren()) {
      names.add(parser.currentName());
      args.requireRoom((long) BYTES_PER_NAME * names.size());
    }
    return names;
  }

  /** Goes to the end of the array or object, and gives how many values were left in it. */
  private static int skipRest(JsonParser parser) {
    int values = 0;
    for (; !parser.nextValue().isStructEnd(); parser.skipChildren()) {
      values++;
    }
    return values;
  }

  private static @Nullable String member(Args args, JsonParser parser) {
    if (!parser.isExpectedStartObjectToken()) {
      return null;
    }
    String key = args.text(1);
    String found = null;
    for (; !parser.nextValue().isStructEnd(); parser.skipChildren()) {
      if (key.equals(parser.currentName()) && !parser.hasToken(JsonToken.VALUE_NULL)) {
        found = asText(parser);
      }
    }
    return found;
  }

  /**
   * The text, or null if one of the keys that follow it names a string with half of a surrogate
   * pair. Spark then makes every field of a json_tuple null.
   */
  private static @Nullable Span unlessCut(Args args) {
    if (args.isNull(0)) {
      return null;
    }
    Span text = args.span(0);
    if (text.find('\\', 0) == text.length() || !SURROGATE.matcher(args.text(0)).find()) {
      return text;
    }
    List<String> keys =
        IntStream.range(1, args.size()).filter(i -> !args.isNull(i)).mapToObj(args::text).toList();
    try (JsonParser parser = JSON.createParser(ObjectReadContext.empty(), args.text(0))) {
      if (parser.nextToken() != JsonToken.START_OBJECT) {
        return null;
      }
      for (; !parser.nextValue().isStructEnd(); parser.skipChildren()) {
        if (parser.hasToken(JsonToken.VALUE_STRING)
            && keys.contains(parser.currentName())
            && ifWhole(parser.getString()) == null) {
          return null;
        }
      }
      return text;
    } catch (JacksonException _) {
      return null;
    }
  }

  private static @Nullable String atPath(Args args, JsonParser parser) {
    Optional<List<Step>> path = args.compiled(1, JsonQueries::steps);
    var found = new StringBuilder();
    return path.isPresent() && find(parser, path.get(), false, found)
        ? ifWhole(found.toString())
        : null;
  }

  /** Spark cannot copy half of a surrogate pair, as of an emoji that was cut, and gives null. */
  private static @Nullable String ifWhole(@Nullable String text) {
    return text == null
            || text.codePoints().noneMatch(each -> Character.getType(each) == Character.SURROGATE)
        ? text
        : null;
  }

  static Optional<List<Step>> steps(String path) {
    if (!path.startsWith("$")) {
      return Optional.empty();
    }
    List<Step> steps = new ArrayList<>();
    Matcher step = STEP.matcher(path.substring(1));
    int end = 0;
    for (; step.find(); end = step.end()) {
      String position = Objects.requireNonNullElse(step.group(3), "0");
      steps.add(
          new Step(
              step.group(1) != null ? step.group(1) : step.group(2),
              position.equals("*") ? EVERY : Integer.parseInt(position.strip())));
    }
    if (path.matches("(?s).*\\[(\\d+|\\*)]\\[\\*].*")) {
      throw new JobException(
          ErrorCode.NOT_SUPPORTED, "[*] must follow a key in a path of JSON. Use from_json.");
    }
    return end == path.length() - 1 ? Optional.of(steps) : Optional.empty();
  }

  /**
   * Appends the text of each value that the path leads to, with commas between them, and leaves the
   * parser at the current value's end.
   *
   * @param listed whether an earlier step takes every element, so that what is found joins a list
   * @return whether it found any. Within a list, an inner list is added even if it is empty
   */
  private static boolean find(
      JsonParser parser, List<Step> path, boolean listed, StringBuilder found) {
    if (path.isEmpty()) {
      separate(found).append(listed ? asJson(parser) : asText(parser));
      return true;
    }
    Step step = path.getFirst();
    if (!parser.hasToken(step.key == null ? JsonToken.START_ARRAY : JsonToken.START_OBJECT)) {
      parser.skipChildren();
      return false;
    }
    boolean every = step.position == EVERY;
    StringBuilder items = every ? new StringBuilder() : found;
    int matches = 0;
    for (int position = 0; !parser.nextValue().isStructEnd(); position++) {
      if (step.key == null
          ? every || position == step.position
          : step.key.equals(parser.currentName()) && !parser.hasToken(JsonToken.VALUE_NULL)) {
        matches += find(parser, path.subList(1, path.size()), listed || every, items) ? 1 : 0;
        if (!every && matches > 0) {
          skipRest(parser);
          return true;
        }
      } else {
        parser.skipChildren();
      }
    }
    if (every && (listed || matches > 0)) {
      separate(found).append(matches == 1 && !listed ? items : items.insert(0, '[').append(']'));
    }
    return matches > 0;
  }

  private static StringBuilder separate(StringBuilder items) {
    return items.isEmpty() ? items : items.append(',');
  }

  private static String asJson(JsonParser parser) {
    return written(out -> out.copyCurrentStructure(parser));
  }

  /**
   * A string without its quotes, or any other value as JSON. Spark copies that to bytes, with an
   * escape for each half of a surrogate pair.
   */
  static String asText(JsonParser parser) {
    if (parser.hasToken(JsonToken.VALUE_STRING)) {
      return parser.getString();
    }
    StringBuilder escaped = new StringBuilder();
    for (char each : asJson(parser).toCharArray()) {
      if (Character.isSurrogate(each)) {
        escaped.append("\\u").append(HexFormat.of().withUpperCase().toHexDigits(each));
      } else {
        escaped.append(each);
      }
    }
    return escaped.toString();
  }

  /** The same of a well-formed text. */
  static String asText(String json) {
    try (JsonParser parser = JSON.createParser(ObjectReadContext.empty(), json)) {
      parser.nextToken();
      return asText(parser);
    }
  }

  static String written(Consumer<JsonGenerator> content) {
    StringWriter text = new StringWriter();
    try (JsonGenerator out = JSON.createGenerator(ObjectWriteContext.empty(), text)) {
      content.accept(out);
    }
    return text.toString();
  }
}
