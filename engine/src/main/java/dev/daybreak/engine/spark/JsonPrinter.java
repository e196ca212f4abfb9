package dev.daybreak.engine.spark;

import dev.daybreak.engine.nested.NestedReader;
import dev.daybreak.plan.Type;
import java.math.BigDecimal;
import tools.jackson.core.JsonGenerator;

/**
 * Spark's to_json. It takes a nested value, whether null fields are left out, the zone, and any
 * options.
 */
final class JsonPrinter implements SparkKernels.Body {

  private final JavaValues values = new JavaValues();
  private long nameChars;

  @Override
  public String apply(Args args) {
    nameChars = 0;
    return JsonQueries.written(out -> print(args.type(0), args.nested(0), args, out));
  }

  private void print(Type type, NestedReader reader, Args args, JsonGenerator out) {
    if (reader.skipNull()) {
      out.writeNull();
    } else if (type.kind() == Type.Kind.ARRAY) {
      out.writeStartArray();
      for (reader.enter(); reader.hasNext(); ) {
        print(type.element(), reader, args, out);
      }
      reader.leave();
      out.writeEndArray();
    } else if (type.nested()) {
      out.writeStartObject();
      printMembers(type, reader.enter(), args, out);
      reader.leave();
      out.writeEndObject();
    } else {
      printLeaf(type, values.readLeaf(type, reader), args, out);
    }
  }

  private void printMembers(Type type, NestedReader reader, Args args, JsonGenerator out) {
    for (int i = 0; reader.hasNext(); i++) {
      if (type.kind() == Type.Kind.MAP) {
        out.writeName(keyOf(type.key(), reader.enter(), args));
        print(type.value(), reader, args, out);
        reader.leave();
      } else if (!(args.flag(1) && reader.skipNull())) {
        String name = type.children().get(i).name();
        nameChars += name.length();
        args.requireRoom(nameChars);
        out.writeName(name);
        print(type.child(i), reader, args, out);
      }
    }
  }

  /** Any other key than text or a whole number is its JSON, without the quotes around a date's. */
  private String keyOf(Type type, NestedReader reader, Args args) {
    if (type.kind() == Type.Kind.VARCHAR || type.integral()) {
      return values.readLeaf(type, reader).toString();
    }
    String json = JsonQueries.written(out -> print(type, reader, args, out));
    // Each level of keys within keys can double the backslashes.
    nameChars += 2L * json.length();
    args.requireRoom(nameChars);
    return json.startsWith("\"") ? json.substring(1, json.length() - 1) : json;
  }

  private static void printLeaf(Type type, Object value, Args args, JsonGenerator out) {
    switch (type.kind()) {
      case BOOLEAN -> out.writeBoolean((boolean) value);
      case FLOAT -> out.writeNumber((float) value);
      case DOUBLE -> out.writeNumber((double) value);
      case DECIMAL, HUGEINT -> out.writeNumber((BigDecimal) value);
      case VARCHAR -> out.writeString((String) value);
      case BINARY -> out.writeBinary((byte[]) value);
      case DATE, TIMESTAMP ->
          out.writeString(DocumentOptions.of(args, 3).print(type, (long) value, args.zone(2)));
      default -> out.writeNumber((long) value);
    }
  }
}
