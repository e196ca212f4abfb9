package dev.daybreak.storage.table;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Type;
import dev.daybreak.storage.parquet.Footer;
import dev.daybreak.storage.source.Bounds;
import org.apache.parquet.format.CompressionCodec;
import org.junit.jupiter.api.Test;

class ColumnSurveyTest {
  private static final int ROWS = 80_000;

  /** Of a column of strings whose writer counted nothing. */
  private static long distinct(int bitsPerRow, boolean hasNulls) {
    Bounds bounds = new Bounds(Literal.of("a"), Literal.of("z"), hasNulls, true);
    long bytes = (long) ROWS * bitsPerRow / Byte.SIZE;
    ColumnSurvey survey = new ColumnSurvey(Type.VARCHAR);
    survey.add(
        new Footer.Chunk(4, bytes, bytes, CompressionCodec.UNCOMPRESSED, bounds, 0), bounds, ROWS);
    return survey.stats(ROWS, true).distinct();
  }

  @Test
  void theSizeOfShortCodesShowsHowManyValuesThereAre() {
    assertThat(distinct(3, false)).isEqualTo(8);
  }

  @Test
  void nothingIsGuessedOfLongValuesOrAmongNulls() {
    assertThat(distinct(40, false)).isZero();
    assertThat(distinct(3, true)).isZero();
  }
}
