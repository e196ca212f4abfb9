package dev.daybreak.engine.column;

/**
 * At least one string, none of them null; they need not be distinct. Unlike a batch, a dictionary
 * never changes, so what is worked out from one can be kept for as long as the same object comes.
 */
public final class Dictionary {
  private final StringColumn values;
  private final int size;

  /** Zero until it is asked for. Threads may race to set it, since all find the same. */
  private int longest;

  public Dictionary(StringColumn values, int size) {
    this.values = values;
    this.size = size;
  }

  public StringColumn values() {
    return values;
  }

  public int size() {
    return size;
  }

  /** The length of its longest string. */
  int longest() {
    int known = longest;
    if (known == 0) {
      known = LongTextSplitter.longest(values, size);
      longest = known;
    }
    return known;
  }
}
