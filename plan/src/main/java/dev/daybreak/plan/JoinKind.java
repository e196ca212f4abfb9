package dev.daybreak.plan;

/** Which rows a join gives. The left input probes a table that is built from the right. */
public enum JoinKind {
  INNER,
  LEFT,
  RIGHT,
  FULL,
  /** Left rows that have a match. */
  SEMI,
  /** Left rows that have no match. */
  ANTI,
  RIGHT_SEMI,
  RIGHT_ANTI;

  /** The kind that gives the same rows when the inputs change sides. */
  public JoinKind flipped() {
    return switch (this) {
      case INNER, FULL -> this;
      case LEFT -> RIGHT;
      case RIGHT -> LEFT;
      case SEMI -> RIGHT_SEMI;
      case ANTI -> RIGHT_ANTI;
      case RIGHT_SEMI -> SEMI;
      case RIGHT_ANTI -> ANTI;
    };
  }

  public boolean emitsLeft() {
    return this != RIGHT_SEMI && this != RIGHT_ANTI;
  }

  public boolean emitsRight() {
    return flipped().emitsLeft();
  }

  /** Whether a left row without a match is given. */
  public boolean keepsUnmatchedLeft() {
    return this == LEFT || this == FULL || this == ANTI;
  }

  public boolean keepsUnmatchedRight() {
    return flipped().keepsUnmatchedLeft();
  }

  /** Whether the left rows may be cut into parts that each meet a copy of all right rows. */
  public boolean mayCopyRight() {
    return this == INNER || this == LEFT || this == SEMI || this == ANTI;
  }
}
