package dev.daybreak.plan;

import java.util.List;
import java.util.PrimitiveIterator;

/** A text with a letter for each leaf of a type, which says whether a hash takes it as narrower. */
public final class NarrowLeaves {
  public static final String NARROW = "n";
  public static final String KEPT = "k";

  private NarrowLeaves() {}

  /** The types within one that are not nested, from left to right. */
  public static List<Type> leavesOf(Type type) {
    return type.nested()
        ? type.children().stream().flatMap(child -> leavesOf(child.type()).stream()).toList()
        : List.of(type);
  }

  /** Whether values of the one type, once marked as narrow, are hashed as those of the other. */
  public static boolean narrows(Type from, Type to) {
    return from.equals(Type.BIGINT)
        ? to.equals(Type.INTEGER)
        : from.wide() && to.kind() == Type.Kind.DECIMAL && !to.wide() && to.scale() == from.scale();
  }

  /** The type as which a value is hashed. */
  public static Type applied(Type type, String letters) {
    return applied(type, letters.chars().iterator());
  }

  private static Type applied(Type type, PrimitiveIterator.OfInt letters) {
    if (type.nested()) {
      return type.holding(
          type.children().stream().map(child -> applied(child.type(), letters)).toList());
    }
    if (!letters.hasNext() || letters.nextInt() != NARROW.charAt(0)) {
      return type;
    }
    return type.wide() ? Type.BIGINT : Type.INTEGER;
  }
}
