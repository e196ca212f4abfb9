package dev.daybreak.engine.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Optional;

/**
 * The text of an interval, in the parts that a column does not keep apart.
 *
 * @param micros its length without the months
 * @param days how many whole days of that length were written as days or weeks
 */
public record WrittenInterval(long months, long days, long micros) {
  /** Empty unless the text is an interval of whole months and microseconds. */
  public static Optional<WrittenInterval> of(String text) {
    byte[] bytes = text.strip().getBytes(UTF_8);
    return new TimeParser().parseInterval(bytes);
  }
}
