package dev.daybreak.sql.syntax;

import dev.daybreak.sql.syntax.Expression.Name;
import java.util.List;
import java.util.Optional;

/**
 * Spark computes every column of a CACHE TABLE at once, so a check in it stops the job. A job with
 * an output is one query, in which a variable that nothing reads stands for that statement: such a
 * variable is always computed.
 */
public final class EagerCaches {
  /** No name that a query reads has a NUL. */
  private static final String PREFIX = "\0cache ";

  private EagerCaches() {}

  /** The variable whose value is {@code (SELECT count(struct(*)) FROM view)}. */
  static Statement.Variable of(Name view) {
    Position at = view.at();
    Expression row =
        Invocation.function(
            at, "struct", List.of(new Expression.Star(at, null, List.of(), List.of())));
    Query count =
        Query.selecting(
            at,
            List.of(Invocation.function(at, "count", List.of(row))),
            new Source.Named(at, view));
    return new Statement.Variable(
        at,
        PREFIX + Names.fold(TableNames.withoutCatalog(view, 2)),
        true,
        true,
        null,
        new Expression.Subquery(at, count));
  }

  /** The folded name of what the variable caches, if it is one of these. That may be a table. */
  public static Optional<String> nameIn(Statement.Temporary variable) {
    return Optional.of(variable.name())
        .filter(name -> name.startsWith(PREFIX))
        .map(name -> name.substring(PREFIX.length()));
  }
}
