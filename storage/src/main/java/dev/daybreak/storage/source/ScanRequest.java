package dev.daybreak.storage.source;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Field;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.NameCase;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.table.Judged;
import dev.daybreak.plan.table.SparkReader;
import dev.daybreak.plan.table.TableFormat;
import dev.daybreak.plan.table.TableSchema;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What a scan wants from the inside of files.
 *
 * @param columns those that the scan uses, less the partition columns
 * @param checked the partition columns that it uses, of which a file must hold no other values
 * @param judged null if a bad record is told by all the table's columns
 */
public record ScanRequest(
    TableSchema schema,
    List<Symbol> columns,
    List<Symbol> checked,
    List<Expr> filters,
    List<Symbol> outputs,
    @Nullable Judged judged) {
  public static final int MAX_COLUMNS = 10_000;

  /** For these columns of every row. */
  public static ScanRequest of(TableSchema schema, List<Symbol> columns) {
    return new ScanRequest(schema, columns, List.of(), List.of(), columns, null);
  }

  /** The form in which column names are matched: without regard to case. */
  public static String keyOf(String name) {
    return NameCase.fold(name);
  }

  /** Whether the types were inferred, and so must not change any value. */
  public boolean inferred() {
    return schema.origin() != TableSchema.Origin.DECLARED;
  }

  /** Whether a key of JSON must be spelt as its column is declared, as in Spark's reader. */
  public boolean heedsCase() {
    return !inferred()
        && schema.format() == TableFormat.JSONL
        && schema.text().options().reader() instanceof SparkReader reader
        && !reader.flag(SparkReader.ANY_CASE);
  }

  /** Whether the scan may stand for {@code SELECT *} over columns that a sample of files gave. */
  private boolean mustSeeEveryColumn() {
    return schema.origin() == TableSchema.Origin.SAMPLED_FOR_STAR
        || (schema.origin() == TableSchema.Origin.SAMPLED
            && columns.size() == schema.columns().size() - schema.partitionColumnCount());
  }

  /** Fails if a column that the sample missed would otherwise be dropped or mistaken in silence. */
  public void checkKnown(String column, String url) {
    Optional<String> mistaken =
        schema.unusable().entrySet().stream()
            .filter(mark -> NameCase.same(mark.getKey(), column))
            .map(mark -> " " + mark.getValue().reason())
            .findFirst();
    if ((mustSeeEveryColumn() || mistaken.isPresent())
        && schema.columns().stream().map(Field::name).noneMatch(NameCase.sameAs(column))) {
      throw new JobException(
          ErrorCode.BAD_DATA,
          """
          %s has a column "%s" that was not in the sample from which the table's columns were \
          inferred.%s Declare the table's columns."""
              .formatted(url, column, mistaken.orElse("")));
    }
  }
}
