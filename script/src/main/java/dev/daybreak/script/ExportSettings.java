package dev.daybreak.script;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Maps;
import dev.daybreak.plan.Field;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.NameCase;
import dev.daybreak.plan.OutputFormat;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.table.SparkReader;
import dev.daybreak.sql.syntax.Syntax;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/**
 * The options and settings that shape an export's files. They change no row, so a script may set
 * them, but those files are an export's result: each is obeyed here, or refused.
 *
 * @param options whose names match in any case
 */
record ExportSettings(
    Binding binding, Syntax statement, String format, Map<String, String> options) {
  private static final List<String> TEXT_CODEC_SETTINGS =
      List.of(
          "hive.exec.compress.output",
          "mapred.output.compress",
          "mapreduce.output.fileoutputformat.compress");

  /**
   * Those that this class obeys, that only a reader uses, or that only tune how rows are stored.
   */
  private static final Pattern NOT_OF_LINES =
      Pattern.compile(
          "(?i)daybreak\\.(ifExists|append|oneFile|anyCase)|compression|codec|maxRecordsPerFile|partitionOverwriteMode|header|encoding|charset|lineSep|allow\\w+"
              + "|mergeSchema|overwriteSchema|inferSchema|samplingRatio|multiLine|mode|may_be_empty|enforceSchema|columnNameOfCorruptRecord"
              + "|parserLib|treatEmptyValuesAsNulls|quoteMode|(parquet|orc)\\.(\\w+\\.size|bloom\\.filter\\..*|enable\\.dictionary|create\\.index|row\\.index\\.stride)");

  /** A codec, with what it adds to the name of a file. */
  record Codec(OutputFormat format, String extension) {}

  ExportSettings {
    Map<String, String> inAnyCase = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    inAnyCase.putAll(options);
    options = inAnyCase;
  }

  /** Those that are left for to_csv or to_json. */
  Map<String, String> ofLines() {
    return Maps.filterKeys(options, name -> !NOT_OF_LINES.matcher(name).matches());
  }

  boolean flag(String name) {
    return Boolean.parseBoolean(checked(name, options.getOrDefault(name, "false"), "true|false"));
  }

  long maxRowsPerFile() {
    String most = chosen("maxRecordsPerFile", "spark.sql.files.maxRecordsPerFile").orElse("0");
    long rows = Long.parseLong(checked("maxRecordsPerFile", most, "-?\\d{1,18}"));
    return rows > 0 ? rows : Long.MAX_VALUE;
  }

  boolean overwritesDynamically() {
    String mode =
        chosen("partitionOverwriteMode", "spark.sql.sources.partitionOverwriteMode")
            .orElse("static");
    return checked("partitionOverwriteMode", mode, "static|dynamic").equalsIgnoreCase("dynamic");
  }

  /** What comes before each line's LF. */
  String lineEnd() {
    return checked("lineSep", options.getOrDefault("lineSep", "\n"), "\r?\n").replace("\n", "");
  }

  void requireSuccessMark() {
    refuseUnless("mapreduce.fileoutputcommitter.marksuccessfuljobs", "true");
  }

  Codec codecFor(List<Field> fields) {
    return switch (format) {
      case "parquet" -> parquetCodec(fields);
      case "orc" -> orcCodec(fields);
      default -> textCodec();
    };
  }

  boolean isHiveText() {
    return options.containsKey(SparkReader.HIVE_SEPARATORS);
  }

  private Codec orcCodec(List<Field> fields) {
    requireNoOptionBut("orc.compress");
    if (hasType(
        fields,
        type ->
            type.interval() || type.nanos() || List.of(Type.TIME, Type.HUGEINT).contains(type))) {
      throw unsupported("For ORC, a TIME, a HUGEINT, an interval or nanoseconds");
    }
    String codec =
        Optional.ofNullable(options.get("compression"))
            .or(() -> chosen("orc.compress", "spark.sql.orc.compression.codec"))
            .orElse("zstd");
    return switch (NameCase.fold(codec)) {
      case "zstd" -> new Codec(OutputFormat.ZSTD_ORC, ".zstd.orc");
      case "snappy" -> new Codec(OutputFormat.SNAPPY_ORC, ".snappy.orc");
      case "zlib" -> new Codec(OutputFormat.ZLIB_ORC, ".zlib.orc");
      case "none", "uncompressed" -> new Codec(OutputFormat.PLAIN_ORC, ".orc");
      default ->
          throw unsupported(
              "For ORC, the compression %s (use zstd, snappy, zlib or none)".formatted(codec));
    };
  }

  /** Those of text mean nothing to other formats. */
  private void requireNoOptionBut(String own) {
    for (String name : ofLines().keySet()) {
      if (!name.equalsIgnoreCase(own) && !name.matches("(?i)sep|delimiter|quote|escape|timeZone")) {
        throw unsupported("For %s, the option %s".formatted(format, name));
      }
    }
  }

  private Codec textCodec() {
    String asked = options.getOrDefault("compression", options.get("codec"));
    if (asked == null) {
      TEXT_CODEC_SETTINGS.forEach(name -> refuseUnless(name, "false"));
    }
    for (String name : List.of("encoding", "charset")) {
      var _ = checked(name, options.getOrDefault(name, "UTF-8"), "UTF-?8");
    }
    String plain = format.equals("text") || isHiveText() ? ".txt" : "." + format;
    String codec = NameCase.fold(requireNonNullElse(asked, "none"));
    return switch (codec.replaceFirst(
        "^org\\.apache\\.hadoop\\.io\\.compress\\.(\\w+)codec$", "$1")) {
      case "none", "uncompressed" -> new Codec(OutputFormat.LINES, plain);
      case "gzip" -> new Codec(OutputFormat.GZIP_LINES, plain + ".gz");
      case "bzip2" -> new Codec(OutputFormat.BZIP2_LINES, plain + ".bz2");
      case "deflate", "default" -> new Codec(OutputFormat.DEFLATE_LINES, plain + ".deflate");
      case "snappy" -> new Codec(OutputFormat.SNAPPY_LINES, plain + ".snappy");
      case "lz4" -> new Codec(OutputFormat.LZ4_LINES, plain + ".lz4");
      case "zstd", "zstandard" -> new Codec(OutputFormat.ZSTD_LINES, plain + ".zst");
      default ->
          throw unsupported(
              "For text, the compression %s (use gzip, bzip2, zstd, deflate, snappy or lz4)"
                  .formatted(asked));
    };
  }

  private Codec parquetCodec(List<Field> fields) {
    requireNoOptionBut("parquet.compression");
    if (hasType(fields, type -> type.kind() == Type.Kind.TIMESTAMP && type.zoned())) {
      refuseUnless("spark.sql.parquet.outputTimestampType", "TIMESTAMP_MICROS");
    }
    if (hasType(fields, type -> type.nested() || type.kind() == Type.Kind.DECIMAL)) {
      refuseUnless("spark.sql.parquet.writeLegacyFormat", "false");
    }
    String codec =
        Optional.ofNullable(options.get("compression"))
            .or(() -> chosen("parquet.compression", "spark.sql.parquet.compression.codec"))
            .or(() -> binding.setting("parquet.compression"))
            .orElse("zstd");
    return switch (NameCase.fold(codec)) {
      case "zstd" -> new Codec(OutputFormat.PARQUET, ".zstd.parquet");
      case "snappy" -> new Codec(OutputFormat.SNAPPY_PARQUET, ".snappy.parquet");
      case "gzip" -> new Codec(OutputFormat.GZIP_PARQUET, ".gz.parquet");
      case "none", "uncompressed" -> new Codec(OutputFormat.PLAIN_PARQUET, ".parquet");
      default ->
          throw unsupported(
              "For Parquet, the compression %s (use zstd, snappy, gzip or none)".formatted(codec));
    };
  }

  private static boolean hasType(List<Field> fields, Predicate<Type> test) {
    return fields.stream()
        .anyMatch(field -> test.test(field.type()) || hasType(field.type().children(), test));
  }

  private Optional<String> chosen(String option, String setting) {
    return Optional.ofNullable(options.get(option)).or(() -> binding.setting(setting));
  }

  private String checked(String name, String value, String followed) {
    if (!value.matches("(?i)" + followed)) {
      throw unsupported("For an export, the option %s with the value '%s'".formatted(name, value));
    }
    return value;
  }

  private void refuseUnless(String name, String followed) {
    if (binding.setting(name).orElse(null) instanceof String value
        && !value.matches("(?i)" + followed)) {
      throw unsupported("For this export, %s = %s (RESET it)".formatted(name, value));
    }
  }

  JobException unsupported(String what) {
    return binding.text().unsupported(statement, what);
  }
}
