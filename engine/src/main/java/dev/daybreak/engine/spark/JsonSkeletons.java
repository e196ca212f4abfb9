package dev.daybreak.engine.spark;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.daybreak.engine.parse.JsonIndex;
import dev.daybreak.engine.text.TextWriter;
import dev.daybreak.plan.Field;
import dev.daybreak.plan.Type;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.core.io.JsonStringEncoder;

/**
 * Strips a line of JSON of its values: {@code {"id":7,"tags":["a","b"]}} becomes {@code
 * {"id":0,"tags":["s"]}}. Most lines of a table have the same few skeletons, so only the distinct
 * ones need a type.
 *
 * <p>Invariant: Spark infers the same type from a skeleton as from its line.
 */
public final class JsonSkeletons {
  /** The kernel of a line and the packed options. SQL can call it only in backticks. */
  public static final String OF_LINE = "skeleton of a json line";

  /** The kernel that makes one skeleton of each leaf of another. A table has few of those. */
  public static final String LEAVES = "leaves of a json skeleton";

  /** That of a line which is no JSON, and of a number. Neither is a record. */
  private static final String NO_RECORD = "0";

  private static final int SAFE_DIGITS = 18;

  private final JsonIndex json = new JsonIndex();
  private final Function<String, Optional<Type>> types;

  public JsonSkeletons(DocumentOptions options) {
    types = JsonSchemas.ofLines(options);
  }

  static void define(SparkKernels kernels) {
    kernels.defineWithState(
        OF_LINE,
        () -> {
          JsonSkeletons[] made = {null};
          return args -> {
            made[0] = made[0] == null ? new JsonSkeletons(DocumentOptions.of(args, 1)) : made[0];
            Span line = args.span(0);
            TextWriter out = args.beginResult();
            made[0].write(line.bytes(), line.from(), line.to(), out);
            return out;
          };
        });
    kernels.defineWithState(
        LEAVES,
        () -> {
          Function<String, Optional<Type>> types = JsonSchemas.ofLines(DocumentOptions.NONE);
          return args -> {
            Type type =
                types.apply(args.text(0)).orElseThrow(() -> new Rejected("the text is no JSON"));
            // Each leaf repeats the keys above it.
            var chars = new AtomicLong();
            return leavesOf(type)
                .peek(leaf -> args.requireRoom(chars.addAndGet(leaf.length())))
                .toList();
          };
        });
  }

  /** Appends the skeleton of a line in UTF-8. */
  public void write(byte[] bytes, int from, int to, TextWriter out) {
    int start = out.size();
    if (!json.read(bytes, from, to) || !write(JsonIndex.ROOT, out)) {
      out.truncate(start);
      out.append(
          types
              .apply(new String(bytes, from, to - from, UTF_8))
              .map(JsonSkeletons::of)
              .orElse(NO_RECORD));
    }
  }

  /** False if it holds a number that is no BIGINT. */
  private boolean write(int value, TextWriter out) {
    switch (json.kind(value)) {
      case JsonIndex.OBJECT -> {
        return writeObject(value, out);
      }
      case JsonIndex.ARRAY -> {
        return writeArray(value, out);
      }
      case JsonIndex.WHOLE -> {
        if (json.length(value) > SAFE_DIGITS && !fitsLong(value)) {
          return false;
        }
        out.append((byte) '0');
      }
      case JsonIndex.REAL -> out.append("0.5");
      case JsonIndex.TRUE, JsonIndex.FALSE -> out.append("true");
      case JsonIndex.NULL -> out.append("null");
      default -> out.append(json.length(value) == 0 ? "null" : "\"s\"");
    }
    return true;
  }

  private boolean fitsLong(int value) {
    return new BigInteger(json.written(value)).bitLength() < Long.SIZE;
  }

  private boolean writeObject(int object, TextWriter out) {
    out.append((byte) '{');
    for (int key = JsonIndex.firstIn(object); key < json.after(object); key = json.nextKey(key)) {
      if (key > JsonIndex.firstIn(object)) {
        out.append((byte) ',');
      }
      out.append(json.bytes(), json.start(key) - 1, json.length(key) + 2);
      out.append((byte) ':');
      if (!write(JsonIndex.valueOf(key), out)) {
        return false;
      }
    }
    out.append((byte) '}');
    return true;
  }

  /** An element that is like the one before is left out. */
  private boolean writeArray(int array, TextWriter out) {
    out.append((byte) '[');
    int last = -1;
    for (int each = JsonIndex.firstIn(array); each < json.after(array); each = json.after(each)) {
      int end = out.size();
      if (last >= 0) {
        out.append((byte) ',');
      }
      int start = out.size();
      if (!write(each, out)) {
        return false;
      }
      if (last >= 0 && Arrays.equals(out.bytes(), last, end, out.bytes(), start, out.size())) {
        out.truncate(end);
      } else {
        last = start;
      }
    }
    out.append((byte) ']');
    return true;
  }

  private static String of(Type type) {
    return switch (type.kind()) {
      case ARRAY -> "[" + of(type.element()) + "]";
      case STRUCT ->
          type.children().stream()
              .map(field -> keyOf(field) + of(field.type()))
              .collect(Collectors.joining(",", "{", "}"));
      case BIGINT -> "0";
      case DECIMAL -> "9".repeat(type.precision());
      case DOUBLE -> "0.5";
      case BOOLEAN -> "true";
      default -> type.equals(Type.UNTYPED) ? "null" : "\"s\"";
    };
  }

  private static Stream<String> leavesOf(Type type) {
    List<Field> children = type.children();
    if (children.isEmpty()) {
      return Stream.of(of(type));
    }
    return type.kind() == Type.Kind.ARRAY
        ? leavesOf(type.element()).map(leaf -> "[" + leaf + "]")
        : children.stream()
            .flatMap(field -> leavesOf(field.type()).map(leaf -> "{" + keyOf(field) + leaf + "}"));
  }

  private static String keyOf(Field field) {
    var key = new StringBuilder("\"");
    JsonStringEncoder.getInstance().quoteAsString(field.name(), key);
    return key.append("\":").toString();
  }
}
