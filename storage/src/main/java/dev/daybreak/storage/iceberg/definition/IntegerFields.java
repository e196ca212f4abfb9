package dev.daybreak.storage.iceberg.definition;

import dev.daybreak.plan.Field;
import dev.daybreak.plan.Type;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.types.Types;

/**
 * Iceberg keeps a HUGEINT as {@code decimal(38, 0)}, of which {@code 3 // 2} is 1.5. So a property
 * lists the ids of the fields that are integers.
 */
public final class IntegerFields {
  private static final String KEY = "daybreak.integers";
  private static final Types.DecimalType KEPT_AS = Types.DecimalType.of(Type.MAX_PRECISION, 0);

  private final Set<String> ids;

  public IntegerFields(TableMetadata table) {
    ids = new TreeSet<>(List.of(table.property(KEY, "").split(",", -1)));
    ids.remove("");
  }

  /** Another engine may have replaced the table, and kept the ids but not the types. */
  public boolean has(Types.NestedField field) {
    return ids.contains(Integer.toString(field.fieldId())) && field.type().equals(KEPT_AS);
  }

  /** Takes the field's SQL type, and gives it HUGEINT wherever it was written so. */
  public Type writtenType(Types.NestedField field, Type type) {
    if (!type.nested()) {
      return has(field) ? Type.HUGEINT : type;
    }
    List<Types.NestedField> parts = field.type().asNestedType().fields();
    return type.holding(
        IntStream.range(0, parts.size())
            .mapToObj(i -> writtenType(parts.get(i), type.child(i)))
            .toList());
  }

  /** A table that has been made, or replaced, with these among its columns. */
  public static TableMetadata defined(TableMetadata table, List<Field> columns) {
    var integers = new IntegerFields(table);
    integers.ids.clear();
    return integers.recorded(table, columns);
  }

  /** A table that has been given these fields, each named by its path with dots. */
  static TableMetadata altered(TableMetadata table, List<Field> fields) {
    return new IntegerFields(table).recorded(table, fields);
  }

  private TableMetadata recorded(TableMetadata table, List<Field> fields) {
    for (Field field : fields) {
      if (table.schema().findField(field.name()) instanceof Types.NestedField kept) {
        note(kept, field.type());
      }
    }
    String list = String.join(",", ids);
    return list.equals(table.property(KEY, ""))
        ? table
        : TableMetadata.buildFrom(table).setProperties(Map.of(KEY, list)).build();
  }

  private void note(Types.NestedField kept, Type type) {
    String id = Integer.toString(kept.fieldId());
    var _ = type.equals(Type.HUGEINT) ? ids.add(id) : ids.remove(id);
    if (kept.type().isNestedType()) {
      for (Types.NestedField part : kept.type().asNestedType().fields()) {
        type.children().stream()
            .filter(child -> child.name().equals(part.name()))
            .forEach(child -> note(part, child.type()));
      }
    }
  }
}
