package dev.daybreak.script;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Field;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.NameCase;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.table.AsOf;
import dev.daybreak.plan.table.PinnedTable;
import dev.daybreak.plan.table.TableSchema;
import dev.daybreak.plan.table.TableSpec;
import dev.daybreak.sql.Declarations;
import dev.daybreak.sql.SqlCompiler;
import dev.daybreak.sql.syntax.Names;
import dev.daybreak.sql.syntax.Origin;
import dev.daybreak.sql.syntax.Script;
import dev.daybreak.sql.syntax.SparkSettings;
import dev.daybreak.storage.source.FileKind;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Reads the plain files of stored views and functions, whose tables each user's job gives.
 *
 * <p>Invariant: a stored definition reads them in its own dialect and zone, and in the types that
 * it has recorded, whoever uses it. Where the job reads them otherwise, the same files are pinned
 * under a second name.
 */
final class RecordedFiles {
  private static final String SETTING = "file-types.";

  private final Resources resources;
  private final Origin user;
  private final Map<String, PinnedTable> readings = new TreeMap<>();

  RecordedFiles(Resources resources, Origin user) {
    this.resources = resources;
    this.user = user;
  }

  /** A definition's settings for its tables, by their positions. Each is written as a struct. */
  static Map<String, String> settingsOf(List<String> names, Map<String, PinnedTable> tables) {
    Map<String, String> settings = new TreeMap<>();
    tables.forEach(
        (name, table) -> {
          int position = names.indexOf(Names.fold(name));
          if (position >= 0 && table.schema().fieldIds() == null) {
            List<Field> columns = typesOf(table);
            settings.put(
                SETTING + position,
                columns.isEmpty() ? "" : Declarations.spelling(Type.struct(columns)));
          }
        });
    return settings;
  }

  /** Parquet declares its own types, and a column with no value has none yet. */
  private static List<Field> typesOf(PinnedTable table) {
    TableSchema schema = table.schema();
    boolean typed = schema.origin() != TableSchema.Origin.DECLARED && FileKind.areAllTyped(table);
    return (typed ? schema.partitionColumns() : schema.columns())
        .stream()
            .filter(
                column ->
                    !schema.valueless().contains(column.name())
                        && !schema.unusable().containsKey(column.name())
                        && !schema.text().assumed().notNested().contains(column.name()))
            .toList();
  }

  static Map<String, List<Field>> typesIn(Map<String, String> settings, List<String> names) {
    Map<String, List<Field>> types = new TreeMap<>();
    for (int i = 0; i < names.size(); i++) {
      if (settings.get(SETTING + i) instanceof String struct) {
        types.put(names.get(i), struct.isEmpty() ? List.of() : SqlCompiler.type(struct).children());
      }
    }
    return types;
  }

  /** Given a query's tables, those that its stored definitions read otherwise than its job. */
  Map<String, PinnedTable> readingsOf(Script script, Map<String, PinnedTable> tables) {
    Map<String, PinnedTable> needed = new TreeMap<>();
    for (Script.Definition definition : script.defined()) {
      Origin origin = definition.origin();
      Set<String> outside = Objects.requireNonNullElse(origin.outside(), Set.of());
      tables.forEach(
          (name, table) -> {
            if (outside.contains(Names.fold(AsOf.without(name)))
                && table.schema().fieldIds() == null) {
              PinnedTable own =
                  readings.computeIfAbsent(
                      origin.ownNameOf(name), _ -> read(definition, AsOf.without(name), table));
              if (!own.schema().equals(table.schema()) || !zoneOf(origin).equals(zoneOf(user))) {
                needed.put(origin.ownNameOf(name), own);
              }
            }
          });
    }
    return needed;
  }

  private PinnedTable read(Script.Definition definition, String name, PinnedTable table) {
    Origin origin = definition.origin();
    TableSpec given = resources.table(name);
    // 0.4.0 read files alike in both dialects.
    boolean spark = origin.spark() != null && !origin.lenient();
    boolean otherDialect = spark != table.schema().text().options().readBySpark();
    List<Field> recorded = origin.fileTypes().get(Names.fold(name));
    if (recorded == null
        && ((origin.lenient() && isInferred(given, table))
            || (otherDialect && declaresTimestamp(given)))) {
      throw new JobException(
          ErrorCode.NOT_SUPPORTED,
          "%s was stored by an earlier release, which recorded no types for the files of %s. Create it again, from a job that has that table."
              .formatted(definition.statement().name(), name));
    }
    var bare =
        new TableSpec(
            given.url(),
            given.format(),
            List.of(),
            List.of(),
            given.options(),
            Objects.requireNonNullElse(recorded, List.of()));
    UnaryOperator<List<Field>> agreed =
        declared ->
            declared.stream()
                .map(column -> agreed(column, bare, otherDialect, definition))
                .toList();
    var spec =
        new TableSpec(
            given.url(),
            given.format(),
            agreed.apply(given.columns()),
            agreed.apply(given.partitionColumns()),
            given.options().readBy(spark),
            bare.recorded());
    PinnedTable own =
        otherDialect || !hasTypesOf(spec, table.schema())
            ? resources.reread(name, table, spec)
            : table;
    return spark && !zoneOf(origin).equals(zoneOf(user))
        ? own.with(own.schema().withText(own.schema().text().inZone(zoneOf(origin).getId())))
        : own;
  }

  private static ZoneId zoneOf(Origin origin) {
    return origin.spark() instanceof SparkSettings spark
        ? spark.zone().normalized()
        : ZoneOffset.UTC;
  }

  private static boolean isInferred(TableSpec given, PinnedTable table) {
    List<String> declared = declaredIn(given).map(Field::name).toList();
    return (given.columns().isEmpty() && !FileKind.areAllTyped(table))
        || table.schema().partitionColumns().stream()
            .anyMatch(column -> declared.stream().noneMatch(NameCase.sameAs(column.name())));
  }

  /** The word TIMESTAMP means an instant in one dialect alone. */
  private static boolean declaresTimestamp(TableSpec given) {
    return declaredIn(given)
        .anyMatch(
            column -> Declarations.spelling(column.type()).contains(Type.TIMESTAMP.toString()));
  }

  private static Type withoutZones(Type type) {
    return type.nested()
        ? type.holding(type.children().stream().map(child -> withoutZones(child.type())).toList())
        : type.equals(Type.TIMESTAMPTZ) ? Type.TIMESTAMP : type;
  }

  private static Stream<Field> declaredIn(TableSpec given) {
    return Stream.concat(given.columns().stream(), given.partitionColumns().stream());
  }

  /** A column that the job declares, as the definition reads it. */
  private static Field agreed(
      Field declared, TableSpec own, boolean otherDialect, Script.Definition definition) {
    Type recorded = own.recordedType(declared.name());
    if (recorded == null || recorded.equals(declared.type())) {
      return declared;
    }
    if (withoutZones(recorded).equals(withoutZones(declared.type()))) {
      return otherDialect ? new Field(declared.name(), recorded) : declared;
    }
    throw new JobException(
        ErrorCode.TYPE_MISMATCH,
        "%s has recorded column \"%s\" of %s as %s, and this job declares it as %s. Declare that type, or create it again."
            .formatted(
                definition.statement().name(),
                declared.name(),
                own.url(),
                recorded,
                declared.type()));
  }

  private static boolean hasTypesOf(TableSpec spec, TableSchema schema) {
    return schema.columns().stream()
        .allMatch(
            column ->
                !(spec.recordedType(column.name()) instanceof Type type)
                    || (type.equals(column.type()) && !schema.valueless().contains(column.name())));
  }
}
