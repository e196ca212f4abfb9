package dev.daybreak.storage.iceberg.commit;

import static java.util.Objects.requireNonNull;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.table.IcebergUrl;
import dev.daybreak.plan.table.TableOutput;
import dev.daybreak.plan.table.TableWrite;
import dev.daybreak.plan.table.TargetTable;
import dev.daybreak.plan.table.Transform;
import dev.daybreak.storage.iceberg.Attempt;
import dev.daybreak.storage.iceberg.Catalog;
import dev.daybreak.storage.iceberg.TableHome;
import dev.daybreak.storage.iceberg.metadata.IcebergTypes;
import dev.daybreak.storage.iceberg.metadata.StoreIo;
import dev.daybreak.storage.iceberg.read.SnapshotSchema;
import dev.daybreak.storage.iceberg.warehouse.DropMarks;
import dev.daybreak.storage.store.ObjectInfo;
import dev.daybreak.storage.store.ObjectStore;
import dev.daybreak.storage.store.ObjectStores;
import dev.daybreak.storage.store.StoreException;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.avro.AvroSchemaUtil;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;

/** Looks at the table that a job will write to, and refuses one that it could not commit to. */
public final class Targets {
  private static final int PROBED_FILES = 100;

  /** Files of jobs that are running or being swept, and of a table that was created just now. */
  private static final Pattern TOLERATED_AT_PATH =
      Pattern.compile("data/[^/=]+/.*|metadata/(?!snap-|.*" + NextVersion.IN_CATALOG + ").*");

  /** A catalog leaves the files of a table that it drops. Those of a table at a path are in use. */
  private static final Pattern TOLERATED_IN_CATALOG =
      Pattern.compile("data/.*|metadata/(?!v\\d).*");

  private Targets() {}

  /**
   * Null if there is no table yet.
   *
   * @param check throws for a place that may not be written
   */
  public static @Nullable TargetTable look(
      ObjectStore store, Catalog catalog, String url, TableWrite write, Consumer<String> check) {
    return look(
        store,
        catalog,
        url,
        check,
        (found, io) -> {
          FilePlaces.requireUsual(found.metadata().properties(), IcebergUrl.place(url));
          return describe(found, IcebergUrl.place(url), requireNonNull(write.mode()), io);
        });
  }

  static <T> @Nullable T look(
      ObjectStore store,
      Catalog catalog,
      String url,
      Consumer<String> check,
      BiFunction<TableHome.Version, StoreIo, T> describe) {
    String root = IcebergUrl.place(url);
    StoreIo io = StoreIo.below(root, store, check);
    if (root.contains("*")
        || root.endsWith(".metadata.json")
        || root.endsWith(".metadata.json.gz")) {
      throw new JobException(
          ErrorCode.INVALID_ARGUMENT,
          "Cannot write %s: name the table's top folder.".formatted(url));
    }
    try {
      return io.<@Nullable T>briefly(
          root,
          () -> {
            TableHome home = catalog.homeOf(url, io);
            if (home.current().orElse(null) instanceof TableHome.Version found) {
              if (isAnothers(found, url)) {
                throw Attempt.conflict(requireNonNull(IcebergUrl.catalogName(url)));
              }
              home.requireAccess(io);
              return describe.apply(found, io);
            }
            requireNoOtherSpelling(catalog, url);
            requireNoOtherFiles(io, root, IcebergUrl.isInCatalog(url));
            return null;
          });
    } catch (StoreException e) {
      throw e.asJobException();
    }
  }

  /** How far the table's history has got. Null only if there is no table. */
  public static TargetTable.@Nullable Version versionAt(
      ObjectStore store, Catalog catalog, String url, Consumer<String> check) {
    String root = IcebergUrl.place(url);
    StoreIo io = StoreIo.below(root, store, check);
    try {
      return io.briefly(root, catalog.homeOf(url, io)::current)
          .map(found -> versionOf(found.metadata()))
          .orElse(null);
    } catch (StoreException e) {
      throw e.asJobException();
    }
  }

  /** A job that waited for others may find that its inputs of this name now mean another table. */
  private static void requireNoOtherSpelling(Catalog catalog, String url) {
    if (IcebergUrl.catalogName(url) instanceof String name
        && catalog.find(name).orElse(null) instanceof Catalog.Found found
        && !found.name().equals(name)) {
      throw new JobException(
          ErrorCode.OUTPUT_EXISTS,
          "Cannot create the table %s: the catalog now has %s. Submit the job again, or name that."
              .formatted(name, found.name()));
    }
  }

  /** A catalog need not keep a table's versions in its folder, so manifests count too. */
  private static void requireNoOtherFiles(StoreIo io, String root, boolean inCatalog) {
    // A table that was dropped may have left orphans.
    if (!DropMarks.among(io.metadataFiles(root)).uuids().isEmpty()) {
      return;
    }
    Pattern tolerated = inCatalog ? TOLERATED_IN_CATALOG : TOLERATED_AT_PATH;
    List<ObjectInfo> first = io.store().list(root + "/", PROBED_FILES);
    Stream.of(
            io.store().head(root).stream().toList(),
            first,
            first.size() < PROBED_FILES ? List.<ObjectInfo>of() : io.metadataFiles(root))
        .flatMap(List::stream)
        .filter(file -> file.size() > 0)
        .map(ObjectInfo::url)
        .filter(url -> !url.endsWith(ObjectStores.DISK_MARKER))
        .filter(
            url ->
                url.equals(root) || !tolerated.matcher(url.substring(root.length() + 1)).matches())
        .findFirst()
        .ifPresent(
            // A team that may write here need not be one that may read the names.
            _ -> {
              throw new JobException(
                  ErrorCode.OUTPUT_EXISTS,
                  "Cannot create a table at %s: it has other files. Choose an empty folder, or name a catalog's table as NAMESPACE.TABLE."
                      .formatted(root));
            });
  }

  static TargetTable describe(
      TableHome.Version version, String root, TableWrite.Mode mode, StoreIo io) {
    TableMetadata table = version.metadata();
    if (mode == TableWrite.Mode.CREATE) {
      throw new JobException(
          ErrorCode.OUTPUT_EXISTS,
          "Cannot create a table at %s: there is one. Submit with --append, --overwrite-partitions or --overwrite."
              .formatted(root));
    }
    if (obstacle(version, root) instanceof JobException obstacle) {
      throw obstacle;
    }
    // It refuses columns whose names differ only in case.
    var _ = SnapshotSchema.of(table, root);
    List<String> fields = table.spec().fields().stream().map(PartitionField::name).toList();
    if (fields.stream().map(AvroSchemaUtil::makeCompatibleName).distinct().count()
        < fields.size()) {
      throw unsupported(
          root,
          "manifests spell two of its partitions' fields %s alike. Rename one".formatted(fields));
    }
    Snapshot snapshot = table.currentSnapshot();
    if (mode == TableWrite.Mode.OVERWRITE_PARTITIONS
        && snapshot != null
        && table.specs().size() > 1
        && snapshot.dataManifests(io).stream()
            .anyMatch(manifest -> hasOtherPartitions(manifest, table))) {
      throw olderPartitions(root);
    }
    return new TargetTable(
        versionOf(table),
        table.schema().columns().stream().map(Targets::columnOf).toList(),
        table.spec().fields().stream()
            // Format 1 keeps a dropped field as void, even once its column has gone.
            .filter(
                field ->
                    !field.transform().isVoid()
                        || table.schema().findField(field.sourceId()) != null)
            .map(field -> fieldOf(field, table, root))
            .toList(),
        FilePlaces.hashesNames(table));
  }

  public static TargetTable.Version versionOf(TableMetadata table) {
    Snapshot snapshot = table.currentSnapshot();
    return new TargetTable.Version(
        String.valueOf(table.uuid()),
        snapshot == null ? null : snapshot.snapshotId(),
        table.lastSequenceNumber(),
        Receipts.of(table).newest(),
        table.currentSchemaId());
  }

  /** Whether a rename has given the name to a table of another folder, since it was located. */
  static boolean isAnothers(TableHome.Version version, String url) {
    return IcebergUrl.isInCatalog(url)
        && !StoreIo.folderOf(version.metadata()).equals(IcebergUrl.place(url));
  }

  /** What rules out every write, whatever the table's rows, columns and partitioning. */
  public static @Nullable JobException obstacle(TableHome.Version version, String root) {
    TableMetadata table = version.metadata();
    if (!version.writable()) {
      return unsupported(
          root,
          "it belongs to a catalog, which would not see the commit. Name it as NAMESPACE.TABLE");
    }
    if (!StoreIo.folderOf(table).equals(root)) {
      return unsupported(root, "its metadata says that it lies at " + table.location());
    }
    if (table.properties().containsKey(TableProperties.ENCRYPTION_TABLE_KEY)) {
      return unsupported(root, "it is encrypted");
    }
    return null;
  }

  private static boolean hasOtherPartitions(ManifestFile manifest, TableMetadata table) {
    return manifest.partitionSpecId() != table.defaultSpecId()
        && !WrittenPartitions.canRuleOut(table.spec(), table.spec(manifest.partitionSpecId()))
        && (manifest.hasAddedFiles() || manifest.hasExistingFiles());
  }

  private static TargetTable.Column columnOf(Types.NestedField column) {
    TableOutput.Column written = IcebergTypes.written(column);
    return new TargetTable.Column(
        column.fieldId(),
        column.name(),
        written == null ? null : written.type(),
        column.isRequired(),
        column.isOptional()
            && column.writeDefaultLiteral() == null
            && column.initialDefaultLiteral() == null,
        written == null ? List.of() : written.children(),
        IcebergTypes.defaultOf(column));
  }

  private static TargetTable.PartitionField fieldOf(
      PartitionField field, TableMetadata table, String root) {
    Transform transform = Transform.parse(field.transform().toString());
    if (transform == null || table.schema().asStruct().field(field.sourceId()) == null) {
      throw unsupported(
          root,
          "it is partitioned by %s(%s), and only known transforms of top-level columns are supported"
              .formatted(field.transform(), table.schema().findColumnName(field.sourceId())));
    }
    return new TargetTable.PartitionField(field.sourceId(), transform);
  }

  static JobException olderPartitions(String root) {
    return unsupported(
        root,
        "some of its files are partitioned in an older way, and would not be replaced. Rewrite them first");
  }

  private static JobException unsupported(String root, String why) {
    return new JobException(
        ErrorCode.NOT_SUPPORTED, "Cannot write to the table at %s: %s.".formatted(root, why));
  }
}
