package dev.daybreak.sql.syntax;

import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.Token;
import org.jspecify.annotations.Nullable;

/**
 * Where a part starts in the text. All positions are equal, so that two trees are equal if they are
 * written alike.
 */
public record Position(int offset) {
  static Position of(Token token) {
    return new Position(token.getStartIndex());
  }

  static Position of(ParserRuleContext rule) {
    return of(rule.getStart());
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Position;
  }

  @Override
  public int hashCode() {
    return 0;
  }
}
