package dev.daybreak.sql.syntax;

/** One item of an ORDER BY. Where it does not place the nulls, its dialect has. */
public record OrderItem(Expression value, boolean descending, boolean nullsFirst)
    implements Syntax {
  @Override
  public Position at() {
    return value.at();
  }
}
