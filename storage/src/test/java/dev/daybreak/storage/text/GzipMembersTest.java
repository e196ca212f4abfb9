package dev.daybreak.storage.text;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.daybreak.storage.Reading;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GzipMembersTest {
  private static final int BUFFER_BYTES = 16 << 10;
  private static final int HEADER_BYTES = 10;

  @TempDir Path folder;

  /** The first member's trailer and the second's header cross the buffer's end at every byte. */
  @Test
  void everyMemberIsReadOrTheFileIsRefused() throws IOException {
    for (int length = BUFFER_BYTES - 40; length < BUFFER_BYTES + 8; length++) {
      String first = "s\n" + "a".repeat(length) + "\n";
      var file = new ByteArrayOutputStream();
      addMember(file, first);
      int second = file.size();
      addMember(file, "b\n");
      byte[] whole = file.toByteArray();
      byte[] damaged = whole.clone();
      damaged[second] ^= 1;

      assertThat(read(whole)).isEqualTo(first + "b\n");
      assertThat(read(Arrays.copyOf(whole, second))).isEqualTo(first);
      assertRefused(damaged);
      assertRefused(Arrays.copyOf(whole, second + 1));
      assertRefused(Arrays.copyOf(whole, second + HEADER_BYTES - 1));
    }
  }

  @Test
  void anyNumberOfMembersMayBeEmpty() throws IOException {
    var empty = new ByteArrayOutputStream();
    addMember(empty, "");
    var file = new ByteArrayOutputStream();
    for (String text : List.of("s\na\n", "b\n", "")) {
      for (int i = 0; i < 100_000; i++) {
        empty.writeTo(file);
      }
      addMember(file, text);
    }
    assertThat(read(file.toByteArray())).isEqualTo("s\na\nb\n");
    assertRefused(Arrays.copyOf(file.toByteArray(), file.size() - empty.size() + 1));
  }

  @Test
  void aLargeFileIsInflatedAheadAndStillChecked() throws IOException {
    var text = new StringBuilder("s\n");
    for (int i = 0; text.length() < TextWindow.LARGE_GZIP_BYTES; i++) {
      text.append("a".repeat(1 + i % 999)).append('\n');
    }
    var file = new ByteArrayOutputStream();
    addMember(file, text.toString());
    int second = file.size();
    addMember(file, "b\n");
    byte[] whole = file.toByteArray();
    assertThat(read(whole).equals(text + "b\n")).isTrue();
    assertRefused(Arrays.copyOf(whole, second - 1));
    whole[second] ^= 1;
    assertRefused(whole);
  }

  private static void addMember(ByteArrayOutputStream file, String text) throws IOException {
    try (var member =
        new GZIPOutputStream(file) {
          {
            def.setLevel(Deflater.NO_COMPRESSION);
          }
        }) {
      member.write(text.getBytes(UTF_8));
    }
  }

  private void assertRefused(byte[] file) {
    assertThatThrownBy(() -> read(file)).hasMessageContaining("not a whole gzip file");
  }

  private String read(byte[] file) throws IOException {
    return Reading.of(Files.write(Files.createTempFile(folder, "t", ".csv.gz"), file)).csv();
  }
}
