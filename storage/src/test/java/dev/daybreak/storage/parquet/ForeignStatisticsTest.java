package dev.daybreak.storage.parquet;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.plan.table.PinnedFile;
import dev.daybreak.storage.parquet.page.Thrift;
import dev.daybreak.storage.source.Bounds;
import dev.daybreak.storage.source.LittleEndian;
import dev.daybreak.storage.store.ObjectStores;
import dev.daybreak.testkit.DuckDb;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.parquet.format.ColumnOrder;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.TypeDefinedOrder;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Statistics that their writer is known to get wrong must skip no rows. */
class ForeignStatisticsTest {
  private static final int TRAILER_BYTES = 8;

  /** PARQUET-1655: Arrow before 4.0 compared each byte of a decimal as signed. */
  @ParameterizedTest
  @CsvSource({"parquet-cpp version 1.5.1-SNAPSHOT, false", "parquet-cpp-arrow version 4.0.0, true"})
  void boundsOfDecimalsDependOnTheWriter(String writer, boolean trusted, @TempDir Path folder)
      throws IOException {
    Path file = folder.resolve("t.parquet");
    try (DuckDb db = DuckDb.open();
        ObjectStores store = ObjectStores.fromEnvironment()) {
      db.execute("COPY (SELECT i::DECIMAL(30, 0) FROM range(300) t(i)) TO " + DuckDb.quote(file));
      sign(file, writer);
      var about = store.head(file.toString()).orElseThrow();
      Footer footer =
          FooterReader.read(store, new PinnedFile(about.url(), about.size(), about.etag()));
      Bounds bounds = footer.groups().getFirst().chunks().getFirst().bounds();
      assertThat(List.of(bounds.min() != null, bounds.max() != null)).containsOnly(trusted);
    }
  }

  private static void sign(Path file, String writer) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    int length = LittleEndian.getInt(bytes, bytes.length - TRAILER_BYTES);
    int start = bytes.length - TRAILER_BYTES - length;
    FileMetaData metadata = new FileMetaData();
    Thrift.read(metadata, bytes, start, length);
    metadata
        .setCreated_by(writer)
        .setColumn_orders(List.of(ColumnOrder.TYPE_ORDER(new TypeDefinedOrder())));
    byte[] footer = Thrift.write(metadata);
    ByteBuffer signed =
        ByteBuffer.allocate(start + footer.length + TRAILER_BYTES).order(ByteOrder.LITTLE_ENDIAN);
    signed.put(bytes, 0, start).put(footer).putInt(footer.length).put(bytes, 0, Integer.BYTES);
    Files.write(file, signed.array());
  }
}
