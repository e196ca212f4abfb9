package dev.daybreak.storage.source;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;

import dev.daybreak.engine.expr.Constants;
import dev.daybreak.engine.text.TextParser;
import dev.daybreak.plan.Call;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.NameCase;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.Type;
import java.net.URLDecoder;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/** The values that {@code NAME=VALUE} folders give to the files below them. */
public final class Partitions {
  /** The text that stands for null. */
  public static final String NULL = "__HIVE_DEFAULT_PARTITION__";

  private static final Pattern LONE_PERCENT = Pattern.compile("%(?!\\p{XDigit}{2})");

  /** Those that Hive and Spark escape, beside control characters. */
  private static final String ESCAPED = "\"#%'*/:=?\\\u007F{[]^";

  private Partitions() {}

  /** The folder of one column's value, with its last slash. */
  public static String folderFor(String name, String value) {
    // Unescaped, it would be read as null.
    return encode(name) + "=" + (value.equals("NULL") ? "%4EULL" : encode(value)) + "/";
  }

  private static String encode(String text) {
    var encoded = new StringBuilder();
    for (int i = 0; i < text.length(); i++) {
      char next = text.charAt(i);
      if (next < ' ' || ESCAPED.indexOf(next) >= 0) {
        encoded.append('%').append(HexFormat.of().withUpperCase().toHexDigits((byte) next));
      } else {
        encoded.append(next);
      }
    }
    return encoded.toString();
  }

  /** The folder that a file is in, with its last slash. */
  public static String folderOf(String url) {
    return url.substring(0, url.lastIndexOf('/') + 1);
  }

  /** The decoded names and values in a path of folders, outermost first. */
  public static Map<String, String> in(String folders) {
    Map<String, String> values = new LinkedHashMap<>();
    for (String folder : folders.split("/", -1)) {
      int equals = folder.indexOf('=');
      if (equals > 0) {
        String value = folder.substring(equals + 1);
        // DuckDB reads a folder NAME=NULL as null too.
        values.put(
            decode(folder.substring(0, equals)), value.equals("NULL") ? NULL : decode(value));
      }
    }
    return values;
  }

  /**
   * The same for paths of folders that readers take alike, as {@code month=01} and {@code Month=1}.
   *
   * @param texts the columns that are strings, and so keep their zeros
   */
  public static String meaningOf(String folders, List<String> texts) {
    return in(folders).entrySet().stream()
        .map(
            each ->
                NameCase.fold(each.getKey())
                    + "="
                    + (texts.stream().anyMatch(NameCase.sameAs(each.getKey()))
                        ? each.getValue()
                        : each.getValue().replaceFirst("^0+(?=\\d+$)", "")))
        .collect(joining("/"));
  }

  /** The {@linkplain ScanRequest#keyOf keys} of the columns that a path of folders gives. */
  public static Set<String> keysIn(String folders) {
    return in(folders).keySet().stream().map(ScanRequest::keyOf).collect(toSet());
  }

  /** A partition column's value for the files of a folder; null if no folder names it. */
  public static Literal valueOf(Symbol column, String folder) {
    String text = NULL;
    for (var entry : in(folder).entrySet()) {
      text = NameCase.same(entry.getKey(), column.name()) ? entry.getValue() : text;
    }
    if (text.equals(NULL)) {
      return new Literal.Null(column.type());
    }
    try {
      return parse(text, column.type());
    } catch (JobException e) {
      throw new JobException(
          ErrorCode.BAD_DATA,
          "Cannot read %s: \"%s\" is not a %s, the type of partition column \"%s\".%s"
              .formatted(
                  folder,
                  text,
                  column.type(),
                  column.name(),
                  e.code() == ErrorCode.NOT_SUPPORTED ? " " + e.getMessage() : ""),
          e);
    }
  }

  /** A folder's decoded text as a value of this type. */
  public static Literal parse(String text, Type type) {
    if (type.integral() && !TextParser.holds(type, text)) {
      throw new JobException(ErrorCode.BAD_CAST, "\"%s\" is not a %s.".formatted(text, type));
    }
    return type.equals(Type.VARCHAR)
        ? Literal.of(text)
        : Constants.evaluate(Call.of(Function.CAST, type, Literal.of(text)));
  }

  /**
   * Unlike in a form, a plus sign and a lone percent sign stand for themselves. So do escapes that
   * are not UTF-8, which would all become one character.
   */
  private static String decode(String text) {
    if (text.indexOf('%') < 0) {
      return text;
    }
    String decoded =
        URLDecoder.decode(LONE_PERCENT.matcher(text).replaceAll("%25").replace("+", "%2B"), UTF_8);
    return decoded.contains("\uFFFD") && !text.contains("%EF%BF%BD") ? text : decoded;
  }
}
