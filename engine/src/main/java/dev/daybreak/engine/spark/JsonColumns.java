package dev.daybreak.engine.spark;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Field;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.NameCase;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.table.SparkReader;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/** The columns that Spark infers from the {@linkplain JsonSkeletons skeletons} of all lines. */
public final class JsonColumns {
  public static final int MAX_KEYS = 10_000;

  private final Function<String, Optional<Type>> types = JsonSchemas.ofLines(DocumentOptions.NONE);
  private final SparkReader reader;
  private Type all = Type.UNTYPED;

  public JsonColumns(SparkReader reader) {
    this.reader = reader;
  }

  public void add(String skeleton) {
    Type type = types.apply(skeleton).orElseThrow();
    // Each object of an array is a record.
    type = type.kind() == Type.Kind.ARRAY ? type.element() : type;
    if (type.kind() == Type.Kind.STRUCT) {
      add(type);
    } else if (!type.equals(Type.UNTYPED) && reader.mode() == SparkReader.Mode.PERMISSIVE) {
      add(Type.struct(List.of(new Field(reader.corruptColumn(), Type.VARCHAR))));
    }
  }

  /** Takes in the {@link #record} of other lines. */
  public void add(Type record) {
    Type wider = JsonSchemas.common(all, record);
    if (!wider.equals(all) && keysIn(wider) > MAX_KEYS) {
      throw tooManyKeys();
    }
    all = wider;
  }

  public static JobException tooManyKeys() {
    return new JobException(
        ErrorCode.LIMIT_EXCEEDED,
        "The JSON has more than %,d keys, which is the limit. Declare the columns, with a MAP for an object whose keys are data."
            .formatted(MAX_KEYS));
  }

  /** What holds every record so far. */
  public Type record() {
    return all;
  }

  public static int keysIn(Type type) {
    return type.children().stream().mapToInt(field -> 1 + keysIn(field.type())).sum();
  }

  /** Empty if the files at this path have no key. */
  public List<Field> columns(String path) {
    Type row = JsonSchemas.settled(asAsked(all));
    requireNames(row, path);
    return row.children();
  }

  /** A place that is to be dropped becomes an object with no keys. */
  private Type asAsked(Type type) {
    if (type.nested()) {
      return type.holding(type.children().stream().map(field -> asAsked(field.type())).toList());
    }
    if (type.equals(Type.UNTYPED)) {
      return reader.flag("dropfieldifallnull") ? Type.struct(List.of()) : type;
    }
    return reader.flag("primitivesasstring") ? Type.VARCHAR : type;
  }

  private static void requireNames(Type type, String path) {
    List<String> names =
        type.children().stream().map(field -> NameCase.fold(field.name())).toList();
    if (type.kind() == Type.Kind.STRUCT
        && (names.contains("") || names.stream().distinct().count() < names.size())) {
      throw new JobException(
          ErrorCode.BAD_DATA,
          "An object in %s has an empty key, or two that differ only in case. Declare the columns."
              .formatted(path));
    }
    type.children().forEach(field -> requireNames(field.type(), path));
  }
}
