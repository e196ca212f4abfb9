package dev.daybreak.bench.faults;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** A broken promise, and the job's key, output or node that shows it. */
record Violation(Rule rule, String subject, String evidence) {
  private static final int EARLIER_FAULTS = 6;

  enum Rule {
    /** One key gave two jobs. */
    DUPLICATE_JOB,
    /** An acknowledged job was forgotten, or never ended. */
    LOST_JOB,
    /** A job left a state that is final, or a cancellation was ignored. */
    CHANGED_ENDING,
    /** A failure, refusal or cancellation that no client gave cause for. */
    UNJUSTIFIED_ENDING,
    /** A reader saw bytes that are not the reference output of a job that succeeded. */
    WRONG_OUTPUT,
    /** The output was not there once success had been reported. */
    MISSING_OUTPUT,
    /** An output was published twice, or went back. */
    CHANGING_OUTPUT,
    /** A confirmed command was lost, or a late copy of an earlier one took its place. */
    UNDONE_COMMAND,
    LEFT_BEHIND,
    NODE_FAILED
  }

  /** What was seen of its jobs and their output, without repeats, and the faults of that time. */
  List<Event> storyIn(List<Event> history) {
    Set<String> names = new HashSet<>(Set.of(subject));
    for (Event event : history) {
      if (event.fact() instanceof Fact.Planned plan
          && (plan.key().equals(subject) || plan.output().equals(subject))) {
        names.addAll(List.of(plan.key(), plan.output()));
      }
    }
    List<Event> story = new ArrayList<>();
    List<Event> faults = new ArrayList<>();
    Map<List<?>, Fact> latest = new HashMap<>();
    for (Event event : history) {
      Fact fact = event.fact();
      String name =
          switch (fact) {
            case Fact.OfJob ofJob -> ofJob.key();
            case Fact.Placed placed -> placed.output();
            case Fact.Read read -> read.output();
            default -> "";
          };
      if (fact instanceof Fact.Injected) {
        faults.add(event);
      } else if (names.contains(name)
          && !fact.equals(latest.put(List.of(fact.getClass(), name), fact))) {
        // Of the faults before the story, only the last few can still have been in force.
        int from = story.isEmpty() ? Math.max(0, faults.size() - EARLIER_FAULTS) : 0;
        story.addAll(faults.subList(from, faults.size()));
        faults.clear();
        story.add(event);
      }
    }
    return story;
  }

  @Override
  public String toString() {
    return "%s %s: %s".formatted(rule, subject, evidence);
  }
}
