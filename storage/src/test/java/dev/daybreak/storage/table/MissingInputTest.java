package dev.daybreak.storage.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.daybreak.plan.Field;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.table.PinnedTable;
import dev.daybreak.plan.table.TableSpec;
import dev.daybreak.plan.table.TextOptions;
import dev.daybreak.storage.store.ObjectStores;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MissingInputTest {
  @TempDir Path feed;

  @BeforeEach
  void deliver() throws IOException {
    write("monday/a.csv", "id\n1\n");
    write("writing/_temporary/a.csv", "id\n1\n");
    write("quiet/a.csv", "");
    write("done/_SUCCESS", "");
    Files.createDirectory(feed.resolve("bare"));
  }

  private void write(String name, String text) throws IOException {
    Files.createDirectories(feed.resolve(name).getParent());
    Files.writeString(feed.resolve(name), text);
  }

  private PinnedTable pin(String name, Boolean mayBeEmpty) {
    var options =
        new TextOptions(
            null, null, null, null, List.of(), null, null, null, mayBeEmpty, null, null, null);
    var columns = List.of(new Field("id", Type.BIGINT));
    return new Tables(ObjectStores.fromEnvironment())
        .pin(new TableSpec(feed + "/" + name, null, columns, List.of(), options));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"tuesday", "monday/b.csv", "tue*/*.csv", "bare/*.csv", "done/x*.csv", "writing"})
  void whatIsMissingIsEmptyOnlyIfTheTableSaysSo(String name) {
    assertThatThrownBy(() -> pin(name, null)).hasMessageContainingAll(name, "may_be_empty=true");
    assertThat(pin(name, true).files()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"quiet", "quiet/a.csv", "qu*/*.csv", "done", "bare"})
  void whatWasDeliveredWithoutRowsIsEmpty(String name) {
    assertThat(pin(name, null).files()).isEmpty();
  }
}
