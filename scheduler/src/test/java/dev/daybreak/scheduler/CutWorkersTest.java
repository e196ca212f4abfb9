package dev.daybreak.scheduler;

import static dev.daybreak.scheduler.core.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.stage.Split;
import dev.daybreak.plan.stage.Stage;
import dev.daybreak.protocol.Range;
import dev.daybreak.protocol.ToWorker;
import dev.daybreak.scheduler.Rig.Held;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Two workers reach the leader but not each other, and a first try has left w0 alone in use. */
class CutWorkersTest {
  private final Rig rig = new Rig(2, 1);

  @BeforeEach
  void part() {
    rig.probedSpeeds = (_, _) -> 0;
    Stage scan = Rig.scan(0, 4);
    rig.submit("job", scan);
    rig.finishAll();
    rig.tell(Rig.stages("job", Rig.shuffle(1, 16, scan)));
    failFetch("w1", "w0");
    assertThat(rig.stateOf("w1")).isEqualTo(PoolView.State.SUSPECT);
  }

  private void failFetch(String consumer, String holder) {
    failFetch(rig, consumer, holder);
  }

  private static void failFetch(Rig rig, String consumer, String holder) {
    Held producer =
        rig.finished.stream()
            .filter(task -> task.worker().equals(holder))
            .findFirst()
            .orElseThrow();
    rig.complain(rig.on(consumer).getFirst(), 0, producer.range(), holder);
    rig.pass(SECOND);
  }

  @Test
  void noneComesBackToUndoTheWorkOfTheOneThatWasLeft() {
    rig.forEachTask(3600, _ -> {});

    assertThat(rig.on("w1")).isEmpty();
    assertThat(rig.sent("w0", ToWorker.DropRuns.class)).isEmpty();
    assertThat(rig.stateOf("w0")).isEqualTo(PoolView.State.UP);
    assertThat(rig.stateOf("w1")).isEqualTo(PoolView.State.SUSPECT);
  }

  @Test
  void theOneThatWasLeftStaysAndRemakesAllOfAStageThatItCannotFetch() {
    failFetch("w0", "w1");
    rig.finishWhile(task -> task.stage() == 0);
    rig.pass(60 * SECOND);

    assertThat(rig.stateOf("w0")).isEqualTo(PoolView.State.UP);
    assertThat(rig.stateOf("w1")).isEqualTo(PoolView.State.SUSPECT);
    assertThat(rig.disks.get("w0")).hasSize(4);

    rig.probedSpeeds = (_, _) -> 1;
    rig.pass(6 * SECOND);
    assertThat(rig.disks.get("w1")).isEmpty();
  }

  @Test
  void theOtherReturnsOnceAProbeGetsThrough() {
    rig.pass(60 * SECOND);
    rig.probedSpeeds = (_, _) -> 1;
    rig.pass(6 * SECOND);

    assertThat(rig.stateOf("w1")).isEqualTo(PoolView.State.UP);
  }

  @Test
  void aReaderReturnsOnceASecondOneShowsThatTheHolderIsAtFault() {
    Rig three = scanned(3);
    three.probedSpeeds = (_, holder) -> holder.equals("w0") ? 0 : 1;
    failFetch(three, "w1", "w0");
    three.pass(2 * SECOND);
    failFetch(three, "w2", "w0");
    three.pass(60 * SECOND);

    assertThat(Stream.of("w0", "w1", "w2").map(three::stateOf))
        .containsExactly(PoolView.State.SUSPECT, PoolView.State.UP, PoolView.State.UP);
  }

  @Test
  void aFewThatReachNoneOfTheManyStandAsideAndTheManyKeepTheirRuns() {
    Rig six = scanned(6);
    six.probedSpeeds = (_, _) -> 0;
    for (String reader : List.of("w0", "w1")) {
      six.complain(six.on(reader).getFirst(), 0, new Range(0, 12), "w2", "w3", "w4", "w5");
      six.pass(5 * SECOND);
    }

    assertThat(six.disks.keySet())
        .filteredOn(worker -> six.stateOf(worker) == PoolView.State.SUSPECT)
        .containsExactly("w0", "w1");
    assertThat(six.tasks).extracting(Held::stage).containsOnly(1);
  }

  @Test
  void thoseThatHealTakeOverFromASurvivorThatStaysCutOff() {
    Rig four = cutApart(4);
    four.probedSpeeds = (reader, holder) -> reader.equals("w0") || holder.equals("w0") ? 0 : 1;
    four.pass(20 * SECOND);

    assertThat(inUse(four)).containsExactly("w1", "w2", "w3");
    assertThat(four.on("w0")).isEmpty();
    four.finishWhile(task -> task.stage() == 0);
    assertThat(four.tasks).extracting(Held::stage).containsOnly(1);
    four.pass(3600 * SECOND);
    assertThat(inUse(four)).containsExactly("w1", "w2", "w3");

    four.probedSpeeds = (_, _) -> 1;
    // One probe clears it as a holder, and the next as a reader.
    four.pass(11 * SECOND);
    assertThat(inUse(four)).containsExactly("w0", "w1", "w2", "w3");
  }

  @Test
  void aLinkThatHealsOneWayDoesNotUnseatTheSurvivor() {
    Rig four = cutApart(4);
    four.probedSpeeds = (reader, holder) -> reader.equals("w1") && holder.equals("w2") ? 1 : 0;
    four.pass(3600 * SECOND);

    assertThat(inUse(four)).containsExactly("w0");
  }

  @Test
  void thoseInUseGiveWayOnlyToMoreThanThemselves() {
    Rig five = cutApart(5);
    Set<String> first = Set.of("w0", "w1");
    Set<String> second = new HashSet<>();
    five.probedSpeeds =
        (reader, holder) ->
            Stream.of(first, second).anyMatch(set -> set.contains(reader) && set.contains(holder))
                ? 1
                : 0;
    five.pass(20 * SECOND);
    second.addAll(List.of("w2", "w3"));
    five.pass(600 * SECOND);
    assertThat(inUse(five)).containsExactly("w0", "w1");

    second.add("w4");
    five.pass(60 * SECOND);
    assertThat(inUse(five)).contains("w2", "w3", "w4").doesNotContain("w0");
  }

  /** No worker reaches another, and w0 has been left to make all of the scan again. */
  private static Rig cutApart(int workers) {
    Rig pool = scanned(workers);
    pool.probedSpeeds = (_, _) -> 0;
    List<String> all = List.copyOf(pool.disks.keySet());
    for (String reader : all.reversed()) {
      String[] others = all.stream().filter(name -> !name.equals(reader)).toArray(String[]::new);
      pool.complain(pool.on(reader).getFirst(), 0, new Range(0, 2 * workers), others);
      pool.pass(SECOND);
    }
    pool.finishWhile(task -> task.stage() == 0);
    pool.pass(60 * SECOND);
    assertThat(inUse(pool)).containsExactly("w0");
    return pool;
  }

  private static List<String> inUse(Rig pool) {
    return pool.disks.keySet().stream()
        .filter(worker -> pool.stateOf(worker) == PoolView.State.UP)
        .toList();
  }

  private static Rig scanned(int workers) {
    Rig pool = new Rig(workers, 1);
    Stage scan = Rig.scan(0, 2 * workers);
    pool.submit("job", scan);
    pool.finishAll();
    pool.tell(Rig.stages("job", Rig.shuffle(1, 16, scan)));
    return pool;
  }

  @Test
  void noneWaitsOutTheLongTermOfAnother() {
    Rig three = new Rig(3, 1);
    Stage scan = Rig.scan(0, 6);
    three.submit("job", scan);
    three.finishAll();
    three.tell(Rig.stages("job", Rig.shuffle(1, 16, scan)));
    for (int relapse = 0; relapse < 8; relapse++) {
      three.fail(three.on("w2").getFirst(), ErrorCode.DISK_FAILED);
      three.pass(((2L << relapse) + 1) * SECOND);
    }
    failFetch(three, "w2", "w0");
    three.pass(2 * SECOND);
    failFetch(three, "w1", "w0");
    assertThat(three.stateOf("w0")).isEqualTo(PoolView.State.SUSPECT);
    three.pass(2 * SECOND);
    assertThat(three.stateOf("w2")).isEqualTo(PoolView.State.SUSPECT);
    assertThat(three.stateOf("w0")).isEqualTo(PoolView.State.UP);
  }

  @Test
  void itIsLikeAnyOtherOnceAWorkerHasReachedAPeer() {
    rig.probedSpeeds = (_, _) -> 1;
    rig.pass(6 * SECOND);
    failFetch("w1", "w0");
    assertThat(rig.stateOf("w0")).isEqualTo(PoolView.State.SUSPECT);
  }

  @Test
  void theOnlyOneThatTheStoreServesDoesNotStandAside() {
    Rig two = new Rig(2, 1);
    Stage scan = Rig.scan(0, 2);
    two.submit("job", scan);
    two.finishAll();
    List<Split> reading = Rig.shuffle(1, 4, scan).splits();
    two.tell(Rig.stages("job", new Stage(1, "", Rig.upload().program(), reading, 1, 0)));
    two.fail(two.on("w0").getFirst(), ErrorCode.STORE_UNAVAILABLE);
    two.pass(SECOND / 2);
    two.complain(two.on("w1").getFirst(), 0, new Range(0, 2), "w0");
    two.pass(SECOND);
    assertThat(two.disks.get("w0")).isEmpty();
    assertThat(two.stateOf("w1")).isEqualTo(PoolView.State.UP);
  }
}
