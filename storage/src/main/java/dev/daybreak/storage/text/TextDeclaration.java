package dev.daybreak.storage.text;

import dev.daybreak.plan.Field;
import dev.daybreak.plan.table.TableFormat;
import dev.daybreak.plan.table.TableSchema;
import dev.daybreak.plan.table.TableSpec;
import dev.daybreak.plan.table.TextOptions;
import dev.daybreak.storage.source.ScanRequest;
import java.util.Collection;
import java.util.List;

/**
 * What a reader is told of a table's text files.
 *
 * @param columns the declared ones, in order and less those of partitions; or none
 * @param files how many the table has, each of which may look like a report by chance
 */
public record TextDeclaration(TextOptions options, List<String> columns, int files) {
  public static TextDeclaration of(TableSpec spec, Collection<String> partitionKeys, int files) {
    return new TextDeclaration(
        spec.options(),
        spec.columns().stream()
            .map(Field::name)
            .filter(name -> !partitionKeys.contains(ScanRequest.keyOf(name)))
            .toList(),
        files);
  }

  static TextDeclaration of(TableSchema schema) {
    boolean declared =
        schema.origin() == TableSchema.Origin.DECLARED
            || (schema.text().options().reader() != null && schema.format() == TableFormat.CSV);
    int count = declared ? schema.columns().size() - schema.partitionColumnCount() : 0;
    return new TextDeclaration(
        schema.text().options(),
        schema.columns().stream().limit(count).map(Field::name).toList(),
        Math.max(1, schema.text().files()));
  }
}
