package dev.daybreak.coordinator.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;

class FragmentsTest {
  private static final ByteString BATCH = ByteString.copyFromUtf8("abcdef");
  private static final ByteString OTHER = ByteString.copyFromUtf8("xyz");
  private final Fragments fragments = new Fragments();

  @Test
  void theStoredFormIsReadAroundAWholeBatch() {
    ByteString first =
        ByteString.fromHex("ff" + "0000000000000007" + "00000000" + "00000006" + "6162");
    assertThat(Fragments.cut(7, BATCH, 0, 2)).isEqualTo(first);
    assertThat(fragments.take(7, first)).isEqualTo(new Fragments.Kept());
    assertThat(fragments.take(7, OTHER)).isEqualTo(new Fragments.Whole(OTHER));
    assertThat(fragments.isWithinBatch()).isTrue();
    assertThat(fragments.take(7, Fragments.cut(7, BATCH, 2, 6)))
        .isEqualTo(new Fragments.Whole(BATCH));
    assertThat(fragments.isWithinBatch()).isFalse();
  }

  @Test
  void aFormerLeadersFragmentsSpoilNoLaterBatch() {
    var _ = fragments.take(7, Fragments.cut(7, BATCH, 0, 2));
    var _ = fragments.take(8, Fragments.cut(8, OTHER, 0, 2));
    assertThat(fragments.take(8, Fragments.cut(7, BATCH, 2, 6))).isEqualTo(new Fragments.Stale());
    assertThat(fragments.take(8, Fragments.cut(8, OTHER, 2, 3)))
        .isEqualTo(new Fragments.Whole(OTHER));
  }

  @Test
  void noFragmentHoldsASlowLinkForLongerThanBetweenTwoHeartbeats() {
    for (int bytesPerMilli : List.of(32, 75, 300, 2000)) {
      assertThat(sizesOfAMegabyte(5, bytesPerMilli)).allMatch(bytes -> bytes / bytesPerMilli < 250);
    }
  }

  @Test
  void aSlowDiskMakesNoMoreFragments() {
    assertThat(sizesOfAMegabyte(800, 100_000))
        .isEqualTo(sizesOfAMegabyte(1, 100_000))
        .hasSizeLessThan(16);
  }

  private static List<Integer> sizesOfAMegabyte(int diskMillis, int bytesPerMilli) {
    var sizes = new FragmentSizes();
    List<Integer> all = new ArrayList<>();
    for (int left = 1_000_000; left > 0; left -= all.getLast()) {
      all.add(sizes.next());
      sizes.committedIn(TimeUnit.MILLISECONDS.toNanos(diskMillis + all.getLast() / bytesPerMilli));
    }
    return all;
  }
}
