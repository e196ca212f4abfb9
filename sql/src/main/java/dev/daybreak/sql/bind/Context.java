package dev.daybreak.sql.bind;

import com.google.common.collect.Sets;
import dev.daybreak.plan.Call;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Ids;
import dev.daybreak.plan.Interrupts;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.table.TableSchema;
import dev.daybreak.sql.scalar.Dialect;
import dev.daybreak.sql.syntax.Expression.Name;
import dev.daybreak.sql.syntax.Limits;
import dev.daybreak.sql.syntax.SqlText;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** What all parts of one statement share while it is bound. */
final class Context {
  final SqlText text;
  final Map<String, TableSchema> tables;
  final LocalDateTime now;
  final Dialect dialect = Dialect.DUCKDB;
  final Ids ids = new Ids(0);
  final Subqueries subqueries = new Subqueries(this);

  /** For the columns with no value that are not bound as the keyword NULL. */
  final Map<ValuelessColumns.Name, Type> valuelessTypes;

  /** Each column of an outer query that a subquery has named outside an aggregate. */
  final List<Column> outerColumnsNamed = new ArrayList<>();

  final LateColumns lateColumns = new LateColumns();
  final Laterals laterals = new Laterals(this);

  /** The parameters whose values are written as numbers are, by identity. */
  final Set<Expr> numberParameters = Sets.newIdentityHashSet();

  int expressionsBound;
  private long size;

  Context(
      SqlText text,
      Map<String, TableSchema> tables,
      LocalDateTime now,
      Map<ValuelessColumns.Name, Type> valuelessTypes) {
    this.valuelessTypes = valuelessTypes;
    this.text = text;
    this.tables = tables;
    this.now = now;
  }

  /** Notes a name that is resolved in the scope. */
  void resolving(Name name, Scope scope) {
    lateColumns.note(scope.tablesPassedBy(name), name.last(), scope.isOuter(name));
  }

  long size() {
    return size;
  }

  /** A new symbol with the name and type of a value. */
  Symbol symbolLike(Expr value) {
    return ids.symbol(value instanceof Symbol symbol ? symbol.name() : "expr", value.type());
  }

  List<Symbol> symbolsLike(List<? extends Expr> values) {
    return values.stream().map(this::symbolLike).toList();
  }

  /** Counts an expression against the limits. A part that stands twice counts twice. */
  void charge(Expr expr) {
    charge(expr, 0);
  }

  private void charge(Expr expr, int depth) {
    count(1);
    if (depth > Limits.EXPRESSION_DEPTH) {
      throw new JobException(ErrorCode.LIMIT_EXCEEDED, Limits.TOO_DEEP);
    }
    if (expr instanceof Call call) {
      call.args().forEach(arg -> charge(arg, depth + 1));
    }
  }

  /** Counts parts of the plan. A short text can stand for a huge plan, which must not be built. */
  void count(long parts) {
    Interrupts.check();
    size += parts;
    if (size > Limits.PLAN_SIZE) {
      throw new JobException(ErrorCode.LIMIT_EXCEEDED, Limits.TOO_LARGE);
    }
  }
}
