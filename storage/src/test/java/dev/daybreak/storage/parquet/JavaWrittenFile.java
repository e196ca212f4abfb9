package dev.daybreak.storage.parquet;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import org.apache.parquet.column.ParquetProperties.WriterVersion;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.example.data.simple.NanoTime;
import org.apache.parquet.example.data.simple.SimpleGroup;
import org.apache.parquet.hadoop.ParquetFileWriter;
import org.apache.parquet.hadoop.example.ExampleParquetWriter;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.apache.parquet.io.LocalOutputFile;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.MessageTypeParser;

/** Seeded files from parquet-java, with many small pages and the forms that DuckDB never writes. */
public final class JavaWrittenFile {
  public enum Style {
    V1_DICTIONARY_THEN_PLAIN,
    V2_DICTIONARY_THEN_DELTA,
    V2_DELTA,
    V2_BYTE_STREAM_SPLIT
  }

  /** Each column's declaration, by name. */
  public static final Map<String, String> COLUMNS = new LinkedHashMap<>();

  static {
    for (String declaration :
        List.of(
            "required int64 id",
            "optional boolean flag",
            "optional int32 number",
            "optional int32 unsigned (INTEGER(32,false))",
            "optional float single",
            "required double precise",
            "optional int96 legacy_time",
            "optional int64 millis (TIMESTAMP(MILLIS,false))",
            "optional int32 clock (TIME(MILLIS,false))",
            "optional int32 decimal_int (DECIMAL(9,2))",
            "optional fixed_len_byte_array(5) decimal_fixed (DECIMAL(11,3))",
            "optional fixed_len_byte_array(11) decimal_wide (DECIMAL(25,3))",
            "optional binary decimal_bytes (DECIMAL(38,10))",
            "optional binary text (STRING)")) {
      COLUMNS.put(declaration.split(" ", -1)[2], declaration);
    }
  }

  private JavaWrittenFile() {}

  public static void write(
      Path file,
      Style style,
      CompressionCodecName codec,
      List<String> columns,
      int rows,
      boolean checksums)
      throws IOException {
    MessageType schema =
        MessageTypeParser.parseMessageType(
            columns.stream()
                .map(COLUMNS::get)
                .collect(Collectors.joining(";", "message m {", ";}")));
    var builder =
        ExampleParquetWriter.builder(new LocalOutputFile(file))
            .withType(schema)
            .withWriteMode(ParquetFileWriter.Mode.OVERWRITE)
            .withCompressionCodec(codec)
            .withWriterVersion(
                style == Style.V1_DICTIONARY_THEN_PLAIN
                    ? WriterVersion.PARQUET_1_0
                    : WriterVersion.PARQUET_2_0)
            .withDictionaryEncoding(style.name().contains("DICTIONARY"))
            .withByteStreamSplitEncoding(style == Style.V2_BYTE_STREAM_SPLIT)
            .withPageWriteChecksumEnabled(checksums)
            .withStatisticsTruncateLength(3)
            .withDictionaryPageSize(2048)
            .withPageSize(3000)
            .withRowGroupRowCountLimit(5000);
    Random random = new Random(7);
    try (var writer = builder.build()) {
      for (int row = 0; row < rows; row++) {
        Group group = new SimpleGroup(schema);
        for (String column : columns) {
          // Few values at first, so that a dictionary is begun and then outgrown.
          Random values =
              new Random(row % 5000 < 2500 ? random.nextInt(20) * 99_991L : random.nextLong());
          if (COLUMNS.get(column).startsWith("required")
              || (random.nextInt(9) > 0 && row / 1000 != 6)) {
            add(group, column, row, values);
          }
        }
        writer.write(group);
      }
    }
  }

  private static void add(Group group, String column, long row, Random random) {
    switch (column) {
      case "id" -> group.add(column, row);
      case "flag" -> group.add(column, random.nextInt(3) == 0);
      case "number", "unsigned" -> group.add(column, random.nextInt());
      case "single" -> group.add(column, random.nextInt(1000) / 8f);
      case "precise" -> group.add(column, row % 777 == 0 ? Double.NaN : random.nextDouble());
      case "legacy_time" ->
          group.add(
              column,
              new NanoTime(
                  2_400_000 + random.nextInt(99_000), random.nextLong(86_400_000_000L) * 1000));
      case "millis" -> group.add(column, random.nextLong(-1L << 40, 1L << 41));
      case "clock" -> group.add(column, random.nextInt(86_400_000));
      case "decimal_int" -> group.add(column, random.nextInt(-999_999_999, 999_999_999));
      case "decimal_fixed" -> group.add(column, twosComplement(random, 36, 5));
      case "decimal_wide" -> group.add(column, twosComplement(random, 82, 11));
      case "decimal_bytes" -> group.add(column, twosComplement(random, random.nextInt(125), 0));
      case "text" ->
          group.add(
              column, List.of("a", "aé", "日本").get(random.nextInt(3)) + random.nextInt(99_999));
      default -> throw new IllegalArgumentException(column);
    }
  }

  /** A signed number of so many bits, in {@code width} bytes, or in the fewest if that is 0. */
  private static Binary twosComplement(Random random, int bits, int width) {
    BigInteger value = new BigInteger(bits, random);
    byte[] least = (random.nextBoolean() ? value : value.negate()).toByteArray();
    byte[] bytes = new byte[Math.max(width, least.length)];
    Arrays.fill(bytes, (byte) (least[0] >> 7));
    System.arraycopy(least, 0, bytes, bytes.length - least.length, least.length);
    return Binary.fromConstantByteArray(bytes);
  }
}
