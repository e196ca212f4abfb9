package dev.daybreak.script;

import static java.util.Objects.requireNonNullElse;

import dev.daybreak.engine.expr.Constants;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Ids;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.NestedExprs;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.OutputFormat;
import dev.daybreak.plan.Query;
import dev.daybreak.plan.Select;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.table.IcebergUrl;
import dev.daybreak.planner.QueryTarget;
import dev.daybreak.sql.scalar.Build;
import dev.daybreak.sql.scalar.Dialect;
import dev.daybreak.sql.syntax.Statement;
import dev.daybreak.storage.store.ObjectInfo;
import dev.daybreak.storage.store.ObjectStore;
import dev.daybreak.storage.store.ObjectStores;
import dev.daybreak.storage.store.Outputs;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Binds INSERT OVERWRITE DIRECTORY. No store replaces several files in one step, so the rows are
 * one object, and the folder must have no other that a reader would take for rows.
 */
public record Exports(Binding binding, Statement.Export export) {
  /** The option that leaves a folder with files as it is: {@code error} or {@code ignore}. */
  public static final String IF_EXISTS = "daybreak.ifExists";

  /** The option that adds a file beside the folder's others. Its value is a new part of a name. */
  public static final String APPEND = "daybreak.append";

  private static final String FILE = "/part-00000.";
  private static final int PROBED_FILES = 100;

  /** Readers of a folder pass over names such as {@code _SUCCESS} and {@code .part.crc}. */
  private static final Pattern HIDDEN = Pattern.compile("/[._][^/=]*(/|$)");

  static String urlOf(Statement.Export export) {
    String folder =
        IcebergUrl.place(IcebergUrl.of(export.folder().replaceFirst("^file:(//)?", "")));
    String added = export.options().get(APPEND);
    if (added != null && !added.matches("[\\w-]{1,64}")) {
      throw new JobException(
          ErrorCode.INVALID_ARGUMENT,
          APPEND + " is 1 to 64 letters, digits, hyphens and underscores.");
    }
    return ObjectStores.absolute(folder)
        + (added == null ? FILE : "/part-00000-" + added + ".")
        + (export.format().equals("text") ? "txt" : export.format());
  }

  Bound bind() {
    ObjectStore store = binding.resources().store();
    String url = binding.resources().writable(urlOf(export));
    Outputs.requireRoomFor(store, url);
    String ifExists = export.options().get(IF_EXISTS);
    String folder = url.substring(0, url.lastIndexOf('/') + 1);
    if (ifExists != null && !ifExists.matches("error|ignore")) {
      throw new JobException(ErrorCode.INVALID_ARGUMENT, IF_EXISTS + " is error or ignore.");
    }
    if (ifExists != null && hasRows(store, folder, null)) {
      if (ifExists.equals("ignore")) {
        return new Bound.SessionChange(binding.session());
      }
      throw new JobException(
          ErrorCode.OUTPUT_EXISTS,
          "The folder %s already has files. Overwrite it, or choose another.".formatted(folder));
    }
    boolean appends = export.options().containsKey(APPEND);
    if (!appends) {
      requireAlone(store, url);
    }
    String replaces =
        appends || ifExists != null ? null : store.head(url).map(ObjectInfo::etag).orElse(null);
    Query rows =
        binding.plan(
            binding.scriptOf(export.query()), new QueryTarget(OutputFormat.PARQUET, null, null));
    return new Bound.Export(url, replaces, binding.text().at(export, () -> formatted(rows)));
  }

  /** Whether a job is such a statement's. Only the id of a statement has a hyphen. */
  public static boolean is(String job, String output) {
    return job.contains("-") && output.startsWith(FILE, output.lastIndexOf('/'));
  }

  /** This is checked again before the commit, when the job owns the folder. */
  public static void requireAlone(ObjectStore store, String url) {
    String folder = url.substring(0, url.lastIndexOf('/'));
    if (hasRows(store, folder + "/", url)) {
      throw new JobException(
          ErrorCode.OUTPUT_EXISTS,
          "Cannot overwrite %s: it has other files, and those cannot be replaced in one step. Delete them once, or choose another directory."
              .formatted(folder));
    }
  }

  /** Whether it may have a file that readers take for rows, apart from one. */
  private static boolean hasRows(ObjectStore store, String folder, @Nullable String except) {
    List<ObjectInfo> files = store.list(folder, PROBED_FILES);
    return files.size() == PROBED_FILES
        || files.stream()
            .anyMatch(
                file ->
                    (except == null || file.size() > 0)
                        && !file.url().equals(except)
                        && !HIDDEN.matcher(file.url().substring(folder.length() - 1)).find());
  }

  private Query formatted(Query rows) {
    Map<String, String> options = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    options.putAll(export.options());
    options.remove(IF_EXISTS);
    options.remove(APPEND);
    var settings = new ExportSettings(binding, export);
    settings.requireOneFile();
    if (export.format().equals("parquet")) {
      return new Query(
          rows.select(), rows.tables(), settings.parquetFormat(options, rows.select().fields()));
    }
    settings.requirePlainText(options.remove("compression"));
    String asked = requireNonNullElse(options.remove("header"), "false");
    if (!asked.matches("(?i)true|false")) {
      throw new JobException(ErrorCode.INVALID_ARGUMENT, "The option header is true or false.");
    }
    boolean header = Boolean.parseBoolean(asked) && export.format().equals("csv");
    Select select = rows.select();
    var ids = new Ids(select.nextId());
    Symbol line = ids.symbol("line", Type.VARCHAR);
    return new Query(
        new Select(
            Nodes.extend(
                select.root(),
                Map.of(line, lineOf(select.names(), List.copyOf(select.columns()), options))),
            List.of(line),
            List.of(header ? headerOf(select.names(), options) : ""),
            ResultColumns.wholeOrderOf(select),
            ids.next()),
        rows.tables(),
        OutputFormat.LINES);
  }

  /** Spark's writers of these formats are those of {@code to_csv} and {@code to_json}. */
  private Expr lineOf(List<String> names, List<Expr> values, Map<String, String> options) {
    if (export.format().equals("text")) {
      if (!options.isEmpty()
          || values.size() != 1
          || !values.getFirst().type().equals(Type.VARCHAR)) {
        throw new JobException(
            ErrorCode.NOT_SUPPORTED, "The format text takes one column of strings, and no option.");
      }
      return Build.coalesce(values.getFirst(), Literal.of(""));
    }
    Dialect spark = SparkText.dialectOf(binding.session(), binding.environment());
    Expr row = NestedExprs.struct(names, values);
    List<Expr> entries =
        options.entrySet().stream()
            .flatMap(each -> Stream.of(each.getKey(), each.getValue()))
            .<Expr>map(Literal::of)
            .toList();
    return spark.call(
        "to_" + export.format(),
        entries.isEmpty() ? List.of(row) : List.of(row, spark.call("map", entries)));
  }

  private String headerOf(List<String> names, Map<String, String> options) {
    Expr line = lineOf(names, names.stream().<Expr>map(Literal::of).toList(), options);
    return ((Literal.Text) Constants.evaluate(line)).value();
  }
}
