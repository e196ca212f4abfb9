package dev.daybreak.storage.records;

import dev.daybreak.plan.Type;
import java.io.IOException;
import java.util.List;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericDatumReader;
import org.jspecify.annotations.Nullable;

/** Passes over a value. The library's own walks the schema, and checks its limits, for each. */
final class AvroSkipper {
  /** Beyond this the library does it, since a record may hold its own kind. */
  private static final int MAX_PARTS = 1000;

  private final Schema schema;

  /** Null where the library does it. */
  private final Schema.@Nullable Type kind;

  private final AvroSkipper[] parts;

  AvroSkipper(Schema schema) {
    this(schema, new int[] {MAX_PARTS}, 0);
  }

  private AvroSkipper(Schema schema, int[] left, int depth) {
    this.schema = schema;
    List<Schema> inner =
        switch (schema.getType()) {
          case RECORD -> schema.getFields().stream().map(Schema.Field::schema).toList();
          case UNION -> schema.getTypes();
          case ARRAY -> List.of(schema.getElementType());
          case MAP -> List.of(schema.getValueType());
          default -> List.of();
        };
    left[0] -= inner.size();
    boolean own =
        left[0] >= 0
            && depth < Type.MAX_DEPTH
            && (schema.getType() != Schema.Type.ARRAY || takesBytes(inner.getFirst()));
    kind = own ? schema.getType() : null;
    parts =
        inner.stream()
            .filter(_ -> own)
            .map(part -> new AvroSkipper(part, left, depth + 1))
            .toArray(AvroSkipper[]::new);
  }

  /** Otherwise a damaged count of such items would take for ever. */
  static boolean takesBytes(Schema item) {
    return switch (item.getType()) {
      case NULL, FIXED -> false;
      case RECORD ->
          item.getFields().stream()
              .map(Schema.Field::schema)
              .anyMatch(field -> field.getType() != Schema.Type.RECORD && takesBytes(field));
      default -> true;
    };
  }

  void skip(AvroBlock in) throws IOException {
    AvroSkipper value = kind == Schema.Type.UNION ? parts[in.readBranch(parts.length)] : this;
    if (value.kind == Schema.Type.LONG || value.kind == Schema.Type.INT) {
      in.skipLong();
    } else if (value.kind == Schema.Type.STRING) {
      in.take(in.readLong());
    } else {
      value.skipOther(in);
    }
  }

  private void skipOther(AvroBlock in) throws IOException {
    if (kind == null) {
      GenericDatumReader.skip(schema, in.library);
      return;
    }
    switch (kind) {
      case NULL -> {}
      case INT, LONG, ENUM -> in.skipLong();
      case BOOLEAN -> in.take(1);
      case FLOAT -> in.take(Float.BYTES);
      case DOUBLE -> in.take(Double.BYTES);
      case FIXED -> in.take(schema.getFixedSize());
      case STRING, BYTES -> in.take(in.readLong());
      case UNION -> skip(in);
      case RECORD -> {
        for (AvroSkipper field : parts) {
          field.skip(in);
        }
      }
      case ARRAY, MAP -> skipItems(in);
    }
  }

  /** A block that gives its size in bytes has a negative count. */
  private void skipItems(AvroBlock in) throws IOException {
    for (long count; (count = in.readLong()) != 0; ) {
      if (count < 0) {
        in.take(in.readLong());
      }
      for (; count > 0; count--) {
        if (kind == Schema.Type.MAP) {
          in.take(in.readLong());
        }
        parts[0].skip(in);
      }
    }
  }
}
