package dev.daybreak.storage.fuzz;

import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.text.TextWriter;
import dev.daybreak.plan.Call;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Field;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.table.FilePiece;
import dev.daybreak.plan.table.PinnedFile;
import dev.daybreak.plan.table.TableSpec;
import dev.daybreak.storage.MemoryStore;
import dev.daybreak.storage.Reading;
import dev.daybreak.storage.store.Condition;
import java.util.Arrays;
import java.util.List;

/**
 * The target of {@code storage/fuzz}. Any bytes must give rows or a {@link JobException}, and a
 * file must give the same rows whether it is read whole or in two pieces.
 */
public final class DecoderFuzzer {
  /** An input is one byte that picks among these, and then the file. */
  static final List<String> EXTENSIONS = List.of("parquet", "csv", "jsonl", "csv.gz");

  /** A valid file of a few bytes can hold billions of rows, which takes time and is no fault. */
  private static final int ENOUGH_ROWS = 20_000;

  private static final class Enough extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private DecoderFuzzer() {}

  public static void fuzzerTestOneInput(byte[] input) {
    reads(input);
  }

  /** Whether the file was read without an error. */
  static boolean reads(byte[] input) {
    if (input.length < 3) {
      return false;
    }
    String url = "s3://b/t." + EXTENSIONS.get(Math.floorMod(input[0], EXTENSIONS.size()));
    MemoryStore store = new MemoryStore();
    store.put(url, Arrays.copyOfRange(input, 1, input.length), Condition.ALWAYS);
    try {
      read(new Reading(store, TableSpec.of(url)).withMemory(64 << 20), url.endsWith(".gz"));
      return true;
    } catch (Enough e) {
      return true;
    } catch (JobException e) {
      if (e.code() == ErrorCode.INTERNAL_ERROR) {
        throw e;
      }
      return false;
    }
  }

  private static void read(Reading reading, boolean gzipped) {
    List<Field> fields =
        reading.table().schema().columns().stream()
            .filter(field -> !field.type().equals(Type.BINARY))
            .toList();
    reading.select(fields.stream().map(Field::name).toArray(String[]::new));
    long whole = digest(reading, fields, reading.pieces());
    PinnedFile file = reading.table().files().getFirst();
    long half = file.size() / 2;
    List<FilePiece> halves =
        List.of(new FilePiece(file, 0, half), new FilePiece(file, half, file.size() - half));
    try {
      if (!gzipped && digest(reading, fields, halves) != whole) {
        throw new AssertionError("The halves have other rows than the whole");
      }
    } catch (JobException e) {
      throw new AssertionError("The halves fail, though the whole did not", e);
    }
    if (!fields.isEmpty()) {
      Symbol last = reading.column(fields.getLast().name());
      reading.where(Call.of(Function.IS_NULL, Type.BOOLEAN, last));
      digest(reading, fields, reading.pieces());
    }
  }

  /** The sum of the rows' hashes, since a Parquet file's row groups may be stored in any order. */
  private static long digest(Reading reading, List<Field> fields, List<FilePiece> pieces) {
    TextWriter text = new TextWriter();
    long[] rowsAndSum = new long[2];
    reading.forEach(
        pieces,
        batch -> {
          for (int row = 0; row < batch.rows(); row++) {
            rowsAndSum[1] += hash(fields, batch, row, text);
          }
          rowsAndSum[0] += batch.rows();
          if (rowsAndSum[0] > ENOUGH_ROWS) {
            throw new Enough();
          }
        });
    return rowsAndSum[1];
  }

  private static int hash(List<Field> fields, Batch batch, int row, TextWriter text) {
    text.clear();
    for (int i = 0; i < fields.size(); i++) {
      if (!batch.column(i).isNull(row)) {
        text.write(fields.get(i).type(), batch.column(i), row);
      }
      text.append((byte) ',');
    }
    return Arrays.hashCode(Arrays.copyOf(text.bytes(), text.size()));
  }
}
