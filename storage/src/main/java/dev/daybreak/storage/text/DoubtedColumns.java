package dev.daybreak.storage.text;

import static java.util.Objects.requireNonNull;

import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.column.Column;
import dev.daybreak.plan.table.Judged;
import dev.daybreak.plan.table.SparkReader;
import dev.daybreak.storage.source.ScanRequest;
import java.util.BitSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Finds a record whose row depends on columns that Spark may or may not read. */
final class DoubtedColumns {
  private final Judged judged;

  /** Null unless the rows show which records are bad. */
  private final @Nullable LineParser sure;

  private final @Nullable BrokenJson broken;
  private final @Nullable BrokenJson surelyBroken;

  /**
   * @param broken by all the judged columns, if a broken line gives a row
   */
  DoubtedColumns(ScanRequest request, Judged judged, @Nullable BrokenJson broken) {
    this.judged = judged;
    this.broken = broken;
    SparkReader reader = requireNonNull(request.schema().text().options().reader());
    sure =
        reader.mode() == SparkReader.Mode.DROPMALFORMED
                || judged.columns().contains(reader.corruptColumn())
            ? new LineParser(
                1,
                request.schema(),
                judged.sure().stream()
                    .filter(name -> !name.equals(reader.corruptColumn()))
                    .toList())
            : null;
    surelyBroken = broken == null ? null : new BrokenJson(request, judged.sure());
  }

  /** Takes the lines that are bad by all the judged columns. */
  @Nullable Integer firstChanged(Batch lines, BitSet bad) {
    var changed = new BitSet();
    if (broken != null && surelyBroken != null) {
      changed = broken.broken(lines);
      changed.xor(surelyBroken.broken(lines));
    }
    if (sure != null) {
      Column corrupt = sure.corrupt(sure.parse(lines), lines.rows());
      bad.stream().filter(corrupt::isNull).forEach(changed::set);
    }
    return changed.isEmpty() ? null : changed.nextSetBit(0);
  }

  String refusal() {
    return "what Spark makes of this bad record depends on whether its plan reads %s. Cache the DataFrame or the view that reads the files, so that all columns count"
        .formatted(
            judged.columns().stream()
                .filter(name -> !judged.sure().contains(name))
                .collect(Collectors.joining(", ")));
  }
}
