package dev.daybreak.connect.plan;

import dev.daybreak.connect.arrow.DataTypes;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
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
import dev.daybreak.sql.syntax.TimeTravel;
import dev.daybreak.sql.syntax.TypeName;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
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
    if (LocalFrames.areUploaded(read)) {
      return LocalFrames.filesOf(read, tree);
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
    var table = new Name(tree.at(), Trees.partsOf(name));
    if (options.isEmpty()) {
      return new Source.Named(tree.at(), table);
    }
    var option = options.entrySet().iterator().next();
    if (options.size() > 1
        || !option.getKey().matches("(?i)versionAsOf|timestampAsOf|snapshot-id")) {
      throw Messages.unsupported(
          "The option %s of a table"
              .formatted(String.join(" with ", new TreeMap<>(options).keySet())));
    }
    return TimeTravel.of(
        table,
        option.getKey().matches("(?i)timestampAsOf") ? "timestamp" : "version",
        tree.text(option.getValue()),
        new SqlText(""));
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
    Frame frame =
        described(
            steps.fresh(steps.tree().everything(source), false), read.getDataSource().getSchema());
    if (source instanceof Source.Files files && files.format().equals("json")) {
      // Spark takes a field that is always null for a string.
      Trees tree = steps.tree();
      Map<Attribute, Expression> strings = new HashMap<>();
      frame.columns.stream()
          .filter(column -> frame.typeOf(column).equals(Type.UNTYPED))
          .forEach(column -> strings.put(column, tree.cast(frame.nameOf(column), Type.VARCHAR)));
      return new Projections(steps, frame, Set.of()).replacing(strings);
    }
    return source instanceof Source.Named table
        ? frame.with(
            frame.columns.stream().map(column -> column.in(table.name().toString())).toList())
        : frame;
  }

  /** With the metadata of a declared schema, which only its form in JSON has. */
  private static Frame described(Frame frame, String schema) {
    List<Attribute> columns = new ArrayList<>(frame.columns);
    if (schema.startsWith("{")) {
      for (var field : DataTypes.parse(schema).getStruct().getFieldsList()) {
        columns.replaceAll(
            column ->
                column.isCalled(field.getName()) ? column.described(field.getMetadata()) : column);
      }
    }
    return frame.with(columns);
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
    return frame.with(List.of(Attribute.fresh(0, "id", Nulls.of(false))));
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
}
