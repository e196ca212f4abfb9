package dev.daybreak.storage.table;

import dev.daybreak.engine.text.TextParser;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Field;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.table.Doubt;
import dev.daybreak.plan.table.TableSpec;
import dev.daybreak.storage.source.Inferred;
import dev.daybreak.storage.source.Partitions;
import dev.daybreak.storage.source.ScanRequest;
import dev.daybreak.storage.text.TextValues;
import dev.daybreak.storage.text.TypeGuess;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The columns that a table's {@code NAME=VALUE} folders give, and their types.
 *
 * <p>Invariant: an inferred type keeps different folders apart, and loses no digit of their names.
 * Only Spark's dialect has {@link SparkFolderTypes}, by which {@code month=01} is a number.
 */
final class PartitionColumns {
  private static final Pattern DIGITS = Pattern.compile("\\d{1,18}");

  /** The forms in which programs print a number. Others, such as 1.10 or 12e3, may be labels. */
  private static final Pattern AS_PRINTED =
      Pattern.compile(
          "0|-?[1-9]\\d*|-?\\d+\\.(0|\\d*[1-9])|-?\\d(\\.\\d+)?(E-?|e[-+])\\d+|(?i:nan|-?inf(inity)?)");

  /** What the folders say of one column. */
  static final class Column {
    final String name;
    private @Nullable Type declared;

    /** How many folders of files give it a value. */
    private int folders;

    private @Nullable String firstFolder;

    /** The texts that are not null, each with its first folder. */
    private final Map<String, String> values = new LinkedHashMap<>();

    /** A folder for each of the two spellings of null. */
    private @Nullable String hiveNull;

    private @Nullable String plainNull;
    private @Nullable String givenTwiceBy;

    private final boolean spark;

    private final @Nullable Type recorded;

    private Column(String name, boolean spark, @Nullable Type recorded) {
      this.recorded = recorded;
      this.name = name;
      this.spark = spark;
    }

    private void add(String value, String folder) {
      firstFolder = folders++ == 0 ? folder : firstFolder;
      if (!value.equals(Partitions.NULL)) {
        values.putIfAbsent(value, folder);
      } else if (folder.contains("/" + name + "=NULL/")) {
        plainNull = folder;
      } else {
        hiveNull = folder;
      }
    }

    /** Whether it is declared, though no folder has it. */
    boolean isMissing() {
      return folders == 0;
    }

    /** {@code inside} is the type that Parquet files give a column of this name, if any do. */
    Inferred inferred(@Nullable Type inside) {
      if (givenTwiceBy != null) {
        return new Inferred.Refused(
            ErrorCode.BAD_DATA,
            "The path %s gives partition column \"%s\" two values. Rename one of those folders."
                .formatted(givenTwiceBy, name));
      }
      Inferred inferred =
          declared == null
              ? fromValues(inside)
              : new Inferred.Typed(hasInstantsWithNoOffset() ? Type.TIMESTAMP : declared);
      if (spark && plainNull != null && (declared == null || declared.equals(Type.VARCHAR))) {
        return new Inferred.Refused(
            ErrorCode.BAD_DATA,
            """
            In %s, partition column "%s" is null as DuckDB writes it, and text as Spark does. Rename \
            that folder: to %s if it is null, or to %%4EULL if it is text."""
                .formatted(plainNull, name, Partitions.NULL));
      }
      if (hiveNull != null
          && plainNull != null
          && inferred.equals(new Inferred.Typed(Type.VARCHAR))) {
        return new Inferred.Refused(
            ErrorCode.BAD_DATA,
            """
            Partition column "%s" is null in %s, so in %s it may be the text NULL. Rename that \
            folder: to %s if it is null, or to %%4EULL if it is text."""
                .formatted(name, hiveNull, plainNull, Partitions.NULL));
      }
      return inferred;
    }

    private Inferred fromValues(@Nullable Type inside) {
      if (recorded != null) {
        return values.entrySet().stream()
            .filter(
                value ->
                    !recorded.string()
                        && (recorded.bytes() || !TextParser.holds(recorded, value.getKey())))
            .<Inferred>map(
                value ->
                    new Inferred.Refused(
                        ErrorCode.BAD_DATA,
                        "The folder %s does not fit %s, which a view has recorded for \"%s\". Create the view again."
                            .formatted(value.getValue(), recorded, name)))
            .findFirst()
            .orElse(new Inferred.Typed(recorded));
      }
      if (inside != null
          && !inside.moment()
          && values.keySet().stream()
              .allMatch(
                  text ->
                      inside.equals(Type.VARCHAR)
                          || (!inside.bytes() && TextParser.holds(inside, text)))) {
        return new Inferred.Typed(inside);
      }
      if (values.isEmpty()) {
        return new Inferred.NoValues();
      }
      if (spark) {
        return new Inferred.Typed(SparkFolderTypes.of(values.keySet()));
      }
      Type type =
          values.keySet().stream().map(TypeGuess::of).reduce(TypeGuess::merge).orElseThrow().type();
      boolean number = type.exact() || type.floating();
      return new Inferred.Typed(number && !areOnlyNumbers() ? Type.VARCHAR : type);
    }

    private boolean areOnlyNumbers() {
      Set<String> seen = new HashSet<>();
      return values.keySet().stream()
          .allMatch(
              text ->
                  AS_PRINTED.matcher(text).matches() && seen.add(text.replaceFirst("\\.0$", "")));
    }

    /**
     * What speaks against ordering the values as text, if nothing but their form made them text.
     */
    @Nullable Doubt doubt() {
      // Spark takes times with offsets for text, and compares them so.
      if (declared != null
          || (spark
              && values.keySet().stream().allMatch(text -> TypeGuess.of(text).type().zoned()))) {
        return null;
      }
      if (!TextValues.mayBeMisordered(values.keySet())) {
        return TextValues.doubtOfSpelling(name, values.keySet(), "its folders");
      }
      for (var value : values.entrySet()) {
        if (value.getKey().equalsIgnoreCase("null")) {
          return new Doubt(
              Doubt.Extent.VALUES,
              "The answer depends on the type of partition column \"%s\", and the folder %s may stand for null. Write NULL in its name if it does, or declare the partition column as VARCHAR if it is text."
                  .formatted(name, value.getValue()));
        }
      }
      String odd =
          values.keySet().stream()
              .filter(
                  text ->
                      !AS_PRINTED.matcher(text).matches() && !TypeGuess.of(text).type().moment())
              .findFirst()
              .orElse(values.keySet().iterator().next());
      return new Doubt(
          Doubt.Extent.ORDER,
          "The answer depends on the type of partition column \"%s\", and the folder %s makes it text, so that 9 would come after 10. Declare the partition column's type, as VARCHAR if it is text, or convert it with TRY_CAST."
              .formatted(name, values.get(odd)));
    }

    /** Whether Spark would read them as times on the session's clock. */
    boolean isInSessionZone(Inferred inferred) {
      return hasInstantsWithNoOffset()
          || (spark && declared == null && inferred.equals(new Inferred.Typed(Type.TIMESTAMP)));
    }

    private boolean hasInstantsWithNoOffset() {
      return spark
          && Type.TIMESTAMPTZ.equals(declared)
          && values.keySet().stream().noneMatch(text -> TypeGuess.of(text).timestamp().zoned());
    }

    /** Whether the values are whole numbers, as months with leading zeros are. */
    boolean isDigits() {
      return declared == null && values.keySet().stream().allMatch(DIGITS.asMatchPredicate());
    }
  }

  private final Map<String, Column> columns = new LinkedHashMap<>();
  private final TableSpec spec;

  PartitionColumns(Listing listing, TableSpec spec) {
    this.spec = spec;
    spec.partitionColumns().forEach(field -> column(field.name()).declared = field.type());
    Set<String> folders = new LinkedHashSet<>();
    listing.files().forEach(file -> folders.add(Partitions.folderOf(file.url())));
    for (String folder : folders) {
      String belowRoot = listing.belowBase(folder);
      Partitions.in(belowRoot).keySet().forEach(this::column);
      findRepeats(belowRoot, folder);
    }
    // A column that is known also takes values from folders above the table's own.
    for (String folder : folders) {
      Partitions.in(folder)
          .forEach(
              (name, value) -> {
                Column column = columns.get(ScanRequest.keyOf(name));
                if (column != null) {
                  column.add(value, folder);
                }
              });
    }
    for (Field field : spec.columns()) {
      Column column = columns.get(ScanRequest.keyOf(field.name()));
      if (column != null && column.declared == null) {
        column.declared = field.type();
      }
    }
    columns.values().forEach(column -> requireNoHiddenFolder(column, folders.size()));
  }

  /** Hive writes {@code _tmp.day=1} beside {@code day=1}, and people keep an {@code _old_day=1}. */
  private static void requireNoHiddenFolder(Column column, int folders) {
    if (column.declared == null
        && column.name.startsWith("_")
        && (column.folders < folders || column.name.contains("."))) {
      throw new JobException(
          ErrorCode.BAD_DATA,
          "%s may be a temporary copy and not a partition by \"%s\". Remove it, or leave it out with a glob. If its rows count, declare that partition column."
              .formatted(column.firstFolder, column.name));
    }
  }

  private void findRepeats(String belowRoot, String folder) {
    Map<String, String> outer = new HashMap<>();
    for (String part : belowRoot.split("/", -1)) {
      Partitions.in(part)
          .forEach(
              (name, value) -> {
                if (!outer.computeIfAbsent(ScanRequest.keyOf(name), _ -> value).equals(value)) {
                  column(name).givenTwiceBy = folder;
                }
              });
    }
  }

  private Column column(String name) {
    return columns.computeIfAbsent(
        ScanRequest.keyOf(name),
        _ -> new Column(name, spec.options().readBySpark(), spec.recordedType(name)));
  }

  /** The declared ones, then the others from the outermost folder in. */
  List<Column> all() {
    return List.copyOf(columns.values());
  }

  /** Their {@linkplain ScanRequest#keyOf keys}. */
  Set<String> keys() {
    return columns.keySet();
  }
}
