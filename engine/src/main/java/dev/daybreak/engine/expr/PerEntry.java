package dev.daybreak.engine.expr;

import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.column.DictionaryColumn;
import dev.daybreak.engine.column.Gatherer;
import dev.daybreak.engine.column.StringColumn;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Type;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates an expression of one column once for each of its {@link Entries}.
 *
 * <p>It does so only after as many rows have come as there are entries, so a large dictionary
 * behind a few rows at most doubles the work.
 */
final class PerEntry implements Evaluator {
  private static final int BYTES_PER_ENTRY = 17;

  private final int position;
  private final Evaluator direct;
  private final Type type;
  private final Workspace workspace;
  private final Gatherer gatherer = new Gatherer();
  private int[] numbers = {};
  private @Nullable Entries entries;
  private long rowsUntilTable;
  private long tableBytes;

  /** The result for each entry, and then for null. */
  private @Nullable Column table;

  /** Takes an evaluator whose batches have just that column. */
  PerEntry(int position, Evaluator direct, Type type, Workspace workspace) {
    this.workspace = workspace;
    this.position = position;
    this.direct = direct;
    this.type = type;
  }

  @Override
  public Column evaluate(Batch batch) {
    Column input = batch.column(position);
    int rows = batch.rows();
    Entries current = Entries.of(input, rows, entries);
    Column results = current == null ? null : tableFor(current, rows);
    if (current != null && results != null) {
      numbers = numbers.length < rows ? new int[Batch.capacity(rows)] : numbers;
      return gatherer.gather(results, current.numbers(input, rows, numbers), rows);
    }
    return direct.evaluate(new Batch(rows, new Column[] {input}));
  }

  @SuppressWarnings("ReferenceEquality")
  private @Nullable Column tableFor(Entries current, int rows) {
    if (current != entries) {
      entries = current;
      dropTable();
      rowsUntilTable = current.size();
    }
    rowsUntilTable -= rows;
    if (table == null && rowsUntilTable < 0) {
      rowsUntilTable = Long.MAX_VALUE;
      try {
        hold(BYTES_PER_ENTRY * (current.size() + 1L));
        table = tabulate(current);
      } catch (JobException _) {
        // There is no room, or an entry failed that may belong to no row that gets here.
        dropTable();
      }
    }
    return table;
  }

  private void hold(long bytes) {
    if (!workspace.tryHoldTable(bytes)) {
      throw new JobException(ErrorCode.LIMIT_EXCEEDED, "There is no room for a table of results.");
    }
    tableBytes += bytes;
  }

  private void dropTable() {
    table = null;
    workspace.dropTable(tableBytes);
    tableBytes = 0;
  }

  private Column tabulate(Entries source) {
    int size = source.size() + 1;
    int[] codes = new int[Math.min(size, workspace.batchRows())];
    Result result = new Result(type);
    result.renewText(this::hold);
    result.start(size);
    for (int first = 0; first < size; first += codes.length) {
      int rows = Math.min(codes.length, size - first);
      boolean[] nulls = new boolean[rows];
      for (int i = 0; i < rows; i++) {
        nulls[i] = first + i == source.size();
        codes[i] = nulls[i] ? 0 : first + i;
      }
      Column[] input = {source.values(codes, nulls, rows)};
      Column values = direct.evaluate(new Batch(rows, input));
      for (int i = 0; i < rows; i++) {
        result.at(first + i).set(values, i);
      }
    }
    Column results = result.finish();
    return results instanceof StringColumn text && type.equals(Type.VARCHAR)
        ? DictionaryColumn.of(text, size)
        : results;
  }
}
