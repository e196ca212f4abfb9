package dev.daybreak.script;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.sql.Environment;
import dev.daybreak.sql.SqlException;
import dev.daybreak.sql.syntax.Expression;
import dev.daybreak.sql.syntax.Expression.Name;
import dev.daybreak.sql.syntax.Identifiers;
import dev.daybreak.sql.syntax.Invocation;
import dev.daybreak.sql.syntax.Language;
import dev.daybreak.sql.syntax.Names;
import dev.daybreak.sql.syntax.Statement;
import dev.daybreak.sql.syntax.StatementText;
import dev.daybreak.sql.syntax.Substitution;
import dev.daybreak.sql.syntax.Syntax;
import dev.daybreak.sql.syntax.SyntaxTrees;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Follows parameters through a script's variables, so that none adds a clause to the text of an
 * EXECUTE IMMEDIATE.
 */
final class ParameterFlow {
  /** Such as a name, a number or a date, which can neither end a string nor begin a comment. */
  private static final Pattern ONE_WORD = Pattern.compile("(?!-|.*--|.*-$)[\\p{L}\\p{N}_.-]+");

  private static final Pattern TESTS =
      Pattern.compile(
          "[<=>!]=|<=?>|[<=>]|(not )?(between|[ir]?like|regexp)|is .*|regexp_like|(array_)?contains|(starts|ends)with");

  private final Environment environment;

  /** The parameters' values that may be in each variable, by its folded name. */
  private final SetMultimap<String, String> held = HashMultimap.create();

  ParameterFlow(Environment environment) {
    this.environment = environment;
  }

  /** Takes each statement in turn, and the session that {@link Foresight} gives it. */
  void follow(StatementText written, Statement statement, SessionState session) {
    if (environment.language() != Language.SPARK || environment.parameters().isEmpty()) {
      return;
    }
    Set<String> values = valuesIn(written, session, environment.parameters());
    Set<String> computed = new HashSet<>();
    String text =
        Identifiers.executedText(
                written.filled(session.settings(), environment.parameters()),
                name -> {
                  var value = Variables.textOf(session, name);
                  (value.orElse("").contains(Foresight.UNKNOWN) ? computed : values)
                      .addAll(held.get(name));
                  return value;
                })
            .orElse(null);
    if (text != null
        && !(computed.stream().allMatch(ONE_WORD.asMatchPredicate())
            && values.stream()
                .allMatch(
                    value ->
                        ONE_WORD.matcher(value).matches()
                            || Substitution.addsNoClause(value, text)))) {
      throw written
          .placed()
          .error(
              ErrorCode.INVALID_ARGUMENT,
              statement,
              "A parameter's value would change the statement. Pass it with USING.");
    }

    List<String> assigned =
        switch (statement) {
          case Statement.Variable variable -> List.of(variable.name());
          case Statement.SetVariables several -> several.names().stream().map(Name::last).toList();
          default -> List.of();
        };
    if (!assigned.isEmpty()) {
      Set<String> given =
          text == null ? valuesIn(written, session, shownBy(written, session)) : values;
      for (Syntax part : outsideTests(statement)) {
        if (part instanceof Name name) {
          name.parts().forEach(word -> given.addAll(held.get(Names.fold(word))));
        }
      }
      assigned.forEach(name -> held.replaceValues(Names.fold(name), given));
    }
  }

  private static Set<String> valuesIn(
      StatementText written, SessionState session, Map<String, String> parameters) {
    return new HashSet<>(
        Substitution.valuesIn(Substitution.plain(written.sql(), session.settings()), parameters));
  }

  /**
   * The parameters, less those that the statement only tests with, as in {@code WHERE city =
   * '${p}'}. It is parsed with a mark in place of each value, to see where that lands.
   */
  private Map<String, String> shownBy(StatementText written, SessionState session) {
    Map<String, String> parameters = environment.parameters();
    Map<String, String> marks = new HashMap<>(parameters);
    marks.replaceAll(
        (_, value) ->
            ONE_WORD.matcher(value).matches()
                ? value
                : "p" + UUID.randomUUID().toString().replace("-", ""));
    try {
      StatementText marked = written.filled(session.settings(), marks);
      Statement statement = marked.parse(Language.SPARK, Map.of());
      String all = wordsOf(SyntaxTrees.find(statement, Syntax.class));
      String shown = wordsOf(Streams.stream(outsideTests(statement)));
      return Maps.filterEntries(
          parameters,
          each -> {
            String mark = requireNonNull(marks.get(each.getKey()));
            return mark.equals(each.getValue()) || shown.contains(mark) || !all.contains(mark);
          });
    } catch (SqlException _) {
      // One stands where no name can.
      return parameters;
    }
  }

  private static String wordsOf(Stream<Syntax> parts) {
    return parts
        .filter(part -> part instanceof Name || part instanceof Expression.Text)
        .map(Object::toString)
        .collect(Collectors.joining(" "));
  }

  /** A test gives a truth value, in which nothing is left of its operands. */
  private static Iterable<Syntax> outsideTests(Statement statement) {
    return Traverser.<Syntax>forTree(
            part ->
                switch (part) {
                  case Expression.In _, Expression.Exists _, Expression.LikeAny _ -> List.of();
                  case Invocation call when TESTS.matcher(call.name()).matches() -> List.of();
                  default -> SyntaxTrees.children(part);
                })
        .depthFirstPreOrder(statement);
  }
}
