package dev.daybreak.plan.table;

import dev.daybreak.plan.Field;
import dev.daybreak.plan.NameCase;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * What a data file's rows inherit in version 3 of Iceberg's format. A row that is copied to another
 * file must keep both values, so a rewrite reads and writes them as two more columns.
 *
 * @param firstId the id of the file's first row, unless that has one stored
 * @param sequence the commit that last changed a row, unless that has one stored
 */
public record RowLineage(long firstId, long sequence) {
  public static final TableOutput.Column ID =
      new TableOutput.Column(2147483540, "_row_id", Type.BIGINT, false);
  public static final TableOutput.Column SEQUENCE =
      new TableOutput.Column(2147483539, "_last_updated_sequence_number", Type.BIGINT, false);
  private static final List<TableOutput.Column> COLUMNS = List.of(ID, SEQUENCE);

  public static boolean is(TableOutput.Column column) {
    return column.id() == ID.id() || column.id() == SEQUENCE.id();
  }

  /** Readers go by their ids, so they give way to a table's own columns of the same names. */
  public static List<TableOutput.Column> beside(List<String> taken) {
    return COLUMNS.stream()
        .map(
            column -> {
              String name = column.name();
              while (taken.stream().anyMatch(NameCase.sameAs(name))) {
                name += "_";
              }
              return new TableOutput.Column(column.id(), name, column.type(), false);
            })
        .toList();
  }

  public static boolean isIn(PinnedTable table) {
    return table.files().stream()
        .anyMatch(file -> file.entry() != null && file.entry().lineage() != null);
  }

  /** The table with those columns after its own, and before any {@link RowEdit#ROW}. */
  public static PinnedTable shownIn(PinnedTable table) {
    TableSchema schema = table.schema();
    FieldIds ids = Objects.requireNonNull(schema.fieldIds());
    Map<Integer, String> names = new TreeMap<>(ids.columns());
    List<Field> columns = new ArrayList<>(schema.columns());
    int end = columns.size() - (columns.contains(RowEdit.ROW) ? 1 : 0);
    for (TableOutput.Column column : beside(columns.stream().map(Field::name).toList())) {
      names.put(column.id(), column.name());
      columns.add(end++, new Field(column.name(), column.type()));
    }
    return table.with(
        TableSchema.byIds(
            columns,
            schema.url(),
            schema.unusable(),
            new FieldIds(
                names,
                ids.mapping(),
                ids.holders(),
                ids.children(),
                ids.defaults(),
                ids.integers(),
                ids.guessed())));
  }

  public static TargetTable shownIn(TargetTable table) {
    List<TargetTable.Column> more =
        beside(table.columns().stream().map(TargetTable.Column::name).toList()).stream()
            .map(
                each ->
                    new TargetTable.Column(
                        each.id(), each.name(), each.type(), false, true, List.of(), null))
            .toList();
    return new TargetTable(
        table.version(),
        Nodes.concat(table.columns(), more),
        table.partition(),
        table.hashedNames());
  }
}
