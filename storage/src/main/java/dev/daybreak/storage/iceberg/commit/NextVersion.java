package dev.daybreak.storage.iceberg.commit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Exprs;
import dev.daybreak.plan.Field;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.NameCase;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.table.DeleteFormat;
import dev.daybreak.plan.table.IcebergUrl;
import dev.daybreak.plan.table.RowEdit;
import dev.daybreak.plan.table.RowLineage;
import dev.daybreak.plan.table.TableOutput;
import dev.daybreak.plan.table.TableRead;
import dev.daybreak.plan.table.TableWrite;
import dev.daybreak.plan.table.TargetTable;
import dev.daybreak.plan.table.Transform;
import dev.daybreak.storage.iceberg.TableHome;
import dev.daybreak.storage.iceberg.definition.GuessedFields;
import dev.daybreak.storage.iceberg.definition.IntegerFields;
import dev.daybreak.storage.iceberg.metadata.Draft;
import dev.daybreak.storage.iceberg.metadata.IcebergTypes;
import dev.daybreak.storage.iceberg.metadata.Manifests;
import dev.daybreak.storage.iceberg.metadata.StandIn;
import dev.daybreak.storage.iceberg.metadata.StoreIo;
import dev.daybreak.storage.iceberg.metadata.TableWork;
import dev.daybreak.storage.parquet.FileReport;
import dev.daybreak.storage.parquet.SplitFiles;
import dev.daybreak.storage.store.ObjectStores;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.OverwriteFiles;
import org.apache.iceberg.PartitionData;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.ReplacePartitions;
import org.apache.iceberg.RewriteFiles;
import org.apache.iceberg.RowDelta;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.SnapshotUpdate;
import org.apache.iceberg.SortOrder;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.avro.AvroSchemaUtil;
import org.apache.iceberg.exceptions.ValidationException;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.DataFileSet;
import org.apache.iceberg.util.DeleteFileSet;
import org.apache.iceberg.util.JsonUtil;
import org.jspecify.annotations.Nullable;

/** Builds the version of a table that has a job's files, and writes its manifests. */
public final class NextVersion {
  /** The key, in a snapshot's summary, of the id of the job that made it. */
  public static final String JOB_KEY = "daybreak.job-id";

  /** The key, in a snapshot's summary, of {@link RowEdit#statement}. */
  private static final String STATEMENT_KEY = "daybreak.statement";

  /** The table's property that has the id of the job that created it. */
  public static final String CREATOR_KEY = "daybreak.created-by";

  /** In the name of a manifest, it tells that a catalog owns the folder. */
  public static final String IN_CATALOG = "catalog-";

  private static final int FILES_OF_SMALL_TABLE = 1000;
  private static final String MANIFESTS_OF_SMALL_TABLE = "6";

  private static final String FORMAT_VERSION = "2";
  private static final String REPLACED = "the partitions that this job replaces";

  private final StoreIo io;
  private final String root;
  private final String url;
  private final String job;
  private final WrittenFiles written;
  private final TableOutput output;

  /** Null unless the job is a statement that creates or replaces the table. */
  private final @Nullable Map<String, String> properties;

  NextVersion(StoreIo io, String url, String job, WrittenFiles written) {
    this.io = io;
    root = IcebergUrl.place(url);
    this.url = url;
    this.job = job;
    this.written = written;
    output = written.table();
    properties = output.edit() == null ? null : output.edit().properties();
  }

  /** How the URLs of a job's manifests begin, so that those of lost attempts can be found. */
  public static String manifestPrefix(String root, String job) {
    return root + "/metadata/" + job + "-";
  }

  /** The same for every try of a job, by any leader. */
  public static UUID uuidOf(String job) {
    return UUID.nameUUIDFromBytes(job.getBytes(UTF_8));
  }

  /** All tries have one id, so a catalog takes none that comes after another has landed. */
  private long snapshotId() {
    UUID id = uuidOf(job);
    return (id.getMostSignificantBits() ^ id.getLeastSignificantBits()) & Long.MAX_VALUE;
  }

  /** Null if another engine made the snapshot. */
  public static @Nullable String jobOf(Snapshot snapshot) {
    return snapshot.summary() == null ? null : snapshot.summary().get(JOB_KEY);
  }

  /** Fails if other writers have left the table in a state that the job must not commit to. */
  TableHome.Next after(TableHome.@Nullable Version current, long nowMillis) {
    if (current != null) {
      if (written.request() instanceof String request) {
        KeyedRequests.requireNew(request, current.metadata(), root, nowMillis);
      }
      if (properties == null) {
        var wider =
            new TableHome.Version(
                widened(current.metadata()), current.number(), current.writable());
        // A statement may have taken its rows out of older files, which is judged below.
        TableWrite.Mode mode = output.edit() == null ? output.mode() : TableWrite.Mode.APPEND;
        requireFit(Targets.describe(wider, root, mode, io), current.metadata());
        requireSameColumns(wider.metadata());
      } else if (output.base() == null) {
        throw changed("whether it exists");
      } else {
        // The replacement may have copied them, and would undo a change.
        requireSameColumns(current.metadata());
      }
    }
    var standIn =
        new StandIn(
            current == null ? emptyTable() : current.metadata(), current == null, nowMillis);
    TableMetadata base = standIn.base();
    Map<String, String> receipts = new HashMap<>(Map.of(Receipts.KEY, Receipts.of(base).with(job)));
    var _ = Manifests.of(base, base.currentSnapshot(), io);
    // Other engines may know only the scheme that the table has.
    String location = IcebergUrl.location(IcebergUrl.of(base.location()));
    TableMetadata defined =
        properties == null || current == null ? widened(base) : replacement(base, properties);
    TableMetadata typed = DroppedSources.restoredIn(defined);
    Draft draft =
        new Draft(
            io,
            withFewManifests(typed),
            manifestPrefix(location, job) + (IcebergUrl.isInCatalog(url) ? IN_CATALOG : ""),
            snapshotId());
    Set<String> urls = written.removed();
    Map<String, DataFile> removed = Manifests.dataFilesAt(urls, typed, io);
    if (removed.size() < urls.size()) {
      throw changed("the files that it removes");
    }
    if (output.edit() instanceof RowEdit edit
        && (edit.keepsRows() || output.removesRows())
        && output.columns().stream().noneMatch(RowLineage::is)
        && removed.values().stream().anyMatch(file -> file.firstRowId() != null)) {
      throw changed("the ids of its rows");
    }
    List<DataFile> files = dataFiles(written.bySplit(), draft.current(), location, removed);
    ReplacedRows partitions = overwritten(files, typed, location);
    snapshotsSeen().forEach(seen -> requireSameRows(base, partitions, seen));
    if (partitions != null && typed.specs().size() > 1) {
      // The library would replace only those of the current partitioning.
      removed.putAll(filesIn(partitions, typed));
    }
    DeleteChanges deletes =
        DeleteChanges.of(
            written,
            removed.values(),
            typed,
            io,
            TableOutput.dataFolder(location, job),
            this::changed);
    try {
      SnapshotUpdate<?> update = update(draft.table(), files, removed.values(), deletes);
      update.scanManifestsWith(io.visit().threads);
      update.writeManifestsWith(io.visit().threads, TableWork.THREADS);
      update.set(JOB_KEY, job);
      if (statement() instanceof String statement) {
        update.set(STATEMENT_KEY, statement);
      }
      if (written.request() instanceof String request) {
        update.set(KeyedRequests.SUMMARY_KEY, request);
        receipts.putAll(KeyedRequests.with(request, base, nowMillis));
      }
      update.commit();
    } catch (ValidationException _) {
      throw changed(REPLACED);
    }
    var _ = Manifests.of(draft.current(), draft.current().currentSnapshot(), io);
    return standIn.successor(
        TableMetadata.buildFrom(defined)
            .setBranchSnapshot(draft.current().currentSnapshot(), SnapshotRef.MAIN_BRANCH)
            .setProperties(receipts)
            .build());
  }

  /**
   * Each reader and each commit opens every manifest, which takes longer than a small table's few
   * entries do. The library merges them only from 100 on. The setting is the draft's alone.
   */
  private TableMetadata withFewManifests(TableMetadata table) {
    return table.properties().containsKey(TableProperties.MANIFEST_MIN_MERGE_COUNT)
            || Manifests.dataFiles(table, io) > FILES_OF_SMALL_TABLE
        ? table
        : TableMetadata.buildFrom(table)
            .setProperties(
                Map.of(TableProperties.MANIFEST_MIN_MERGE_COUNT, MANIFESTS_OF_SMALL_TABLE))
            .build();
  }

  /** The partitions that the job replaces, if any. A file that succeeds another names none. */
  private @Nullable ReplacedRows overwritten(
      List<DataFile> files, TableMetadata table, String location) {
    if (output.mode() != TableWrite.Mode.OVERWRITE_PARTITIONS) {
      return null;
    }
    List<DataFile> fresh =
        output.removesRows()
            ? dataFiles(
                written.bySplit().filter(split -> split.removed().isEmpty()),
                table,
                location,
                Map.of())
            : files;
    return fresh.isEmpty() ? null : ReplacedRows.inPartitionsOf(fresh, io, table);
  }

  /**
   * The files that lie wholly in those partitions. It fails if others may have rows there, and the
   * job has not taken those out.
   */
  private Map<String, DataFile> filesIn(ReplacedRows partitions, TableMetadata table) {
    Predicate<PartitionSpec> exact = spec -> WrittenPartitions.isExactFor(table.spec(), spec);
    if (!output.removesRows() && !partitions.dataFiles(exact.negate()).isEmpty()) {
      throw Targets.olderPartitions(root);
    }
    return Manifests.dataFilesAt(partitions.dataFiles(exact), table, io);
  }

  /**
   * The base's, and then any other that the job has read. A rollback to the base would otherwise
   * hide that the job's rows come from a snapshot which has been undone.
   */
  private List<@Nullable Long> snapshotsSeen() {
    List<@Nullable Long> seen = new ArrayList<>();
    seen.add(output.base() == null ? null : output.base().snapshot());
    output.reads().stream().filter(this::isOfTarget).forEach(read -> seen.add(read.snapshot()));
    return seen;
  }

  /** A copy of the table, or one of its old metadata files, is another input. */
  private boolean isOfTarget(TableRead read) {
    return IcebergUrl.catalogName(read.url()) instanceof String name
        ? IcebergUrl.catalogName(url) instanceof String own && NameCase.same(name, own)
        : ObjectStores.real(IcebergUrl.place(read.url()) + "/metadata")
            .equals(ObjectStores.real(root + "/metadata"));
  }

  private @Nullable String statement() {
    return output.edit() == null ? null : output.edit().statement();
  }

  /**
   * A statement's inserts all read the table as it was before the first, so their commits change
   * nothing that was read. They may change which files an overwrite must remove, which the base
   * decided.
   */
  private boolean areAsIn(ReplacedRows rows, @Nullable Long planned) {
    return rows.areAsIn(planned)
        || (statement() instanceof String own
            && !Objects.equals(planned, snapshotsSeen().getFirst())
            && rows.changedOnlyBy(
                each -> each.summary() != null && own.equals(each.summary().get(STATEMENT_KEY)),
                planned));
  }

  private void requireSameRows(
      TableMetadata base, @Nullable ReplacedRows partitions, @Nullable Long planned) {
    if (output.mode() == TableWrite.Mode.OVERWRITE
        && !areAsIn(ReplacedRows.all(io, base), planned)) {
      throw changed("its rows");
    }
    if (partitions != null && !areAsIn(partitions, planned)) {
      throw changed(REPLACED);
    }
    if (output.edit() instanceof RowEdit edit && !edit.dependsOn().equals(Exprs.FALSE)) {
      ReplacedRows rows = ReplacedRows.meeting(edit.dependsOn(), output, io, base);
      if (!(edit.blind() && rows.endAsIn(planned)) && !areAsIn(rows, planned)) {
        throw changed("rows that it has read or replaces");
      }
    }
  }

  /** With any columns that the job adds. Its files have the ids that those would have got then. */
  private TableMetadata widened(TableMetadata base) {
    List<Field> added = output.edit() == null ? List.of() : output.edit().added();
    TableMetadata next = WidenedTable.widen(base, added, io);
    if (!added.isEmpty()
        && !output.ownColumns().stream()
            .allMatch(column -> column.name().equals(next.schema().findColumnName(column.id())))) {
      throw changed("its columns");
    }
    return next;
  }

  /** The table with the job's columns and partitions, and no rows. Its history stays. */
  private TableMetadata replacement(TableMetadata base, Map<String, String> added) {
    Schema schema = schemaOf(output);
    TableMetadata next =
        ReplacedTable.baseFor(base, schema)
            .buildReplacement(schema, specOf(schema), SortOrder.unsorted(), base.location(), added);
    if (!next.schema().sameSchema(schema)) {
      throw changed("its columns");
    }
    return withNotesOfTypes(next);
  }

  private TableMetadata withNotesOfTypes(TableMetadata table) {
    return GuessedFields.defined(IntegerFields.defined(table, output.retyped()), output.guessed());
  }

  static Schema schemaOf(TableOutput output) {
    return new Schema(output.columns().stream().map(IcebergTypes::fieldOf).toList());
  }

  /**
   * Whether it is a job, which nobody can plan again, that only adds rows from elsewhere. Its files
   * then count as if they had come just before a widening, or a change of partitioning.
   */
  private boolean onlyAppends() {
    return output.edit() == null
        && output.mode() == TableWrite.Mode.APPEND
        && output.base() != null
        && output.reads().stream().noneMatch(this::isOfTarget);
  }

  private boolean fits(Type written, @Nullable Type column) {
    return written.equals(column)
        || (onlyAppends()
            && column != null
            && !column.nested()
            && !written.nested()
            && TypeUtil.isPromotionAllowed(
                IcebergTypes.icebergType(written),
                IcebergTypes.icebergType(column).asPrimitiveType()));
  }

  /** The partitioning that an append's files have: the table's, or else an earlier one. */
  private Optional<PartitionSpec> specOfAppend(TableMetadata table) {
    List<String> own =
        output.partitionFields().stream()
            .filter(field -> field.transform().kind() != Transform.Kind.VOID)
            .map(field -> field.source() + " " + field.transform())
            .toList();
    Predicate<PartitionSpec> same =
        spec ->
            own.equals(
                spec.fields().stream()
                    .filter(field -> !field.transform().isVoid())
                    .map(
                        field ->
                            field.sourceId() + " " + Transform.parse(field.transform().toString()))
                    .toList());
    return onlyAppends()
        ? Stream.concat(Stream.of(table.spec()), table.specs().stream()).filter(same).findFirst()
        : Optional.empty();
  }

  private void requireFit(TargetTable table, TableMetadata metadata) {
    TargetTable.Version base = output.base();
    Map<Integer, TableOutput.Column> unmatched = new HashMap<>();
    output.ownColumns().forEach(column -> unmatched.put(column.id(), column));
    for (TargetTable.Column column : table.columns()) {
      TableOutput.Column own = unmatched.remove(column.id());
      // Values were bound by name, and are stored by id.
      if (own == null
          ? base == null || !column.omissible()
          : !fits(own.type(), column.type())
              || !own.children().equals(column.children())
              || (column.required() && !own.required())
              || !NameCase.same(own.name(), column.name())) {
        throw changed("column \"%s\"".formatted(column.name()));
      }
    }
    if (!unmatched.isEmpty()
        || output.reads().stream().anyMatch(read -> read.otherColumns() && isOfTarget(read))) {
      throw changed("its columns");
    }
    if (!output.partitionFields().equals(table.partition()) && specOfAppend(metadata).isEmpty()) {
      throw changed("how it is partitioned");
    }
  }

  /** A statement depends even on their order and their defaults, but not on their comments. */
  private void requireSameColumns(TableMetadata table) {
    if (output.edit() != null
        && output.base() instanceof TargetTable.Version base
        && base.schema() instanceof Integer id
        && id != table.currentSchemaId()
        && !(table.schemasById().get(id) instanceof Schema bound
            && withoutComments(bound).equals(withoutComments(table.schema())))) {
      throw changed("its columns");
    }
  }

  private static JsonNode withoutComments(Schema schema) {
    ObjectNode tree = JsonUtil.parse(SchemaParser.toJson(schema), ObjectNode.class::cast);
    tree.findParents("doc").forEach(field -> ((ObjectNode) field).remove("doc"));
    return tree.without("schema-id");
  }

  private JobException changed(String what) {
    return changed(output, root, what);
  }

  /** For a job that has lost a race, and has surely committed nothing. */
  static ErrorCode conflictOf(TableOutput output) {
    return output.edit() == null ? ErrorCode.OUTPUT_EXISTS : ErrorCode.WRITE_CONFLICT;
  }

  static JobException changed(TableOutput output, String root, String what) {
    return new JobException(
        conflictOf(output),
        "Cannot commit to the table at %s: another writer changed %s while the job ran. Submit the job again."
            .formatted(root, what));
  }

  /** The library numbers a new table's columns from 1, as the planner did. */
  private TableMetadata emptyTable() {
    Schema schema = schemaOf(output);
    Map<String, String> all = new TreeMap<>(requireNonNullElse(properties, Map.of()));
    all.putIfAbsent(TableProperties.FORMAT_VERSION, FORMAT_VERSION);
    all.put(CREATOR_KEY, job);
    all.put(DeleteFormat.BY_DEFAULT, "true");
    TableMetadata table =
        withNotesOfTypes(
            TableMetadata.newTableMetadata(schema, specOf(schema), IcebergUrl.location(url), all));
    // By this UUID the job knows the mark of its table, once that has been dropped.
    return IcebergUrl.isInCatalog(url)
        ? table
        : TableMetadata.buildFrom(table).assignUUID(uuidOf(job).toString()).build();
  }

  /**
   * A field is named as {@code ts} or {@code ts_day}, unless a column has that name, or manifests
   * would spell an earlier one so.
   */
  private PartitionSpec specOf(Schema schema) {
    PartitionSpec.Builder spec = PartitionSpec.builderFor(schema);
    Set<String> spelled = new HashSet<>();
    for (TargetTable.PartitionField field : output.partitionFields()) {
      String column = schema.asStruct().field(field.source()).name();
      Transform.Kind kind = field.transform().kind();
      String name =
          kind == Transform.Kind.IDENTITY
              ? column
              : column + "_" + kind.name().toLowerCase(Locale.ROOT);
      while ((!name.equals(column) && schema.caseInsensitiveFindField(name) != null)
          || !spelled.add(AvroSchemaUtil.makeCompatibleName(name))) {
        name += "_";
      }
      switch (kind) {
        case IDENTITY -> spec.identity(column, name);
        case YEAR -> spec.year(column, name);
        case MONTH -> spec.month(column, name);
        case DAY -> spec.day(column, name);
        case HOUR -> spec.hour(column, name);
        case BUCKET -> spec.bucket(column, field.transform().width(), name);
        case TRUNCATE -> spec.truncate(column, field.transform().width(), name);
        case VOID -> spec.alwaysNull(column, name);
      }
    }
    return spec.build();
  }

  private SnapshotUpdate<?> update(
      BaseTable table, List<DataFile> files, Collection<DataFile> removed, DeleteChanges deletes) {
    if (!deletes.added().isEmpty()) {
      // Conflicts have been judged, so the library is given no history to look through.
      RowDelta delta =
          table.newRowDelta().validateFromSnapshot(table.currentSnapshot().snapshotId());
      removed.forEach(delta::removeRows);
      files.forEach(delta::addRows);
      deletes.dropped().forEach(delta::removeDeletes);
      deletes.added().forEach(delta::addDeletes);
      return delta;
    }
    if (output.edit() instanceof RowEdit edit && edit.keepsRows()) {
      // It fails if a row of those files has been deleted since, or if that cannot be told.
      RewriteFiles rewrite = table.newRewrite();
      if (snapshotsSeen().getLast() instanceof Long read) {
        rewrite.validateFromSnapshot(read);
      }
      removed.forEach(rewrite::deleteFile);
      deletes.dropped().forEach(rewrite::deleteFile);
      files.forEach(rewrite::addFile);
      return rewrite;
    }
    if (!removed.isEmpty()) {
      OverwriteFiles overwrite = table.newOverwrite();
      overwrite.deleteFiles(DataFileSet.of(removed), DeleteFileSet.of(deletes.dropped()));
      files.forEach(overwrite::addFile);
      return overwrite;
    }
    if (output.mode() == TableWrite.Mode.OVERWRITE) {
      OverwriteFiles overwrite =
          table.newOverwrite().overwriteByRowFilter(Expressions.alwaysTrue());
      files.forEach(overwrite::addFile);
      return overwrite;
    }
    if (output.mode() == TableWrite.Mode.OVERWRITE_PARTITIONS && !files.isEmpty()) {
      ReplacePartitions replace = table.newReplacePartitions();
      files.forEach(replace::addFile);
      return replace;
    }
    AppendFiles append = table.newAppend();
    files.forEach(append::appendFile);
    return append;
  }

  /** A file that succeeds another keeps its partition, even one of an earlier partitioning. */
  private List<DataFile> dataFiles(
      Stream<SplitFiles> splits,
      TableMetadata table,
      String location,
      Map<String, DataFile> removed) {
    var metrics = new FileMetrics(table, output);
    PartitionSpec spec = specOfAppend(table).orElse(table.spec());
    return splits
        .filter(split -> split.marked().isEmpty())
        .flatMap(
            split ->
                written
                    .filesOf(split)
                    .map(
                        file -> {
                          DataFile before =
                              split.removed().isEmpty()
                                  ? null
                                  : removed.get(split.removed().getFirst());
                          return before == null
                              ? dataFile(file, location, spec, partitionOf(file, spec), metrics)
                              : dataFile(
                                  file,
                                  location,
                                  table.spec(before.specId()),
                                  before.partition(),
                                  metrics);
                        }))
        .toList();
  }

  /** Format 1 keeps the places of earlier fields, so the table's order need not be the job's. */
  private StructLike partitionOf(FileReport file, PartitionSpec spec) {
    var partition = new PartitionData(spec.partitionType());
    List<TargetTable.PartitionField> own = output.partitionFields();
    for (int i = 0; i < spec.fields().size(); i++) {
      PartitionField field = spec.fields().get(i);
      if (!field.transform().isVoid()) {
        Transform transform = requireNonNull(Transform.parse(field.transform().toString()));
        int place = own.indexOf(new TargetTable.PartitionField(field.sourceId(), transform));
        Object value = IcebergTypes.value(file.partition().get(place));
        boolean widened = partition.getType(i).equals(Types.LongType.get());
        partition.set(
            i, widened && value instanceof Integer narrow ? (Object) narrow.longValue() : value);
      }
    }
    return partition;
  }

  private DataFile dataFile(
      FileReport file,
      String location,
      PartitionSpec spec,
      StructLike partition,
      FileMetrics metrics) {
    DataFiles.Builder builder =
        DataFiles.builder(spec)
            .withPath(TableOutput.dataFolder(location, job) + "/" + file.name())
            .withFormat(FileFormat.PARQUET)
            .withFileSizeInBytes(file.bytes())
            .withSplitOffsets(file.offsets())
            .withMetrics(metrics.of(file));
    if (spec.isPartitioned()) {
      builder.withPartition(partition);
    }
    return builder.build();
  }
}
