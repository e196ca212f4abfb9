package dev.daybreak.sql.scalar.spark;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.table.TableSchema;
import dev.daybreak.plan.table.WrittenForm;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Spark sorts the fields of JSON by name, and matches structs by position. A table that was made of
 * the same files in another dialect has the files' order, so {@code {to, from}} would meet {@code
 * {from, to}}. {@link SparkCasts} asks here before it converts any struct.
 *
 * @param tables those that the statement reads
 */
public record JsonFieldOrder(Collection<TableSchema> tables) {
  public static final JsonFieldOrder NONE = new JsonFieldOrder(List.of());

  /** Refuses two structs that have the fields of a JSON object in two orders. */
  void requireSame(Type from, Type to) {
    Set<String> names = Set.copyOf(from.childNames());
    if (!from.childNames().equals(to.childNames())
        && names.equals(Set.copyOf(to.childNames()))
        && tables.stream()
            .filter(table -> table.text().options().readBySpark())
            .flatMap(
                table ->
                    table.columns().stream()
                        .flatMap(
                            column ->
                                Stream.ofNullable(table.text().written().get(column.name()))
                                    .map(WrittenForm::type)
                                    .filter(type -> !type.equals(column.type()))))
            .anyMatch(
                column ->
                    SparkTypes.holds(
                        column, part -> names.equals(Set.copyOf(part.childNames()))))) {
      throw new JobException(
          ErrorCode.TYPE_MISMATCH,
          """
          A struct of the fields %s is matched by position with one that has them in another order, \
          since JSON's fields are in order of their names. Declare the JSON column, or use named_struct."""
              .formatted(from.childNames()));
    }
  }
}
