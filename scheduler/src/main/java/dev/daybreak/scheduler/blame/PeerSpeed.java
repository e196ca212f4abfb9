package dev.daybreak.scheduler.blame;

import static dev.daybreak.scheduler.core.Micros.SECOND;

import dev.daybreak.protocol.ToLeader;
import dev.daybreak.scheduler.Tuning;
import java.util.stream.Stream;

/** How fast one worker moves bytes to and from its peers. Speeds are in bytes a second. */
public final class PeerSpeed {
  // In the period that {@link PeerWaits} is watching.
  long sentBytes;
  long receivedBytes;
  long diskBytes;
  long diskMicros;

  /** The most that its link has carried either way. */
  double peak;

  /** That of its disk, when last it was busy for long enough to tell. */
  double disk = Double.POSITIVE_INFINITY;

  /** For how long its disk has been reading for peers, in all. */
  long allDiskMicros;

  public void record(ToLeader.Transferred report) {
    sentBytes += report.sentBytes();
    receivedBytes += report.receivedBytes();
    diskBytes += report.diskBytes();
    diskMicros += report.diskMicros();
    allDiskMicros += report.diskMicros();
    double bytes = (double) Math.max(report.sentBytes(), report.receivedBytes());
    peak = Math.max(peak, bytes * SECOND / (double) Math.max(Tuning.PING_MICROS, report.micros()));
    if (diskMicros >= Tuning.TICK_MICROS) {
      disk = (double) diskBytes * SECOND / (double) diskMicros;
    }
  }

  void probed(ToLeader.Probed answer) {
    if (answer.diskSpeed() > 0) {
      disk = (double) answer.diskSpeed();
    }
  }

  /** The median of those that have been timed, or infinity until a few have. */
  public static double usualDisk(Stream<PeerSpeed> speeds) {
    double[] rates =
        speeds.mapToDouble(speed -> speed.disk).filter(Double::isFinite).sorted().toArray();
    return rates.length < Tuning.SAMPLES ? Double.POSITIVE_INFINITY : rates[rates.length / 2];
  }

  /** What it has shown that it can do. */
  double ability() {
    return Math.min(peak, disk);
  }

  void startPeriod() {
    sentBytes = 0;
    receivedBytes = 0;
    diskBytes = 0;
    diskMicros = 0;
  }
}
