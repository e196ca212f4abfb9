package dev.daybreak.connect.plan;

import dev.daybreak.connect.arrow.ClientRows;
import dev.daybreak.connect.arrow.DataTypes;
import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.expr.Constants;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Field;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Type;
import dev.daybreak.sql.FileTables;
import dev.daybreak.sql.syntax.Expression;
import dev.daybreak.sql.syntax.OrderItem;
import dev.daybreak.sql.syntax.Query;
import dev.daybreak.sql.syntax.Source;
import dev.daybreak.storage.arrow.ArrowReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.spark.connect.proto.DataType;
import org.apache.spark.connect.proto.LocalRelation;
import org.apache.spark.connect.proto.Read;
import org.jspecify.annotations.Nullable;

/**
 * The rows of {@code createDataFrame}. A few are values in the plan. More are uploaded in chunks,
 * each of which the session keeps as a Parquet file.
 */
public final class LocalFrames {
  /** After its own columns, a file has the place of each row in it, and its own name. */
  public static final List<Field> PLACE =
      List.of(new Field("row", Type.INTEGER), new Field("chunk", Type.VARCHAR));

  private final Steps steps;

  LocalFrames(Steps steps) {
    this.steps = steps;
  }

  /** The read of these chunks of a session, whose schema is as the client has written it. */
  public static Read readOf(String session, List<String> chunks, String schema) {
    var read = Read.newBuilder();
    read.getDataSourceBuilder()
        .setFormat(FileTables.UPLOADS)
        .setSchema(schema)
        .addAllPaths(chunks.stream().map(chunk -> session + "/" + chunk).toList());
    return read.build();
  }

  static boolean areUploaded(Read read) {
    return read.getDataSource().getFormat().equals(FileTables.UPLOADS);
  }

  static Source filesOf(Read read, Trees tree) {
    return new Source.Files(
        tree.at(),
        FileTables.UPLOADS,
        read.getDataSource().getPathsList().stream().distinct().toList(),
        Map.of(),
        null,
        List.of());
  }

  /** Equal chunks share a file, which a join with the list of chunks repeats. */
  Frame uploaded(Read read) {
    Trees tree = steps.tree();
    Frame files = steps.fresh(tree.everything(filesOf(read, tree)), false);
    List<Expression> stored = files.shownNames();
    int width = stored.size() - PLACE.size();
    List<DataType.StructField> fields =
        fieldsOf(DataTypes.parse(read.getDataSource().getSchema()), width);
    List<List<Expression>> listed = new ArrayList<>();
    for (String path : read.getDataSource().getPathsList()) {
      listed.add(
          List.of(tree.number(listed.size()), tree.text(path.substring(path.indexOf('/') + 1))));
    }
    Frame chunks = steps.fresh(new Query.Values(tree.at(), listed, listed), false);
    Source both =
        new Source.Join(
            tree.at(),
            Source.JoinType.INNER,
            files.source(),
            chunks.source(),
            false,
            false,
            false,
            tree.operator("=", stored.getLast(), chunks.shownNames().getLast()),
            List.of());
    List<Expression> items =
        IntStream.range(0, width)
            .mapToObj(
                i -> {
                  Type type = DataTypes.typeOf(fields.get(i).getDataType());
                  return tree.as(
                      type.equals(Type.UNTYPED) ? tree.nothing() : tree.cast(stored.get(i), type),
                      "#" + i);
                })
            .toList();
    List<OrderItem> order =
        Stream.of(chunks.shownNames().getFirst(), stored.get(width))
            .map(key -> new OrderItem(key, false, true))
            .toList();
    return named(
        steps.fresh(
            new Query.Ordered(
                tree.at(), Query.selecting(tree.at(), items, both), order, null, null),
            false),
        fields);
  }

  Frame of(LocalRelation local) {
    Trees tree = steps.tree();
    ArrowReader.Table sent = ClientRows.read(local.getData());
    List<DataType.StructField> fields =
        fieldsOf(
            local.hasSchema()
                ? DataTypes.parse(local.getSchema())
                : DataTypes.of(Type.struct(sent.fields())),
            sent.rows() == 0 ? null : sent.fields().size());
    List<Type> types = fields.stream().map(field -> DataTypes.typeOf(field.getDataType())).toList();
    List<List<Expression>> rows = new ArrayList<>();
    for (Batch batch : sent.batches()) {
      IntStream.range(0, batch.rows())
          .forEach(
              row ->
                  rows.add(
                      rowOf(
                          types,
                          i ->
                              Constants.valueAt(
                                  batch.column(i), row, sent.fields().get(i).type()))));
    }
    if (rows.isEmpty()) {
      rows.add(rowOf(types, i -> new Literal.Null(types.get(i))));
    }
    Query all = new Query.Values(tree.at(), rows, rows);
    return named(
        steps.fresh(
            sent.rows() == 0
                ? new Query.Ordered(tree.at(), all, List.of(), null, tree.number(0))
                : all,
            true),
        fields);
  }

  private List<Expression> rowOf(List<Type> types, IntFunction<Literal> values) {
    Trees tree = steps.tree();
    return types.isEmpty()
        ? List.of(tree.nothing())
        : IntStream.range(0, types.size())
            .mapToObj(
                i -> {
                  var constant = new Expression.Value(tree.at(), values.apply(i));
                  return constant.value().type().equals(types.get(i))
                      ? constant
                      : tree.cast(constant, types.get(i));
                })
            .toList();
  }

  /** Takes the width of the rows, if there are any. */
  private static List<DataType.StructField> fieldsOf(DataType declared, @Nullable Integer width) {
    List<DataType.StructField> fields =
        declared.hasStruct()
            ? declared.getStruct().getFieldsList()
            : List.of(
                DataType.StructField.newBuilder()
                    .setName("value")
                    .setDataType(declared)
                    .setNullable(true)
                    .build());
    if (width != null && width != fields.size()) {
      throw new JobException(
          ErrorCode.TYPE_MISMATCH,
          "The rows have %d columns, and their schema %d.".formatted(width, fields.size()));
    }
    return fields;
  }

  private static Frame named(Frame rows, List<DataType.StructField> fields) {
    return rows.with(
        IntStream.range(0, fields.size())
            .mapToObj(
                i ->
                    Attribute.fresh(i, fields.get(i).getName(), Nulls.of(fields.get(i)))
                        .described(fields.get(i).getMetadata()))
            .toList());
  }
}
