package dev.daybreak.engine.column;

import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** The rows of several streams, each of which is opened only when the one before it has ended. */
public final class StreamSequence implements BatchStream {
  private final int count;
  private final IntFunction<BatchStream> open;
  private final Runnable afterLast;
  private @Nullable BatchStream current;
  private int opened;

  /** {@code afterLast} runs when the sequence is closed. */
  public StreamSequence(int count, IntFunction<BatchStream> open, Runnable afterLast) {
    this.count = count;
    this.open = open;
    this.afterLast = afterLast;
  }

  @Override
  public @Nullable Batch next() {
    while (current != null || opened < count) {
      if (current == null) {
        current = open.apply(opened++);
      }
      Batch batch = current.next();
      if (batch != null) {
        return batch;
      }
      current.close();
      current = null;
    }
    return null;
  }

  @Override
  public void close() {
    if (current != null) {
      current.close();
      current = null;
    }
    opened = count;
    afterLast.run();
  }
}
