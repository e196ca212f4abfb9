package dev.daybreak.coordinator.crashes;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.daybreak.coordinator.disks.StateFolder;
import dev.daybreak.storage.store.ObjectStore;
import dev.daybreak.storage.store.ObjectStores;
import dev.daybreak.testkit.KnownIssue;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class CrashesTest {
  private final ObjectStore store = ObjectStores.fromEnvironment();
  @TempDir private Path root;
  private Duration patience = Duration.ZERO;
  private Instant now = Instant.parse("2030-01-01T00:00:00Z");

  @Test
  void workThatCrashesThreeNodesIsGivenUpForAnHour() {
    for (String node : new String[] {"a", "b", "c"}) {
      assertThat(run(lead(node), "fatal", () -> crash(node))).isEqualTo("crashed");
      lead(node);
    }
    assertThat(run(lead("a"), "fatal", () -> "ran")).isEqualTo("given up");
    now = now.plus(Duration.ofMinutes(61));
    assertThat(run(lead("a"), "fatal", () -> "ran")).isEqualTo("ran");
    assertThat(root.resolve("state/crashes").toFile().list()).isNullOrEmpty();
  }

  @Test
  void aNeighbourAtEveryCrashIsNotBlamedUnlessItHadTheTurn() {
    // None of the three has started again, so no leader knew of the crash before.
    for (String node : new String[] {"a", "b", "c"}) {
      Crashes leader = lead(node);
      run(leader, "neighbour", () -> run(leader, "fatal", () -> crash(node)));
    }
    lead("b");
    lead("c");
    assertThat(run(lead("a"), "fatal", () -> crash("a"))).isEqualTo("crashed");

    Crashes leader = lead("a");
    assertThat(run(leader, "fatal", () -> "ran")).isEqualTo("given up");
    assertThat(run(leader, "neighbour", () -> "ran")).isEqualTo("ran");
  }

  @Test
  @Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void afterOneCrashNoWorkWaitsForOther() {
    Crashes first = lead("a");
    run(first, "slow", () -> run(first, "quick", () -> crash("a")));

    Crashes next = lead("a");
    assertThat(run(next, "slow", () -> run(next, "quick", () -> "ran"))).isEqualTo("ran");
  }

  @Test
  void workThatLacksHeapKeepsItsMarkForTheHook() throws IOException {
    var marks = new WorkMarks(root.resolve("a"));
    Supplier<String> greedy =
        () -> {
          throw new OutOfMemoryError();
        };
    assertThatThrownBy(() -> marks.during("fatal", greedy)).isInstanceOf(OutOfMemoryError.class);
    crash("a");
    assertThat(marks.ofCrash()).containsExactly("fatal");
  }

  @Test
  void workThatOnlyWaitsThroughThreeCrashesIsNotBlamed() {
    for (int crashes = 0; crashes < 3; crashes++) {
      run(lead("a"), "waiting", () -> CompletableFuture.supplyAsync(() -> crash("a")).join());
    }
    KnownIssue.shows(
        "bystander-blamed-for-crashes",
        "given up",
        () -> assertThat(run(lead("a"), "waiting", () -> "ran")).isEqualTo("ran"));
  }

  @Test
  void workThatWaitsWhileOtherWorkCrashesLeadersIsNotBlamed() {
    for (int crashes = 0; crashes < 5; crashes++) {
      Crashes leader = lead("a");
      String fatal = "fatal " + crashes;
      assertThat(run(leader, "waiting", () -> run(leader, fatal, () -> crash("a"))))
          .isEqualTo("crashed");
    }
    assertThat(run(lead("a"), "waiting", () -> "ran")).isEqualTo("ran");
  }

  @Test
  void norIsItWhilePlanningDoes() {
    for (int crashes = 0; crashes < 3; crashes++) {
      Crashes leader = lead("a");
      run(leader, "waiting", () -> leader.runAlone("plan", () -> crash("a"), () -> "given up"));
    }
    assertThat(lead("a").runAlone("plan", () -> "ran", () -> "given up")).isEqualTo("given up");
    assertThat(run(lead("a"), "waiting", () -> "ran")).isEqualTo("ran");
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void inABusyPoolFatalWorkStillCostsOnlyThreeLeaders() throws InterruptedException {
    patience = Duration.ofDays(1);
    for (int crashes = 0; crashes < 3; crashes++) {
      Crashes leader = lead("a");
      String subject = "newcomer " + crashes;
      var crashed = new CompletableFuture<String>();
      var newcomer = new Thread(() -> run(leader, subject, crashed::join));
      crashed.complete(
          run(
              leader,
              "fatal",
              () -> {
                newcomer.start();
                while (newcomer.getState() != Thread.State.WAITING) {
                  Thread.onSpinWait();
                }
                return crash("a");
              }));
      newcomer.join();
    }
    assertThat(run(lead("a"), "fatal", () -> "ran")).isEqualTo("given up");
  }

  @Test
  void killsCountAgainstNothing() {
    assertThat(killedWhileItRuns(10)).isEqualTo("ran");
  }

  /** Each next process starts while the last one's mark is still there. */
  private String killedWhileItRuns(int times) {
    return run(lead("a"), "slow", () -> times == 0 ? "ran" : killedWhileItRuns(times - 1));
  }

  private static String run(Crashes leader, String subject, Supplier<String> work) {
    return leader.run(subject, work, () -> "given up");
  }

  private Crashes lead(String node) {
    try {
      var state = new StateFolder(root.resolve("state").toString(), () -> {});
      var crashes =
          new Crashes(new WorkMarks(root.resolve(node)), store, state, () -> now, patience);
      crashes.read();
      return crashes;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private String crash(String node) {
    try {
      Files.move(WorkMarks.underWay(root.resolve(node)), WorkMarks.atCrash(root.resolve(node)));
      return "crashed";
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
