package dev.daybreak.bench.faults;

import dev.daybreak.api.JobState;
import dev.daybreak.bench.faults.Fact.CancelAnswered;
import dev.daybreak.bench.faults.Fact.CancelSent;
import dev.daybreak.bench.faults.Fact.InputReplaced;
import dev.daybreak.bench.faults.Fact.Overdue;
import dev.daybreak.bench.faults.Fact.Placed;
import dev.daybreak.bench.faults.Fact.Planned;
import dev.daybreak.bench.faults.Fact.Read;
import dev.daybreak.bench.faults.Fact.Refused;
import dev.daybreak.bench.faults.Fact.Reported;
import dev.daybreak.bench.faults.Violation.Rule;
import dev.daybreak.plan.ErrorCode;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Checks a history against the promises. It does not look at which faults were injected: no fault
 * of a machine, a network or the store excuses anything.
 */
final class Promises {
  /** The events of one job, or of one output, in the order of their replies. */
  private record Story(List<Event> events) {
    Story() {
      this(new ArrayList<>());
    }

    <F extends Fact> List<F> all(Class<F> kind) {
      return events.stream().map(Event::fact).filter(kind::isInstance).map(kind::cast).toList();
    }

    <F extends Fact> List<Event> where(Class<F> kind, Predicate<F> test) {
      return events.stream()
          .filter(event -> kind.isInstance(event.fact()) && test.test(kind.cast(event.fact())))
          .toList();
    }

    Planned plan() {
      return all(Planned.class).getFirst();
    }

    Optional<Event> firstReport(Predicate<JobState> test) {
      return where(Reported.class, report -> test.test(report.state())).stream().findFirst();
    }

    Optional<Event> success() {
      return firstReport(JobState.SUCCEEDED::equals);
    }
  }

  private final Map<String, Story> jobs = new LinkedHashMap<>();
  private final Map<String, Story> outputs = new LinkedHashMap<>();
  private final Map<String, List<Story>> writers = new LinkedHashMap<>();
  private final Set<Violation> found = new LinkedHashSet<>();

  private Promises() {}

  /** What a history breaks. Every job in it must have been followed to its end. */
  static List<Violation> brokenBy(List<Event> history) {
    Promises promises = new Promises();
    history.forEach(promises::file);
    promises.jobs.forEach(promises::checkJob);
    promises.writers.forEach(promises::checkOutput);
    return List.copyOf(promises.found);
  }

  private void file(Event event) {
    switch (event.fact()) {
      case Fact.OfJob fact -> {
        Story job = add(jobs, fact.key(), event);
        if (fact instanceof Planned plan) {
          writers.computeIfAbsent(plan.output(), _ -> new ArrayList<>()).add(job);
        }
      }
      case Placed placed -> add(outputs, placed.output(), event);
      case Read read -> add(outputs, read.output(), event);
      case Fact.LeftBehind(String what) -> report(Rule.LEFT_BEHIND, what, "at " + event.to());
      case Fact.BrokenTable(String folder) ->
          report(Rule.WRONG_OUTPUT, folder, "a snapshot lacks one of its files");
      case Fact.NodeFailed(String node, String how) ->
          report(Rule.NODE_FAILED, node, how + " at " + event.to());
      case Fact.Undone(String confirmed, String instead) ->
          report(Rule.UNDONE_COMMAND, confirmed, "found " + instead + " at " + event.to());
      case Fact.Injected _, Fact.Note _ -> {}
    }
  }

  private static Story add(Map<String, Story> stories, String subject, Event event) {
    Story story = stories.computeIfAbsent(subject, _ -> new Story());
    story.events().add(event);
    return story;
  }

  private void checkJob(String key, Story job) {
    List<Reported> reports = job.all(Reported.class);
    List<String> ids = reports.stream().map(Reported::id).distinct().toList();
    if (ids.size() > 1) {
      report(Rule.DUPLICATE_JOB, key, ids);
    }
    job.all(Overdue.class).forEach(overdue -> report(Rule.LOST_JOB, key, overdue));
    for (Refused refusal : job.all(Refused.class)) {
      if (refusal.code().equals(ErrorCode.JOB_NOT_FOUND.name())) {
        report(Rule.LOST_JOB, key, refusal);
      } else if (!reports.isEmpty() || !justified(job, refusal.code(), refusal.message())) {
        report(Rule.UNJUSTIFIED_ENDING, key, refusal);
      }
    }
    job.firstReport(JobState::ended)
        .ifPresentOrElse(
            end -> checkEnding(key, job, end),
            () -> {
              if (!reports.isEmpty() || job.all(Refused.class).isEmpty()) {
                report(Rule.LOST_JOB, key, "it never ended");
              }
            });
  }

  private void checkEnding(String key, Story job, Event end) {
    Reported ending = (Reported) end.fact();
    for (Event other : job.where(Reported.class, report -> report.state() != ending.state())) {
      if (other.follows(end) || ((Reported) other.fact()).state().ended()) {
        report(Rule.CHANGED_ENDING, key, ending.state() + ", then " + other.fact());
      }
    }
    for (CancelAnswered answer : job.all(CancelAnswered.class)) {
      if (answer.state() != ending.state() && answer.state() != JobState.COMMITTING) {
        report(Rule.CHANGED_ENDING, key, answer + ", yet it ended " + ending.state());
      }
    }
    boolean cancelled = ending.state() == JobState.CANCELLED;
    if (cancelled && job.firstReport(JobState.COMMITTING::equals).isPresent()) {
      report(Rule.CHANGED_ENDING, key, "cancelled after it was reported committing");
    }
    if ((cancelled && job.all(CancelSent.class).isEmpty())
        || (ending.state() == JobState.FAILED
            && !justified(job, ending.errorCode(), ending.reason()))) {
      report(Rule.UNJUSTIFIED_ENDING, key, ending);
    }
  }

  /** Only a client can give cause for a failure, and the reason must name the object. */
  private boolean justified(Story job, @Nullable String code, @Nullable String reason) {
    if (reason == null) {
      return false;
    }
    if (ErrorCode.INPUT_CHANGED.name().equals(code)) {
      return job.all(InputReplaced.class).stream().anyMatch(input -> reason.contains(input.url()));
    }
    String output = job.plan().output();
    return ErrorCode.OUTPUT_EXISTS.name().equals(code)
        && reason.contains(output)
        && writers.getOrDefault(output, List.of()).stream()
            .anyMatch(rival -> !rival.plan().equals(job.plan()) && rival.success().isPresent());
  }

  private void checkOutput(String url, List<Story> writersOfIt) {
    Story output = outputs.getOrDefault(url, new Story());
    String before = output.all(Placed.class).stream().map(Placed::sha256).findAny().orElse(null);
    List<Story> winners = writersOfIt.stream().filter(job -> job.success().isPresent()).toList();
    if (winners.size() > 1) {
      report(Rule.CHANGING_OUTPUT, url, "more than one job succeeded in writing it");
      return;
    }
    String after = winners.isEmpty() ? before : winners.getFirst().plan().sha256();
    for (Read read : output.all(Read.class)) {
      if (!Objects.equals(read.sha256(), before) && !Objects.equals(read.sha256(), after)) {
        report(Rule.WRONG_OUTPUT, url, "read %s, not %s".formatted(read.sha256(), after));
      }
    }
    if (winners.isEmpty()) {
      return;
    }
    Event success = winners.getFirst().success().orElseThrow();
    List<Event> published = output.where(Read.class, read -> Objects.equals(read.sha256(), after));
    List<Event> others = output.where(Read.class, read -> !Objects.equals(read.sha256(), after));
    if (published.stream().noneMatch(read -> read.follows(success))
        || others.stream().anyMatch(read -> read.follows(success))) {
      report(Rule.MISSING_OUTPUT, url, "success was reported at " + success.to());
    }
    if (published.stream().map(Event::fact).distinct().count() > 1) {
      report(Rule.CHANGING_OUTPUT, url, "it was written twice");
    }
    if (!published.isEmpty() && others.stream().anyMatch(r -> r.follows(published.getFirst()))) {
      report(
          Rule.CHANGING_OUTPUT,
          url,
          "it was there at %s, and later not".formatted(published.getFirst().to()));
    }
  }

  private void report(Rule rule, String subject, Object evidence) {
    found.add(new Violation(rule, subject, evidence.toString()));
  }
}
