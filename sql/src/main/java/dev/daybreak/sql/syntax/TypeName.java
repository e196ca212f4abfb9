package dev.daybreak.sql.syntax;

import com.google.common.collect.Streams;
import dev.daybreak.plan.Field;
import dev.daybreak.plan.Type;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;

/** A type as it is written. Its text is in DuckDB's spelling. */
public sealed interface TypeName {
  /** Its meaning, given that of each simple name. */
  default Type resolve(Function<String, Type> simple) {
    return switch (this) {
      case Simple(var words) -> simple.apply(words);
      case ArrayOf(var element) -> Type.array(element.resolve(simple));
      case MapOf(var key, var value) -> Type.map(key.resolve(simple), value.resolve(simple));
      case StructOf(var names, var types) ->
          Type.struct(
              Streams.zip(
                      names.stream(), types.stream().map(type -> type.resolve(simple)), Field::new)
                  .toList());
    };
  }

  /** In upper case, such as {@code DECIMAL(12, 2)}. */
  record Simple(String words) implements TypeName {
    @Override
    public String toString() {
      return words;
    }
  }

  record ArrayOf(TypeName element) implements TypeName {
    @Override
    public String toString() {
      return element + "[]";
    }
  }

  record MapOf(TypeName key, TypeName value) implements TypeName {
    @Override
    public String toString() {
      return "MAP(%s, %s)".formatted(key, value);
    }
  }

  record StructOf(List<String> names, List<TypeName> types) implements TypeName {
    @Override
    public String toString() {
      return Streams.zip(names.stream(), types.stream(), (name, type) -> name + " " + type)
          .collect(Collectors.joining(", ", "STRUCT(", ")"));
    }
  }
}
