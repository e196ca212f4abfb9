package dev.daybreak.connect.plan;

import dev.daybreak.connect.arrow.ClientRows;
import dev.daybreak.connect.arrow.DataTypes;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.Type;
import dev.daybreak.sql.syntax.Expression;
import dev.daybreak.sql.syntax.Expression.Name;
import dev.daybreak.sql.syntax.Language;
import dev.daybreak.sql.syntax.Names;
import dev.daybreak.sql.syntax.Query;
import dev.daybreak.sql.syntax.Source;
import dev.daybreak.sql.syntax.SqlText;
import dev.daybreak.sql.syntax.StatementText;
import dev.daybreak.sql.syntax.SyntaxTrees;
import dev.daybreak.sql.syntax.TypeName;
import dev.daybreak.storage.arrow.ArrowReader;
import dev.daybreak.storage.arrow.Values;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.spark.connect.proto.DataType;
import org.apache.spark.connect.proto.LocalRelation;
import org.apache.spark.connect.proto.Range;
import org.apache.spark.connect.proto.Read;
import org.apache.spark.connect.proto.SQL;
import org.apache.spark.connect.proto.UnresolvedTableValuedFunction;
import org.apache.spark.connect.proto.WithRelations;

/** The relations that have no input. */
record Leaves(Steps steps) {
  /** A longer range does not count as local rows. */
  private static final int MAX_LOCAL_RANGE = 10_000;

  static Source sourceOf(Read read, Trees tree) {
    if (read.getIsStreaming()) {
      throw Messages.unsupported("Streaming");
    }
    if (read.hasNamedTable()) {
      return table(
          read.getNamedTable().getUnparsedIdentifier(), read.getNamedTable().getOptionsMap(), tree);
    }
    Read.DataSource source = read.getDataSource();
    Map<String, String> options = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    options.putAll(source.getOptionsMap());
    List<String> paths =
        Nodes.concat(source.getPathsList(), Stream.ofNullable(options.remove("path")).toList());
    String format = source.getFormat().isEmpty() ? "parquet" : Names.fold(source.getFormat());
    if (paths.isEmpty() || source.getPredicatesCount() > 0) {
      throw Messages.unsupported("A read in the format %s with no path".formatted(format));
    }
    if (format.equals("iceberg") && paths.size() == 1 && !paths.getFirst().contains("/")) {
      return table(paths.getFirst(), options, tree);
    }
    TypeName schema =
        source.getSchema().isEmpty() ? null : DataTypes.nameOf(DataTypes.parse(source.getSchema()));
    if (schema != null && !(schema instanceof TypeName.StructOf)) {
      throw new JobException(ErrorCode.TYPE_MISMATCH, "The schema of a read must be a struct.");
    }
    return new Source.Files(
        tree.at(), format, paths, options, (TypeName.StructOf) schema, List.of());
  }

  private static Source table(String name, Map<String, String> options, Trees tree) {
    if (!options.isEmpty()) {
      throw Messages.unsupported(
          "The option %s of a table".formatted(Collections.min(options.keySet())));
    }
    return new Source.Named(tree.at(), new Name(tree.at(), Trees.partsOf(name)));
  }

  static Query queryOf(String sql) {
    if (new StatementText(sql, 1, 1).parse(Language.SPARK, Map.of()) instanceof Query query) {
      return query;
    }
    throw Messages.unsupported("A command as a part of a DataFrame");
  }

  /** The names under which {@code spark.sql("... {df}", df=df)} reads its DataFrames. */
  static List<String> namesIn(WithRelations with) {
    return with.getRoot().hasSql()
        ? with.getReferencesList().stream().map(each -> each.getSubqueryAlias().getAlias()).toList()
        : List.of();
  }

  Frame read(Read read) {
    Source source = sourceOf(read, steps.tree());
    Frame frame = steps.fresh(steps.tree().everything(source), false);
    return source instanceof Source.Named table
        ? frame.with(
            frame.columns.stream().map(column -> column.in(table.name().toString())).toList())
        : frame;
  }

  Frame sql(SQL sql, WithRelations with) {
    Trees tree = steps.tree();
    Query query = queryOf(sql.getQuery());
    boolean local =
        SyntaxTrees.find(query, Source.class)
            .noneMatch(
                source -> !(source instanceof Source.Derived || source instanceof Source.Renamed));
    Query whole =
        tree.with(
            namesIn(with),
            i -> tree.everything(steps.bind(with.getReferences(i), Set.of()).source()),
            query);
    return Frame.of(steps.frames().bind(whole, new SqlText(sql.getQuery())), local, tree);
  }

  Frame range(Range range) {
    Trees tree = steps.tree();
    var call =
        tree.call(
            "range",
            tree.number(range.getStart()),
            tree.number(range.getEnd()),
            tree.number(range.getStep()));
    Frame frame =
        steps.fresh(
            tree.everything(new Source.Generated(tree.at(), call)),
            ((double) range.getEnd() - (double) range.getStart()) / (double) range.getStep()
                <= MAX_LOCAL_RANGE);
    return frame.with(List.of(Attribute.fresh(0, "id", false)));
  }

  Frame generated(UnresolvedTableValuedFunction function) {
    Trees tree = steps.tree();
    var call =
        tree.call(
            Names.fold(function.getFunctionName()),
            function.getArgumentsList().stream().map(steps.valuesOf()::value).toList());
    return steps.fresh(tree.everything(new Source.Generated(tree.at(), call)), true);
  }

  Frame oneRow() {
    return steps
        .fresh(Query.selecting(steps.tree().at(), List.of(steps.tree().number(0)), null), true)
        .with(List.of());
  }

  Frame local(LocalRelation local) {
    Trees tree = steps.tree();
    ArrowReader.Table sent = ClientRows.read(local.getData());
    DataType declared =
        local.hasSchema()
            ? DataTypes.parse(local.getSchema())
            : DataTypes.of(Type.struct(sent.fields()));
    List<DataType.StructField> fields =
        declared.hasStruct()
            ? declared.getStruct().getFieldsList()
            : List.of(
                DataType.StructField.newBuilder()
                    .setName("value")
                    .setDataType(declared)
                    .setNullable(true)
                    .build());
    if (sent.rows() > 0 && sent.fields().size() != fields.size()) {
      throw new JobException(
          ErrorCode.TYPE_MISMATCH,
          "The rows have %d columns, and their schema %d."
              .formatted(sent.fields().size(), fields.size()));
    }
    List<Type> types = fields.stream().map(field -> DataTypes.typeOf(field.getDataType())).toList();
    List<List<Expression>> rows = new ArrayList<>();
    for (int row = 0; row < Math.max(1, sent.rows()); row++) {
      List<Expression> values = new ArrayList<>();
      for (int i = 0; i < types.size(); i++) {
        Literal value =
            sent.rows() == 0
                ? new Literal.Null(types.get(i))
                : Values.literalOf(sent.fields().get(i).type(), sent.columns().get(i).get(row));
        var constant = new Expression.Value(tree.at(), value);
        values.add(
            value.type().equals(types.get(i)) ? constant : tree.cast(constant, types.get(i)));
      }
      rows.add(values.isEmpty() ? List.of(tree.nothing()) : values);
    }
    Query all = new Query.Values(tree.at(), rows, rows);
    return steps
        .fresh(
            sent.rows() == 0
                ? new Query.Ordered(tree.at(), all, List.of(), null, tree.number(0))
                : all,
            true)
        .with(
            IntStream.range(0, fields.size())
                .mapToObj(
                    i ->
                        Attribute.fresh(i, fields.get(i).getName(), fields.get(i).getNullable())
                            .described(fields.get(i).getMetadata()))
                .toList());
  }
}
