package dev.daybreak.sql.syntax;

import com.google.common.collect.Streams;
import java.util.List;
import java.util.stream.Collectors;

/** A type as it is written. Its text is in DuckDB's spelling. */
public sealed interface TypeName {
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
