package dev.daybreak.storage.iceberg;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Map;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.rest.RESTCatalogProperties;
import org.apache.iceberg.rest.RESTResponse;
import org.apache.iceberg.rest.RESTUtil;
import org.apache.iceberg.rest.responses.LoadTableResponse;
import org.apache.iceberg.rest.responses.LoadTableResponseParser;
import org.jspecify.annotations.Nullable;

/**
 * A table as a catalog gives it. The library's own reply drops {@code read-restrictions}.
 *
 * @param masked whether readers must filter its rows or mask its columns
 */
record LoadedTable(TableMetadata metadata, Map<String, String> config, boolean masked)
    implements RESTResponse {
  private static final String RESTRICTIONS = "read-restrictions";

  static LoadedTable of(JsonNode reply) {
    LoadTableResponse table = LoadTableResponseParser.fromJson(reply);
    boolean masked = false;
    for (JsonNode rule : reply.path(RESTRICTIONS)) {
      // The filter "true" keeps every row.
      masked |= rule.isContainerNode() ? !rule.isEmpty() : !rule.isNull() && !rule.booleanValue();
    }
    return new LoadedTable(table.tableMetadata(), table.config(), masked);
  }

  /** What forbids reading the table's files as they are, or null. */
  @Nullable String restriction(Map<String, String> catalogConfig) {
    String key = RESTCatalogProperties.SCAN_PLANNING_MODE;
    if ("server".equalsIgnoreCase(RESTUtil.merge(catalogConfig, config).get(key))) {
      return key + "=server";
    }
    return masked ? RESTRICTIONS : null;
  }

  @Override
  public void validate() {}
}
