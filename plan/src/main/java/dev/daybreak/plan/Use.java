package dev.daybreak.plan;

import com.fasterxml.jackson.annotation.JsonFormat;

/** What some work took of the hardware, and how long its tasks waited. */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
public record Use(
    long cpuMicros,
    long storeReadBytes,
    long storeWrittenBytes,
    long peerBytes,
    long diskReadBytes,
    long diskWrittenBytes,
    long diskReads,
    long inputWaitMicros,
    long slotWaitMicros,
    long storeWaitMicros,
    long peerRequests,
    long peerBlocks,
    long storeCalls,
    long storeCallMicros,
    long storeQueueMicros) {
  public static final Use NONE = cpu(0);

  public static Use cpu(long micros) {
    return new Use(micros, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0);
  }

  public static Use storeRead(long bytes) {
    return new Use(0, bytes, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0);
  }

  public static Use storeWrite(long bytes) {
    return new Use(0, 0, bytes, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0);
  }

  public static Use fetch(long bytes, long blocks) {
    return new Use(0, 0, 0, bytes, 0, 0, 0, 0, 0, 0, 0, blocks, 0, 0, 0);
  }

  public static Use peerRequest() {
    return new Use(0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1, 0, 0, 0, 0);
  }

  public static Use diskRead(long bytes) {
    return new Use(0, 0, 0, 0, bytes, 0, 1, 0, 0, 0, 0, 0, 0, 0, 0);
  }

  public static Use diskWrite(long bytes) {
    return new Use(0, 0, 0, 0, 0, bytes, 0, 0, 0, 0, 0, 0, 0, 0, 0);
  }

  public static Use inputWait(long micros) {
    return new Use(0, 0, 0, 0, 0, 0, 0, micros, 0, 0, 0, 0, 0, 0, 0);
  }

  public static Use slotWait(long micros) {
    return new Use(0, 0, 0, 0, 0, 0, 0, 0, micros, 0, 0, 0, 0, 0, 0);
  }

  public static Use storeWait(long micros) {
    return new Use(0, 0, 0, 0, 0, 0, 0, 0, 0, micros, 0, 0, 0, 0, 0);
  }

  /** One read or upload, which waited for its turn in this process and was then with the store. */
  public static Use storeCall(long queueMicros, long callMicros) {
    return new Use(0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1, callMicros, queueMicros);
  }

  public Use plus(Use other) {
    return new Use(
        cpuMicros + other.cpuMicros,
        storeReadBytes + other.storeReadBytes,
        storeWrittenBytes + other.storeWrittenBytes,
        peerBytes + other.peerBytes,
        diskReadBytes + other.diskReadBytes,
        diskWrittenBytes + other.diskWrittenBytes,
        diskReads + other.diskReads,
        inputWaitMicros + other.inputWaitMicros,
        slotWaitMicros + other.slotWaitMicros,
        storeWaitMicros + other.storeWaitMicros,
        peerRequests + other.peerRequests,
        peerBlocks + other.peerBlocks,
        storeCalls + other.storeCalls,
        storeCallMicros + other.storeCallMicros,
        storeQueueMicros + other.storeQueueMicros);
  }
}
