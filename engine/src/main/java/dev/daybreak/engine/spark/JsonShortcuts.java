package dev.daybreak.engine.spark;

import static dev.daybreak.engine.spark.Shortcut.DECLINED;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.daybreak.engine.parse.JsonIndex;
import dev.daybreak.engine.parse.JsonValues;
import dev.daybreak.engine.spark.SparkKernels.Body;
import dev.daybreak.engine.text.TextWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** {@link JsonQueries} for a constant path or key, in a text that a {@link JsonIndex} takes. */
final class JsonShortcuts {
  private static final int NONE = -1;

  private JsonShortcuts() {}

  static void define(SparkKernels kernels) {
    kernels.shortcut("get_json_object", JsonShortcuts::atPath);
    kernels.shortcut("json_tuple", JsonShortcuts::member);
    kernels.shortcut("from_json", IndexedJsonReader::at);
    kernels.shortcut("to_json", DirectJsonPrinter::at);
  }

  static @Nullable JsonIndex indexOf(Args args) {
    Span text = args.span(0);
    return args.shared().json(text.bytes(), text.from(), text.to());
  }

  /** A key, or else a position. */
  private record Step(byte @Nullable [] key, long word, int position) {
    static Step of(JsonQueries.Step step) {
      byte[] key = step.key() instanceof String name ? name.getBytes(UTF_8) : null;
      return new Step(key, key == null ? 0 : JsonIndex.wordOf(key, 0, key.length), step.position());
    }
  }

  private static @Nullable Body atPath(Shortcut.Site site) {
    if (!(site.constant(1) instanceof String written
        && JsonQueries.steps(written).orElse(null) instanceof List<JsonQueries.Step> steps)) {
      return null;
    }
    List<Step> path = steps.stream().map(Step::of).toList();
    int every = steps.indexOf(JsonQueries.Step.EVERY_ELEMENT);
    if (every != steps.lastIndexOf(JsonQueries.Step.EVERY_ELEMENT)) {
      return null;
    }
    Step[] head = path.subList(0, every < 0 ? path.size() : every).toArray(Step[]::new);
    Step[] tail = path.subList(every + 1, path.size()).toArray(Step[]::new);
    return args -> {
      if (!(indexOf(args) instanceof JsonIndex json)) {
        return DECLINED;
      }
      int value = find(json, JsonIndex.ROOT, head, 0);
      if (value == NONE) {
        return null;
      }
      return every < 0 ? text(json, value, args) : list(json, value, tail, args);
    };
  }

  /** Of equal keys, the first counts that is not null and leads to a value. */
  private static int find(JsonIndex json, int value, Step[] path, int depth) {
    if (depth == path.length) {
      return value;
    }
    byte[] name = path[depth].key;
    if (json.kind(value) != (name == null ? JsonIndex.ARRAY : JsonIndex.OBJECT)) {
      return NONE;
    } else if (name == null) {
      int element = json.element(value, path[depth].position);
      return element == NONE ? NONE : find(json, element, path, depth + 1);
    }
    for (int key = JsonIndex.firstIn(value); key < json.after(value); key = json.nextKey(key)) {
      if (json.isKey(key, name, path[depth].word)
          && json.kind(JsonIndex.valueOf(key)) != JsonIndex.NULL) {
        int found = find(json, JsonIndex.valueOf(key), path, depth + 1);
        if (found != NONE) {
          return found;
        }
      }
    }
    return NONE;
  }

  /** One match has no brackets. With none, a later key of the same name might have some. */
  private static Object list(JsonIndex json, int array, Step[] path, Args args) {
    if (json.kind(array) != JsonIndex.ARRAY) {
      return DECLINED;
    }
    TextWriter out = args.beginResult();
    int start = out.size();
    int matches = 0;
    int last = NONE;
    for (int part = JsonIndex.firstIn(array); part < json.after(array); part = json.after(part)) {
      int found = find(json, part, path, 0);
      if (found != NONE) {
        last = found;
        out.append((byte) (matches++ == 0 ? '[' : ','));
        if (!JsonValues.writeJson(json, found, out)) {
          return DECLINED;
        }
      }
    }
    out.append((byte) ']');
    if (matches == 1) {
      out.truncate(start);
      var _ = JsonValues.writeJson(json, last, out);
    }
    return matches == 0 ? DECLINED : out;
  }

  private static @Nullable Body member(Shortcut.Site site) {
    if (!(site.constant(1) instanceof String written)) {
      return null;
    }
    byte[] name = written.getBytes(UTF_8);
    return args -> {
      if (!(indexOf(args) instanceof JsonIndex json)) {
        return DECLINED;
      }
      int last = NONE;
      int end = json.kind(JsonIndex.ROOT) == JsonIndex.OBJECT ? json.after(JsonIndex.ROOT) : 0;
      for (int key = JsonIndex.firstIn(JsonIndex.ROOT); key < end; key = json.nextKey(key)) {
        if (json.isKey(key, name) && json.kind(JsonIndex.valueOf(key)) != JsonIndex.NULL) {
          last = JsonIndex.valueOf(key);
        }
      }
      return last == NONE ? null : text(json, last, args);
    };
  }

  private static TextWriter text(JsonIndex json, int value, Args args) {
    TextWriter out = args.beginResult();
    writeText(json, value, out);
    return out;
  }

  /** As {@link JsonQueries#asText}, which is left only the value itself if that is unusual. */
  static void writeText(JsonIndex json, int value, TextWriter out) {
    int start = out.size();
    if (!JsonValues.writeText(json, value, out)) {
      out.truncate(start);
      out.append(JsonQueries.asText(json.written(value)));
    }
  }
}
