package dev.daybreak.storage.text;

import dev.daybreak.engine.memory.TaskContext;
import dev.daybreak.plan.table.PieceSums;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a CSV file that holds its own total, however the file was cut. A task judges the files
 * that it reads whole. Of any other piece it reports the sums, and whoever has those of the whole
 * stage judges the rest. So no file is read twice, and the rule does not depend on its size.
 */
public final class CsvTotals {
  /** Neighbouring pieces of one file. */
  private record Stretch(String url, long start, long end, long fileSize, EdgeRows rows) {}

  private record Place(String url, long offset) {}

  private final List<PieceSums> unjudged = new ArrayList<>();
  private @Nullable Stretch latest;

  private CsvTotals() {}

  private static CsvTotals of(TaskContext task) {
    return task.once(CsvTotals.class, CsvTotals.class, CsvTotals::new);
  }

  /** Takes in the rows that a task has read between two offsets. */
  static void add(TaskContext task, TextFile file, long start, long end, EdgeRows rows) {
    of(task).add(file, new Stretch(file.file().url(), start, end, file.file().size(), rows));
  }

  private synchronized void add(TextFile file, Stretch next) {
    Stretch joined = next;
    if (latest != null && latest.url.equals(next.url) && latest.end == next.start) {
      latest.rows.append(next.rows);
      joined = new Stretch(next.url, latest.start, next.end, next.fileSize, latest.rows);
      latest = null;
    }
    if (joined.start == 0 && joined.end == joined.fileSize) {
      requireNone(file, joined.rows);
    } else {
      packLatest();
      latest = joined;
    }
  }

  private void packLatest() {
    if (latest instanceof Stretch(String url, long start, long end, long size, EdgeRows rows)) {
      unjudged.add(new PieceSums(url, start, end, size, rows.pack()));
      latest = null;
    }
  }

  /** Removes and gives the sums that the task could not judge by itself. */
  public static List<PieceSums> takeUnjudged(TaskContext task) {
    return of(task).take();
  }

  private synchronized List<PieceSums> take() {
    packLatest();
    List<PieceSums> all = List.copyOf(unjudged);
    unjudged.clear();
    return all;
  }

  static void requireNone(TextFile file, EdgeRows whole) {
    if (whole.refusal() instanceof EdgeRows.Refusal(long offset, var problem)) {
      throw file.located(problem, offset, "");
    }
  }

  /**
   * Judges each file of which these pieces have every byte. A stage may have read a file in part,
   * or several times and with different cuts.
   */
  public static void requireNone(List<PieceSums> pieces) {
    Map<Place, EdgeRows> upTo = new HashMap<>();
    var order = Comparator.comparing(PieceSums::url).thenComparingLong(PieceSums::start);
    for (PieceSums piece : pieces.stream().sorted(order).toList()) {
      EdgeRows before = upTo.get(new Place(piece.url(), piece.start()));
      if (piece.start() == 0) {
        upTo.keySet().removeIf(place -> !place.url.equals(piece.url()));
      } else if (before == null) {
        continue;
      }
      EdgeRows rows = EdgeRows.unpack(before == null ? piece.packed() : before.pack());
      if (before != null) {
        rows.append(EdgeRows.unpack(piece.packed()));
      }
      upTo.put(new Place(piece.url(), piece.end()), rows);
      if (piece.end() == piece.fileSize()
          && rows.refusal() instanceof EdgeRows.Refusal(long offset, var problem)) {
        throw problem.at(piece.url() + ", the line at byte " + offset);
      }
    }
  }
}
