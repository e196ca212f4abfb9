package dev.daybreak.engine.spark;

import dev.daybreak.engine.nested.NestedWriter;
import dev.daybreak.engine.parse.JsonIndex;
import dev.daybreak.engine.parse.JsonKeys;
import dev.daybreak.engine.text.TextWriter;
import dev.daybreak.engine.text.ZoneClock;
import dev.daybreak.plan.Field;
import dev.daybreak.plan.Type;
import java.time.DateTimeException;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** {@link JsonReader} for a text in which every value has its place's type. It reads one place. */
final class IndexedJsonReader {
  private final Type type;
  private final IndexedJsonReader[] children;
  private final JsonKeys keys;
  private final @Nullable PlainValues plain;
  private final TextWriter text;
  private final JavaValues values;
  private final boolean asWritten;

  /** Where each field's value is, or 0. */
  private final int[] found;

  /** The field that only a malformed text fills, or -1. */
  private int corrupt = -1;

  private IndexedJsonReader(
      Type type, DocumentOptions options, ZoneClock clock, TextWriter text, JavaValues values) {
    this.type = type;
    this.text = text;
    this.values = values;
    asWritten = options.flag(DocumentOptions.AS_WRITTEN, false);
    List<String> names = type.children().stream().map(Field::name).toList();
    keys = new JsonKeys(names::indexOf);
    children =
        type.children().stream()
            .map(child -> new IndexedJsonReader(child.type(), options, clock, text, values))
            .toArray(IndexedJsonReader[]::new);
    found = new int[children.length];
    plain = PlainValues.of(type, options, clock);
  }

  static SparkKernels.@Nullable Body at(Shortcut.Site site) {
    Type type = site.resultType();
    if (!(TimeShortcuts.clockOf(site, 1) instanceof ZoneClock clock
        && DocumentOptions.constantAt(site, 2) instanceof DocumentOptions options)) {
      return null;
    }
    var root = new IndexedJsonReader(type, options, clock, new TextWriter(), new JavaValues());
    root.corrupt = type.kind() == Type.Kind.STRUCT ? options.corruptField(type) : -1;
    return args -> {
      NestedWriter out = args.beginNestedResult();
      return JsonShortcuts.indexOf(args) instanceof JsonIndex json
              && json.isNested(JsonIndex.ROOT)
              && root.read(json, JsonIndex.ROOT, args, out)
          ? out.buffer()
          : Shortcut.DECLINED;
    };
  }

  private boolean read(JsonIndex json, int value, Args args, NestedWriter out) {
    int kind = json.kind(value);
    if (kind == JsonIndex.NULL) {
      out.addNull();
      return true;
    }
    return switch (type.kind()) {
      case STRUCT -> kind == JsonIndex.OBJECT && readFields(json, value, args, out);
      case MAP -> kind == JsonIndex.OBJECT && readEntries(json, value, args, out);
      case ARRAY -> kind == JsonIndex.ARRAY && readElements(json, value, args, out);
      case VARCHAR -> {
        if (kind == JsonIndex.STRING || (asWritten && kind != JsonIndex.ESCAPED_STRING)) {
          out.addBytes(json.bytes(), json.start(value), json.length(value));
        } else {
          text.clear();
          JsonShortcuts.writeText(json, value, text);
          out.addBytes(text.bytes(), 0, text.size());
        }
        yield true;
      }
      case BOOLEAN -> {
        out.addLong(kind == JsonIndex.TRUE ? 1 : 0);
        yield kind == JsonIndex.TRUE || kind == JsonIndex.FALSE;
      }
      default -> readPlain(json, value, out) || readOther(json, value, args, out);
    };
  }

  /** To the parser a whole -0 is 0, and a FLOAT may be rounded twice. */
  private boolean readPlain(JsonIndex json, int value, NestedWriter out) {
    int kind = json.kind(value);
    boolean suits =
        type.moment()
            ? kind == JsonIndex.STRING
            : kind == JsonIndex.REAL
                || (kind == JsonIndex.WHOLE
                    && !(type.floating() && json.bytes()[json.start(value)] == '-'));
    if (plain == null || !suits || !plain.read(json.bytes(), json.start(value), json.end(value))) {
      return false;
    }
    plain.addTo(out);
    return true;
  }

  private boolean readOther(JsonIndex json, int value, Args args, NestedWriter out) {
    try {
      String written = json.written(value);
      values.write(
          type,
          JsonReader.leaf(type, json.isString(value) ? '"' + written + '"' : written, args),
          out);
      return true;
    } catch (IllegalArgumentException | ArithmeticException | DateTimeException _) {
      return false;
    }
  }

  private boolean readFields(JsonIndex json, int object, Args args, NestedWriter out) {
    Arrays.fill(found, 0);
    for (int key = JsonIndex.firstIn(object); key < json.after(object); key = json.nextKey(key)) {
      int field = keys.numberOf(json, key);
      if (field >= 0) {
        if (found[field] != 0 || field == corrupt) {
          return false;
        }
        found[field] = JsonIndex.valueOf(key);
      }
    }
    out.open();
    for (int field = 0; field < found.length; field++) {
      if (found[field] == 0) {
        out.addNull();
      } else if (!children[field].read(json, found[field], args, out)) {
        return false;
      }
    }
    out.close();
    return true;
  }

  private boolean readEntries(JsonIndex json, int object, Args args, NestedWriter out) {
    out.open();
    for (int key = JsonIndex.firstIn(object); key < json.after(object); key = json.nextKey(key)) {
      out.open();
      out.addBytes(json.bytes(), json.start(key), json.length(key));
      if (!children[1].read(json, JsonIndex.valueOf(key), args, out)) {
        return false;
      }
      out.close();
    }
    out.close();
    return true;
  }

  private boolean readElements(JsonIndex json, int array, Args args, NestedWriter out) {
    out.open();
    for (int part = JsonIndex.firstIn(array); part < json.after(array); part = json.after(part)) {
      if (!children[0].read(json, part, args, out)) {
        return false;
      }
    }
    out.close();
    return true;
  }
}
