package dev.daybreak.plan;

import org.jspecify.annotations.Nullable;

/**
 * A column that flows between operators. A query defines each id once, and no operator has the same
 * symbol twice among its outputs.
 *
 * @param name for people only
 */
public record Symbol(int id, String name, Type type) implements Expr {
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Symbol symbol && symbol.id == id;
  }

  @Override
  public int hashCode() {
    return id;
  }

  @Override
  public String toString() {
    return name + "#" + id;
  }
}
