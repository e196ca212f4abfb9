package dev.daybreak.cli.io;

import java.time.Duration;
import java.util.List;

/** Shows work in progress: redrawn in place on a terminal, and as plain lines elsewhere. */
public final class Progress implements AutoCloseable {
  /** How often callers should have something new to show. */
  public static final Duration REFRESH = Duration.ofMillis(200);

  private static final Duration BETWEEN_PLAIN_LINES = Duration.ofSeconds(5);
  private static final Duration BETWEEN_FRAMES = Duration.ofMillis(100);
  private static final int BAR_WIDTH = 20;
  private static final String WRAP_OFF = "\033[?7l";
  private static final String WRAP_ON = "\033[?7h";

  // Java cannot ask whether standard error alone is a terminal, so the launcher says.
  private final boolean live = Boolean.getBoolean("daybreak.terminal");
  private int linesDrawn;
  private long lastShownNanos = System.nanoTime();

  public static String bar(double share) {
    int filled = Math.clamp((long) (share * BAR_WIDTH), 0, BAR_WIDTH);
    return "[" + "#".repeat(filled) + ".".repeat(BAR_WIDTH - filled) + "]";
  }

  public boolean isLive() {
    return live;
  }

  /** Replaces what is shown. Off a terminal, only the first line is printed, now and then. */
  public synchronized void show(List<String> lines) {
    Duration quiet = live ? BETWEEN_FRAMES : BETWEEN_PLAIN_LINES;
    if (System.nanoTime() - lastShownNanos < quiet.toNanos()) {
      return;
    }
    lastShownNanos = System.nanoTime();
    if (live) {
      StringBuilder frame = new StringBuilder(erasure()).append(WRAP_OFF);
      lines.forEach(line -> frame.append(Terminal.harmless(line).replace('\n', ' ')).append('\n'));
      System.err.print(frame.append(WRAP_ON));
      linesDrawn = lines.size();
    } else {
      Terminal.note(lines.getFirst());
    }
  }

  /** Prints a line that stays. */
  public synchronized void event(String line) {
    close();
    Terminal.note(line);
  }

  @Override
  public synchronized void close() {
    System.err.print(erasure());
    linesDrawn = 0;
  }

  private String erasure() {
    return linesDrawn == 0 ? "" : "\033[" + linesDrawn + "A\033[J";
  }
}
