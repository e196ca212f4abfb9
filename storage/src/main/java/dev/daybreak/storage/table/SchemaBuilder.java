package dev.daybreak.storage.table;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Field;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.NameCase;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.table.CountUnit;
import dev.daybreak.plan.table.Doubt;
import dev.daybreak.plan.table.FolderCheck;
import dev.daybreak.plan.table.SparkReader;
import dev.daybreak.plan.table.TableSchema;
import dev.daybreak.plan.table.TableSchema.Origin;
import dev.daybreak.plan.table.TableSpec;
import dev.daybreak.plan.table.TextSchema;
import dev.daybreak.plan.table.Unusable;
import dev.daybreak.storage.source.ColumnUnits;
import dev.daybreak.storage.source.FolderValue;
import dev.daybreak.storage.source.Inferred;
import dev.daybreak.storage.source.ScanRequest;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.apache.commons.text.similarity.LevenshteinDistance;

/** Makes a table's schema from what is declared of it and what its files show. */
final class SchemaBuilder {

  private final TableSpec spec;
  private final Survey survey;
  private final List<Field> columns = new ArrayList<>();
  private final Map<String, Unusable> unusable = new TreeMap<>();
  private final List<String> valueless = new ArrayList<>();
  private final Map<String, Doubt> doubts = new TreeMap<>();
  private final List<String> inSessionZone = new ArrayList<>();
  private final List<String> digits = new ArrayList<>();
  private final Map<String, FolderCheck> folderChecks = new TreeMap<>();
  private final Map<String, CountUnit> units = new TreeMap<>();

  private SchemaBuilder(TableSpec spec, Survey survey) {
    this.spec = spec;
    this.survey = survey;
  }

  static TableSchema build(TableSpec spec, Survey survey, PartitionColumns partitions) {
    return new SchemaBuilder(spec, survey).with(partitions);
  }

  private TableSchema with(PartitionColumns partitions) {
    Predicate<String> stored = name -> !partitions.keys().contains(ScanRequest.keyOf(name));
    if (spec.columns().isEmpty()) {
      survey
          .columns()
          .forEach(
              (name, inferred) -> {
                if (stored.test(name)) {
                  add(name, asRecorded(name, inferred), survey.sawEveryRow());
                }
              });
    } else {
      spec.columns().stream()
          .filter(column -> stored.test(column.name()))
          .forEach(this::addDeclared);
      requireSomeDeclaredColumn();
    }
    columns.forEach(column -> addUnit(column.name()));
    TextSchema text = survey.text(columns);
    if (spec.options().reader() instanceof SparkReader reader
        && reader.option("timezone") instanceof String zone) {
      text = text.inZone(zone);
    }
    doubts.putAll(text.doubts());
    partitions.all().forEach(this::addPartition);
    check();
    Origin origin =
        !spec.columns().isEmpty()
            ? Origin.DECLARED
            : survey.sawEveryColumn() ? Origin.INFERRED : Origin.SAMPLED;
    return new TableSchema(
        List.copyOf(columns),
        partitions.all().size(),
        spec.url(),
        spec.format(),
        origin,
        unusable,
        valueless,
        digits,
        folderChecks,
        units,
        text.withDoubts(doubts),
        null,
        List.copyOf(inSessionZone),
        false);
  }

  private Inferred asRecorded(String column, Inferred inferred) {
    return spec.recordedType(column) instanceof Type type && !(inferred instanceof Inferred.Refused)
        ? new Inferred.Typed(type)
        : inferred;
  }

  private void addUnit(String column) {
    ColumnUnits seen = survey.unitsOf(column);
    units.compute(column, (_, _) -> seen.unit());
    unusable.compute(column, (_, earlier) -> earlier == null ? seen.objection() : earlier);
  }

  private void addDeclared(Field column) {
    columns.add(column);
    unusable.compute(column.name(), (_, _) -> survey.objectionTo(column));
    if (!survey.sawAnyColumn() || survey.has(column.name()) || spec.options().reader() != null) {
      return;
    }
    LevenshteinDistance typos = new LevenshteinDistance(Math.min(2, column.name().length() / 3));
    Optional<String> near =
        survey.columns().keySet().stream()
            .filter(
                name -> spec.columns().stream().map(Field::name).noneMatch(NameCase.sameAs(name)))
            .filter(
                name -> typos.apply(ScanRequest.keyOf(name), ScanRequest.keyOf(column.name())) >= 0)
            .findFirst();
    // A JSON key may first come after the sample, and then only declaring it can reach it.
    if (survey.sawEveryColumn() || near.isPresent()) {
      unusable.put(
          column.name(),
          new Unusable(
              ErrorCode.UNKNOWN_NAME,
              "Column \"%s\" is declared, but no %s of %s has it.%s If it is meant to be null, write NULL::%s in its place."
                  .formatted(
                      column.name(),
                      survey.sawEveryColumn() ? "file" : "sampled record",
                      spec.url(),
                      near.map(" Did you mean \"%s\"?"::formatted).orElse(""),
                      column.type())));
    } else {
      doubts.put(
          column.name(),
          new Doubt(
              Doubt.Extent.PRESENCE,
              "Column \"%s\" is declared, but no record of %s has a value for it. If it is meant to be null, write NULL::%s in its place."
                  .formatted(column.name(), spec.url(), column.type())));
    }
  }

  private void addPartition(PartitionColumns.Column column) {
    survey.requireOnlyInFolders(column.name);
    Type inside = survey.storedType(column.name);
    Inferred inferred = column.inferred(inside);
    add(column.name, inferred, true);
    if (column.isInSessionZone(inferred)) {
      inSessionZone.add(column.name);
    }
    String contradicting = survey.contradicting(column.name);
    boolean checked =
        spec.partitionColumns().stream().map(Field::name).noneMatch(NameCase.sameAs(column.name));
    if (checked) {
      folderChecks.compute(column.name, (_, _) -> survey.folderCheck(column.name));
    }
    if (contradicting != null && checked) {
      unusable.put(
          column.name,
          new Unusable(
              ErrorCode.BAD_DATA,
              "%s holds other values of \"%s\" than its folder gives. %s."
                  .formatted(contradicting, column.name, FolderValue.REMEDY)));
    } else if (column.isMissing() && survey.hasFiles()) {
      unusable.put(
          column.name,
          new Unusable(
              ErrorCode.UNKNOWN_NAME,
              "Partition column \"%1$s\" is declared, but no file of %2$s is in a %1$s=VALUE folder. Check its spelling."
                  .formatted(column.name, spec.url())));
    } else if (inferred.equals(new Inferred.Typed(Type.VARCHAR))) {
      if (column.isDigits()) {
        digits.add(column.name);
      }
      if (!Type.VARCHAR.equals(inside)) {
        doubts.compute(column.name, (_, _) -> column.doubt());
      }
    }
  }

  private void add(String name, Inferred inferred, boolean fromEveryRow) {
    columns.add(
        new Field(name, inferred instanceof Inferred.Typed(var type) ? type : Type.VARCHAR));
    switch (inferred) {
      case Inferred.Typed _ -> {}
      case Inferred.Refused(var why) -> unusable.put(name, why);
      // A valueless column is never scanned, so nothing would notice a value beyond the sample.
      case Inferred.NoValues _ when fromEveryRow -> valueless.add(name);
      // Text can hold whatever comes later, and carries a doubt about its order.
      case Inferred.NoValues _ when survey.isText(name) -> {}
      case Inferred.NoValues _ ->
          unusable.put(
              name,
              new Unusable(
                  ErrorCode.TYPE_MISMATCH,
                  "Column \"%s\" of %s has no value in the sample that types are inferred from. Declare its type."
                      .formatted(name, spec.url())));
    }
  }

  /**
   * A file may lack a column, but a table that lacks them all has no header or is the wrong one.
   */
  private void requireSomeDeclaredColumn() {
    if (survey.sawAnyColumn()
        && !columns.isEmpty()
        && columns.stream().noneMatch(column -> survey.has(column.name()))) {
      throw new JobException(
          ErrorCode.BAD_DATA,
          """
          The files at %s have none of the declared columns, such as "%s". Columns match by name, \
          so declare the option header=false for CSV files with no header."""
              .formatted(spec.url(), columns.getFirst().name()));
    }
  }

  static JobException tooManyColumns(String url) {
    return new JobException(
        ErrorCode.LIMIT_EXCEEDED,
        "The table at %s has more than %,d columns, which is the limit. Declare those that you need."
            .formatted(url, ScanRequest.MAX_COLUMNS));
  }

  private void check() {
    String url = spec.url();
    if (columns.isEmpty()) {
      throw new JobException(
          ErrorCode.BAD_DATA, "The files at %s name no columns. Declare them.".formatted(url));
    }
    if (columns.size() > ScanRequest.MAX_COLUMNS) {
      throw tooManyColumns(url);
    }
    Set<String> names = new HashSet<>();
    for (Field column : columns) {
      if (!names.add(ScanRequest.keyOf(column.name()))) {
        throw new JobException(
            ErrorCode.INVALID_ARGUMENT,
            "Column \"%s\" of %s is declared twice.".formatted(column.name(), url));
      }
    }
  }
}
