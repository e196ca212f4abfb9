package dev.daybreak.storage.table;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.table.PinnedTable;
import dev.daybreak.storage.Reading;
import dev.daybreak.storage.source.Bounds;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class LayoutTest {
  private static final String VERSION_1_SAMPLE =
      "ASAAAgQGCAoMDhASFBYYGhweAAIIkAMWApADEBYAxgEWAoDxBB4CDBb6AdCGAxb//6OPxPla/7+oypo6EBAQFs6/AtzCAhaA"
          + "ifziiNKjBoCI4KCK0qMGFoDgrvegAYDgrvegARAQEA==";

  /** A job that is running during an upgrade is cut by the layout that it logged. */
  @Test
  void theSavedLayoutStillMeansTheSame() {
    PinnedTable now = Reading.of(Path.of("src/test/resources/output-v1.parquet")).table();
    var logged =
        new PinnedTable(now.schema(), now.files(), now.rows(), now.stats(), VERSION_1_SAMPLE);

    Layout.Group group = Layout.unpack(logged).get(0).getFirst();
    assertThat(group.offset()).isEqualTo(4);
    assertThat(group.rows()).isEqualTo(200);
    assertThat(group.bounds())
        .containsEntry(
            "n", new Bounds(Literal.of(Type.BIGINT, 1), Literal.of(Type.BIGINT, 200), false, true));
  }
}
