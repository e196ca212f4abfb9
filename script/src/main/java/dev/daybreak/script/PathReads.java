package dev.daybreak.script;

import static java.util.Objects.requireNonNull;

import dev.daybreak.engine.spark.LegacyTimes;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Field;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.NameCase;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.table.IcebergUrl;
import dev.daybreak.plan.table.PinnedFile;
import dev.daybreak.plan.table.PinnedTable;
import dev.daybreak.plan.table.SparkReader;
import dev.daybreak.plan.table.StoredRows;
import dev.daybreak.plan.table.TableSpec;
import dev.daybreak.sql.FileTables;
import dev.daybreak.sql.syntax.Source;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The paths that views and DataFrames read. Spark lists a DataFrame's files once, so a later append
 * adds no row to it. It lists them again only when it refreshes a view or a cache that reads them.
 *
 * <p>Among a cache's {@linkplain ViewCache#reads reads} a path is {@code files:KEPT_AS:PATH}. A
 * hidden variable counts how often each kept list has been given up.
 */
final class PathReads {
  private static final String PREFIX = "files:";
  private static final Pattern LOOSE_DATE =
      Pattern.compile(
          "(?<=/)([^/=]+)=(?!\\d{4}-\\d\\d-\\d\\d/)\\d{4,7}-\\d\\d?-\\d\\d?(([ T]|%20)[^/]*)?(?=/)");

  private PathReads() {}

  static Stream<String> of(Source.Files files) {
    String keptAs = files.options().getOrDefault(FileTables.KEPT_AS, "");
    return files.paths().stream().map(path -> PREFIX + keptAs + ":" + FileTables.located(path));
  }

  static PinnedTable pin(String name, FileTables.Wanted wanted, Binding binding) {
    Resources resources = binding.resources();
    if (StoredRows.isTable(name)) {
      return resources.pinUploads(wanted.spec().paths());
    }
    if (!(wanted.keptAs() instanceof String keptAs)) {
      return resources.pinFiles(name, wanted.spec());
    }
    // What is kept has the reader's options too.
    boolean legacy =
        wanted.spec().options().reader() instanceof SparkReader reader
            && reader.flag(LegacyTimes.OPTION);
    PinnedTable kept =
        resources.pinFilesOnce(
            name,
            wanted.spec(),
            keptAs + (legacy ? "-legacy-" : "-") + refreshesOf(keptAs, binding.session()));
    if (binding.overwritten instanceof String folder
        && kept.files().stream().anyMatch(file -> file.url().startsWith(folder))
        && !kept.files().equals(resources.pinFiles(name, wanted.spec()).files())) {
      throw new JobException(
          ErrorCode.INPUT_CHANGED,
          "%s has changed since the DataFrame that would overwrite it listed its files. Read it again."
              .formatted(folder));
    }
    return kept;
  }

  /** Under timeParserPolicy=LEGACY, Spark takes these folders for dates, and drops any time. */
  static void requireNoLooseDates(TableSpec spec, PinnedTable table) {
    for (PinnedFile file : table.files()) {
      Matcher folder = LOOSE_DATE.matcher(file.url());
      while (folder.find()) {
        String column = requireNonNull(folder.group(1));
        if (table.schema().columns().stream().map(Field::name).anyMatch(NameCase.sameAs(column))
            && Stream.concat(spec.columns().stream(), spec.partitionColumns().stream())
                .map(Field::name)
                .noneMatch(NameCase.sameAs(column))) {
          throw new JobException(
              ErrorCode.NOT_SUPPORTED,
              "Under timeParserPolicy=LEGACY, inferring the type of the folder %s is not supported. Declare the column."
                  .formatted(folder.group()));
        }
      }
    }
  }

  /** As in Spark, a write below a path that was read does not count, unless that is a glob. */
  static Predicate<String> inFolder(String written) {
    String folder = spelt(FileTables.located(written));
    return read -> {
      if (!read.startsWith(PREFIX)) {
        return false;
      }
      String path = read.split(":", 3)[2];
      String root = path.replaceFirst("(?s)[^/]*[*?\\[{].*", "");
      return spelt(root).startsWith(folder)
          || (!root.equals(path) && folder.startsWith(spelt(root)));
    };
  }

  private static String spelt(String folder) {
    return IcebergUrl.withoutHadoopScheme(folder + "/").replaceAll("/(\\.?/)+", "/");
  }

  /** The session in which the paths among these reads are listed again. */
  static SessionState listingAgain(Stream<String> reads, SessionState session) {
    SessionState next = session;
    for (String keptAs :
        reads
            .filter(read -> read.startsWith(PREFIX))
            .map(read -> read.split(":", 3)[1])
            .filter(each -> !each.isEmpty())
            .toList()) {
      next =
          next.withVariable(
              variableOf(keptAs), Literal.of(Type.BIGINT, refreshesOf(keptAs, session) + 1));
    }
    return next;
  }

  private static long refreshesOf(String keptAs, SessionState session) {
    return session.variables().get(variableOf(keptAs)) instanceof Literal.Exact count
        ? count.value().longValue()
        : 0;
  }

  private static String variableOf(String keptAs) {
    return NameCase.fold("refreshes of " + keptAs);
  }
}
