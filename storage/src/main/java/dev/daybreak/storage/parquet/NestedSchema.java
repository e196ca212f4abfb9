package dev.daybreak.storage.parquet;

import static dev.daybreak.storage.parquet.page.Thrift.required;
import static org.apache.parquet.format.FieldRepetitionType.OPTIONAL;
import static org.apache.parquet.format.FieldRepetitionType.REPEATED;

import dev.daybreak.plan.Field;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.NameCase;
import dev.daybreak.plan.Type;
import dev.daybreak.storage.parquet.page.FileColumn;
import dev.daybreak.storage.parquet.page.Levels;
import dev.daybreak.storage.parquet.page.Storage;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.SchemaElement;
import org.jspecify.annotations.Nullable;

/**
 * Reads one nested column from a file's schema. Beside today's lists of three levels, it takes the
 * older forms that Parquet's specification lists, as Hive, Avro, Thrift and Protobuf write them.
 */
final class NestedSchema {
  /** The column has a part that SQL cannot hold. */
  @SuppressWarnings("serial")
  private static final class Unreadable extends RuntimeException {}

  private final List<SchemaElement> elements;
  private final BiFunction<SchemaElement, Integer, FileColumn> leafOf;
  private int next;
  private int leaves;

  private NestedSchema(
      List<SchemaElement> elements, BiFunction<SchemaElement, Integer, FileColumn> leafOf) {
    this.elements = elements;
    this.leafOf = leafOf;
  }

  static boolean isNested(SchemaElement element) {
    return element.getNum_children() > 0 || element.getRepetition_type() == REPEATED;
  }

  /**
   * Null if the column cannot be read, or is beyond the limits of a type.
   *
   * @param elements the column's whole tree, depth first
   * @param leafOf what a leaf, at this position among the column's, would be as a column of its own
   */
  static FileField.@Nullable Group of(
      List<SchemaElement> elements, BiFunction<SchemaElement, Integer, FileColumn> leafOf) {
    try {
      return (FileField.Group) new NestedSchema(elements, leafOf).field(Levels.ROOT, 0);
    } catch (Unreadable | JobException _) {
      return null;
    }
  }

  /** A repeated field outside a list or a map is itself a list, which is never null. */
  private FileField field(Levels outer, int depth) {
    SchemaElement element = elements.get(next++);
    if (element.getRepetition_type() == REPEATED) {
      return array(element, outer, value(element, outer.repeated(), depth + 1));
    }
    return value(
        element, element.getRepetition_type() == OPTIONAL ? outer.optional() : outer, depth);
  }

  private FileField value(SchemaElement element, Levels levels, int depth) {
    readable(depth <= Type.MAX_DEPTH);
    if (element.getNum_children() == 0) {
      return leaf(element, levels);
    }
    ConvertedType old = element.getConverted_type();
    var logical = element.getLogicalType();
    if (old == ConvertedType.LIST || (logical != null && logical.isSetLIST())) {
      return list(element, levels, depth);
    }
    if (old == ConvertedType.MAP
        || old == ConvertedType.MAP_KEY_VALUE
        || (logical != null && logical.isSetMAP())) {
      return map(element, levels, depth);
    }
    readable(old == null && logical == null);
    List<FileField> fields = fields(element, levels, depth);
    readable(
        fields.stream().map(field -> NameCase.fold(field.name())).distinct().count()
            == fields.size());
    Type type =
        Type.struct(fields.stream().map(field -> new Field(field.name(), field.type())).toList());
    return group(element, levels, type, fields);
  }

  private FileField leaf(SchemaElement element, Levels levels) {
    FileColumn column = leafOf.apply(element.deepCopy().setRepetition_type(OPTIONAL), leaves);
    readable(column.storage() != Storage.UNREADABLE);
    return new FileField.Leaf(required(element.getName()), idOf(element), levels, column, leaves++);
  }

  private FileField list(SchemaElement list, Levels levels, int depth) {
    SchemaElement repeated = repeatedIn(list);
    boolean isElement =
        repeated.getNum_children() != 1
            || elements.get(next).getRepetition_type() == REPEATED
            || "array".equals(repeated.getName())
            || (list.getName() + "_tuple").equals(repeated.getName());
    return array(
        list,
        levels,
        isElement
            ? value(repeated, levels.repeated(), depth + 1)
            : field(levels.repeated(), depth + 1));
  }

  /** A map with no values is the list of its keys. */
  private FileField map(SchemaElement map, Levels levels, int depth) {
    List<FileField> parts = fields(repeatedIn(map), levels.repeated(), depth);
    readable(parts.size() == 1 || parts.size() == 2);
    return parts.size() == 1
        ? array(map, levels, parts.getFirst())
        : group(map, levels, Type.map(parts.getFirst().type(), parts.getLast().type()), parts);
  }

  private SchemaElement repeatedIn(SchemaElement outer) {
    SchemaElement repeated = elements.get(next++);
    readable(outer.getNum_children() == 1 && repeated.getRepetition_type() == REPEATED);
    return repeated;
  }

  private List<FileField> fields(SchemaElement group, Levels levels, int depth) {
    List<FileField> fields = new ArrayList<>();
    while (fields.size() < group.getNum_children()) {
      fields.add(field(levels, depth + 1));
    }
    return fields;
  }

  private static FileField array(SchemaElement list, Levels levels, FileField element) {
    return group(list, levels, Type.array(element.type()), List.of(element));
  }

  private static FileField group(
      SchemaElement element, Levels levels, Type type, List<FileField> children) {
    return new FileField.Group(required(element.getName()), idOf(element), levels, type, children);
  }

  private static @Nullable Integer idOf(SchemaElement element) {
    return element.isSetField_id() ? element.getField_id() : null;
  }

  private static void readable(boolean condition) {
    if (!condition) {
      throw new Unreadable();
    }
  }
}
