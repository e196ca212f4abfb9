package dev.daybreak.engine.spark;

import dev.daybreak.engine.memory.Effort;
import dev.daybreak.plan.ValueTooLargeException;
import java.util.Optional;
import java.util.function.LongConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One of Spark's regular expressions, which are Java's, for one thread. They may look around and
 * refer back, so their time has no bound, but a search can be stopped at any character that it
 * reads.
 */
final class JavaPattern {
  /** In the longest text, so many at each character take some seconds. */
  private static final int FEW_BLIND_STEPS = 16;

  private static final double MAX_BLIND_STEPS = 1 << 30;

  private final Effort effort = new Effort();
  private final Matcher matcher;
  private final long blindSteps;

  /** While the text is being copied, told how long the copy has become. */
  private @Nullable LongConsumer room;

  private long copied;

  JavaPattern(String pattern) {
    Pattern plain = Pattern.compile(pattern);
    double steps = BlindSteps.of(pattern);
    Optional<String> sighted =
        steps <= FEW_BLIND_STEPS ? Optional.empty() : BlindSteps.without(pattern);
    matcher = sighted.map(Pattern::compile).orElse(plain).matcher("");
    blindSteps = sighted.isPresent() ? 1 : (long) Math.min(steps, 2 * MAX_BLIND_STEPS);
  }

  Matcher on(String text) {
    if (blindSteps * (text.length() + 1.0) > MAX_BLIND_STEPS) {
      throw new ValueTooLargeException(
          "This regular expression has too many ways to match nothing. Write (a*)? as (a*), or leave out (?x).");
    }
    // An empty text has nothing to read, but with such bounds a look at it asks for its length.
    return matcher.useTransparentBounds(text.isEmpty()).reset(new Counted(text));
  }

  /** As {@link Matcher#appendReplacement}, which may copy the match any number of times. */
  void appendReplacement(StringBuilder out, String replacement, LongConsumer requireRoom) {
    room = requireRoom;
    copied = out.length();
    try {
      matcher.appendReplacement(out, replacement);
    } finally {
      room = null;
    }
    requireRoom.accept(out.length());
  }

  private final class Counted implements CharSequence {
    private final String text;

    Counted(String text) {
      this.text = text;
    }

    @Override
    public int length() {
      effort.spend(1);
      return text.length();
    }

    @Override
    public char charAt(int index) {
      read(1);
      return text.charAt(index);
    }

    @Override
    public CharSequence subSequence(int start, int end) {
      read(end - start);
      return text.substring(start, end);
    }

    private void read(int chars) {
      effort.spend(blindSteps);
      if (room != null) {
        copied += chars;
        room.accept(copied);
      }
    }

    @Override
    public String toString() {
      return text;
    }
  }
}
