package dev.daybreak.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.protocol.ToWorker;
import dev.daybreak.worker.control.Event;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class HungDiskTest {
  private static final Event PING = new Event.Received(1, new ToWorker.Ping(1, 1));

  private final List<Event> heard = new ArrayList<>();
  private Duration longestCall = Duration.ZERO;
  private final HungDisk disk = new HungDisk(() -> longestCall, heard::add);

  private boolean answersPingsAfter(int seconds) {
    longestCall = Duration.ofSeconds(seconds);
    disk.look();
    disk.accept(PING);
    return heard.remove(PING);
  }

  @Test
  void aWorkerIsSilentWhileItsDiskHangsAndThenWaitsTwiceAsLong() {
    assertThat(answersPingsAfter(30)).isTrue();
    assertThat(answersPingsAfter(41)).isFalse();
    assertThat(answersPingsAfter(500)).isFalse();
    assertThat(answersPingsAfter(0)).isTrue();
    assertThat(answersPingsAfter(70)).isTrue();
    assertThat(answersPingsAfter(81)).isFalse();
  }

  @Test
  void itRegistersOnTheLinksThatAreStillOpenOnceItsDiskAnswers() {
    assertThat(answersPingsAfter(41)).isFalse();
    Event invitation = new Event.Received(2, new ToWorker.Lead(3));
    disk.accept(new Event.Received(1, new ToWorker.Lead(1)));
    disk.accept(new Event.LinkClosed(1));
    disk.accept(new Event.Received(2, new ToWorker.Lead(2)));
    disk.accept(invitation);
    assertThat(heard).containsExactly(new Event.LinkClosed(1));
    assertThat(answersPingsAfter(0)).isTrue();
    assertThat(heard).containsExactly(new Event.LinkClosed(1), invitation);
  }
}
