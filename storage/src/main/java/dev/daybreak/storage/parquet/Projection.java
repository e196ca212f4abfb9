package dev.daybreak.storage.parquet;

import dev.daybreak.plan.NameCase;
import dev.daybreak.plan.Type;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where a file has the parts of a nested type. Fields are matched by name.
 *
 * @param children one for each of the type's. It is null if the file lacks that field, or if its
 *     type is {@link Type#UNTYPED} because the query does not use it
 */
record Projection(FileField field, Type type, List<@Nullable Projection> children) {
  static Projection of(FileField field, Type type) {
    List<@Nullable Projection> children = new ArrayList<>();
    if (field instanceof FileField.Group group && group.type().kind() == type.kind()) {
      Map<String, FileField> byName = new HashMap<>();
      group.children().forEach(child -> byName.put(NameCase.fold(child.name()), child));
      for (int i = 0; i < type.children().size(); i++) {
        FileField child =
            type.kind() == Type.Kind.STRUCT
                ? byName.get(NameCase.fold(type.children().get(i).name()))
                : group.children().get(i);
        children.add(
            child == null || type.child(i).equals(Type.UNTYPED) ? null : of(child, type.child(i)));
      }
    }
    return new Projection(field, type, children);
  }

  /** Whether any child is read. If none is, one leaf's levels still show nulls and lengths. */
  boolean readsChildren() {
    return children.stream().anyMatch(Objects::nonNull);
  }

  /** Those that a scan needs, in the type's order. */
  Stream<FileField.Leaf> leaves() {
    return readsChildren()
        ? children.stream().flatMap(child -> child == null ? Stream.empty() : child.leaves())
        : field.leaves().limit(1);
  }

  /** Those of a column's chunk that a scan needs. */
  List<Footer.Chunk> chunksIn(Footer.Chunk column) {
    return leaves().map(leaf -> column.leaves().get(leaf.position())).toList();
  }
}
