package dev.daybreak.sql.syntax;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.sql.SqlException;
import dev.daybreak.sql.grammar.SqlParser;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.antlr.v4.runtime.Token;

/**
 * Fills in Spark's <code>${name}</code>.
 *
 * <p>Invariant: a parameter adds no clause or statement. So what the script itself has SET is
 * filled in first, as text, and a parameter within that is then judged where it lands.
 */
public final class Substitution {
  private static final String PREFIX = "(?:(?:hivevar|hiveconf|spark|sparkconf):)?";
  private static final Pattern REFERENCE = Pattern.compile("\\$\\{" + PREFIX + "([^\\s${}]+)}");

  private static final String CHANGES_STATEMENT =
      "This parameter's value would change the statement. Outside quotes it must be numbers, literals or names, with dots or commas between them.";

  private Substitution() {}

  /** The name under which SET keeps a value: {@code hivevar:day} is {@code day}. */
  public static String nameOf(String written) {
    return written.replaceFirst("(?i)^" + PREFIX, "");
  }

  /** The settings are what statements before this text have SET. */
  static SqlText fill(
      SqlText written, Map<String, String> settings, Map<String, String> parameters) {
    if (!written.sql().contains("${")) {
      return written;
    }
    return withParameters(withOwnVariables(written, settings, parameters), parameters);
  }

  /** Those in a setting, and in the text of EXECUTE IMMEDIATE, have not landed yet, and stay. */
  static SqlText withParameters(SqlText text, Map<String, String> parameters) {
    StringBuilder out = new StringBuilder();
    int copied = 0;
    for (List<Token> statement : Lexer.statements(text, Language.SPARK)) {
      if (signOfSetting(statement) > 0) {
        continue;
      }
      boolean inInnerText = ExecuteImmediate.isOne(statement.getFirst().getText());
      for (Token token : statement) {
        inInnerText &= token.getType() != SqlParser.INTO && token.getType() != SqlParser.USING;
        if (REFERENCE.matcher(token.getText()).find()
            && !(inInnerText && token.getType() != SqlParser.REFERENCE)) {
          out.append(text.sql(), copied, token.getStartIndex())
              .append(filled(token, text, parameters));
          copied = token.getStopIndex() + 1;
          requireSize(out);
        }
      }
    }
    return new SqlText(out + text.sql().substring(copied));
  }

  /** Which token has the sign of {@code SET name = value}; -1 for any other statement. */
  static int signOfSetting(List<Token> statement) {
    if (statement.size() < 3
        || statement.getFirst().getType() != SqlParser.SET
        || (statement.get(1).getText().matches("(?i)VAR|VARIABLE")
            && !statement.get(2).getText().matches("[=.:-].*"))) {
      return -1;
    }
    return Iterables.indexOf(statement, token -> token.getText().startsWith("="));
  }

  /** The setting that these tokens make. Its value is text, and keeps any comment within it. */
  static Statement.Setting settingOf(List<Token> statement, SqlText text) {
    int sign = signOfSetting(statement);
    List<Token> name = statement.subList(1, sign);
    String joined = name.stream().map(Token::getText).collect(Collectors.joining());
    if (name.isEmpty() || !joined.equals(source(name, text))) {
      throw text.malformed(Position.of(statement.get(1)), "A setting's name must be one word.");
    }
    String value = source(statement.subList(sign, statement.size()), text).substring(1).strip();
    return new Statement.Setting(
        Position.of(statement.getFirst()),
        joined.replace("`", ""),
        value.replaceFirst("^`([^`]+)`$", "$1"));
  }

  /** The values as they read within a string, where their escapes count. */
  static Map<String, String> withinString(Map<String, String> parameters) {
    return Maps.transformValues(
        parameters, value -> Escapes.decodeSpark("'" + escaped(value) + "'").orElse(value));
  }

  /** Its escapes count, as in Spark, but nothing in it ends the string. */
  private static String escaped(String value) {
    return value.replaceAll("(?s)\\\\(.)|(['\"\\\\])", "\\\\$1$2");
  }

  /** The values of the parameters that a text names, as they read within a string. */
  public static List<String> valuesIn(String text, Map<String, String> parameters) {
    return REFERENCE
        .matcher(text)
        .results()
        .map(found -> text.substring(found.start(1), found.end(1)))
        .distinct()
        .flatMap(name -> Stream.ofNullable(withinString(parameters).get(name)))
        .flatMap(value -> Stream.concat(Stream.of(value), stringsIn(value)))
        .map(String::strip)
        .filter(value -> !value.isEmpty())
        .toList();
  }

  /** Outside quotes, a value may be strings of its own. */
  private static Stream<String> stringsIn(String value) {
    return !isValues(value)
        ? Stream.empty()
        : Lexer.scan(new SqlText(value), Language.SPARK).stream()
            .filter(token -> token.getType() == SqlParser.STRING)
            .flatMap(token -> Escapes.decodeSpark(token.getText()).stream());
  }

  /** Whether, wherever the text spells the value, that lies within one token or is whole values. */
  public static boolean addsNoClause(String value, String sql) {
    NavigableMap<Integer, Integer> ends = new TreeMap<>();
    Lexer.scan(new SqlText(sql), Language.SPARK)
        .forEach(token -> ends.put(token.getStartIndex(), token.getStopIndex()));
    boolean values = isValues(value);
    for (int at = sql.indexOf(value); at >= 0; at = sql.indexOf(value, at + value.length())) {
      int end = at + value.length() - 1;
      var last = ends.floorEntry(end);
      if (last == null
          || !((last.getKey() <= at && last.getValue() >= end)
              || (values && ends.containsKey(at) && last.getValue() == end))) {
        return false;
      }
    }
    return true;
  }

  private static boolean isValues(String value) {
    try {
      var _ = values(value);
      return true;
    } catch (SqlException _) {
      return false;
    }
  }

  /** The names of these settings, each after those that its value names. */
  public static List<String> inOrderOfUse(Map<String, String> settings) {
    List<String> order = new ArrayList<>();
    var left = new TreeMap<>(settings);
    while (!left.isEmpty()) {
      addAfterThoseItNames(left.firstKey(), left, order);
    }
    return order;
  }

  private static void addAfterThoseItNames(
      String name, Map<String, String> left, List<String> order) {
    if (left.remove(name) instanceof String value) {
      for (Matcher found = REFERENCE.matcher(value); found.find(); ) {
        addAfterThoseItNames(value.substring(found.start(1), found.end(1)), left, order);
      }
      order.add(name);
    }
  }

  /** The text with each known name's value as it is. */
  public static String plain(String text, Map<String, String> values) {
    return replaced(text, (reference, name) -> values.getOrDefault(name, reference));
  }

  private static String replaced(String text, BinaryOperator<String> value) {
    StringBuilder out = new StringBuilder();
    Matcher found = REFERENCE.matcher(text);
    while (found.find()) {
      found.appendReplacement(out, "");
      requireSize(
          out.append(
              value.apply(
                  text.substring(found.start(), found.end()),
                  text.substring(found.start(1), found.end(1)))));
    }
    return found.appendTail(out).toString();
  }

  private static SqlText withOwnVariables(
      SqlText text, Map<String, String> settings, Map<String, String> parameters) {
    Map<String, String> variables = new HashMap<>(settings);
    StringBuilder out = new StringBuilder();
    int copied = 0;
    for (List<Token> statement : Lexer.statements(text, Language.SPARK)) {
      String filled = LenientText.computed(plain(source(statement, text), variables), parameters);
      requireSize(
          out.append(text.sql(), copied, statement.getFirst().getStartIndex()).append(filled));
      copied = statement.getLast().getStopIndex() + 1;
      var own = new SqlText(filled);
      if (statement.getFirst().getType() == SqlParser.SET) {
        for (List<Token> tokens : Lexer.statements(own, Language.SPARK)) {
          if (signOfSetting(tokens) > 0) {
            Statement.Setting setting = settingOf(tokens, own);
            variables.put(nameOf(setting.name()), setting.value());
          }
        }
      }
    }
    return new SqlText(out + text.sql().substring(copied));
  }

  private static String filled(Token token, SqlText text, Map<String, String> parameters) {
    Position at = Position.of(token);
    String written = token.getText();
    String filled =
        replaced(
            written,
            (_, name) -> {
              String value = parameters.get(name);
              if (value == null) {
                throw text.unknown(at, "parameter", name, parameters.keySet());
              }
              return switch (token.getType()) {
                case SqlParser.QUOTED_NAME -> value.replace("`", "``");
                case SqlParser.STRING -> escaped(value);
                default -> value;
              };
            });
    try {
      if (token.getType() == SqlParser.REFERENCE) {
        boolean inName =
            isOfName(text, token.getStartIndex() - 1) || isOfName(text, token.getStopIndex() + 1);
        return inName && filled.matches("\\w*")
            ? filled
            : values(LenientText.computed(filled, parameters));
      }
      if (Lexer.scan(new SqlText(filled), Language.SPARK).getFirst().getText().equals(filled)) {
        return filled;
      }
    } catch (SqlException _) {
      // Its position is in the value, and the one below is in the script.
    }
    throw text.error(ErrorCode.INVALID_ARGUMENT, at, CHANGES_STATEMENT);
  }

  /** The value without any comment. A space keeps its minus from making one. */
  private static String values(String value) {
    SqlText text = new SqlText(value);
    List<Token> tokens = Lexer.scan(text, Language.SPARK);
    var _ = Parser.run(text, tokens, SqlParser::wholeParameter);
    String joined =
        tokens.stream()
            .limit(tokens.size() - 1L)
            .map(Token::getText)
            .collect(Collectors.joining(" "));
    return joined.isEmpty() || joined.startsWith("-") ? " " + joined : joined;
  }

  private static boolean isOfName(SqlText text, int offset) {
    return offset >= 0
        && offset < text.sql().length()
        && text.sql().substring(offset, offset + 1).matches("\\w");
  }

  private static String source(List<Token> tokens, SqlText text) {
    return text.sql()
        .substring(tokens.getFirst().getStartIndex(), tokens.getLast().getStopIndex() + 1);
  }

  static void requireSize(StringBuilder text) {
    if (text.length() > Limits.CHARACTERS) {
      throw new JobException(
          ErrorCode.LIMIT_EXCEEDED,
          "With its variables filled in, the script has more than %d characters."
              .formatted(Limits.CHARACTERS));
    }
  }
}
