package dev.daybreak.scheduler.reporting;

import dev.daybreak.plan.Use;
import dev.daybreak.scheduler.SlotTime;
import dev.daybreak.scheduler.Tuning;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What is shown of a stage's history. */
public final class StageStats {
  private static final int MAX_SAMPLES = 512;

  SlotTime slotTime = SlotTime.NONE;
  public Use use = Use.NONE;

  /** Pays for moving the stage's runs: the last stage that was added to read them, if any was. */
  public StageStats reader = this;

  final Tail tail = new Tail();
  int splitsMade;
  int splitsRedone;
  public @Nullable Long startedMicros;
  public @Nullable Long finishedMicros;
  long maxTaskMicros;
  public long lastTaskEndMicros = Long.MIN_VALUE;

  /** By worker: when it last reported bytes that the store had given it for this stage. */
  final Map<String, Long> storeReadAt = new HashMap<>();

  /** The time of every {@code stride}-th task. */
  private long[] samples = new long[4];

  private int sampleCount;
  private int stride = 1;
  private int tasks;

  public boolean hasReadStore(String worker, long sinceMicros) {
    return storeReadAt.getOrDefault(worker, Long.MIN_VALUE) >= sinceMicros;
  }

  /**
   * How many times their slot time its tasks take, since they lend their slots at a slow store.
   * Tasks report their waits as they go, and their slot time only at their end, so the waits are
   * set against at least a tenth of the whole stage.
   */
  public double storeStretch(double stageMicros) {
    double slotMicros = Math.max((double) slotTime.total(), Tuning.MINOR * stageMicros);
    return slotMicros == 0
        ? 1
        : Math.max(1, (double) (use.cpuMicros() + use.storeWaitMicros()) / slotMicros);
  }

  void recordTask(long micros) {
    maxTaskMicros = Math.max(maxTaskMicros, micros);
    if (tasks++ % stride != 0) {
      return;
    }
    if (sampleCount == MAX_SAMPLES) {
      sampleCount /= 2;
      stride *= 2;
      for (int i = 0; i < sampleCount; i++) {
        samples[i] = samples[2 * i];
      }
    } else if (sampleCount == samples.length) {
      samples = Arrays.copyOf(samples, 2 * sampleCount);
    }
    samples[sampleCount++] = micros;
  }

  long medianTaskMicros() {
    long[] sorted = Arrays.copyOf(samples, sampleCount);
    Arrays.sort(sorted);
    return sampleCount == 0 ? 0 : (sorted[(sampleCount - 1) / 2] + sorted[sampleCount / 2]) / 2;
  }
}
