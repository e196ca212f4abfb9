package dev.daybreak.scheduler;

import static dev.daybreak.scheduler.core.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.protocol.ToLeader;
import dev.daybreak.protocol.ToWorker;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Pings and requests queue behind long orders on the link to a worker. */
class SlowLinkTest {
  private static void fallBehindFor(Rig rig, int seconds) {
    long ping = rig.sent("w0", ToWorker.Ping.class).getLast().number();
    rig.silent.add("w0");
    for (int second = 0; second < seconds; second++) {
      rig.pass(SECOND);
      rig.say("w0", new ToLeader.Heartbeat(++ping, rig.disk));
    }
  }

  @Test
  void theOnlyWorkerIsKeptWhilePingsReachItEverLater() {
    Rig rig = new Rig(1, 1);
    rig.submit("job", Rig.scan(0, 1));
    fallBehindFor(rig, 60);
    assertThat(rig.stateOf("w0")).isEqualTo(PoolView.State.UP);
  }

  /** No ping reaches these workers, which only say that a long message is arriving. */
  private static void receiveFor(Rig rig, int seconds, String... workers) {
    rig.silent.addAll(List.of(workers));
    for (int second = 0; second < seconds; second++) {
      rig.pass(SECOND);
      List.of(workers).forEach(worker -> rig.say(worker, new ToLeader.Crossing()));
    }
    rig.silent.clear();
  }

  @Test
  void aProgramThatIsSlowToReachEveryWorkerCostsNothingElse() {
    Rig rig = new Rig(4, 1);
    rig.submit("job", Rig.scan(0, 4));
    receiveFor(rig, 10, "w0", "w1", "w2", "w3");
    receiveFor(rig, 8, "w3");
    rig.finishAll();

    assertThat(rig.commands(Command.Notice.class))
        .allMatch(notice -> notice.kind() == Command.Notice.Kind.JOINED);
    assertThat(rig.finished).hasSize(4);
    assertThat(rig.commands(Command.StageComplete.class)).hasSize(1);
  }

  @Test
  void theOneWorkerThatLagsKeepsItsRunsButHoldsUpNoTask() {
    Rig rig = new Rig(2, 1);
    rig.submit("done", Rig.scan(0, 2));
    rig.finishAll();
    rig.submit("job", Rig.scan(0, 2));
    receiveFor(rig, 5, "w0");
    assertThat(rig.stateOf("w0")).isEqualTo(PoolView.State.SUSPECT);
    rig.silent.add("w0");
    rig.submit("next", Rig.scan(0, 2));
    rig.finishWhile(task -> task.worker().equals("w1"));

    assertThat(rig.commands(Command.StageComplete.class)).hasSize(3);
    assertThat(rig.finished).hasSize(6);
    rig.silent.clear();
    rig.pass(2 * SECOND);
    assertThat(rig.stateOf("w0")).isEqualTo(PoolView.State.UP);
  }

  @Test
  void aWorkerThatReturnsIsNotSentAProgramThatItHas() {
    Rig rig = new Rig(1, 1);
    rig.submit("job", Rig.scan(0, 8));
    rig.silent.add("w0");
    rig.pass(5 * SECOND);
    rig.silent.clear();
    rig.say("w0", rig.inventory("w0"));
    rig.pass(SECOND);
    rig.finishAll();

    assertThat(rig.finished).hasSize(8);
    assertThat(rig.sent("w0", ToWorker.DefineStage.class)).hasSize(1);
  }

  @Test
  void aJobDoesNotWaitForAWorkerThatIsEverFurtherBehindWhileAnotherIsIdle() {
    Rig rig = new Rig(2, 1);
    rig.submit("job", Rig.scan(0, 2));
    rig.hungDisks.add("w0");
    rig.finishAll();
    assertThat(rig.commands(Command.StageComplete.class)).isEmpty();
    fallBehindFor(rig, 20);
    rig.finishAll();
    assertThat(rig.commands(Command.StageComplete.class)).hasSize(1);
  }
}
