package dev.daybreak.script;

import com.google.common.base.CharMatcher;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.OutputFormat;
import dev.daybreak.plan.Query;
import dev.daybreak.plan.table.FolderOutput;
import dev.daybreak.plan.table.IcebergUrl;
import dev.daybreak.plan.table.PinnedFile;
import dev.daybreak.plan.table.TableOutput;
import dev.daybreak.planner.QueryTarget;
import dev.daybreak.planner.stage.FileLayout;
import dev.daybreak.sql.syntax.CatalogStatement;
import dev.daybreak.sql.syntax.Statement;
import dev.daybreak.storage.folder.OutputFolder;
import dev.daybreak.storage.source.Partitions;
import dev.daybreak.storage.store.ObjectInfo;
import dev.daybreak.storage.store.ObjectStore;
import dev.daybreak.storage.store.ObjectStores;
import dev.daybreak.storage.store.Outputs;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Binds a write of plain files to a folder. No store changes several files in one step, so unless
 * the team may write {@linkplain FolderOutput folders}, the rows must be one object that stands
 * alone or is added.
 */
public final class Exports {
  /** The option that leaves a folder with files as it is: {@code error} or {@code ignore}. */
  public static final String IF_EXISTS = "daybreak.ifExists";

  /** The option that adds files beside the folder's others. Its value is a new part of a name. */
  public static final String APPEND = "daybreak.append";

  /** The option that asks for one file in each partition, as Spark's {@code coalesce(1)} gives. */
  public static final String ONE_FILE = "daybreak.oneFile";

  private static final Pattern ONE_FILE_HINT =
      Pattern.compile("(?i)/\\*\\+[^*]{0,999}\\b(coalesce|repartition)\\s*\\(\\s*1\\s*[,)]");

  private static final String FILE = "/part-00000.";
  private static final int PROBED_FILES = 100;
  private static final long BLOCK_ROWS = 1 << 20;

  private static final String WAYS_ON =
      "Write an Iceberg table, or have an operator allow folders with 'daybreak team set TEAM --folder-outputs'.";

  private final Binding binding;
  private final ExportSettings settings;
  private final ObjectStore store;
  private final List<String> partitions;
  private final String scope;

  /** With its last slash. */
  private final String folder;

  /** Takes the partitions' columns, and the folders that an overwrite is confined to. */
  Exports(ExportSettings settings, String path, List<String> partitions, String scope) {
    this.binding = settings.binding();
    this.settings = settings;
    this.store = binding.resources().store();
    this.partitions = partitions;
    this.scope = scope;
    folder =
        Partitions.folderOf(ObjectStores.real(binding.resources().writable(folderOf(path)) + "/-"));
  }

  static Bound bind(Statement.Export export, Binding binding) {
    if (export.table() instanceof CatalogStatement.CreateView table) {
      return new ExternalTables(binding).create(export, table);
    }
    var settings = new ExportSettings(binding, export, export.format(), export.options());
    return new Exports(settings, export.folder(), export.partitions(), "").bind(export.query());
  }

  Bound bind(dev.daybreak.sql.syntax.Query rows) {
    return bind(
        each -> each.plan(each.scriptOf(rows), new QueryTarget(OutputFormat.PARQUET, null, null)));
  }

  static String folderOf(String path) {
    return ObjectStores.absolute(
        IcebergUrl.place(IcebergUrl.of(path.replaceFirst("^file:(//)?", ""))));
  }

  /** Takes what plans the rows, and pins their input. */
  private Bound bind(Function<Binding, Query> plan) {
    String ifExists = settings.options().get(IF_EXISTS);
    String added = settings.options().get(APPEND);
    if (ifExists != null && !ifExists.matches("error|ignore")) {
      throw new JobException(ErrorCode.INVALID_ARGUMENT, IF_EXISTS + " is error or ignore.");
    }
    if (added != null && !added.matches("[\\w-]{1,64}")) {
      throw new JobException(
          ErrorCode.INVALID_ARGUMENT,
          APPEND + " is 1 to 64 letters, digits, hyphens and underscores.");
    }
    if (ifExists != null && OutputFolder.isWritten(store, folder)) {
      if (ifExists.equals("ignore")) {
        return new Bound.SessionChange(binding.session());
      }
      throw new JobException(
          ErrorCode.OUTPUT_EXISTS,
          "The folder %s already has files. Overwrite it, or choose another.".formatted(folder));
    }
    FolderOutput.Mode mode =
        ifExists != null
            ? FolderOutput.Mode.CREATE
            : added != null
                ? FolderOutput.Mode.APPEND
                : partitions.size() > CharMatcher.is('/').countIn(scope)
                        && settings.overwritesDynamically()
                    ? FolderOutput.Mode.OVERWRITE_PARTITIONS
                    : FolderOutput.Mode.OVERWRITE;
    Resources.FolderOutputs allowed = binding.resources().folderOutputs();
    if (allowed == Resources.FolderOutputs.ALWAYS) {
      return asFolder(mode, plan);
    }
    String url = objectUrl(added);
    JobException obstacle =
        !partitions.isEmpty()
                || settings.maxRowsPerFile() != Long.MAX_VALUE
                || settings.format().equals("orc")
            ? new JobException(
                ErrorCode.NOT_SUPPORTED,
                "Cannot write %s: partitions, maxRecordsPerFile and ORC make several files, which cannot appear in one step. %s"
                    .formatted(folder, WAYS_ON))
            : added == null ? companyOf(store, url) : null;
    if (obstacle == null) {
      Outputs.requireRoomFor(store, url);
      String replaces =
          mode == FolderOutput.Mode.OVERWRITE
              ? store.head(url).map(ObjectInfo::etag).orElse(null)
              : null;
      return new Bound.Export(url, replaces, formatted(plan.apply(binding)).query(), null);
    }
    if (allowed == Resources.FolderOutputs.NEVER) {
      throw obstacle;
    }
    return asFolder(mode, plan);
  }

  private String objectUrl(@Nullable String added) {
    return folder
        + (added == null ? "part-00000" : "part-00000-" + added)
        + (settings.format().equals("parquet")
            ? ".parquet"
            : settings.codecFor(List.of()).extension());
  }

  private Bound asFolder(FolderOutput.Mode mode, Function<Binding, Query> plan) {
    settings.requireSuccessMark();
    OutputFolder.requirePlain(store, folder);
    Query rows = plan.apply(binding);
    String seen = null;
    if (mode != FolderOutput.Mode.APPEND && mode != FolderOutput.Mode.CREATE && readsFolder(rows)) {
      // It must replace no file that came after it had read the folder, so it looks first.
      seen = OutputFolder.digestOf(store, folder);
      Binding again = binding.in(binding.session());
      again.overwritten = folder;
      rows = plan.apply(again);
    }
    ExportRows written = formatted(rows);
    boolean oneFile =
        settings.flag(ONE_FILE) || ONE_FILE_HINT.matcher(binding.source().sql()).find();
    long blockRows =
        oneFile
            ? FolderOutput.ONE_BLOCK
            : BLOCK_ROWS / FileLayout.weightOf(TableOutput.numbered(written.fields()));
    var output =
        new FolderOutput(
            mode,
            written.partitions(),
            written.texts(),
            scope,
            written.extension(),
            blockRows,
            settings.maxRowsPerFile(),
            seen);
    return new Bound.Export(folder, null, written.query().writing(output), null);
  }

  /** Its filters may have left it none of the files, so a table's own place counts too. */
  private boolean readsFolder(Query query) {
    return query.tables().values().stream()
        .flatMap(
            table ->
                Stream.concat(
                    Stream.of(table.schema().url() + "/"),
                    table.files().stream().map(PinnedFile::url)))
        .map(IcebergUrl::withoutHadoopScheme)
        .map(Partitions::folderOf)
        .distinct()
        .anyMatch(place -> ObjectStores.real(place + "-").startsWith(folder));
  }

  private ExportRows formatted(Query rows) {
    return binding.text().at(settings.statement(), () -> ExportRows.of(rows, partitions, settings));
  }

  /** Whether a job writes the one object of a folder. Only the id of a statement has a hyphen. */
  public static boolean is(String job, String output) {
    return job.contains("-") && output.startsWith(FILE, output.lastIndexOf('/'));
  }

  /** This is checked again before the commit, when the job owns the folder. */
  public static void requireAlone(ObjectStore store, String url) {
    if (companyOf(store, url) instanceof JobException refusal) {
      throw refusal;
    }
  }

  /** A refusal, if the object's folder may have another file that readers take for rows. */
  private static @Nullable JobException companyOf(ObjectStore store, String url) {
    String folder = Partitions.folderOf(url);
    List<ObjectInfo> files = store.list(folder, PROBED_FILES);
    return files.size() == PROBED_FILES
            || files.stream()
                .anyMatch(file -> !file.url().equals(url) && OutputFolder.isData(folder, file))
        ? new JobException(
            ErrorCode.OUTPUT_EXISTS,
            "Cannot overwrite %s: it has other files, and those cannot be replaced in one step. %s Or delete them once."
                .formatted(folder, WAYS_ON))
        : null;
  }
}
