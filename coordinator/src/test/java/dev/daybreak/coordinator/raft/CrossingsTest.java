package dev.daybreak.coordinator.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.coordinator.witness.Member;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.junit.jupiter.api.Test;

class CrossingsTest {
  private long nanos;
  private final Crossings crossings = new Crossings(() -> nanos);

  @Test
  void aLargeEntryHasTimeInProportionAndASmallOneHasNone() {
    crossings.began(1, 2000);
    assertThat(crossings.isUnderWay(8, 7)).isFalse();
    crossings.began(2, 1 << 20);
    nanos += TimeUnit.SECONDS.toNanos(30);
    assertThat(crossings.isUnderWay(8, 7)).isTrue();
    nanos += TimeUnit.SECONDS.toNanos(3);
    assertThat(crossings.isUnderWay(8, 7)).isFalse();
  }

  @Test
  void itExcusesNeitherTheLeadersOwnDiskNorALaterEntry() {
    crossings.began(1, 1 << 20);
    assertThat(crossings.isUnderWay(7, 7)).isFalse();
    crossings.ended(1);
    assertThat(crossings.isUnderWay(9, 8)).isFalse();
  }

  @Test
  void ratisSendsNoEntryAgainWhileItMayBeCrossing() {
    var settings = RatisSettings.properties(new Member("a", "127.0.0.1", 0, 0, 0), Path.of("a"), 1);
    RatisSettings.lengthenAppends(settings);
    crossings.began(1, RaftServerConfigKeys.Log.Appender.bufferByteLimit(settings).getSizeInt());
    nanos += RaftServerConfigKeys.Rpc.requestTimeout(settings).toLong(TimeUnit.NANOSECONDS);
    assertThat(crossings.isUnderWay(8, 7)).isFalse();
  }
}
