package dev.daybreak.coordinator.leader;

import static java.util.Objects.requireNonNullElse;

import dev.daybreak.api.JobLimits;
import dev.daybreak.api.SlotSeconds;
import dev.daybreak.api.StageProfile;
import dev.daybreak.scheduler.JobView;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** What one job has used, to hold against its team's limits. */
final class Usage {
  private final double earlierS;
  private @Nullable Long sinceMicros;
  private long outputBytes;

  /** Takes the time for which it ran under earlier leaders. */
  Usage(double earlierS) {
    this.earlierS = earlierS;
  }

  /** Its first stage is logged, by now if not before. */
  void runsFrom(Moment now) {
    sinceMicros = requireNonNullElse(sinceMicros, now.micros());
  }

  double secondsRun(Moment now) {
    return earlierS + (sinceMicros == null ? 0 : Pool.seconds(now.micros() - sinceMicros));
  }

  void uploaded(long bytes) {
    outputBytes = bytes;
  }

  /**
   * Says which limit the job has passed, if any.
   *
   * @param inherited the stages that earlier leaders saw finish, whose bytes the view leaves out
   */
  @Nullable String excess(
      JobLimits limits, JobView view, SlotSeconds slotS, List<StageProfile> inherited, Moment now) {
    if (limits.timeS() != null && secondsRun(now) > limits.timeS()) {
      return passed("%s s of time", limits.timeS());
    }
    if (limits.slotS() != null && slotS.used() > limits.slotS()) {
      return passed("%s s of slot time", limits.slotS());
    }
    // A shared stage's bytes are no one job's.
    long earlier =
        inherited.stream()
            .filter(stage -> stage.shared() == null)
            .mapToLong(stage -> requireNonNullElse(stage.bytes(), 0L))
            .sum();
    if (limits.writtenBytes() != null
        && earlier + view.writtenBytes() + outputBytes > limits.writtenBytes()) {
      return passed("%,d bytes written", limits.writtenBytes());
    }
    return null;
  }

  private static String passed(String what, Number limit) {
    return "The job has passed its team's limit of "
        + String.format(Locale.ROOT, what, limit)
        + ". Make it smaller, or ask the operator to raise the limit with 'daybreak team limit'.";
  }
}
