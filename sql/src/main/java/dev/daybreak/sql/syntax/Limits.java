package dev.daybreak.sql.syntax;

/** The sizes beyond which a query is refused. They bound the time and the stack of planning. */
public final class Limits {
  public static final int CHARACTERS = 1 << 20;

  /** Of parentheses and CASE expressions, and of types. */
  public static final int NESTING = 64;

  public static final String TOO_NESTED = "This nests more than %d deep.".formatted(NESTING);

  /** The terms in one chain of an operator, such as OR. */
  public static final int CHAIN = 1000;

  public static final String TOO_LONG =
      "More than %d terms are chained or nested here.".formatted(CHAIN);

  /**
   * Of the parsed tree, in which a chain is as deep as it is long. The rest is for the chain's
   * first term, and for the query around it.
   */
  public static final int SYNTAX_DEPTH = CHAIN + 100;

  /** Of an expression, once functions are written in terms of kernels. */
  public static final int EXPRESSION_DEPTH = 200;

  public static final String TOO_DEEP =
      "This expression is more than %d calls deep.".formatted(EXPRESSION_DEPTH);

  /** Of the functions and variables of a script that use each other. */
  public static final int DEFINITION_DEPTH = 32;

  public static final int PLAN_DEPTH = 500;

  /** Operators and parts of expressions, with aliases and WITH queries written out at each use. */
  public static final int PLAN_SIZE = 1_000_000;

  public static final String TOO_LARGE =
      "Written out, this query has more than %d parts. Split it into jobs.".formatted(PLAN_SIZE);

  public static final int COLUMNS = 4096;
  public static final int GROUPING_SETS = 4096;

  private Limits() {}
}
