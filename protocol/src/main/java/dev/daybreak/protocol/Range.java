package dev.daybreak.protocol;

/**
 * Splits of one stage, from {@code start} up to but not including {@code end}.
 *
 * <p>The range of a task or a run is an aligned power of two, clipped at the stage's end. So any
 * two of them are nested or disjoint, and runs that cover a stage always hold an exact cover.
 */
public record Range(int start, int end) implements Comparable<Range> {
  public Range {
    if (start < 0 || end <= start) {
      throw new IllegalArgumentException("Not a range of splits: " + start + " to " + end);
    }
  }

  /** The range of this width, a power of two, that holds the split, in a stage of this size. */
  public static Range aligned(int split, int width, int splits) {
    int start = split & -width;
    return new Range(start, Math.min(start + width, splits));
  }

  public int size() {
    return end - start;
  }

  public boolean contains(Range other) {
    return start <= other.start && other.end <= end;
  }

  public boolean overlaps(Range other) {
    return start < other.end && other.start < end;
  }

  /** By start, and the widest first: a range comes just before those nested in it. */
  @Override
  public int compareTo(Range other) {
    return start != other.start
        ? Integer.compare(start, other.start)
        : Integer.compare(other.end, end);
  }

  @Override
  public String toString() {
    return start + "-" + end;
  }
}
