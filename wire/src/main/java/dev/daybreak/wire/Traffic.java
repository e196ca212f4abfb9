package dev.daybreak.wire;

import java.util.concurrent.atomic.LongAdder;

/** The bytes of the messages on one transport's links, before any encryption. Thread-safe. */
public final class Traffic {
  final LongAdder sent = new LongAdder();
  final LongAdder received = new LongAdder();

  public long sentBytes() {
    return sent.sum();
  }

  public long receivedBytes() {
    return received.sum();
  }
}
