package dev.daybreak.protocol;

/** The output of a range of splits. Any two runs with one id can stand in for each other. */
public record RunId(StageId stage, Range range) {
  @Override
  public String toString() {
    return stage + "/" + range;
  }
}
