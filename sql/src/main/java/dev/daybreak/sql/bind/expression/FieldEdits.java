package dev.daybreak.sql.bind.expression;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.NameCase;
import dev.daybreak.plan.Type;
import dev.daybreak.sql.bind.names.Column;
import dev.daybreak.sql.scalar.Build;
import dev.daybreak.sql.scalar.Nested;
import dev.daybreak.sql.syntax.DataFrames;
import dev.daybreak.sql.syntax.Expression;
import dev.daybreak.sql.syntax.Invocation;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Binds {@link DataFrames#UPDATE_FIELDS}. A whole chain of edits makes one struct. */
record FieldEdits(ExprBinder exprs) {
  /** With no value, it drops the field. */
  private record Edit(List<String> path, @Nullable Expr value) {}

  /** Empty for any other function. */
  Optional<Expr> bind(Invocation call) {
    if (!call.name().equals(DataFrames.UPDATE_FIELDS) || call.args().isEmpty()) {
      return Optional.empty();
    }
    return Optional.of(
        edited(
            exprs.bind(call.args().getFirst()),
            call.args().stream().skip(1).map(this::editOf).toList()));
  }

  private Edit editOf(Expression written) {
    if (!(written instanceof Expression.Row(_, var items)
        && items.getFirst() instanceof Expression.Row(_, var path))) {
      throw new JobException(ErrorCode.TYPE_MISMATCH, "This is no edit of a field.");
    }
    return new Edit(
        path.stream()
            .map(part -> part instanceof Expression.Text name ? name.value() : "")
            .toList(),
        items.size() > 1 ? exprs.bind(items.getLast()) : null);
  }

  private Expr edited(Expr struct, List<Edit> edits) {
    if (struct.type().kind() != Type.Kind.STRUCT) {
      throw new JobException(ErrorCode.TYPE_MISMATCH, "withField and dropFields take a struct.");
    }
    List<Column> parts = new ArrayList<>(NestedBinder.fields(struct));
    for (int i = 0, end; i < edits.size(); i = end) {
      Edit edit = edits.get(i);
      String name = edit.path.getFirst();
      Predicate<Column> isMeant = part -> NameCase.same(part.name(), name);
      Expr value = edit.value;
      end = i + 1;
      if (edit.path.size() > 1) {
        while (end < edits.size()
            && edits.get(end).path.size() > 1
            && NameCase.same(edits.get(end).path.getFirst(), name)) {
          end++;
        }
        value =
            edited(
                parts.stream()
                    .filter(isMeant)
                    .findFirst()
                    .orElseThrow(
                        () ->
                            new JobException(
                                ErrorCode.UNKNOWN_NAME,
                                "There is no field \"%s\".".formatted(name)))
                    .value(),
                edits.subList(i, end).stream()
                    .map(each -> new Edit(each.path.subList(1, each.path.size()), each.value))
                    .toList());
      }
      if (value == null) {
        parts.removeIf(isMeant);
      } else if (parts.stream().noneMatch(isMeant)) {
        parts.add(Column.of(name, value));
      } else {
        Column changed = Column.of(name, value);
        parts.replaceAll(part -> isMeant.test(part) ? changed : part);
      }
    }
    if (parts.isEmpty()) {
      throw new JobException(ErrorCode.TYPE_MISMATCH, "dropFields cannot drop every field.");
    }
    Expr whole =
        Nested.struct(
            parts.stream().map(Column::name).toList(), parts.stream().map(Column::value).toList());
    return Build.ifElse(
        exprs.context.dialect.call("isnull", List.of(struct)),
        new Literal.Null(whole.type()),
        whole);
  }
}
