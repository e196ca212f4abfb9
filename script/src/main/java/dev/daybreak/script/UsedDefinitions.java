package dev.daybreak.script;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.sql.Environment;
import dev.daybreak.sql.syntax.Expression.Name;
import dev.daybreak.sql.syntax.Invocation;
import dev.daybreak.sql.syntax.Language;
import dev.daybreak.sql.syntax.Origin;
import dev.daybreak.sql.syntax.Script;
import dev.daybreak.sql.syntax.SparkSettings;
import dev.daybreak.sql.syntax.Statement;
import dev.daybreak.sql.syntax.Syntax;
import dev.daybreak.sql.syntax.SyntaxTrees;
import dev.daybreak.sql.syntax.TableNames;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Collects the views and functions that a statement uses, each after those that it uses itself. The
 * others are left out, since a view of a table that has since been dropped harms only its readers.
 */
final class UsedDefinitions {
  private static final int MAX_DEPTH = 100;

  private final SessionState session;
  private final Environment environment;
  private final List<Script.Definition> inOrder = new ArrayList<>();
  private final Set<SessionState.Definition> done = new HashSet<>();
  private final Set<SessionState.Definition> open = new HashSet<>();

  UsedDefinitions(SessionState session, Environment environment) {
    this.session = session;
    this.environment = environment;
  }

  List<Script.Definition> inOrder() {
    return List.copyOf(inOrder);
  }

  void add(Script.Definition definition) {
    addThoseOf(definition.statement(), definition.origin());
    inOrder.add(definition);
  }

  void addThoseOf(Syntax user, Origin origin) {
    for (Name name : TableNames.within(user, origin.text())) {
      session
          .find(SessionState.Kind.VIEW, name.toString())
          .ifPresent(view -> use(view, name, origin));
    }
    for (Invocation call : SyntaxTrees.find(user, Invocation.class).toList()) {
      session
          .find(SessionState.Kind.FUNCTION, call.name())
          .ifPresent(function -> use(function, call, origin));
    }
  }

  private void use(SessionState.Definition definition, Syntax use, Origin user) {
    if (done.contains(definition)) {
      return;
    }
    if (!open.add(definition)) {
      throw user.text()
          .error(ErrorCode.INVALID_ARGUMENT, use, definition.name() + " would use itself.");
    }
    if (open.size() > MAX_DEPTH) {
      throw new JobException(
          ErrorCode.LIMIT_EXCEEDED,
          "Views and functions use each other more than %d deep.".formatted(MAX_DEPTH));
    }
    Language language = environment.language();
    SparkSettings spark =
        language == Language.SPARK
            ? new SparkSettings(definition.ansi(), ZoneId.of(definition.zone()))
            : null;
    add(
        new Script.Definition(
            new Origin(definition.source().placed(), spark, definition.namespace()),
            (Statement.Temporary) definition.source().parse(language, environment.parameters())));
    open.remove(definition);
    done.add(definition);
  }
}
