package dev.daybreak.sim.scale;

import dev.daybreak.protocol.ToLeader;
import dev.daybreak.scheduler.Tuning;
import dev.daybreak.sim.Timeline;
import java.util.Optional;

/** One worker's meter of bytes to and from its peers. Bytes count when they will have arrived. */
final class ModelTraffic {
  /** Half seconds. Bytes that are booked further ahead count in the last of them. */
  private static final int PERIODS = 256;

  private final Timeline time;
  private final double[] sent = new double[PERIODS];
  private final double[] received = new double[PERIODS];
  private double diskBytes;
  private double diskMicros;
  private long firstUntold;

  ModelTraffic(Timeline time) {
    this.time = time;
    firstUntold = time.now() / Tuning.PING_MICROS;
  }

  void send(ModelTraffic to, double bytes, long afterMicros) {
    sent[period(afterMicros)] += bytes;
    to.received[to.period(afterMicros)] += bytes;
  }

  void readDisk(double bytes, double micros) {
    diskBytes += bytes;
    diskMicros += micros;
  }

  private int period(long afterMicros) {
    return (int)
        (Math.min(firstUntold + PERIODS - 1, (time.now() + afterMicros) / Tuning.PING_MICROS)
            % PERIODS);
  }

  /** Behind a thin link a real holder reads each piece only once the last has left. */
  Optional<ToLeader> take(boolean linkIsThin) {
    if (linkIsThin) {
      diskBytes = 0;
      diskMicros = 0;
    }
    double sentBytes = 0;
    double receivedBytes = 0;
    long micros = 0;
    for (; firstUntold < time.now() / Tuning.PING_MICROS; firstUntold++) {
      int period = (int) (firstUntold % PERIODS);
      sentBytes += sent[period];
      receivedBytes += received[period];
      sent[period] = 0;
      received[period] = 0;
      micros += Tuning.PING_MICROS;
    }
    // Reads are booked ahead, and the disk works them off at its own pace.
    double worked = diskMicros <= micros ? 1 : micros / diskMicros;
    var passed =
        new ToLeader.Transferred(
            micros,
            (long) sentBytes,
            (long) receivedBytes,
            (long) (worked * diskBytes),
            (long) (worked * diskMicros));
    diskBytes *= 1 - worked;
    diskMicros *= 1 - worked;
    return sentBytes + receivedBytes + passed.diskMicros() > 0
        ? Optional.of(passed)
        : Optional.empty();
  }
}
