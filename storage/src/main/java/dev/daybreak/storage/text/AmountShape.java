package dev.daybreak.storage.text;

import static dev.daybreak.engine.column.Bytes.isDigit;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.daybreak.storage.source.LittleEndian;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * All that is left of a field without the values of its digits, as {@code $#,###.##} is of {@code
 * $1,200.50}. Each shape is put to the grammar of amounts once. After that, adding up a field only
 * takes one pass over its bytes.
 *
 * @param places a bit for each byte that is no digit, one for the end, and the top one if the first
 *     digit is a zero
 * @param others those bytes
 * @param withPoint what the digits mean where the point is the decimal mark, if they are an amount
 */
record AmountShape(
    long places, long others, @Nullable Meaning withPoint, @Nullable Meaning withComma) {
  private static final int MAX_BYTES = Long.SIZE - 2;
  private static final int DIGITS_IN_LONG = 18;
  private static final int KNOWN_BITS = 12;
  private static final long[] POWERS_OF_TEN =
      LongStream.iterate(1, power -> 10 * power).limit(Long.BYTES + 1).toArray();

  /** Threads race to fill it, which is safe since a shape is immutable. */
  private static final @Nullable AmountShape[] KNOWN = new AmountShape[1 << KNOWN_BITS];

  /**
   * @param digits how many there are before any exponent
   * @param exponentAt where its letter is, or else the field's length
   */
  record Meaning(int sign, int scale, int digits, int exponentAt) {}

  /**
   * Adds a field that is not empty to the sums of its column, one for each decimal mark. Seven
   * bytes or more must follow it.
   */
  static void add(byte[] bytes, int start, int length, AmountSum point, AmountSum comma) {
    long digits = 0;
    long others = 0;
    long places = 1L << length;
    for (int i = 0; i < length; i += Long.BYTES) {
      long word = LittleEndian.getLong(bytes, start + i) ^ ('0' * EightBytes.ONES);
      long inField = -1L >>> (Byte.SIZE * Math.max(0, i + Long.BYTES - length));
      long marks = EightBytes.overNine(word) & inField;
      long ofOthers = (marks >>> 7) * 0xFF;
      long ofDigits = inField & ~ofOthers;
      int digitBits = Long.bitCount(ofDigits);
      places |= EightBytes.bits(marks) << i;
      others = (others << Long.bitCount(ofOthers)) | Long.compress(word, ofOthers);
      digits =
          digits * POWERS_OF_TEN[digitBits / Byte.SIZE]
              + EightBytes.number(Long.compress(word, ofDigits) << -digitBits);
    }
    if (length > MAX_BYTES || Long.bitCount(places) - 1 > Long.BYTES) {
      String field = new String(bytes, start, length, UTF_8);
      point.add(field);
      comma.add(field);
      return;
    }
    int firstDigit = Long.numberOfTrailingZeros(~places);
    places |= firstDigit < length && bytes[start + firstDigit] == '0' ? Long.MIN_VALUE : 0;
    int slot = (int) (((places + (others << 24)) * 0x9E3779B97F4A7C15L) >>> (64 - KNOWN_BITS));
    AmountShape shape = KNOWN[slot];
    if (shape == null || shape.places != places || shape.others != others) {
      shape = of(places, others, Arrays.copyOfRange(bytes, start, start + length));
      KNOWN[slot] = shape;
    }
    add(bytes, start, length, digits, shape.withPoint, point);
    add(bytes, start, length, digits, shape.withComma, comma);
  }

  private static void add(
      byte[] bytes, int start, int length, long digits, @Nullable Meaning meaning, AmountSum sum) {
    if (sum.hasWords()) {
      return;
    }
    if (meaning == null) {
      if (!ApparentType.isStandIn(bytes, start, length)) {
        sum.addWord();
      }
    } else if (meaning.digits <= DIGITS_IN_LONG && meaning.exponentAt == length) {
      sum.add(meaning.sign * digits, meaning.scale);
    } else {
      addInParts(bytes, start, length, meaning, sum);
    }
  }

  private static void addInParts(
      byte[] bytes, int start, int length, Meaning meaning, AmountSum sum) {
    int exponent = 0;
    int exponentSign = 1;
    for (int at = start + meaning.exponentAt; at < start + length; at++) {
      exponentSign = bytes[at] == '-' ? -1 : exponentSign;
      exponent = isDigit(bytes[at]) ? 10 * exponent + bytes[at] - '0' : exponent;
    }
    boolean counted = false;
    long part = 0;
    for (int at = start, left = meaning.digits; left > 0; at++) {
      if (isDigit(bytes[at])) {
        part = 10 * part + bytes[at] - '0';
        if (--left == 0 || (meaning.digits - left) % DIGITS_IN_LONG == 0) {
          int scale = meaning.scale - exponentSign * exponent - left;
          if (!counted && (part != 0 || left == 0)) {
            counted = true;
            sum.add(meaning.sign * part, scale);
          } else {
            sum.addDigits(meaning.sign * part, scale);
          }
          part = 0;
        }
      }
    }
  }

  /** Reads an example whose exponent is zero. */
  private static AmountShape of(long places, long others, byte[] example) {
    int exponentAt = example.length;
    int digits = 0;
    int sign = 1;
    for (int i = 0; i < example.length; i++) {
      if (i > exponentAt) {
        example[i] = isDigit(example[i]) ? (byte) '0' : example[i];
      } else if (example[i] == 'e' || example[i] == 'E') {
        exponentAt = i;
      } else {
        digits += isDigit(example[i]) ? 1 : 0;
        sign = example[i] == '-' ? -1 : sign;
      }
    }
    String text = new String(example, UTF_8);
    return new AmountShape(
        places,
        others,
        AmountSum.amountOf(text, ".") instanceof BigDecimal amount
            ? new Meaning(sign, amount.scale(), digits, exponentAt)
            : null,
        AmountSum.amountOf(text, ",") instanceof BigDecimal amount
            ? new Meaning(sign, amount.scale(), digits, exponentAt)
            : null);
  }
}
