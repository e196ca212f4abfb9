package dev.daybreak.storage.iceberg.commit;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.daybreak.storage.iceberg.metadata.StandIn;
import java.util.Map;
import java.util.TreeMap;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.types.Type;

/**
 * Columns that a table was once partitioned by, and no longer has. The library types each
 * partitioning by the current columns, so it would write null for these into a manifest that it
 * copies. Delete files would then no longer match their data files.
 */
final class DroppedSources {
  private DroppedSources() {}

  /** The table with those columns, only to build a snapshot on. It is the same if it has none. */
  static TableMetadata restoredIn(TableMetadata table) {
    Map<Integer, Type> dropped = lastTypes(table);
    if (dropped.isEmpty()) {
      return table;
    }
    ObjectNode json = StandIn.treeOf(table);
    for (JsonNode schema : json.withArrayProperty("schemas")) {
      if (schema.path("schema-id").asInt() == table.currentSchemaId()) {
        dropped.forEach(
            (id, type) ->
                schema
                    .withArrayProperty("fields")
                    .addObject()
                    .put("id", id)
                    .put("name", "daybreak_dropped_" + id)
                    .put("required", false)
                    .put("type", type.toString()));
      }
    }
    for (JsonNode spec : json.withArrayProperty("partition-specs")) {
      for (JsonNode field : spec.path("fields")) {
        // A field that has a column's name must have that column for its source.
        if (dropped.containsKey(field.path("source-id").asInt())
            && table.schema().findField(field.path("name").asText()) != null) {
          ((ObjectNode) field)
              .put("name", "daybreak_dropped_field_" + field.path("field-id").asInt());
        }
      }
    }
    return TableMetadataParser.fromJson(json);
  }

  private static Map<Integer, Type> lastTypes(TableMetadata table) {
    Map<Integer, Type> dropped = new TreeMap<>();
    for (PartitionSpec spec : table.specs()) {
      for (PartitionField field : spec.fields()) {
        if (table.schema().findField(field.sourceId()) == null) {
          for (Schema schema : table.schemas()) {
            if (schema.findType(field.sourceId()) instanceof Type type) {
              dropped.put(field.sourceId(), type);
            }
          }
        }
      }
    }
    return dropped;
  }
}
