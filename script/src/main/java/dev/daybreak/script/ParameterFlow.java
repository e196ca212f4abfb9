package dev.daybreak.script;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.sql.Environment;
import dev.daybreak.sql.syntax.Expression.Name;
import dev.daybreak.sql.syntax.Identifiers;
import dev.daybreak.sql.syntax.Language;
import dev.daybreak.sql.syntax.Names;
import dev.daybreak.sql.syntax.Statement;
import dev.daybreak.sql.syntax.StatementText;
import dev.daybreak.sql.syntax.Substitution;
import dev.daybreak.sql.syntax.SyntaxTrees;
import java.util.HashSet;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Follows parameters through a script's variables, so that none adds a clause to the text of an
 * EXECUTE IMMEDIATE.
 */
final class ParameterFlow {
  /** Such as a name, a number or a date, which can neither end a string nor begin a comment. */
  private static final Pattern ONE_WORD = Pattern.compile("(?!-|.*--|.*-$)[\\p{L}\\p{N}_.-]+");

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
    Set<String> values =
        new HashSet<>(
            Substitution.valuesIn(
                Substitution.plain(written.sql(), session.settings()), environment.parameters()));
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
    SyntaxTrees.find(statement, Name.class)
        .forEach(name -> name.parts().forEach(part -> values.addAll(held.get(Names.fold(part)))));
    switch (statement) {
      case Statement.Variable variable -> held.replaceValues(Names.fold(variable.name()), values);
      case Statement.SetVariables several ->
          several.names().forEach(name -> held.replaceValues(Names.fold(name.last()), values));
      default -> {}
    }
  }
}
