package dev.daybreak.plan.table;

import dev.daybreak.plan.Field;
import dev.daybreak.plan.Type;
import java.util.List;

/**
 * The columns by which a scan tells a bad record. Spark parses only those that its plan reads, so
 * {@code SELECT id} keeps a row that {@code SELECT *} drops.
 *
 * <p>Invariant: they are settled as the query is bound, so no estimate or pool changes a row.
 *
 * @param columns all that Spark may read
 * @param sure those of them that it reads however it plans the query. A record fails the job if the
 *     others would change what becomes of it
 */
public record Judged(List<String> columns, List<String> sure) {

  /** Whether the table's rows can depend on which of its columns are read. */
  public static boolean matters(TableSchema table) {
    return table.text().options().reader() instanceof SparkReader reader
        && reader.isLenient()
        && !reader.isHiveText()
        && !reader.flag(SparkReader.FOR_TYPES)
        && (reader.mode() == SparkReader.Mode.DROPMALFORMED
            || table.columns().contains(new Field(reader.corruptColumn(), Type.VARCHAR))
            // Inference adds that column if it meets a line that is no JSON.
            || (table.format() == TableFormat.JSONL && !reader.flag(SparkReader.INFERRED)));
  }
}
