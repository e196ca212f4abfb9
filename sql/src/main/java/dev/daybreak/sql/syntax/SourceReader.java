package dev.daybreak.sql.syntax;

import dev.daybreak.sql.grammar.SqlParser;
import dev.daybreak.sql.grammar.SqlParser.CallContext;
import dev.daybreak.sql.grammar.SqlParser.FromContext;
import dev.daybreak.sql.grammar.SqlParser.JoinStepContext;
import dev.daybreak.sql.grammar.SqlParser.LateralViewContext;
import dev.daybreak.sql.grammar.SqlParser.PathsContext;
import dev.daybreak.sql.grammar.SqlParser.RelationContext;
import dev.daybreak.sql.grammar.SqlParser.ReshapingContext;
import dev.daybreak.sql.grammar.SqlParser.TableAliasContext;
import dev.daybreak.sql.grammar.SqlParser.TableContext;
import dev.daybreak.sql.grammar.SqlParser.UnpivotedContext;
import dev.daybreak.sql.syntax.Expression.Name;
import dev.daybreak.sql.syntax.Expression.Truth;
import dev.daybreak.sql.syntax.Source.JoinType;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.antlr.v4.runtime.tree.ParseTree;
import org.antlr.v4.runtime.tree.TerminalNode;
import org.jspecify.annotations.Nullable;

/** Reads a FROM clause. */
final class SourceReader {
  private final Terminals terminals;
  private final SqlText text;
  private final ExpressionReader exprs;
  private final QueryReader queries;

  SourceReader(Terminals terminals, ExpressionReader exprs, QueryReader queries) {
    this.terminals = terminals;
    this.text = terminals.text();
    this.exprs = exprs;
    this.queries = queries;
  }

  Source from(FromContext rule) {
    return joined(relation(rule.relation()), rule.joinStep());
  }

  Source joined(Source first, List<JoinStepContext> steps) {
    Source source = first;
    for (JoinStepContext step : steps) {
      source =
          step.lateralView() == null ? join(source, step) : lateralView(source, step.lateralView());
    }
    return source;
  }

  private Source join(Source left, JoinStepContext rule) {
    Position at = Position.of(rule);
    // In Spark a comma binds as tightly as JOIN.
    JoinType type = terminals.spark() && rule.COMMA() != null ? JoinType.CROSS : typeOf(rule);
    boolean asOf = rule.ASOF() != null;
    if (rule.POSITIONAL() != null) {
      throw text.unsupported(at, "POSITIONAL JOIN");
    }
    if (asOf && (rule.ON() == null || (type != JoinType.INNER && type != JoinType.LEFT))) {
      throw text.malformed(
          at, "An ASOF join needs ON, in place of USING or NATURAL, and is INNER or LEFT.");
    }
    if (rule.NATURAL() != null && (rule.ON() != null || rule.USING() != null)) {
      throw text.malformed(at, "A NATURAL JOIN takes no ON or USING.");
    }
    RelationContext right = rule.relation();
    // PIVOT and UNPIVOT take all that is joined so far, but in DuckDB nothing before a comma.
    boolean reshapesAll =
        (terminals.spark() || type != JoinType.COMMA)
            && !reshapings(right).isEmpty()
            && rule.ON() == null
            && rule.USING() == null;
    Source joined =
        new Source.Join(
            at,
            type,
            left,
            reshapesAll ? unreshaped(right) : relation(right),
            rule.NATURAL() != null,
            asOf,
            !terminals.spark() || (right.table() != null && right.table().LATERAL() != null),
            exprs.optional(rule.expr()),
            terminals.names(rule.names()));
    if (reshapesAll && !terminals.spark() && lastComma(left) instanceof Source.Join comma) {
      return comma.between(comma.left(), reshaped(afterComma(joined), reshapings(right)));
    }
    return reshapesAll ? reshaped(joined, reshapings(right)) : joined;
  }

  private static Source afterComma(Source source) {
    var join = (Source.Join) source;
    return join.type() == JoinType.COMMA
        ? join.right()
        : join.between(afterComma(join.left()), join.right());
  }

  private static Source.@Nullable Join lastComma(Source source) {
    for (Source left = source; left instanceof Source.Join join; left = join.left()) {
      if (join.type() == JoinType.COMMA) {
        return join;
      }
    }
    return null;
  }

  /** The last word that names a type decides, as in LEFT SEMI. */
  private static JoinType typeOf(JoinStepContext rule) {
    JoinType type = JoinType.INNER;
    for (ParseTree child : rule.children) {
      if (child instanceof TerminalNode word) {
        type =
            switch (word.getSymbol().getType()) {
              case SqlParser.COMMA -> JoinType.COMMA;
              case SqlParser.CROSS -> JoinType.CROSS;
              case SqlParser.LEFT -> JoinType.LEFT;
              case SqlParser.RIGHT -> JoinType.RIGHT;
              case SqlParser.FULL -> JoinType.FULL;
              case SqlParser.SEMI -> JoinType.SEMI;
              case SqlParser.ANTI -> JoinType.ANTI;
              default -> type;
            };
      }
    }
    return type;
  }

  /** {@code LATERAL VIEW [OUTER] f(x) t AS c} is a join with {@code f(x) t(c)}. */
  Source lateralView(Source left, LateralViewContext rule) {
    Position at = Position.of(rule);
    Source rows =
        new Source.Renamed(
            at,
            generated(rule.call()),
            rule.alias == null ? new Name(at, "view") : terminals.name(rule.alias),
            Stream.concat(Stream.ofNullable(rule.column), rule.anyName().stream())
                .map(terminals::name)
                .toList());
    return new Source.Join(
        at,
        rule.OUTER() == null ? JoinType.INNER : JoinType.LEFT,
        left,
        rows,
        false,
        false,
        true,
        new Truth(at, true),
        List.of());
  }

  private Source generated(CallContext rule) {
    Invocation call = exprs.calls.call(rule, null);
    if (terminals.spark()
        && DataFrames.relationOf(call, terminals.text()).orElse(null) instanceof Query frame) {
      return new Source.Derived(call.at(), frame);
    }
    return exprs.calls.orName(call) instanceof Name name
        ? new Source.Named(name.at(), name)
        : new Source.Generated(call.at(), call);
  }

  Source relation(RelationContext rule) {
    return reshaped(unreshaped(rule), reshapings(rule));
  }

  private static List<ReshapingContext> reshapings(RelationContext rule) {
    return rule.table() == null ? rule.reshaping() : rule.table().reshaping();
  }

  private Source unreshaped(RelationContext rule) {
    if (rule.table() != null) {
      return aliased(sampled(rule.table()), rule.table().tableAlias());
    }
    Query.Values values = queries.values(Position.of(rule), rule.row());
    // DuckDB needs an alias here, so without one the form is Spark's.
    Source rows =
        terminals.spark() || rule.tableAlias() == null
            ? numberedFromOne(values)
            : new Source.Derived(values.at(), values);
    return aliased(rows, rule.tableAlias());
  }

  /** Under Spark's names: col1, col2 and so on. */
  static Source numberedFromOne(Query.Values values) {
    Position at = values.at();
    return new Source.Renamed(
        at,
        new Source.Derived(at, values),
        new Name(at, ""),
        IntStream.rangeClosed(1, values.rows().getFirst().size())
            .mapToObj(i -> new Name(at, "col" + i))
            .toList());
  }

  private Source table(TableContext rule) {
    return reshaped(aliased(sampled(rule), rule.tableAlias()), rule.reshaping());
  }

  private Source sampled(TableContext rule) {
    return rule.sample() == null
        ? unaliased(rule)
        : Sampling.of(unaliased(rule), rule.sample(), terminals);
  }

  private Source unaliased(TableContext rule) {
    Position at = Position.of(rule);
    if (rule.asOf() != null) {
      return TimeTravel.of(
          terminals.path(rule.path()),
          rule.asOf().WORD().getText(),
          exprs.value(rule.asOf().value()),
          terminals.text());
    }
    if (rule.name() != null) {
      Invocation call = exprs.calls.call(rule.call(), null);
      return new Source.Generated(
          at, call.with(Names.fold(terminals.word(rule.name())) + "." + call.name(), call.args()));
    }
    if (rule.path() != null) {
      return Source.Files.named(at, terminals.path(rule.path()));
    }
    if (rule.call() != null) {
      return generated(rule.call());
    }
    if (rule.bareQuery() != null) {
      return new Source.Derived(at, queries.query(rule.bareQuery()));
    }
    Source inner = joined(table(rule.table()), rule.joinStep());
    if (rule.queryRest().getChildCount() == 0) {
      return inner;
    }
    if (inner instanceof Source.Derived first) {
      return new Source.Derived(at, queries.rest(first.query(), rule.queryRest()));
    }
    throw queries.followsNoQuery(rule.queryRest());
  }

  private Source aliased(Source source, @Nullable TableAliasContext rule) {
    return rule == null
        ? source
        : new Source.Renamed(
            source.at(),
            source,
            terminals.name(rule.AS() == null ? rule.word() : rule.anyName()),
            terminals.names(rule.names()));
  }

  private Source reshaped(Source first, List<ReshapingContext> rules) {
    Source source = first;
    for (ReshapingContext rule : rules) {
      source =
          aliased(
              rule.PIVOT() == null
                  ? unpivot(source, rule)
                  : new Source.Pivot(
                      Position.of(rule),
                      source,
                      queries.items(rule.items(0)),
                      terminals.paths(rule.paths(0)),
                      queries.items(rule.items(1))),
              rule.tableAlias());
    }
    return source;
  }

  private Source unpivot(Source source, ReshapingContext rule) {
    return new Source.Unpivot(
        Position.of(rule),
        source,
        rule.INCLUDE() != null,
        terminals.paths(rule.paths(0)),
        only(rule.paths(1)),
        rule.unpivoted().stream().map(entry -> terminals.paths(entry.paths())).toList(),
        rule.unpivoted().stream().map(this::label).toList());
  }

  private Optional<Expression> label(UnpivotedContext entry) {
    return entry.literal() != null
        ? Optional.of(terminals.literal(entry.literal()))
        : Optional.ofNullable(entry.anyName()).map(terminals::name);
  }

  private Name only(PathsContext rule) {
    List<Name> names = terminals.paths(rule);
    if (names.size() > 1) {
      throw text.unsupported(Position.of(rule), "UNPIVOT into several columns of names");
    }
    return names.getFirst();
  }
}
