package dev.daybreak.script;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Nodes;
import dev.daybreak.sql.syntax.Expression;
import dev.daybreak.sql.syntax.Invocation;
import dev.daybreak.sql.syntax.Query;
import dev.daybreak.sql.syntax.Source;
import dev.daybreak.sql.syntax.Statement;
import dev.daybreak.sql.syntax.SyntaxTrees;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Plans what can be planned of a statement that lacks a table: each of its other tables alone,
 * under the conditions that need no other. The statement will read no more of them than these plans
 * do.
 */
record FilteredScans(Binding binding) {
  private static final int MAX_TABLES = 50;
  private static final int MAX_CONDITIONS = 50;

  private record Use(Source table, List<Expression> conditions) {}

  List<dev.daybreak.plan.Query> of(Statement statement) {
    List<Use> uses = new ArrayList<>();
    SyntaxTrees.find(statement, Query.Block.class)
        .forEach(block -> collect(block.from(), termsOf(block.where()), uses));
    return uses.size() > MAX_TABLES
        ? List.of()
        : uses.stream().flatMap(use -> planOf(use).stream()).toList();
  }

  private static List<Expression> termsOf(@Nullable Expression condition) {
    return condition == null ? List.of() : Invocation.terms(condition, "and");
  }

  private static void collect(@Nullable Source from, List<Expression> above, List<Use> uses) {
    if (from == null) {
      return;
    }
    switch (from) {
      case Source.Join join -> {
        List<Expression> both = Nodes.concat(above, termsOf(join.on()));
        // A join's condition drops no row of a side that is kept whole.
        String type = join.type().name();
        collect(join.left(), type.matches("LEFT|FULL|ANTI") ? above : both, uses);
        collect(join.right(), type.matches("RIGHT|FULL") ? above : both, uses);
      }
      case Source.Named _,
          Source.Files _,
          Source.Renamed(_, Source.Named _, _, _),
          Source.Renamed(_, Source.Files _, _, _) ->
          uses.add(new Use(from, above));
      default -> {}
    }
  }

  private Optional<dev.daybreak.plan.Query> planOf(Use use) {
    if (!binds(use.table, List.of())) {
      return Optional.empty();
    }
    List<Expression> own =
        use.conditions.stream()
            .limit(MAX_CONDITIONS)
            .filter(condition -> binds(use.table, List.of(condition)))
            .toList();
    return unlessRefused(
        () -> binding.plan(binding.scriptOf(select(use.table, own)), binding.rowsTarget()));
  }

  private boolean binds(Source table, List<Expression> conditions) {
    return unlessRefused(() -> binding.check(binding.scriptOf(select(table, conditions))))
        .isPresent();
  }

  private static <T> Optional<T> unlessRefused(Supplier<T> step) {
    try {
      return Optional.of(step.get());
    } catch (JobException e) {
      if (e.codeAtLeader().fault() == ErrorCode.Fault.ENVIRONMENT) {
        throw e;
      }
      return Optional.empty();
    }
  }

  private static Query select(Source table, List<Expression> conditions) {
    var at = table.at();
    Expression one = new Expression.Numeral(at, "1");
    Expression where =
        conditions.stream()
            .reduce((a, b) -> Invocation.operator(at, "and", List.of(a, b)))
            .orElse(null);
    return new Query.Block(
        at, false, List.of(), List.of(one), table, where, null, null, List.of(), null);
  }
}
