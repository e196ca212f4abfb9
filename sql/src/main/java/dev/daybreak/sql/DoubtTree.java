package dev.daybreak.sql;

import dev.daybreak.plan.Field;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.table.Doubt;
import dev.daybreak.plan.table.TextSchema;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The doubts about the texts within a value.
 *
 * @param own that of the value, if it is text
 * @param parts by a field's position. The elements of an array, and the entries of a map, are part
 *     0
 */
record DoubtTree(@Nullable Doubt own, Map<Integer, DoubtTree> parts) {
  static final DoubtTree NONE = of(null);

  static DoubtTree of(@Nullable Doubt doubt) {
    return new DoubtTree(doubt, Map.of());
  }

  static DoubtTree holding(List<DoubtTree> fields) {
    Map<Integer, DoubtTree> parts = new TreeMap<>();
    for (int i = 0; i < fields.size(); i++) {
      if (!fields.get(i).equals(NONE)) {
        parts.put(i, fields.get(i));
      }
    }
    return new DoubtTree(null, parts);
  }

  /** What a table's samples left in doubt of one of its columns. */
  static DoubtTree ofColumn(String name, Type type, Map<String, Doubt> known) {
    return type.nested() ? below(name, type, known) : of(known.get(name));
  }

  private static DoubtTree below(String path, Type type, Map<String, Doubt> known) {
    return type.nested()
        ? holding(
            type.children().stream()
                .map(child -> below(TextSchema.pathOf(path, child), child.type(), known))
                .toList())
        : of(known.get(TextSchema.leafName(path)));
  }

  /** One doubt for every text in a value of this type. */
  static DoubtTree throughout(Type type, Doubt doubt) {
    return switch (type.kind()) {
      case VARCHAR -> of(doubt);
      case ARRAY, MAP -> throughout(type.element(), doubt).inArray();
      default ->
          holding(
              type.children().stream().map(Field::type).map(t -> throughout(t, doubt)).toList());
    };
  }

  DoubtTree inArray() {
    return holding(List.of(this));
  }

  DoubtTree part(int position) {
    return parts.getOrDefault(position, NONE);
  }

  DoubtTree and(DoubtTree other) {
    Map<Integer, DoubtTree> both = new TreeMap<>(parts);
    other.parts.forEach((position, part) -> both.merge(position, part, DoubtTree::and));
    return new DoubtTree(greater(own, other.own), both);
  }

  /** The greatest doubt about whether any text in it is text. */
  @Nullable Doubt greatest() {
    Doubt greatest = own != null && DoubtfulColumns.mayBeNoText(own) ? own : null;
    for (DoubtTree part : parts.values()) {
      greatest = greater(greatest, part.greatest());
    }
    return greatest;
  }

  static @Nullable Doubt greater(@Nullable Doubt a, @Nullable Doubt b) {
    return a == null || (b != null && b.extent().compareTo(a.extent()) > 0) ? b : a;
  }
}
