package dev.daybreak.connect.plan;

import static java.util.Objects.requireNonNull;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.NameCase;
import dev.daybreak.plan.Type;
import dev.daybreak.sql.syntax.Expression;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.spark.connect.proto.Expression.UpdateFields;
import org.jspecify.annotations.Nullable;

/** {@code withField} and {@code dropFields}. A whole chain of them makes one struct. */
record StructEdits(Trees tree, Expressions values) {
  private record Part(String name, Expression value) {}

  Expression of(UpdateFields last) {
    Deque<UpdateFields> edits = new ArrayDeque<>(List.of(last));
    while (edits.getFirst().getStructExpression().hasUpdateFields()) {
      edits.addFirst(edits.getFirst().getStructExpression().getUpdateFields());
    }
    Expression struct = values.value(edits.getFirst().getStructExpression());
    List<Edit> all =
        edits.stream()
            .map(
                edit ->
                    new Edit(
                        Trees.partsOf(edit.getFieldName()),
                        edit.hasValueExpression() ? values.value(edit.getValueExpression()) : null))
            .toList();
    return values.typeOf(struct) == null
        ? tree.call(
            "struct",
            Stream.concat(
                    Stream.of(struct), all.stream().flatMap(edit -> Stream.ofNullable(edit.value)))
                .toList())
        : edited(struct, all);
  }

  /** With no value, it drops the field. */
  private record Edit(List<String> path, @Nullable Expression value) {}

  private Expression edited(Expression struct, List<Edit> edits) {
    Type type = requireNonNull(values.typeOf(struct));
    if (type.kind() != Type.Kind.STRUCT) {
      throw new JobException(ErrorCode.TYPE_MISMATCH, "withField and dropFields take a struct.");
    }
    List<Part> parts = new ArrayList<>();
    type.children()
        .forEach(
            field ->
                parts.add(
                    new Part(
                        field.name(), new Expression.Member(tree.at(), struct, field.name()))));
    for (int i = 0, end; i < edits.size(); i = end) {
      Edit edit = edits.get(i);
      String name = edit.path.getFirst();
      Predicate<Part> isMeant = part -> NameCase.same(part.name, name);
      Expression value = edit.value;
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
                    .value,
                edits.subList(i, end).stream()
                    .map(each -> new Edit(each.path.subList(1, each.path.size()), each.value))
                    .toList());
      }
      if (value == null) {
        parts.removeIf(isMeant);
      } else if (parts.stream().noneMatch(isMeant)) {
        parts.add(new Part(name, value));
      } else {
        var changed = new Part(name, value);
        parts.replaceAll(part -> isMeant.test(part) ? changed : part);
      }
    }
    if (parts.isEmpty()) {
      throw new JobException(ErrorCode.TYPE_MISMATCH, "dropFields cannot drop every field.");
    }
    return tree.choose(
        tree.call("isnull", struct),
        tree.nothing(),
        tree.call(
            "named_struct",
            parts.stream().flatMap(part -> Stream.of(tree.text(part.name), part.value)).toList()));
  }
}
