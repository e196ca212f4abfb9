package dev.daybreak.plan;

/** The scalar kernels. Unless a constant says otherwise, a null argument gives null. */
public enum Function {
  /** Two or more booleans, in three-valued logic. */
  AND,
  /** Two or more booleans, in three-valued logic. */
  OR,
  NOT,
  /** Never null. */
  IS_NULL,
  /** Never null. */
  IS_NOT_NULL,
  /** This and the other comparisons take two values of one type. */
  EQUAL,
  NOT_EQUAL,
  LESS,
  LESS_EQUAL,
  GREATER,
  GREATER_EQUAL,
  /** Equality in which null equals null. Never null. */
  NOT_DISTINCT,
  /** A value, then literals of its type. */
  IN,
  /** Pairs of condition and result, then the result otherwise. */
  CASE,
  COALESCE,
  /** To the call's type. */
  CAST,
  ADD,
  SUBTRACT,
  MULTIPLY,
  DIVIDE,
  NEGATE,
  LIKE
}
