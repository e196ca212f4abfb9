package dev.daybreak.storage.fuzz;

import dev.daybreak.storage.DuckFiles;
import dev.daybreak.storage.parquet.JavaWrittenFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;

/** Small valid files of every encoding and codec, from which fuzzing starts. */
public final class Seeds {
  private static final List<String> COLUMNS =
      List.of(
          "flag, medium",
          "large, wide",
          "single, precise",
          "day, clock, moment",
          "label, name",
          "numbers, lookup",
          "items");

  private Seeds() {}

  /** Writes the seeds into the folder {@code args[0]}, using {@code args[1]} as scratch. */
  public static void main(String[] args) throws IOException {
    List<byte[]> seeds = make(Path.of(args[1]));
    for (int i = 0; i < seeds.size(); i++) {
      Files.write(Path.of(args[0], "seed-" + i), seeds.get(i));
    }
  }

  static List<byte[]> make(Path scratch) throws IOException {
    List<byte[]> seeds = new ArrayList<>();
    try (DuckFiles files = new DuckFiles(scratch)) {
      files.db.execute(
          "CREATE TABLE t AS FROM (%s) JOIN (%s) USING (id, tiny) ORDER BY id"
              .formatted(DuckFiles.everyType(40), DuckFiles.nested(40)));
      for (String columns : COLUMNS) {
        String query = "SELECT " + columns + " FROM t";
        for (String options :
            List.of(
                "uncompressed",
                "uncompressed, PARQUET_VERSION v2",
                "snappy",
                "zstd",
                "gzip",
                "lz4_raw")) {
          seeds.add(seed("parquet", files.write("s.parquet", query, "COMPRESSION " + options)));
        }
        seeds.add(seed("csv", files.write("s.csv", query, "FORMAT csv")));
        seeds.add(seed("csv.gz", files.write("s.csv.gz", query, "FORMAT csv")));
        seeds.add(seed("jsonl", files.write("s.jsonl", query, "FORMAT json")));
      }
    }
    for (JavaWrittenFile.Style style : JavaWrittenFile.Style.values()) {
      for (String column : JavaWrittenFile.COLUMNS.keySet()) {
        Path file = scratch.resolve("java.parquet");
        JavaWrittenFile.write(
            file, style, CompressionCodecName.UNCOMPRESSED, List.of(column), 60, false);
        seeds.add(seed("parquet", file));
      }
    }
    return seeds;
  }

  private static byte[] seed(String extension, Path file) throws IOException {
    byte[] content = Files.readAllBytes(file);
    byte[] input = new byte[1 + content.length];
    input[0] = (byte) DecoderFuzzer.EXTENSIONS.indexOf(extension);
    System.arraycopy(content, 0, input, 1, content.length);
    return input;
  }
}
