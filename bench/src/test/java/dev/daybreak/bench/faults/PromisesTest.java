package dev.daybreak.bench.faults;

import static dev.daybreak.api.JobState.CANCELLED;
import static dev.daybreak.api.JobState.COMMITTING;
import static dev.daybreak.api.JobState.FAILED;
import static dev.daybreak.api.JobState.RUNNING;
import static dev.daybreak.api.JobState.SUCCEEDED;
import static dev.daybreak.bench.faults.Violation.Rule.CHANGED_ENDING;
import static dev.daybreak.bench.faults.Violation.Rule.CHANGING_OUTPUT;
import static dev.daybreak.bench.faults.Violation.Rule.DUPLICATE_JOB;
import static dev.daybreak.bench.faults.Violation.Rule.LEFT_BEHIND;
import static dev.daybreak.bench.faults.Violation.Rule.LOST_JOB;
import static dev.daybreak.bench.faults.Violation.Rule.MISSING_OUTPUT;
import static dev.daybreak.bench.faults.Violation.Rule.NODE_FAILED;
import static dev.daybreak.bench.faults.Violation.Rule.UNJUSTIFIED_ENDING;
import static dev.daybreak.bench.faults.Violation.Rule.WRONG_OUTPUT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.api.JobState;
import dev.daybreak.bench.faults.Violation.Rule;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Each history that breaks a promise differs in one fact from one that keeps them all. */
class PromisesTest {
  private static final String OUTPUT = "s3://b/out.csv";
  private static final String INPUT = "s3://b/in.csv";
  private static final Fact PLANNED = new Fact.Planned("a", "q", OUTPUT, "right");
  private static final Fact RIVAL = new Fact.Planned("b", "q", OUTPUT, "rival's");
  private static final Fact CANCEL = new Fact.CancelSent("a");
  private static final Fact ABSENT = new Fact.Read(OUTPUT, null, null);
  private static final Fact RIGHT = read("right");
  private static final Fact WON = is(SUCCEEDED);

  @Test
  void anOutputMayAppearBeforeSuccessIsReported() {
    assertThat(broken(is(RUNNING), ABSENT, RIGHT, WON, RIGHT)).isEmpty();
  }

  @Test
  void otherBytesAreNeverSeen() {
    assertThat(broken(is(RUNNING), read("partial"), WON, RIGHT)).containsOnly(WRONG_OUTPUT);
    assertThat(broken(WON, read("wrong"))).contains(WRONG_OUTPUT);
    assertThat(broken(WON, RIGHT, new Fact.BrokenTable("s3://b/t"))).containsOnly(WRONG_OUTPUT);
  }

  @Test
  void theOutputIsThereFromTheReportOfSuccess() {
    assertThat(broken(WON, ABSENT, RIGHT)).containsOnly(MISSING_OUTPUT);
    assertThat(broken(RIGHT, WON)).as("nobody looked").containsOnly(MISSING_OUTPUT);
  }

  @Test
  void aReadThatBeganBeforeTheReportMayFindNothing() {
    List<Event> history = inTurn(PLANNED, WON, RIGHT);
    history.add(new Event(Instant.EPOCH, history.getLast().to(), ABSENT));

    assertThat(Promises.brokenBy(history)).isEmpty();
  }

  @Test
  void anOutputIsPublishedOnce() {
    assertThat(broken(RIGHT, ABSENT, WON, RIGHT)).containsOnly(CHANGING_OUTPUT);
    assertThat(broken(RIGHT, WON, new Fact.Read(OUTPUT, "right", "later")))
        .containsOnly(CHANGING_OUTPUT);
  }

  @Test
  void aViolationTellsWhatChangedOfItsOutputAndNoOther() {
    Fact fault = new Fact.Injected("CRASH", "the leader");
    Fact later = new Fact.Read(OUTPUT, "right", "later");
    Fact other = new Fact.Read(INPUT, null, null);
    List<Event> history = inTurn(PLANNED, RIGHT, other, RIGHT, fault, WON, later, RIGHT, fault);

    assertThat(Promises.brokenBy(history).getFirst().storyIn(history))
        .extracting(Event::fact)
        .containsExactly(PLANNED, RIGHT, fault, WON, later, RIGHT);
  }

  @Test
  void anOverwriteGoesFromOldToNewWithNoGap() {
    Fact placed = new Fact.Placed(OUTPUT, "old");

    assertThat(broken(placed, read("old"), WON, RIGHT)).isEmpty();
    assertThat(broken(placed, ABSENT, WON, RIGHT)).containsOnly(WRONG_OUTPUT);
    assertThat(broken(placed, WON, read("old"), RIGHT)).containsOnly(MISSING_OUTPUT);
    assertThat(broken(placed, CANCEL, is(CANCELLED), ABSENT)).containsOnly(WRONG_OUTPUT);
  }

  @Test
  void aKeyGivesOneJob() {
    Fact second = new Fact.Reported("a", "another id", RUNNING, null, null);

    assertThat(broken(second, WON, RIGHT)).containsOnly(DUPLICATE_JOB);
  }

  @Test
  void anAcknowledgedJobEnds() {
    assertThat(broken(is(RUNNING))).containsOnly(LOST_JOB);
    assertThat(broken(new Fact.Overdue("a", ""), CANCEL, is(CANCELLED))).containsOnly(LOST_JOB);
    assertThat(broken(WON, RIGHT, new Fact.Refused("a", "JOB_NOT_FOUND", "")))
        .containsOnly(LOST_JOB);
  }

  @Test
  void anEndingIsFinal() {
    assertThat(broken(WON, RIGHT, is(RUNNING))).containsOnly(CHANGED_ENDING);
    assertThat(broken(CANCEL, is(CANCELLED), WON, RIGHT)).containsOnly(CHANGED_ENDING);
  }

  @Test
  void aCancellationWinsOrComesTooLate() {
    assertThat(broken(CANCEL, is(CANCELLED), ABSENT)).isEmpty();
    assertThat(broken(CANCEL, new Fact.CancelAnswered("a", COMMITTING), WON, RIGHT)).isEmpty();
    assertThat(broken(CANCEL, is(CANCELLED), RIGHT)).containsOnly(WRONG_OUTPUT);
    assertThat(broken(CANCEL, new Fact.CancelAnswered("a", RUNNING), WON, RIGHT))
        .containsOnly(CHANGED_ENDING);
    assertThat(broken(is(COMMITTING), CANCEL, is(CANCELLED))).containsOnly(CHANGED_ENDING);
    assertThat(broken(is(CANCELLED))).containsOnly(UNJUSTIFIED_ENDING);
  }

  @Test
  void noFaultExcusesAFailure() {
    assertThat(broken(new Fact.Injected("KILL", ""), failed("NODE_FAILED", "Three crashes")))
        .containsOnly(UNJUSTIFIED_ENDING);
    assertThat(broken(new Fact.Refused("a", "INTERNAL_ERROR", "")))
        .containsOnly(UNJUSTIFIED_ENDING);
  }

  @Test
  void aReplacedInputExcusesAFailureThatNamesIt() {
    Fact replaced = new Fact.InputReplaced("a", INPUT);

    assertThat(broken(replaced, failed("INPUT_CHANGED", INPUT))).isEmpty();
    assertThat(broken(replaced, failed("INPUT_CHANGED", "?"))).containsOnly(UNJUSTIFIED_ENDING);
    assertThat(broken(failed("INPUT_CHANGED", INPUT))).containsOnly(UNJUSTIFIED_ENDING);
  }

  @Test
  void oneOfTwoRivalsWins() {
    Fact rivalRefused = new Fact.Refused("b", "OUTPUT_EXISTS", OUTPUT);
    Fact rivalWon = new Fact.Reported("b", "its id", SUCCEEDED, null, null);

    assertThat(broken(RIVAL, rivalRefused, WON, RIGHT)).isEmpty();
    assertThat(broken(RIVAL, rivalRefused, WON, read("rival's"))).contains(WRONG_OUTPUT);
    assertThat(broken(RIVAL, rivalWon, WON, RIGHT)).containsOnly(CHANGING_OUTPUT);
    assertThat(broken(RIVAL, rivalRefused, failed("OUTPUT_EXISTS", OUTPUT)))
        .containsOnly(UNJUSTIFIED_ENDING);
  }

  @Test
  void leftoversAndCrashesCount() {
    assertThat(broken(WON, RIGHT, new Fact.LeftBehind("1.run"), new Fact.NodeFailed("w", "")))
        .containsOnly(LEFT_BEHIND, NODE_FAILED);
  }

  @Test
  void aConfirmedCommandStays() {
    assertThat(broken(WON, RIGHT, new Fact.Undone("today", "yesterday")))
        .containsOnly(Rule.UNDONE_COMMAND);
  }

  private static List<Rule> broken(Fact... facts) {
    List<Event> history = inTurn(facts);
    history.addFirst(new Event(Instant.EPOCH, Instant.EPOCH, PLANNED));
    return Promises.brokenBy(history).stream().map(Violation::rule).toList();
  }

  private static List<Event> inTurn(Fact... facts) {
    List<Event> history = new ArrayList<>();
    for (Fact fact : facts) {
      Instant at = Instant.ofEpochSecond(history.size() + 1);
      history.add(new Event(at, at.plusMillis(1), fact));
    }
    return history;
  }

  private static Fact is(JobState state) {
    return new Fact.Reported("a", "id", state, null, null);
  }

  private static Fact failed(String code, String reason) {
    return new Fact.Reported("a", "id", FAILED, code, reason);
  }

  private static Fact read(String sha256) {
    return new Fact.Read(OUTPUT, sha256, "first");
  }
}
