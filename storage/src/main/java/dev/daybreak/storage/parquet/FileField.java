package dev.daybreak.storage.parquet;

import dev.daybreak.plan.Type;
import dev.daybreak.storage.parquet.page.FileColumn;
import dev.daybreak.storage.parquet.page.Levels;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A nested column of a Parquet file, or a part of one. */
sealed interface FileField {
  String name();

  @Nullable Integer id();

  Type type();

  /** Those of an entry in which this field is not null. */
  Levels levels();

  /** A field with values of its own, in the chunk at this position among its column's. */
  record Leaf(String name, @Nullable Integer id, Levels levels, FileColumn column, int position)
      implements FileField {
    @Override
    public Type type() {
      return column.type();
    }
  }

  /** A struct and its fields, a list and its element, or a map and its key and value. */
  record Group(
      String name, @Nullable Integer id, Levels levels, Type type, List<FileField> children)
      implements FileField {
    Group with(List<FileField> others) {
      return new Group(name, id, levels, type, others);
    }
  }

  default Stream<Leaf> leaves() {
    return switch (this) {
      case Leaf leaf -> Stream.of(leaf);
      case Group group -> group.children.stream().flatMap(FileField::leaves);
    };
  }

  default FileField named(String other) {
    return switch (this) {
      case Leaf leaf -> new Leaf(other, id(), levels(), leaf.column, leaf.position);
      case Group group -> new Group(other, id(), levels(), type(), group.children);
    };
  }
}
