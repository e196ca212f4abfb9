package dev.daybreak.sql.syntax;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads the strings that have escapes: DuckDB's {@code E'…'}, and Spark's. */
final class Escapes {
  private static final Pattern BYTE = Pattern.compile("\\\\(?:[0-7]{1,3}|x\\p{XDigit}{1,2})");
  private static final Pattern ESCAPE =
      Pattern.compile(
          "''|(?<bytes>(?:%s)++)|\\\\(?:u\\p{XDigit}{4}|U\\p{XDigit}{8}|.)".formatted(BYTE),
          Pattern.DOTALL);

  private static final Pattern SPARK_ESCAPE =
      Pattern.compile(
          "''|\"\"|\\\\(?:u\\p{XDigit}{4}|U\\p{XDigit}{8}|[01][0-7]{2}|.)", Pattern.DOTALL);

  private Escapes() {}

  /** Takes a string with its quotes. Empty if an escape is no character. */
  static Optional<String> decodeSpark(String written) {
    String quote = written.substring(0, 1);
    String text = written.substring(1, written.length() - 1);
    try {
      return Optional.of(
          SPARK_ESCAPE
              .matcher(text)
              .replaceAll(
                  found -> {
                    String escape = text.substring(found.start(), found.end());
                    return Matcher.quoteReplacement(
                        escape.startsWith("\\")
                            ? sparkCharacter(escape)
                            : escape.replace(quote + quote, quote));
                  }));
    } catch (IllegalArgumentException _) {
      return Optional.empty();
    }
  }

  private static String sparkCharacter(String escape) {
    return switch (escape.charAt(1)) {
      case '0', '1' ->
          escape.equals("\\1") ? "1" : Character.toString(Integer.parseInt(escape.substring(1), 8));
      case 'Z' -> "\u001A";
      case '%', '_' -> escape;
      case 'f', 'u', 'U' -> escape.length() == 2 ? escape.substring(1) : character(escape);
      default -> character(escape);
    };
  }

  /** Takes what stands between the quotes. Empty if an escape is no character. */
  static Optional<String> decode(String text) {
    StringBuilder value = new StringBuilder();
    Matcher found = ESCAPE.matcher(text);
    try {
      while (found.find()) {
        String escape = text.substring(found.start(), found.end());
        found.appendReplacement(value, "");
        value.append(found.group("bytes") == null ? character(escape) : utf8(escape));
      }
    } catch (CharacterCodingException | IllegalArgumentException _) {
      return Optional.empty();
    }
    return Optional.of(found.appendTail(value).toString());
  }

  private static String character(String escape) {
    return switch (escape.charAt(1)) {
      case 'b' -> "\b";
      case 'f' -> "\f";
      case 'n' -> "\n";
      case 'r' -> "\r";
      case 't' -> "\t";
      case 'u', 'U' -> Character.toString(Integer.parseInt(escape.substring(2), 16));
      default -> escape.substring(1);
    };
  }

  private static String utf8(String escapes) throws CharacterCodingException {
    ByteBuffer bytes = ByteBuffer.allocate(escapes.length());
    for (Matcher each = BYTE.matcher(escapes); each.find(); ) {
      boolean hex = escapes.charAt(each.start() + 1) == 'x';
      bytes.put(
          (byte) Integer.parseInt(escapes, each.start() + (hex ? 2 : 1), each.end(), hex ? 16 : 8));
    }
    return UTF_8.newDecoder().decode(bytes.flip()).toString();
  }
}
