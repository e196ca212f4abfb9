package dev.daybreak.sql;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import com.google.common.collect.Maps;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import dev.daybreak.engine.spark.DatePatterns;
import dev.daybreak.engine.spark.LegacyTimes;
import dev.daybreak.engine.spark.SparkTimes;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Field;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.NameCase;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.table.IcebergUrl;
import dev.daybreak.plan.table.SparkReader;
import dev.daybreak.plan.table.StoredRows;
import dev.daybreak.plan.table.TableFormat;
import dev.daybreak.plan.table.TableSpec;
import dev.daybreak.plan.table.TextOptions;
import dev.daybreak.sql.scalar.spark.SparkDialect;
import dev.daybreak.sql.scalar.spark.SparkTypes;
import dev.daybreak.sql.syntax.Names;
import dev.daybreak.sql.syntax.Origin;
import dev.daybreak.sql.syntax.Script;
import dev.daybreak.sql.syntax.Source;
import dev.daybreak.sql.syntax.SparkSettings;
import dev.daybreak.sql.syntax.SqlText;
import dev.daybreak.sql.syntax.Syntax;
import dev.daybreak.sql.syntax.SyntaxTrees;
import dev.daybreak.sql.syntax.TimeTravel;
import java.nio.charset.Charset;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Turns the files that a statement names into tables that can be pinned.
 *
 * <p>Invariant: each option is obeyed, or is known to change no row, or is refused by name.
 */
public final class FileTables {
  private static final Map<String, TableFormat> FORMATS =
      Map.of(
          "parquet",
          TableFormat.PARQUET,
          "csv",
          TableFormat.CSV,
          "json",
          TableFormat.JSONL,
          "text",
          TableFormat.TEXT,
          "orc",
          TableFormat.ORC,
          "avro",
          TableFormat.AVRO,
          "delta",
          TableFormat.DELTA);

  /**
   * The option under whose value the pool keeps the first pin of the files, for all later
   * statements. The value is the id of a kept session, a slash and a name.
   */
  public static final String KEPT_AS = "daybreak.kept";

  /**
   * The format of rows that a kept session has uploaded. Its paths are as values of {@link
   * #KEPT_AS}.
   */
  public static final String UPLOADS = "uploaded rows";

  private static final String FLAG = "(?i)true|false";
  private static final String OFF = "(?i)false";
  private static final String ANY = "(?s)[^\\x00]*";

  /** These would have the files read by lines for nothing. */
  private static final String DEFAULTS =
      "(?i)enforceschema=true|(ignore\\w+whitespace|primitivesasstring|dropfieldifallnull)=false";

  private static final String ONE_CHARACTER = "[\\p{ASCII}&&[^\\r\\n\\x00]]";

  /**
   * @param formats those that take it, or none for all
   * @param values a pattern of those that are supported
   * @param byLines whether only from_csv and from_json obey it
   */
  private record Option(Set<TableFormat> formats, String values, boolean byLines) {}

  private static final Map<String, Option> OPTIONS = new HashMap<>();

  static {
    TableFormat csv = TableFormat.CSV;
    TableFormat json = TableFormat.JSONL;
    TableFormat[] listed =
        EnumSet.complementOf(EnumSet.of(TableFormat.DELTA)).toArray(TableFormat[]::new);
    define("basepath pathglobfilter", ANY, false, listed);
    define("recursivefilelookup may_be_empty", FLAG, false, listed);
    define("timezone", ANY, false);
    define("modifiedafter modifiedbefore", ANY, false, listed);
    define("ignoreextension", "(?i)true", false, TableFormat.AVRO);
    define(KEPT_AS, "[\\w-]{1,64}/[\\w-]{1,64}", false, listed);
    define("versionasof", "\\d{1,18}", false, TableFormat.DELTA);
    define("timestampasof", ANY, false, TableFormat.DELTA);
    define("ignorecorruptfiles ignoremissingfiles", OFF, false);
    // These are for writing, or ask for what is always done.
    define("compression codec mergeschema partitionoverwritemode maxrecordsperfile", ANY, false);
    define("samplingratio", ANY, false, csv, json);
    define("quoteall escapequotes", FLAG, false, csv);
    define("datetimerebasemode int96rebasemode", "(?i)corrected|exception", false);
    define("locale", "(?i)en(-US)?", false, csv, json);
    define("preferdate", "(?i)true", false, csv);
    define("allownonnumericnumbers", "(?i)true", false, json);
    define("unescapedquotehandling", "(?i)stop_at_delimiter", false, csv);
    define("positiveinf", "Inf", false, csv);
    define("negativeinf", "-Inf", false, csv);
    // Spark passes over these, which its first reader of CSV had.
    define("parserlib treatemptyvaluesasnulls quotemode", ANY, false, csv);

    define("header inferschema", FLAG, false, csv);
    define("multiline", FLAG, false, csv, json);
    define("sep", "[^\\r\\n\\x00]+", false, csv);
    define("quote escape", ONE_CHARACTER + "?|\\x00", false, csv);
    define("nullvalue", ANY, false, csv);
    define("mode", "(?i)failfast|permissive|dropmalformed", false, csv, json);
    define(SparkReader.CORRUPT_COLUMN, ANY, false, csv, json);
    define(
        "encoding",
        "(?i)utf-?8|us-ascii|iso-8859-\\d+|latin1|(windows-|cp)125\\d",
        true,
        csv,
        json);
    define("dateformat timestampformat timestampntzformat", ANY, true, csv, json);
    define("enforceschema", FLAG, true, csv);
    define("primitivesasstring dropfieldifallnull", FLAG, true, json);
    define("comment", ONE_CHARACTER, true, csv);
    define("ignoreleadingwhitespace ignoretrailingwhitespace", FLAG, true, csv);
    define(
        "allowcomments allowunquotedfieldnames allowsinglequotes allownumericleadingzeros allowbackslashescapinganycharacter allowunquotedcontrolchars",
        FLAG,
        true,
        json);
    define(SparkReader.HIVE_SEPARATORS, ONE_CHARACTER + "{3}", true, csv);
    define(SparkReader.FOR_TYPES, FLAG, true, csv, json);
    define(LegacyTimes.OPTION, "true", true);
    define(SparkReader.INFERRED, FLAG, false, json);
    define(SparkReader.ANY_CASE, FLAG, false, json);
    define("wholetext", FLAG, false, TableFormat.TEXT);
    define("maxcharspercolumn maxcolumns", "-?\\d+", false, csv);
    define("nanvalue", "NaN", false, csv);
    define("emptyvalue", "", false, csv);
    define("linesep", "\\r?\\n", false, csv, json);
    define("prefersdecimal infertimestamp", OFF, false, json);
  }

  private static void define(String names, String values, boolean byLines, TableFormat... formats) {
    Splitter.on(' ')
        .split(names)
        .forEach(name -> OPTIONS.put(name, new Option(Set.of(formats), values, byLines)));
  }

  private FileTables() {}

  /** A table, and the value of any {@link #KEPT_AS}. */
  public record Wanted(TableSpec spec, @Nullable String keptAs) {}

  /** All that a query and its definitions name, by their names in its plan. */
  public static Map<String, Wanted> of(Script script) {
    Map<String, Wanted> tables = new TreeMap<>();
    BiConsumer<Syntax, Origin> add =
        (user, origin) ->
            SyntaxTrees.find(user, Source.Files.class)
                .forEach(
                    files ->
                        tables.put(
                            nameOf(files, origin),
                            new Wanted(
                                specOf(
                                    readBy(script.origin(), inZoneOf(origin, files)),
                                    origin.text()),
                                files.options().get(KEPT_AS))));
    script.defined().forEach(each -> add.accept(each.statement(), each.origin()));
    add.accept(script.query(), script.origin());
    return tables;
  }

  /** Files that are read alike have one name, and so one listing. */
  public static String nameOf(Source.Files written, Origin origin) {
    if (written.format().equals(UPLOADS)) {
      return new StoredRows(
              "upload " + Hashing.sha256().hashUnencodedChars(written.paths().toString()),
              List.of())
          .table();
    }
    Source.Files files = inZoneOf(origin, written);
    String name =
        "%s.`%s`"
            .formatted(
                Names.fold(files.format()),
                files.paths().isEmpty() ? "" : files.paths().getFirst());
    if (files.paths().size() == 1 && files.options().isEmpty() && files.schema() == null) {
      return name;
    }
    Hasher digest = Hashing.sha256().newHasher();
    Consumer<Object> add = part -> digest.putUnencodedChars(part.toString()).putChar('\0');
    files.paths().forEach(add);
    new TreeMap<>(files.options()).entrySet().forEach(add);
    add.accept(files.schema() + " " + files.partitionBy());
    return name + "#" + digest.hash().toString().substring(0, 16);
  }

  /** A stored definition reads times in its own zone, whoever uses it. */
  private static Source.Files inZoneOf(Origin origin, Source.Files files) {
    Map<String, String> options = new TreeMap<>(files.options());
    options.replaceAll(
        (name, value) ->
            name.matches("(?i)timestampasof|modified(after|before)")
                ? Instant.ofEpochMilli(
                        TimeTravel.millisOf(
                            value.strip() + (name.matches("(?i)modified.*") ? zoneOf(files) : ""),
                            files.at(),
                            origin))
                    .toString()
                : value);
    if (origin.outside() != null
        && options.keySet().stream().noneMatch(NameCase.sameAs("timezone"))) {
      options.put(
          "timezone", origin.spark() instanceof SparkSettings spark ? spark.zone().getId() : "UTC");
    }
    return new Source.Files(
        files.at(), files.format(), files.paths(), options, files.schema(), files.partitionBy());
  }

  /** Spark reads its policy for times as a query runs, so the statement's holds within views. */
  private static Source.Files readBy(Origin statement, Source.Files files) {
    if (!statement.hasLegacyTimes()) {
      return files;
    }
    Map<String, String> options = new TreeMap<>(files.options());
    options.put(LegacyTimes.OPTION, "true");
    return new Source.Files(
        files.at(), files.format(), files.paths(), options, files.schema(), files.partitionBy());
  }

  /** What follows a time to put it in the zone of an option, if there is one. */
  private static String zoneOf(Source.Files files) {
    return Maps.filterKeys(files.options(), NameCase.sameAs("timezone")::test).values().stream()
        .map(zone -> " " + zone)
        .findFirst()
        .orElse("");
  }

  public static TableSpec specOf(Source.Files files, SqlText text) {
    return text.at(files, () -> specOf(files));
  }

  private static TableSpec specOf(Source.Files files) {
    TableFormat format =
        files.format().equals(UPLOADS)
            ? TableFormat.PARQUET
            : FORMATS.get(Names.fold(files.format()));
    if (format == null) {
      throw refusal(
          "The format %s is not supported for a path. There are %s. Name an Iceberg table in the catalog, or with --table."
              .formatted(files.format(), new TreeSet<>(FORMATS.keySet())));
    }
    if (files.paths().isEmpty()
        || files.paths().stream().anyMatch(path -> path.isEmpty() || IcebergUrl.is(path))) {
      throw new JobException(ErrorCode.INVALID_ARGUMENT, "This needs the path of files.");
    }
    List<String> paths = files.paths().stream().map(FileTables::located).toList();
    Map<String, String> options = checked(files, format);
    List<Field> all =
        files.schema() == null
            ? List.of()
            : new SparkDialect(true, ZoneOffset.UTC).type(files.schema()).children();
    List<Field> partitions =
        files.partitionBy().stream()
            .map(
                name ->
                    all.stream()
                        .filter(column -> NameCase.same(column.name(), name))
                        .findFirst()
                        .orElseThrow(
                            () ->
                                new JobException(
                                    ErrorCode.UNKNOWN_NAME,
                                    "The partition column \"%s\" is not declared."
                                        .formatted(name))))
            .toList();
    List<Field> columns = all.stream().filter(column -> !partitions.contains(column)).toList();
    if (options.containsKey(SparkReader.HIVE_SEPARATORS)) {
      requireFitForHive(columns);
    } else {
      requireFit(columns, format);
    }

    var corrupt =
        new Field(new SparkReader(options, List.of(), false).corruptColumn(), Type.VARCHAR);
    boolean infersCorrupt =
        columns.isEmpty()
            && format == TableFormat.JSONL
            && options.containsKey(SparkReader.CORRUPT_COLUMN);
    if (infersCorrupt
        || (columns.contains(corrupt)
            && (format == TableFormat.CSV || format == TableFormat.JSONL))) {
      options.putIfAbsent("mode", SparkReader.Mode.PERMISSIVE.name());
      options.put(SparkReader.CORRUPT_COLUMN, corrupt.name());
    }
    if (format == TableFormat.JSONL && columns.isEmpty()) {
      // Spark infers no time from JSON, so a format changes nothing.
      options.keySet().removeIf(name -> name.endsWith("format"));
      options.put(SparkReader.INFERRED, "true");
    }
    if (options.containsKey(LegacyTimes.OPTION)) {
      if (parsesTimes(options, format, columns)) {
        LegacyTimes.requireFitForDocuments(options, true);
      } else {
        options.remove(LegacyTimes.OPTION);
      }
    }
    var reader =
        new SparkReader(
            options, paths.subList(1, paths.size()), needsLines(options, format, columns, corrupt));
    return new TableSpec(
        paths.getFirst(), format, columns, partitions, textOptions(reader, format));
  }

  /** Hive's readers have parsers of their own. */
  private static boolean parsesTimes(
      Map<String, String> options, TableFormat format, List<Field> columns) {
    return (format == TableFormat.CSV || format == TableFormat.JSONL)
        && !options.containsKey(SparkReader.HIVE_SEPARATORS)
        && !options.containsKey(SparkReader.ANY_CASE)
        && (columns.isEmpty()
            ? Boolean.parseBoolean(options.get("inferschema"))
            : SparkTypes.holds(Type.struct(columns), LegacyTimes::governs));
  }

  /** Whether the option is one of CSV or JSON that Spark passes over in this other format. */
  public static boolean meansNothing(String option, String format) {
    Set<TableFormat> owners =
        OPTIONS.get(canonical(option)) instanceof Option known ? known.formats : Set.of();
    return switch (Names.fold(format)) {
      case "", "parquet", "orc" ->
          !owners.isEmpty() && Set.of(TableFormat.CSV, TableFormat.JSONL).containsAll(owners);
      case "json", "text" -> owners.equals(Set.of(TableFormat.CSV));
      default -> false;
    };
  }

  private static String canonical(String option) {
    return Names.fold(option)
        .replaceFirst("^delimiter$", "sep")
        .replaceFirst("^charset$", "encoding");
  }

  public static String located(String path) {
    return path.replaceFirst("^file:(//)?/", "/");
  }

  private static Map<String, String> checked(Source.Files files, TableFormat format) {
    Map<String, String> options = new TreeMap<>();
    files
        .options()
        .forEach(
            (written, value) -> {
              String name = canonical(written);
              Option option = OPTIONS.get(name);
              if (option == null
                  || !(option.formats.isEmpty() || option.formats.contains(format))) {
                throw refusal(
                    "The option %s is not supported for reading %s."
                        .formatted(written, files.format()));
              }
              if (!value.matches(option.values)
                  || (name.equals("encoding") && !Charset.isSupported(value))) {
                throw refusal(
                    "The option %s is not supported with the value '%s'."
                        .formatted(written, value));
              }
              String meant =
                  switch (name) {
                    case "mode" -> value.toUpperCase(Locale.ROOT);
                    case "timezone" -> SparkTimes.zone(value).getId();
                    case "basepath" -> located(value);
                    case "encoding" -> Charset.forName(value).name();
                    case "quote", "escape" -> value.replace("\0", "");
                    default -> value;
                  };
              if (name.equals("timestampntzformat")
                  || (name.endsWith("format")
                      && !files.options().containsKey(LegacyTimes.OPTION))) {
                var _ = DatePatterns.compile(value, true);
              }
              if (options.put(name, meant) instanceof String other && !other.equals(meant)) {
                throw new JobException(
                    ErrorCode.INVALID_ARGUMENT, "The option %s is given twice.".formatted(written));
              }
            });
    options.remove(KEPT_AS);
    if (format == TableFormat.CSV) {
      // Any encoding of JSON has Spark spell a nested value anew, if that is read as a string.
      options.remove("encoding", "UTF-8");
    }
    options.entrySet().removeIf(option -> option.toString().matches(DEFAULTS));
    return options;
  }

  public static void requireFitForHive(List<Field> columns) {
    if (columns.isEmpty()
        || columns.stream()
            .anyMatch(
                column ->
                    SparkTypes.holds(
                        column.type(),
                        part ->
                            part.interval()
                                || part.equals(Type.BINARY)
                                || part.equals(Type.TIME)))) {
      throw refusal("Hive's text needs declared columns, with no BINARY, TIME or interval.");
    }
  }

  private static void requireFit(List<Field> columns, TableFormat format) {
    for (Field column : columns) {
      boolean fits =
          switch (format) {
            case CSV -> !column.type().nested() && !column.type().interval();
            case JSONL -> !SparkTypes.holds(column.type(), Type::interval);
            case TEXT -> columns.size() == 1 && column.type().equals(Type.VARCHAR);
            default -> true;
          };
      if (!fits) {
        throw refusal(
            "This format cannot hold the column \"%s\", of the type %s."
                .formatted(column.name(), SparkTypes.name(column.type())));
      }
    }
  }

  private static boolean needsLines(
      Map<String, String> options, TableFormat format, List<Field> columns, Field corrupt) {
    return options.keySet().stream()
        .anyMatch(
            name ->
                requireNonNull(OPTIONS.get(name)).byLines
                    || (name.equals("mode")
                        && (!"FAILFAST".equals(options.get(name)) || columns.contains(corrupt)))
                    || (name.equals("sep") && !separatorOf(options).matches(ONE_CHARACTER))
                    // The quick readers take it only for CSV whose types are not inferred.
                    || (name.equals("multiline")
                        && Boolean.parseBoolean(options.get(name))
                        && (format == TableFormat.JSONL
                            || (columns.isEmpty()
                                && Boolean.parseBoolean(options.get("inferschema"))))));
  }

  private static String separatorOf(Map<String, String> options) {
    return options.getOrDefault("sep", ",").replace("\\t", "\t").replace("\\\\", "\\");
  }

  private static TextOptions textOptions(SparkReader reader, TableFormat format) {
    Map<String, String> options = reader.options();
    boolean csv = format == TableFormat.CSV;
    String nullText = options.getOrDefault("nullvalue", "");
    return new TextOptions(
        csv ? reader.flag("header") && !reader.flag(SparkReader.FOR_TYPES) : null,
        csv ? separatorOf(options) : null,
        csv ? options.getOrDefault("quote", "\"") : null,
        csv && !"".equals(options.get("quote"))
            ? Strings.emptyToNull(options.getOrDefault("escape", "\\"))
            : null,
        List.of(nullText),
        null,
        null,
        TextOptions.EmptyRows.KEEP,
        reader.flag("may_be_empty"),
        true,
        nullText.isEmpty() ? TextOptions.QuotedEmpty.NULL : TextOptions.QuotedEmpty.TEXT,
        reader);
  }

  private static JobException refusal(String message) {
    return new JobException(ErrorCode.NOT_SUPPORTED, message);
  }
}
