package dev.daybreak.connect.plan;

import com.google.common.collect.Streams;
import java.util.List;
import org.apache.spark.connect.proto.DataType;

/**
 * Where a schema says that a value may be null.
 *
 * @param parts of an array's element, a map's value or a struct's fields. Empty if all may be null
 */
record Nulls(boolean whole, List<Nulls> parts) {
  static final Nulls ANYWHERE = of(true);

  static Nulls of(boolean whole, Nulls... parts) {
    return new Nulls(whole, List.of(parts));
  }

  static Nulls of(DataType.StructField field) {
    return of(field.getNullable(), field.getDataType());
  }

  private static Nulls of(boolean whole, DataType type) {
    return switch (type.getKindCase()) {
      case ARRAY ->
          of(whole, of(type.getArray().getContainsNull(), type.getArray().getElementType()));
      case MAP -> of(whole, of(type.getMap().getValueContainsNull(), type.getMap().getValueType()));
      default ->
          new Nulls(whole, type.getStruct().getFieldsList().stream().map(Nulls::of).toList());
    };
  }

  Nulls part(int place) {
    return place < parts.size() ? parts.get(place) : ANYWHERE;
  }

  Nulls withWhole(boolean mayBeNull) {
    return new Nulls(mayBeNull, parts);
  }

  /** Of a value that is either this or the other. */
  Nulls or(Nulls other) {
    return new Nulls(
        whole || other.whole,
        Streams.zip(parts.stream(), other.parts.stream(), Nulls::or).toList());
  }

  DataType markedIn(DataType type) {
    DataType.Builder marked = type.toBuilder();
    switch (type.getKindCase()) {
      case ARRAY ->
          marked
              .getArrayBuilder()
              .setContainsNull(part(0).whole)
              .setElementType(part(0).markedIn(type.getArray().getElementType()));
      case MAP ->
          marked
              .getMapBuilder()
              .setValueContainsNull(part(0).whole)
              .setValueType(part(0).markedIn(type.getMap().getValueType()));
      default -> {
        for (int i = 0; i < type.getStruct().getFieldsCount(); i++) {
          var field = marked.getStructBuilder().getFieldsBuilder(i);
          field.setNullable(part(i).whole).setDataType(part(i).markedIn(field.getDataType()));
        }
      }
    }
    return marked.build();
  }
}
