package dev.daybreak.coordinator.host;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.coordinator.leader.BlockingCall;
import dev.daybreak.coordinator.log.Batch;
import dev.daybreak.coordinator.log.Change;
import java.util.List;
import org.junit.jupiter.api.Test;

class UnloggedUploadsTest {
  private final UnloggedUploads uploads = new UnloggedUploads();
  private final BlockingCall.Open open = new BlockingCall.Open("j", "/o.csv", false);
  private final Batch entry = new Batch(1, List.of(new Change.UploadOpened("j", 0, "id", false)));

  @Test
  void anUploadWhoseEntryMayBeCommittedIsNotAborted() {
    uploads.opened("id", open);
    assertThat(uploads.offer(entry)).isTrue();
    assertThat(uploads.giveUp()).isEmpty();
  }

  @Test
  void anUploadThatIsAbortedIsNeverLogged() {
    uploads.opened("id", open);
    assertThat(uploads.giveUp()).containsExactly(BlockingCall.Clean.of(open, "id"));
    assertThat(uploads.offer(entry)).isFalse();
    assertThat(uploads.opened("late", open)).isTrue();
  }
}
