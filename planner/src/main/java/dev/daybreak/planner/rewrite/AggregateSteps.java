package dev.daybreak.planner.rewrite;

import dev.daybreak.plan.AggregateCall;
import dev.daybreak.plan.Ids;
import dev.daybreak.plan.Symbol;
import java.util.ArrayList;
import java.util.List;

/** Cuts an aggregate in two: one that makes states, and one that merges them. */
public record AggregateSteps(List<AggregateCall> first, List<AggregateCall> second) {
  public static AggregateSteps of(List<AggregateCall> calls, Ids ids) {
    List<AggregateCall> first = new ArrayList<>();
    List<AggregateCall> second = new ArrayList<>();
    for (AggregateCall call : calls) {
      Symbol state = ids.symbol(call.output().name(), call.stateType());
      AggregateCall.Step merging =
          call.step().writesStates()
              ? AggregateCall.Step.STATES_TO_STATE
              : AggregateCall.Step.STATES_TO_RESULT;
      first.add(toState(call, state));
      second.add(
          new AggregateCall(
              call.output(), call.function(), List.of(state), call.argTypes(), false, merging));
    }
    return new AggregateSteps(first, second);
  }

  /** The call, writing its state to this column. */
  static AggregateCall toState(AggregateCall call, Symbol state) {
    AggregateCall.Step step =
        call.step().readsStates()
            ? AggregateCall.Step.STATES_TO_STATE
            : AggregateCall.Step.VALUES_TO_STATE;
    return new AggregateCall(state, call.function(), call.args(), call.argTypes(), false, step);
  }
}
