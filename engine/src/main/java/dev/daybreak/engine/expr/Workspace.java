package dev.daybreak.engine.expr;

import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.memory.TaskContext;
import dev.daybreak.engine.memory.TaskScratch;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Interrupts;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Type;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Counts what one operator's expressions hold that depends on the data: the text that they make,
 * and their results for the entries of dictionaries.
 */
final class Workspace implements AutoCloseable {
  /** More text than this is made only for one row at a time. */
  private static final long MAX_BATCH_TEXT_BYTES = 8 << 20;

  private final @Nullable TaskScratch scratch;
  private final Runnable checkCancelled;
  private final List<Result> writers = new ArrayList<>();
  private long textBytes;
  private long tableBytes;
  private boolean severalRows;
  private boolean constant;

  private Workspace(@Nullable TaskScratch scratch, Runnable checkCancelled) {
    this.checkCancelled = checkCancelled;
    this.scratch = scratch;
  }

  static Workspace of(TaskContext task) {
    return new Workspace(TaskScratch.of(task), task::checkCancelled);
  }

  /** For a constant, which a leader may compute as it plans, and which its plan will hold. */
  static Workspace forConstant() {
    var workspace = new Workspace(null, Interrupts::check);
    workspace.constant = true;
    return workspace;
  }

  /** For expressions that make no long text. */
  static Workspace uncounted() {
    return new Workspace(null, () -> {});
  }

  int batchRows() {
    return scratch == null ? Batch.MAX_ROWS : scratch.batchRows();
  }

  /** A new result, whose text is counted. */
  Result result(Type type) {
    Result result = new Result(type);
    watch(result);
    return result;
  }

  /** Counts the text that a result will hold. */
  void watch(Result result) {
    writers.add(result);
    result.renewText(this::growText);
  }

  /** Comes before each evaluation. One of several rows may then fail with LIMIT_EXCEEDED. */
  void begin(int rows) {
    // A batch that is taken in many parts can last for seconds.
    checkCancelled.run();
    severalRows = rows > 1;
    if (textBytes > MAX_BATCH_TEXT_BYTES) {
      dropText();
    }
  }

  /** Columns that were made earlier stay as they are. */
  void dropText() {
    writers.forEach(result -> result.renewText(this::growText));
    change(-textBytes);
    textBytes = 0;
  }

  /** Counts a table of results, unless there is no room for it. */
  boolean tryHoldTable(long bytes) {
    boolean fits = scratch == null || scratch.hasRoomFor(bytes);
    if (fits) {
      change(bytes);
      tableBytes += bytes;
    }
    return fits;
  }

  void dropTable(long bytes) {
    change(-bytes);
    tableBytes -= bytes;
  }

  @Override
  public void close() {
    dropText();
    dropTable(tableBytes);
  }

  private void growText(long bytes) {
    if (constant && textBytes + bytes > MAX_BATCH_TEXT_BYTES) {
      throw new JobException(
          ErrorCode.LIMIT_EXCEEDED,
          "A constant can take at most %d MiB of text to compute."
              .formatted(MAX_BATCH_TEXT_BYTES >> 20));
    }
    if (severalRows
        && scratch != null
        && (textBytes + bytes > MAX_BATCH_TEXT_BYTES || !scratch.hasRoomFor(bytes))) {
      throw new JobException(ErrorCode.LIMIT_EXCEEDED, "These rows' text must be made in parts.");
    }
    change(bytes);
    textBytes += bytes;
  }

  private void change(long bytes) {
    if (scratch != null && bytes != 0) {
      scratch.change(bytes);
    }
  }
}
