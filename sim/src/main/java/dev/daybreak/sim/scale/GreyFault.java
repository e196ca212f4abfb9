package dev.daybreak.sim.scale;

import java.util.List;

/**
 * A fault that leaves its machines up, from one moment until another.
 *
 * @param places of workers, or of the store's servers for a {@link SlowStore}
 */
record GreyFault(long fromMicros, long untilMicros, List<Integer> places, Symptom symptom) {
  static final long FOR_GOOD = Long.MAX_VALUE / 2;

  /** Each rate is in bytes a second. */
  sealed interface Symptom {}

  record CrawlingDisk(double readRate) implements Symptom {}

  record ThinLink(double sendRate) implements Symptom {}

  /** Packets that come to it are lost, so TCP brings it this much. */
  record LossyLink(double receiveRate) implements Symptom {}

  /** It computes, serves and receives for only this part of the time. */
  record SlowWorker(double share) implements Symptom {}

  /** The workers at these places cannot fetch from it. All else works. */
  record OneWayCut(List<Integer> readers) implements Symptom {}

  record SlowStore(double share) implements Symptom {}

  static GreyFault from(long micros, Symptom symptom, Integer... places) {
    return new GreyFault(micros, FOR_GOOD, List.of(places), symptom);
  }

  GreyFault until(long micros) {
    return new GreyFault(fromMicros, micros, places, symptom);
  }

  boolean strikesWorker(int place) {
    return !(symptom instanceof SlowStore) && places.contains(place);
  }
}
