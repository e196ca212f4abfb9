package dev.daybreak.sql.syntax;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.sql.SqlException;
import dev.daybreak.sql.grammar.SqlParser;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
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
  private static final Pattern SETTING =
      Pattern.compile("(?is)SET\\s+" + PREFIX + "([^\\s=]+)\\s*=(.*)");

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
    SqlText text = withOwnVariables(written, settings);
    StringBuilder out = new StringBuilder();
    int copied = 0;
    for (List<Token> statement : Lexer.statements(text, Language.SPARK)) {
      if (SETTING.matcher(source(statement, text)).matches()) {
        continue;
      }
      for (Token token : statement) {
        if (REFERENCE.matcher(token.getText()).find()) {
          out.append(text.sql(), copied, token.getStartIndex())
              .append(filled(token, text, parameters));
          copied = token.getStopIndex() + 1;
          requireSize(out);
        }
      }
    }
    return new SqlText(out + text.sql().substring(copied));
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

  private static SqlText withOwnVariables(SqlText text, Map<String, String> settings) {
    Map<String, String> variables = new HashMap<>(settings);
    StringBuilder out = new StringBuilder();
    int copied = 0;
    for (List<Token> statement : Lexer.statements(text, Language.SPARK)) {
      String filled = plain(source(statement, text), variables);
      requireSize(
          out.append(text.sql(), copied, statement.getFirst().getStartIndex()).append(filled));
      copied = statement.getLast().getStopIndex() + 1;
      Matcher setting = SETTING.matcher(filled);
      if (setting.matches()) {
        variables.put(
            filled.substring(setting.start(1), setting.end(1)),
            filled.substring(setting.start(2)).strip());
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
                // Its escapes count, as in Spark, but nothing in it ends the string.
                case SqlParser.STRING -> value.replaceAll("(?s)\\\\(.)|(['\"\\\\])", "\\\\$1$2");
                default -> value;
              };
            });
    try {
      if (token.getType() == SqlParser.REFERENCE) {
        boolean inName =
            isOfName(text, token.getStartIndex() - 1) || isOfName(text, token.getStopIndex() + 1);
        return inName && filled.matches("\\w*") ? filled : values(filled);
      }
      if (Lexer.scan(new SqlText(filled), Language.SPARK).getFirst().getText().equals(filled)) {
        return filled;
      }
    } catch (SqlException _) {
      // Its position is in the value, and the one below is in the script.
    }
    throw text.error(
        ErrorCode.INVALID_ARGUMENT,
        at,
        "This parameter's value would change the statement. Outside quotes it must be numbers, literals or names, with dots or commas between them.");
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
