package dev.daybreak.script;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Iterables;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Field;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.NameCase;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.table.AsOf;
import dev.daybreak.plan.table.PinnedFile;
import dev.daybreak.plan.table.TableSchema;
import dev.daybreak.plan.table.TableSpec;
import dev.daybreak.sql.FileTables;
import dev.daybreak.sql.scalar.Literals;
import dev.daybreak.sql.syntax.CatalogStatement;
import dev.daybreak.sql.syntax.Change;
import dev.daybreak.sql.syntax.Expression;
import dev.daybreak.sql.syntax.Language;
import dev.daybreak.sql.syntax.Script;
import dev.daybreak.sql.syntax.Source;
import dev.daybreak.sql.syntax.Statement;
import dev.daybreak.sql.syntax.StatementText;
import dev.daybreak.sql.syntax.SyntaxTrees;
import dev.daybreak.storage.iceberg.CatalogLookup;
import dev.daybreak.storage.iceberg.StoredSql;
import dev.daybreak.storage.source.Partitions;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** An external table's definition, read back from its text, and its partitions' folders. */
record ExternalTable(CatalogStatement.CreateView definition, TableSpec spec, Binding binding) {
  /** What stands before a stored text. */
  static final String HEAD = "CREATE TABLE t ";

  static Optional<ExternalTable> named(Expression.Name name, Binding binding) {
    return StoredDefinitions.external(
            binding.tableName(name), CatalogNames.forShowing(binding.resources()))
        .map(stored -> of(stored, binding));
  }

  static ExternalTable of(CatalogLookup.Stored stored, Binding binding) {
    return parse(stored.sql().sql(), Language.named(stored.sql().dialect()), binding);
  }

  /** Takes what follows the table's name. */
  static ExternalTable parse(String sql, Language language, Binding binding) {
    var source = new StatementText(HEAD + sql, 1, 1);
    var table = (CatalogStatement.CreateView) source.parse(language, Map.of());
    return new ExternalTable(
        table, FileTables.specOf(requireNonNull(table.external()), source.placed()), binding);
  }

  /** A Delta table as it was, with the columns that it had, under a name that says when. */
  static Script.Definition asOf(Script.Definition table, String name, AsOf past) {
    Source.Files now =
        SyntaxTrees.find(table.statement(), Source.Files.class).findFirst().orElseThrow();
    Map<String, String> when =
        switch (NameCase.same(now.format(), "delta") ? past : null) {
          case AsOf.Id(long version) -> Map.of("versionAsOf", Long.toString(version));
          case AsOf.Time(long millis) ->
              Map.of("timestampAsOf", Instant.ofEpochMilli(millis).toString());
          case null, default ->
              throw new JobException(
                  ErrorCode.NOT_SUPPORTED,
                  "%s is an external table, which has versions only if it is Delta, and no tags."
                      .formatted(AsOf.without(name)));
        };
    var then = new Source.Files(now.at(), now.format(), now.paths(), when, null, List.of());
    var view =
        new Statement.View(
            now.at(),
            NameCase.fold(name),
            false,
            List.of(),
            StoredDefinitions.select(List.of(), then));
    return new Script.Definition(table.origin(), view, Set.of(), Set.of(), null);
  }

  Source.Files files() {
    return requireNonNull(definition.external());
  }

  /**
   * With the columns that were found at its creation, if it declares none. Its folders say which
   * are partitions.
   */
  ExternalTable withColumns(StoredSql stored, Expression.Name name) {
    if (!spec.columns().isEmpty()) {
      return this;
    }
    TableSchema now =
        Iterables.getOnlyElement(binding.pin(CatalogNames.allOf(name, binding)).values()).schema();
    List<Field> all =
        stored.columns().stream()
            .map(
                column -> new Field(column.name(), requireNonNullElse(column.type(), Type.UNTYPED)))
            .toList();
    int own = all.size() - now.partitionColumnCount();
    if (own < 1 || !all.stream().skip(own).allMatch(column -> now.isPartition(column.name()))) {
      throw new JobException(
          ErrorCode.INPUT_CHANGED,
          "The folders of %s give other partitions than at its creation. Create it again."
              .formatted(name));
    }
    return new ExternalTable(
        definition,
        new TableSpec(
            spec.url(),
            spec.format(),
            all.subList(0, own),
            all.subList(own, all.size()),
            spec.options()),
        binding);
  }

  /** The folders that the constants of a PARTITION clause name. */
  String scopeOf(List<Change.PartitionValue> values) {
    var scope = new StringBuilder();
    boolean open = false;
    for (Field column : spec.partitionColumns()) {
      Expression value =
          values.stream()
              .filter(each -> NameCase.same(each.column().toString(), column.name()))
              .findFirst()
              .map(Change.PartitionValue::value)
              .orElse(null);
      if (value == null) {
        open = true;
      } else if (open) {
        throw binding.text().unsupported(value, "A constant partition within one that has none");
      } else {
        Literal constant =
            binding
                .constant(value, Spelling.of(binding).nameOf(column.type()))
                .orElseThrow(() -> binding.text().unsupported(value, "This value of a partition"));
        Expr text =
            ExportRows.folderText(
                constant, SparkText.dialectOf(binding.session(), binding.environment()));
        scope.append(
            Partitions.folderFor(column.name(), Literals.text(text, "A partition's value")));
      }
    }
    return scope.toString();
  }

  /** Whether a listing of the table finds that partition there. */
  boolean hasInPlace(Statement.Repair.Placed partition) {
    String scope = scopeOf(partition.values());
    return !scope.isEmpty()
        && Partitions.in(scope).size() == spec.partitionColumns().size()
        && meaningOf(below(Exports.folderOf(partition.location()) + "/")).equals(meaningOf(scope));
  }

  /** The same for folders that give the same values. */
  String meaningOf(String folders) {
    return Partitions.meaningOf(
        folders,
        spec.partitionColumns().stream()
            .filter(column -> column.type().string())
            .map(Field::name)
            .toList());
  }

  /** The folders of those that have files, such as {@code day=1/hub=OSL}. */
  Stream<String> partitions(Expression.Name name) {
    List<String> folders =
        binding.pin(CatalogNames.allOf(name, binding)).values().stream()
            .flatMap(table -> table.files().stream())
            .map(PinnedFile::url)
            .map(url -> below(Partitions.folderOf(url)).replaceFirst("/$", ""))
            .filter(folder -> folder.contains("="))
            .toList();
    if (folders.isEmpty() && spec.partitionColumns().isEmpty()) {
      throw new JobException(ErrorCode.INVALID_ARGUMENT, name + " is not partitioned.");
    }
    return folders.stream().distinct().sorted();
  }

  /** Empty for a folder that is not the table's. */
  private String below(String folder) {
    String root = Exports.folderOf(spec.url()) + "/";
    return folder.startsWith(root) ? folder.substring(root.length()) : "";
  }
}
