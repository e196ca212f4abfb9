package dev.daybreak.plan.table;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Field;
import dev.daybreak.plan.Ids;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.Type;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * All that decides which files a job writes to an Iceberg table, and how they are committed.
 *
 * @param base the table before the job's input was pinned; null if there was none
 * @param columns one for each of the query's, which has its type
 * @param partition the positions of the columns that the table is partitioned by
 * @param derived the partition fields that are no plain column. The query gives their values after
 *     its columns, and {@code partition} has those positions
 * @param keys the positions of the columns whose hash decides a row's file
 * @param edit null unless the job is a statement
 * @param reads the versions of the table, other than the base's, that the job's input was pinned at
 * @param hashedNames null unless the table asks for a hash before each file's name, so that a
 *     bucket can spread them
 * @param retyped the columns of a new table that it keeps in other types, with the query's types
 * @param guessed the columns of a new table that have {@link GuessedTypes}
 */
public record TableOutput(
    TableWrite.Mode mode,
    TargetTable.@Nullable Version base,
    List<Column> columns,
    List<Integer> partition,
    List<Integer> keys,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<TargetTable.PartitionField> derived,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable RowEdit edit,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<TableRead> reads,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Boolean hashedNames,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Field> retyped,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> guessed) {
  public static final String HASHED_NAMES_KEY = "write.object-storage.enabled";

  public TableOutput(
      TableWrite.Mode mode,
      TargetTable.@Nullable Version base,
      List<Column> columns,
      List<Integer> partition,
      List<Integer> keys,
      @Nullable List<TargetTable.PartitionField> derived,
      @Nullable RowEdit edit,
      @Nullable List<TableRead> reads,
      @Nullable Boolean hashedNames,
      @Nullable List<Field> retyped,
      @Nullable List<String> guessed) {
    this.mode = mode;
    this.base = base;
    this.columns = columns;
    this.partition = partition;
    this.keys = keys;
    this.derived = Objects.requireNonNullElse(derived, List.of());
    this.edit = edit;
    this.reads = Objects.requireNonNullElse(reads, List.of());
    this.retyped = Objects.requireNonNullElse(retyped, List.of());
    this.guessed = Objects.requireNonNullElse(guessed, List.of());
    // A statement's own properties come before the table's.
    String asked =
        edit == null || edit.properties() == null ? null : edit.properties().get(HASHED_NAMES_KEY);
    boolean hashed = asked == null ? Boolean.TRUE.equals(hashedNames) : Boolean.parseBoolean(asked);
    this.hashedNames = hashed ? Boolean.TRUE : null;
  }

  public TableOutput(
      TableWrite.Mode mode,
      TargetTable.@Nullable Version base,
      List<Column> columns,
      List<Integer> partition,
      List<Integer> keys) {
    this(
        mode, base, columns, partition, keys, List.of(), null, List.of(), false, List.of(),
        List.of());
  }

  public TableOutput with(RowEdit other) {
    return new TableOutput(
        mode, base, columns, partition, keys, derived, other, reads, hashedNames, retyped, guessed);
  }

  public TableOutput guessing(List<String> others) {
    return new TableOutput(
        mode, base, columns, partition, keys, derived, edit, reads, hashedNames, retyped, others);
  }

  /** Whether the table gets its columns from this job, by being created or replaced. */
  public boolean definesTable() {
    return base == null || (edit != null && edit.properties() != null);
  }

  public TableOutput keyedBy(List<Integer> others) {
    return new TableOutput(
        mode,
        base,
        columns,
        partition,
        others,
        derived,
        edit,
        reads,
        hashedNames,
        retyped,
        guessed);
  }

  /** The same files, committed on what another plan of the job saw of the table. */
  public TableOutput basedAs(TableOutput other) {
    return new TableOutput(
        mode,
        other.base,
        columns,
        partition,
        keys,
        derived,
        edit,
        other.reads,
        hashedNames,
        retyped,
        guessed);
  }

  /** Another writer may have come between the look at the table and the pinning of these. */
  public TableOutput having(Collection<PinnedTable> inputs) {
    List<TableRead> others = new ArrayList<>();
    for (PinnedTable input : inputs) {
      if (base != null
          && input.read() instanceof TableRead read
          && read.uuid().equals(base.uuid())) {
        FieldIds ids = Objects.requireNonNull(input.schema().fieldIds());
        boolean otherColumns =
            !ownColumns().stream()
                .filter(each -> !adds(each))
                .allMatch(each -> ids.has(each.id, each.name, each.children));
        if (otherColumns || !Objects.equals(read.snapshot(), base.snapshot())) {
          others.add(new TableRead(read.url(), read.uuid(), read.snapshot(), otherColumns));
        }
      }
    }
    return new TableOutput(
        mode, base, columns, partition, keys, derived, edit, others, hashedNames, retyped, guessed);
  }

  /** Without those of {@link RowLineage}. */
  public List<Column> ownColumns() {
    return columns.stream().filter(column -> !RowLineage.is(column)).toList();
  }

  private boolean adds(Column column) {
    return edit != null && edit.added().stream().map(Field::name).anyMatch(column.name::equals);
  }

  /** The name that a data file gets in this table. */
  public String fileName(KeyBucket bucket, int split, long nth) {
    return fileName(bucket.fileName(split, nth));
  }

  /** The name that any file of a job gets in this table. */
  public String fileName(String name) {
    if (hashedNames == null) {
      return name;
    }
    // Twenty binary digits, as in Iceberg's own layout.
    int hash = UUID.nameUUIDFromBytes(name.getBytes(StandardCharsets.UTF_8)).hashCode();
    return Integer.toBinaryString(hash | Integer.MIN_VALUE).substring(12) + "-" + name;
  }

  /** Whether the query also gives rows to remove. */
  public boolean removesRows() {
    return edit != null && edit.rewritten() != null;
  }

  /** The values of the derived fields, given those of the columns. */
  public List<Expr> derivedOf(List<Symbol> values) {
    List<Integer> ids = columns.stream().map(Column::id).toList();
    return derived.stream()
        .map(field -> field.valueOf(values.get(ids.indexOf(field.source()))))
        .toList();
  }

  /**
   * A column that is written, or a part of a nested one.
   *
   * @param children one for each of its type's
   */
  public record Column(
      int id,
      String name,
      Type type,
      boolean required,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Column> children) {
    public Column {
      children = Objects.requireNonNullElse(children, List.of());
    }

    public Column(int id, String name, Type type, boolean required) {
      this(id, name, type, required, List.of());
    }
  }

  /**
   * The columns of a new table, in which only the keys of maps are required. They are numbered as
   * Iceberg does it: a level's fields first, and then what lies within each.
   */
  public static List<Column> numbered(List<Field> fields) {
    return numbered(fields, false, new Ids(1));
  }

  private static List<Column> numbered(List<Field> fields, boolean ofMap, Ids ids) {
    List<Integer> own = fields.stream().map(_ -> ids.fresh()).toList();
    List<Column> columns = new ArrayList<>();
    for (Field field : fields) {
      Type type = field.type();
      List<Column> children = numbered(type.children(), type.kind() == Type.Kind.MAP, ids);
      columns.add(
          new Column(
              own.get(columns.size()), field.name(), type, ofMap && columns.isEmpty(), children));
    }
    return columns;
  }

  /** What the table is partitioned by. */
  public List<TargetTable.PartitionField> partitionFields() {
    return partition.stream().map(this::fieldAt).toList();
  }

  /** For the report of a file that takes its partition from another. */
  public List<Literal> unknownPartition() {
    return partition.stream().<Literal>map(i -> new Literal.Null(typeAt(i))).toList();
  }

  /** The type of a column, or of a derived value after them. */
  public Type typeAt(int position) {
    if (position < columns.size()) {
      return columns.get(position).type;
    }
    TargetTable.PartitionField field = fieldAt(position);
    Column source =
        columns.stream().filter(column -> column.id == field.source()).findFirst().orElseThrow();
    return Objects.requireNonNull(field.transform().resultOf(source.type));
  }

  private TargetTable.PartitionField fieldAt(int position) {
    return position < columns.size()
        ? new TargetTable.PartitionField(columns.get(position).id, Transform.IDENTITY)
        : derived.get(position - columns.size());
  }

  /** The folder of a job's data files. No other job ever uses it. */
  public static String dataFolder(String tableUrl, String job) {
    return IcebergUrl.place(tableUrl) + "/data/" + job;
  }
}
