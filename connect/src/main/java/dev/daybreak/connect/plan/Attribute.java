package dev.daybreak.connect.plan;

import dev.daybreak.plan.NameCase;
import dev.daybreak.sql.syntax.Names;
import java.util.List;

/**
 * One column of a DataFrame.
 *
 * @param place among the columns of the bound rows
 * @param qualifier the alias of its DataFrame, or empty
 * @param identity the same in all DataFrames that only pass it on, so that {@code df.x} finds it
 * @param metadata JSON, or empty
 */
record Attribute(
    int place,
    String qualifier,
    String name,
    Object identity,
    Sight sight,
    Nulls nulls,
    String metadata) {

  enum Sight {
    SHOWN,
    /** One side's key of a join by names, which only a qualified name finds. */
    MERGED,
    /** Left out by a projection, but kept for a later filter or sort. */
    DROPPED
  }

  static Attribute fresh(int place, String name, Nulls nulls) {
    return new Attribute(place, "", name, new Object(), Sight.SHOWN, nulls, "");
  }

  boolean isShown() {
    return sight == Sight.SHOWN;
  }

  boolean isCalled(String other) {
    return NameCase.same(name, other);
  }

  Attribute at(int other) {
    return new Attribute(other, qualifier, name, identity, sight, nulls, metadata);
  }

  Attribute seen(Sight other) {
    return new Attribute(place, qualifier, name, identity, other, nulls, metadata);
  }

  Attribute in(String alias) {
    return new Attribute(place, alias, name, identity, sight, nulls, metadata);
  }

  Attribute spelt(String other) {
    return new Attribute(place, qualifier, other, identity, sight, nulls, metadata);
  }

  Attribute renamed(String other) {
    return new Attribute(place, "", other, new Object(), sight, nulls, metadata);
  }

  Attribute orNull(boolean mayBeNull) {
    return new Attribute(
        place,
        qualifier,
        name,
        identity,
        sight,
        nulls.withWhole(nulls.whole() || mayBeNull),
        metadata);
  }

  Attribute with(Nulls other) {
    return new Attribute(place, qualifier, name, identity, sight, other, metadata);
  }

  Attribute described(String json) {
    return new Attribute(place, qualifier, name, identity, sight, nulls, json);
  }

  /** How many of a name's first parts mean this column, or 0. The rest would be fields. */
  int partsIn(List<String> parts) {
    for (int count = Math.min(parts.size(), 4); count > 0; count--) {
      if (isCalled(parts.get(count - 1))
          && (count == 1 || isIn(String.join(".", parts.subList(0, count - 1))))) {
        return count;
      }
    }
    return 0;
  }

  boolean isIn(String alias) {
    return ("." + Names.fold(qualifier)).endsWith("." + Names.fold(alias));
  }
}
