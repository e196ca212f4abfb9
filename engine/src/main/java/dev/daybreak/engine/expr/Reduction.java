package dev.daybreak.engine.expr;

import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.column.Gatherer;
import dev.daybreak.engine.memory.Effort;
import dev.daybreak.engine.nested.NestedReader;
import dev.daybreak.plan.Call;
import dev.daybreak.plan.Type;

/** REDUCE. Each step takes the next element of every array that still has one. */
final class Reduction implements Evaluator {
  private static final int EFFORT_PER_STEP = 256;

  private final Evaluator source;
  private final Evaluator initial;
  private final Closure step;

  private final Result result;

  /** A step's result may share arrays with its arguments, so they take turns. */
  private final Result[] soFar;

  private final Result[] next;

  private final NestedReader reader = new NestedReader();
  private final Effort effort = new Effort();
  private final Gatherer gatherer = new Gatherer();
  private int[] rows = {};
  private int[] offsets = {};

  Reduction(Call call, Compiler compiler) {
    source = compiler.compile(call.args().getFirst());
    initial = compiler.compile(call.args().get(1));
    step = new Closure(call.args().getLast(), compiler);
    Workspace workspace = compiler.workspace();
    Type element = call.args().getFirst().type().element();
    next = new Result[] {workspace.result(element), workspace.result(element)};
    result = workspace.result(call.type());
    soFar = new Result[] {workspace.result(call.type()), workspace.result(call.type())};
  }

  @Override
  public Column evaluate(Batch batch) {
    int count = begin(source.evaluate(batch), batch.rows());
    Column values = gatherer.gather(initial.evaluate(batch), rows, count);
    for (int turn = 0; count > 0; turn ^= 1) {
      Result carried = soFar[turn];
      Result elements = next[turn];
      carried.start(count);
      elements.start(count);
      int left = 0;
      for (int i = 0; i < count; i++) {
        if (reader.at(reader.bytes(), offsets[i]).hasNext()) {
          carried.at(left).set(values, i);
          elements.at(left).set(reader);
          rows[left] = rows[i];
          offsets[left++] = reader.position();
        } else {
          result.at(rows[i]).set(values, i);
        }
      }
      count = left;
      if (count > 0) {
        effort.spend(count + (long) EFFORT_PER_STEP);
        values = step.apply(batch, rows, count, carried.finish(), elements.finish(reader.bytes()));
      }
    }
    return result.finish();
  }

  /** Lists the rows that have an array, and says how many they are. */
  private int begin(Column arrays, int size) {
    if (rows.length < size) {
      rows = new int[Batch.capacity(size)];
      offsets = new int[rows.length];
    }
    result.start(size);
    int count = 0;
    for (int row = 0; row < size; row++) {
      if (arrays.isNull(row)) {
        result.at(row).setNull();
      } else {
        rows[count] = row;
        offsets[count++] = reader.at(arrays, row).enter().position();
      }
    }
    return count;
  }
}
