package dev.daybreak.script;

import static java.util.Objects.requireNonNullElse;

import dev.daybreak.engine.expr.Constants;
import dev.daybreak.engine.spark.DocumentOptions;
import dev.daybreak.plan.Call;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Field;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.Ids;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.NameCase;
import dev.daybreak.plan.NestedExprs;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.Query;
import dev.daybreak.plan.Select;
import dev.daybreak.plan.SortKey;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.Type;
import dev.daybreak.sql.FileTables;
import dev.daybreak.sql.scalar.Build;
import dev.daybreak.sql.scalar.spark.SparkDialect;
import dev.daybreak.storage.source.Partitions;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Gives an export's rows the form in which they are written: the files' columns or their line, and
 * then the text of each partition's folder.
 *
 * @param partitions the names of those folders, as the statement lists them
 * @param texts those of them that are strings
 * @param fields the columns that the files hold
 */
record ExportRows(
    Query query,
    List<String> partitions,
    List<String> texts,
    List<Field> fields,
    String extension) {
  static ExportRows of(Query rows, List<String> partitionBy, ExportSettings settings) {
    Select select = rows.select();
    SparkDialect spark =
        SparkText.dialectOf(settings.binding().session(), settings.binding().environment());
    List<Integer> folders = partitionBy.stream().map(name -> positionOf(name, select)).toList();
    List<Integer> kept =
        IntStream.range(0, select.names().size())
            .boxed()
            .filter(i -> !folders.contains(i))
            .toList();
    if (kept.isEmpty() || Set.copyOf(folders).size() < folders.size()) {
      throw new JobException(
          ErrorCode.INVALID_ARGUMENT,
          "Partition by each column at most once, and leave one for the files.");
    }
    List<Field> fields = kept.stream().map(select.fields()::get).toList();
    ExportSettings.Codec codec = settings.codecFor(fields);
    List<String> names = new ArrayList<>(kept.stream().map(select.names()::get).toList());
    List<Symbol> columns = new ArrayList<>(kept.stream().map(select.columns()::get).toList());
    var ids = new Ids(select.nextId());
    Map<Symbol, Expr> computed = new LinkedHashMap<>();
    if (settings.format().equals("orc")) {
      Expr struct = NestedExprs.struct(names, List.copyOf(columns));
      Symbol row = ids.symbol("row", struct.type());
      computed.put(row, struct);
      columns = new ArrayList<>(List.of(row));
      names = new ArrayList<>(List.of("row"));
    } else if (!settings.format().equals("parquet")) {
      Symbol line = ids.symbol("line", Type.VARCHAR);
      computed.put(line, lineOf(names, List.copyOf(columns), settings, spark));
      columns = new ArrayList<>(List.of(line));
      names = new ArrayList<>(List.of(headerOf(names, settings, spark)));
    }
    List<SortKey> order = new ArrayList<>();
    for (int i : folders) {
      Symbol text = ids.symbol("folder", Type.VARCHAR);
      computed.put(
          text, folderText(select.fields().get(i), select.columns().get(i), settings, spark));
      columns.add(text);
      names.add(select.names().get(i));
      order.add(SortKey.ascending(text));
    }
    Set<Symbol> inFiles = Set.copyOf(kept.stream().map(select.columns()::get).toList());
    order.addAll(select.order());
    ResultColumns.wholeOrderOf(select).stream()
        .skip(select.order().size())
        .filter(key -> inFiles.contains(key.symbol()))
        .forEach(order::add);
    Select written =
        computed.isEmpty()
            ? select
            : new Select(Nodes.extend(select.root(), computed), columns, names, order, ids.next());
    List<String> texts =
        partitionBy.stream()
            .filter(name -> select.fields().get(positionOf(name, select)).type().string())
            .toList();
    return new ExportRows(
        new Query(written, rows.tables(), codec.format()),
        partitionBy,
        texts,
        fields,
        codec.extension());
  }

  private static int positionOf(String name, Select select) {
    List<String> found = select.names().stream().filter(NameCase.sameAs(name)).toList();
    if (found.size() != 1) {
      throw new JobException(
          ErrorCode.UNKNOWN_NAME,
          "Cannot partition by \"%s\": the query has %d columns of that name."
              .formatted(name, found.size()));
    }
    return select.names().indexOf(found.getFirst());
  }

  private static Expr folderText(
      Field field, Symbol column, ExportSettings settings, SparkDialect spark) {
    Type type = field.type();
    if (type.nested()
        || type.interval()
        || type.equals(Type.BINARY)
        || (type.kind() == Type.Kind.TIMESTAMP && settings.options().containsKey("timeZone"))) {
      throw settings.unsupported(
          "A partition of the type %s (cast \"%s\" to STRING)".formatted(type, field.name()));
    }
    return folderText(column, spark);
  }

  /** Null and the empty string share one folder. */
  static Expr folderText(Expr value, SparkDialect spark) {
    Expr text = spark.cast(Function.CAST, value, Type.VARCHAR);
    return Build.coalesce(
        spark.call("nullif", List.of(text, Literal.of(""))), Literal.of(Partitions.NULL));
  }

  /** Spark's writers of these formats are those of {@code to_csv} and {@code to_json}. */
  private static Expr lineOf(
      List<String> names, List<Expr> values, ExportSettings settings, SparkDialect spark) {
    Expr line;
    if (settings.format().equals("text")) {
      if (!settings.ofLines().isEmpty()
          || values.size() != 1
          || !values.getFirst().type().equals(Type.VARCHAR)) {
        throw new JobException(
            ErrorCode.NOT_SUPPORTED,
            "The format text takes one column of strings, and no option of CSV or JSON.");
      }
      line = Build.coalesce(values.getFirst(), Literal.of(""));
    } else if (settings.isHiveText()) {
      Expr row = NestedExprs.struct(names, values);
      FileTables.requireFitForHive(row.type().children());
      Map<String, String> options = new TreeMap<>();
      settings.ofLines().forEach((name, value) -> options.put(NameCase.fold(name), value));
      String zone = requireNonNullElse(options.remove("timezone"), spark.zone().getId());
      if (options.size() > 2) {
        throw settings.unsupported("For Hive's text, an option of CSV");
      }
      line =
          Call.of(
              Function.SPARK,
              Type.VARCHAR,
              Literal.of("to_hive"),
              row,
              Literal.of(zone),
              Literal.of(DocumentOptions.pack(options)));
    } else {
      Expr row = NestedExprs.struct(names, values);
      List<Expr> entries =
          settings.ofLines().entrySet().stream()
              .flatMap(each -> Stream.of(each.getKey(), each.getValue()))
              .<Expr>map(Literal::of)
              .toList();
      line =
          spark.call(
              "to_" + settings.format(),
              entries.isEmpty() ? List.of(row) : List.of(row, spark.call("map", entries)));
    }
    if (settings.lineEnd().isEmpty()) {
      return line;
    }
    if (settings.format().equals("csv") && !settings.isHiveText()) {
      // Spark writes an LF within a field as the line separator too.
      line =
          spark.call(
              "replace", List.of(line, Literal.of("\n"), Literal.of(settings.lineEnd() + "\n")));
    }
    return spark.call("concat", List.of(line, Literal.of(settings.lineEnd())));
  }

  /** Empty if there is none. */
  private static String headerOf(List<String> names, ExportSettings settings, SparkDialect spark) {
    if (!settings.flag("header") || !settings.format().equals("csv")) {
      return "";
    }
    Expr line = lineOf(names, names.stream().<Expr>map(Literal::of).toList(), settings, spark);
    return ((Literal.Text) Constants.evaluate(line)).value();
  }
}
