package dev.daybreak.api;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.daybreak.plan.Use;

/**
 * What some work took of the workers' hardware, and how long its tasks waited, in sums over the
 * workers. Work that was done again or thrown away counts too.
 *
 * @param peerBytes received from other workers, copies included
 * @param diskReadBytes asked of the operating system, whose cache may have had them
 * @param inputWaitS of tasks at a worker, for other workers' runs
 * @param slotWaitS of tasks at a worker that had their input
 * @param storeWaitS of running tasks, for reads and uploads
 * @param peerRequests messages that asked other workers for something
 * @param peerBlocks received from other workers
 * @param leaderBytes between the leader and the workers, both ways. Only the pool has any
 * @param storeCalls reads and uploads of parts, each try counted
 * @param storeCallS of those calls, with the store
 * @param storeQueueS of those calls, held back by their worker so as not to overload the store
 * @param admissionS of submissions, being pinned and planned. Only the pool has any
 * @param admissionQueueS of submissions, waiting for their turn at that
 */
public record Account(
    double cpuS,
    long storeReadBytes,
    long storeWrittenBytes,
    long peerBytes,
    long diskReadBytes,
    long diskWrittenBytes,
    long diskReads,
    double inputWaitS,
    double slotWaitS,
    double storeWaitS,
    @JsonSetter(nulls = Nulls.AS_EMPTY) long peerRequests,
    @JsonSetter(nulls = Nulls.AS_EMPTY) long peerBlocks,
    @JsonSetter(nulls = Nulls.AS_EMPTY) long leaderBytes,
    @JsonSetter(nulls = Nulls.AS_EMPTY) long storeCalls,
    @JsonSetter(nulls = Nulls.AS_EMPTY) double storeCallS,
    @JsonSetter(nulls = Nulls.AS_EMPTY) double storeQueueS,
    @JsonSetter(nulls = Nulls.AS_EMPTY) double admissionS,
    @JsonSetter(nulls = Nulls.AS_EMPTY) double admissionQueueS) {

  public static final Account NONE = of(Use.NONE);

  /** As 0.5.0 recorded one. */
  public Account(
      double cpuS,
      long storeReadBytes,
      long storeWrittenBytes,
      long peerBytes,
      long diskReadBytes,
      long diskWrittenBytes,
      long diskReads,
      double inputWaitS,
      double slotWaitS,
      double storeWaitS,
      long peerRequests,
      long peerBlocks,
      long leaderBytes) {
    this(
        cpuS,
        storeReadBytes,
        storeWrittenBytes,
        peerBytes,
        diskReadBytes,
        diskWrittenBytes,
        diskReads,
        inputWaitS,
        slotWaitS,
        storeWaitS,
        peerRequests,
        peerBlocks,
        leaderBytes,
        0,
        0,
        0,
        0,
        0);
  }

  public static Account of(Use use) {
    return of(use, 0, 0, 0);
  }

  public static Account of(
      Use use, long leaderBytes, long admissionMicros, long admissionQueueMicros) {
    return new Account(
        seconds(use.cpuMicros()),
        use.storeReadBytes(),
        use.storeWrittenBytes(),
        use.peerBytes(),
        use.diskReadBytes(),
        use.diskWrittenBytes(),
        use.diskReads(),
        seconds(use.inputWaitMicros()),
        seconds(use.slotWaitMicros()),
        seconds(use.storeWaitMicros()),
        use.peerRequests(),
        use.peerBlocks(),
        leaderBytes,
        use.storeCalls(),
        seconds(use.storeCallMicros()),
        seconds(use.storeQueueMicros()),
        seconds(admissionMicros),
        seconds(admissionQueueMicros));
  }

  public Account plus(Account other) {
    return add(other, 1);
  }

  /** What was used after an earlier reading. */
  public Account minus(Account earlier) {
    return add(earlier, -1);
  }

  private Account add(Account other, int sign) {
    return new Account(
        seconds(1e6 * (cpuS + sign * other.cpuS)),
        storeReadBytes + sign * other.storeReadBytes,
        storeWrittenBytes + sign * other.storeWrittenBytes,
        peerBytes + sign * other.peerBytes,
        diskReadBytes + sign * other.diskReadBytes,
        diskWrittenBytes + sign * other.diskWrittenBytes,
        diskReads + sign * other.diskReads,
        seconds(1e6 * (inputWaitS + sign * other.inputWaitS)),
        seconds(1e6 * (slotWaitS + sign * other.slotWaitS)),
        seconds(1e6 * (storeWaitS + sign * other.storeWaitS)),
        peerRequests + sign * other.peerRequests,
        peerBlocks + sign * other.peerBlocks,
        leaderBytes + sign * other.leaderBytes,
        storeCalls + sign * other.storeCalls,
        seconds(1e6 * (storeCallS + sign * other.storeCallS)),
        seconds(1e6 * (storeQueueS + sign * other.storeQueueS)),
        seconds(1e6 * (admissionS + sign * other.admissionS)),
        seconds(1e6 * (admissionQueueS + sign * other.admissionQueueS)));
  }

  /** To the millisecond. */
  static double seconds(double micros) {
    return Math.round(micros / 1e3) / 1e3;
  }
}
