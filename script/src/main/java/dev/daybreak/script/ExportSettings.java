package dev.daybreak.script;

import dev.daybreak.plan.Field;
import dev.daybreak.plan.OutputFormat;
import dev.daybreak.plan.Type;
import dev.daybreak.sql.syntax.Statement;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The options and settings that shape an export's file. They change no row, so a script may set
 * them, but that file is an export's result: each is obeyed here, or refused.
 */
record ExportSettings(Binding binding, Statement.Export export) {
  private static final List<String> TEXT_CODEC_SETTINGS =
      List.of(
          "hive.exec.compress.output",
          "mapred.output.compress",
          "mapreduce.output.fileoutputformat.compress");

  void requireOneFile() {
    refuseUnless("spark.sql.files.maxRecordsPerFile", "0|-\\d+");
  }

  void requirePlainText(@Nullable String compression) {
    if (compression == null) {
      TEXT_CODEC_SETTINGS.forEach(name -> refuseUnless(name, "false"));
    } else if (!compression.matches("(?i)none|uncompressed")) {
      throw binding.text().unsupported(export, "Compressed text");
    }
  }

  /** Takes options whose names match in any case. */
  OutputFormat parquetFormat(Map<String, String> options, List<Field> fields) {
    for (String name : options.keySet()) {
      if (!name.matches("(?i)(parquet\\.)?compression")) {
        throw binding.text().unsupported(export, "For Parquet, the option " + name);
      }
    }
    if (hasType(fields, type -> type.kind() == Type.Kind.TIMESTAMP && type.zoned())) {
      refuseUnless("spark.sql.parquet.outputTimestampType", "TIMESTAMP_MICROS");
    }
    if (hasType(fields, type -> type.nested() || type.kind() == Type.Kind.DECIMAL)) {
      refuseUnless("spark.sql.parquet.writeLegacyFormat", "false");
    }
    String codec =
        Stream.of(
                Optional.ofNullable(options.get("compression")),
                Optional.ofNullable(options.get("parquet.compression")),
                binding.setting("spark.sql.parquet.compression.codec"),
                binding.setting("parquet.compression"))
            .flatMap(Optional::stream)
            .findFirst()
            .orElse("zstd");
    if (!codec.matches("(?i)zstd|snappy")) {
      throw binding
          .text()
          .unsupported(
              export, "For Parquet, the compression %s (use zstd or snappy)".formatted(codec));
    }
    return codec.equalsIgnoreCase("zstd") ? OutputFormat.PARQUET : OutputFormat.SNAPPY_PARQUET;
  }

  private static boolean hasType(List<Field> fields, Predicate<Type> test) {
    return fields.stream()
        .anyMatch(field -> test.test(field.type()) || hasType(field.type().children(), test));
  }

  private void refuseUnless(String name, String followed) {
    if (binding.setting(name).orElse(null) instanceof String value
        && !value.matches("(?i)" + followed)) {
      throw binding
          .text()
          .unsupported(export, "For this export, %s = %s (RESET it)".formatted(name, value));
    }
  }
}
