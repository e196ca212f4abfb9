package dev.daybreak.planner;

import static java.util.Objects.requireNonNull;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Ids;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.NameCase;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.Select;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.table.TableOutput;
import dev.daybreak.plan.table.TargetTable;
import dev.daybreak.plan.table.TargetTable.PartitionField;
import dev.daybreak.plan.table.Transform;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What a table that a job writes is partitioned by.
 *
 * @param columns those that the query gives
 */
record TablePartitioning(List<TableOutput.Column> columns, List<PartitionField> fields) {
  /** As in Spark: {@code day(ts)}, {@code days(ts)} or {@code bucket(16, id)}. */
  private static final Pattern CALL =
      Pattern.compile("(?i) *([a-z]+?)s?\\( *+(?:(\\d{1,9}) *,)?(.*)\\)");

  static TablePartitioning of(
      List<TableOutput.Column> columns, List<String> asked, @Nullable TargetTable table) {
    List<PartitionField> fields = new ArrayList<>();
    for (String text : asked) {
      PartitionField field = parse(text, columns);
      if (fields.contains(field)) {
        throw invalid("\"%s\" is named twice as a partition column.".formatted(text));
      }
      if (isPeriod(field)
          && fields.stream()
              .anyMatch(other -> isPeriod(other) && other.source() == field.source())) {
        throw invalid(
            "Cannot partition by %s beside another period of that column. Keep the shorter."
                .formatted(text));
      }
      fields.add(field);
    }
    var partitioning = new TablePartitioning(columns, table == null ? fields : table.partition());
    if (table != null) {
      partitioning.requireSources(table);
    }
    if (!fields.isEmpty() && !fields.equals(partitioning.inUse())) {
      throw invalid(
          "The table is partitioned by %s. Leave --partition-by out, or write to a new table."
              .formatted(partitioning.inUse().stream().map(partitioning::nameOf).toList()));
    }
    partitioning.fields.forEach(partitioning::requirePartitionable);
    return partitioning;
  }

  private static PartitionField parse(String text, List<TableOutput.Column> columns) {
    String name = text;
    Transform transform = Transform.IDENTITY;
    Matcher call = CALL.matcher(text);
    if (named(text, columns) == null
        && call.matches()
        && Transform.of(
                requireNonNull(call.group(1)),
                call.group(2) instanceof String width ? Integer.parseInt(width) : 0)
            instanceof Transform called
        && called.kind() != Transform.Kind.VOID) {
      name = requireNonNull(call.group(3)).strip();
      transform = called;
    }
    if (!(named(name, columns) instanceof TableOutput.Column column)) {
      throw new JobException(
          ErrorCode.UNKNOWN_NAME,
          "Cannot partition by \"%s\": the query gives only %s. Name one of those, or compute it in the query."
              .formatted(name, namesOf(columns)));
    }
    return new PartitionField(column.id(), transform);
  }

  private static TableOutput.@Nullable Column named(String name, List<TableOutput.Column> columns) {
    return columns.stream()
        .filter(column -> NameCase.same(column.name(), name))
        .findFirst()
        .orElse(null);
  }

  private static List<String> namesOf(List<TableOutput.Column> columns) {
    return columns.stream().map(TableOutput.Column::name).toList();
  }

  private static boolean isPeriod(PartitionField field) {
    return switch (field.transform().kind()) {
      case YEAR, MONTH, DAY, HOUR -> true;
      case IDENTITY, BUCKET, TRUNCATE, VOID -> false;
    };
  }

  private void requireSources(TargetTable table) {
    for (TargetTable.Column column : table.columns()) {
      if (fields.stream()
          .anyMatch(field -> field.source() == column.id() && positionOf(field) < 0)) {
        throw new JobException(
            ErrorCode.UNKNOWN_NAME,
            "The table needs a column \"%s\", and the query gives only %s. Add it to the query."
                .formatted(column.name(), namesOf(columns)));
      }
    }
  }

  private void requirePartitionable(PartitionField field) {
    Type source = columns.get(positionOf(field)).type();
    Type type = field.transform().resultOf(source);
    if (type == null || type.floating() || type.nested() || type.equals(Type.BINARY)) {
      throw new JobException(
          ErrorCode.NOT_SUPPORTED,
          (type == null
                  ? "Cannot partition by %s: that transform takes no %s. Cast the column, or use another."
                  : "Cannot partition by \"%s\", which is %s. Use a column of exact numbers, times or text.")
              .formatted(nameOf(field), source));
    }
  }

  /** All but those that have been dropped. */
  List<PartitionField> inUse() {
    return fields.stream()
        .filter(field -> field.transform().kind() != Transform.Kind.VOID)
        .toList();
  }

  /** Those that are no plain column. */
  List<PartitionField> derived() {
    return fields.stream()
        .filter(field -> !field.transform().equals(Transform.IDENTITY))
        .distinct()
        .toList();
  }

  /** Where each field's value is among the columns of {@link #withDerived}. */
  List<Integer> positions() {
    List<PartitionField> derived = derived();
    return fields.stream()
        .map(
            field ->
                derived.contains(field)
                    ? columns.size() + derived.indexOf(field)
                    : positionOf(field))
        .toList();
  }

  /** Adds the derived values after the columns of a query that has the table's types. */
  Select withDerived(Select select) {
    if (derived().isEmpty()) {
      return select;
    }
    Ids ids = new Ids(select.nextId());
    List<Symbol> added = new ArrayList<>();
    List<Expr> exprs = new ArrayList<>(select.root().outputs());
    for (PartitionField field : derived()) {
      exprs.add(field.valueOf(select.columns().get(positionOf(field))));
      added.add(ids.symbol(nameOf(field), exprs.getLast().type()));
    }
    return new Select(
        new Node.Project(select.root(), Nodes.concat(select.root().outputs(), added), exprs),
        Nodes.concat(select.columns(), added),
        Nodes.concat(select.names(), added.stream().map(Symbol::name).toList()),
        select.order(),
        ids.next());
  }

  private int positionOf(PartitionField field) {
    return columns.stream().map(TableOutput.Column::id).toList().indexOf(field.source());
  }

  private String nameOf(PartitionField field) {
    String column = columns.get(positionOf(field)).name();
    return field.transform().equals(Transform.IDENTITY)
        ? column
        : "%s(%s)".formatted(field.transform(), column);
  }

  private static JobException invalid(String message) {
    return new JobException(ErrorCode.INVALID_ARGUMENT, message);
  }
}
