package dev.daybreak.storage.iceberg.read;

import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.table.FieldIds;
import dev.daybreak.plan.table.SnapshotEntry.Import;
import dev.daybreak.storage.iceberg.definition.GuessedFields;
import dev.daybreak.storage.iceberg.definition.IntegerFields;
import dev.daybreak.storage.iceberg.metadata.IcebergTypes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.mapping.MappedField;
import org.apache.iceberg.mapping.MappedFields;
import org.apache.iceberg.mapping.NameMappingParser;
import org.apache.iceberg.types.Type.NestedType;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types.NestedField;
import org.jspecify.annotations.Nullable;

/**
 * Which fields have had each name of a table, and which of them a data file had. The name mapping
 * alone cannot tell: Iceberg moves a name to the latest field that takes it.
 */
public final class FieldHistory {
  private final TableMetadata table;
  private final IntegerFields integerFields;

  /** The current one is last. */
  private final List<Schema> schemas;

  private final @Nullable MappedFields mapping;
  private final Set<Integer> known = new HashSet<>();
  private final Map<Integer, Integer> parents = new HashMap<>();

  /** By a snapshot's sequence number, the highest field id by then. */
  private final NavigableMap<Long, Integer> lastIds = new TreeMap<>();

  public FieldHistory(TableMetadata table) {
    this.table = table;
    integerFields = new IntegerFields(table);
    schemas =
        table.schemas().stream()
            .sorted(
                Comparator.comparing((Schema each) -> each.schemaId() == table.currentSchemaId())
                    .thenComparingInt(Schema::schemaId))
            .toList();
    String json = table.properties().get(TableProperties.DEFAULT_NAME_MAPPING);
    mapping = json == null ? null : NameMappingParser.fromJson(json).asMappedFields();
    if (mapping != null) {
      noteNamed(mapping);
      noteSchemas();
    }
  }

  private void noteNamed(MappedFields fields) {
    for (MappedField field : fields.fields()) {
      if (field.id() != null && !field.names().isEmpty()) {
        known.add(field.id());
        Stream.ofNullable(field.nestedMapping()).forEach(this::noteNamed);
      }
    }
  }

  private void noteSchemas() {
    for (Schema schema : schemas) {
      known.addAll(TypeUtil.indexById(schema.asStruct()).keySet());
      parents.putAll(TypeUtil.indexParents(schema.asStruct()));
    }
    for (Snapshot snapshot : table.snapshots()) {
      if (table.schemasById().get(snapshot.schemaId()) instanceof Schema schema) {
        lastIds.put(snapshot.sequenceNumber(), schema.highestFieldId());
      }
    }
  }

  /** Whether the table may have files without field ids. */
  public boolean hasImports() {
    return mapping != null;
  }

  FieldIds ids() {
    return idsOf(schemas.stream().<NestedType>map(Schema::asStruct).toList(), mapping);
  }

  private FieldIds idsOf(List<NestedType> versions, @Nullable MappedFields mapped) {
    Map<Integer, String> names = new TreeMap<>();
    Map<Integer, FieldIds> children = new TreeMap<>();
    Map<String, Literal> defaults = new TreeMap<>();
    for (NestedField field : versions.getLast().fields()) {
      int id = field.fieldId();
      names.put(id, field.name());
      if (field.initialDefaultLiteral() != null
          && IcebergTypes.sqlType(field) instanceof Type type) {
        defaults.put(
            field.name(), IcebergTypes.literal(type, field.initialDefaultLiteral().value()));
      }
      if (field.type().isNestedType()) {
        MappedField own = mapped == null ? null : mapped.field(id);
        List<NestedType> inner =
            versions.stream()
                .flatMap(version -> Stream.ofNullable(version.field(id)))
                .filter(version -> version.type().isNestedType())
                .map(version -> version.type().asNestedType())
                .toList();
        children.put(id, idsOf(inner, own == null ? null : own.nestedMapping()));
      }
    }
    List<String> integers =
        versions.getLast().fields().stream()
            .filter(integerFields::has)
            .map(NestedField::name)
            .toList();
    List<String> guessed = GuessedFields.among(versions.getLast().fields(), table);
    Map<String, Integer> mapping = new TreeMap<>();
    if (mapped == null) {
      return new FieldIds(names, mapping, Map.of(), children, defaults, integers, guessed);
    }
    mapped.fields().stream()
        .filter(field -> field.id() != null)
        .forEach(field -> field.names().forEach(name -> mapping.put(name, field.id())));
    return new FieldIds(
        names, mapping, holdersIn(versions, mapping), children, defaults, integers, guessed);
  }

  private static Map<String, List<Integer>> holdersIn(
      List<NestedType> versions, Map<String, Integer> mapping) {
    Map<String, List<Integer>> holders = new TreeMap<>();
    for (NestedType version : versions) {
      for (NestedField field : version.fields()) {
        List<Integer> ids = holders.computeIfAbsent(field.name(), _ -> new ArrayList<>());
        ids.remove(Integer.valueOf(field.fieldId()));
        ids.add(field.fieldId());
      }
    }
    holders.forEach(
        (name, ids) -> {
          if (mapping.get(name) instanceof Integer id && !ids.contains(id)) {
            ids.add(id);
          }
        });
    mapping.forEach((name, id) -> holders.remove(name, List.of(id)));
    return holders;
  }

  /** Takes an entry with the metrics of all its columns. */
  Import importOf(DataFile file) {
    BitSet counted = new BitSet();
    Stream.of(file.valueCounts(), file.nullValueCounts(), file.columnSizes(), file.lowerBounds())
        .filter(Objects::nonNull)
        .flatMap(metric -> metric.keySet().stream())
        .forEach(
            leaf -> {
              Integer first = known.contains(leaf) ? leaf : Integer.valueOf(Import.FORGOTTEN);
              for (Integer id = first; id != null && !counted.get(id); id = parents.get(id)) {
                counted.set(id);
              }
            });
    // Version 1 of the format numbers nothing. If the file's snapshot has expired, a later one
    // does.
    Long sequence = file.fileSequenceNumber();
    var since = sequence == null || sequence == 0 ? null : lastIds.ceilingEntry(sequence);
    return new Import(
        Arrays.stream(counted.toLongArray()).boxed().toList(),
        since == null ? table.lastColumnId() : since.getValue());
  }
}
