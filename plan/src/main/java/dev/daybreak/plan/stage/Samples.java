package dev.daybreak.plan.stage;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import dev.daybreak.plan.Literal;
import dev.daybreak.plan.stage.StageSummary.Sample;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Keeps a stage's samples within a number and a size, whatever its rows and however many its tasks.
 *
 * <p>Invariant: they fit one message, and any of them fit one plan, as the bounds of ranges.
 */
public final class Samples {
  public static final int MAX_COUNT = 1 << 16;
  private static final int MAX_ROW_BYTES = 2 << 10;
  private static final int MAX_BYTES = 8 << 20;

  /**
   * A holder may send this many times its share of the bytes. It cannot see what tells its rows
   * from other holders', so it should seldom have to shorten them.
   */
  private static final int SPARE_BYTES = 4;

  /** The most that a value takes in a message, but for its text. */
  private static final int VALUE_BYTES = 32;

  private Samples() {}

  /** As much of a row's start as a sample has. Only its last value may be cut short. */
  public static List<Literal> start(Iterator<Literal> row) {
    return start(row, MAX_ROW_BYTES);
  }

  /** About how large the values are in a message. */
  public static int bytes(List<Literal> values) {
    return values.stream().mapToInt(Samples::bytes).sum();
  }

  static List<Sample> fitted(List<Sample> all) {
    return fitted(all, MAX_COUNT);
  }

  /** At most so many. Equal samples are added up first, so counts of few values stay exact. */
  static List<Sample> fitted(List<Sample> all, int count) {
    int leastWidth = MAX_BYTES / MAX_COUNT;
    int mostBytes = Math.clamp((long) SPARE_BYTES * leastWidth * count, MAX_ROW_BYTES, MAX_BYTES);
    if (all.size() <= count && totalBytes(all) <= mostBytes) {
      return all;
    }
    List<Sample> samples = thinned(addedUp(all), count);
    for (int width = mostBytes / count;
        width < MAX_ROW_BYTES && totalBytes(samples) > mostBytes;
        width *= 2) {
      samples = shortened(samples, width);
    }
    for (long bytes; (bytes = totalBytes(samples)) > mostBytes; ) {
      samples = thinned(samples, (int) ((long) samples.size() * mostBytes / bytes));
    }
    return samples;
  }

  private static List<Sample> addedUp(List<Sample> samples) {
    Map<List<Literal>, Double> weights = new LinkedHashMap<>();
    samples.forEach(sample -> weights.merge(sample.values(), sample.weight(), Double::sum));
    return weights.entrySet().stream()
        .map(entry -> new Sample(entry.getKey(), entry.getValue()))
        .toList();
  }

  /** Cuts to a width those that it tells from all the others. */
  private static List<Sample> shortened(List<Sample> samples, int width) {
    List<List<Literal>> starts =
        samples.stream().map(sample -> start(sample.values().iterator(), width)).toList();
    Map<List<Literal>, Long> alike = starts.stream().collect(groupingBy(each -> each, counting()));
    return IntStream.range(0, samples.size())
        .mapToObj(
            i ->
                alike.getOrDefault(starts.get(i), 0L) == 1
                    ? new Sample(starts.get(i), samples.get(i).weight())
                    : samples.get(i))
        .toList();
  }

  /**
   * Keeps the heavy samples, and light ones at equal steps of their weight. So those that have been
   * through many merges weigh no more than the rest.
   */
  private static List<Sample> thinned(List<Sample> samples, int count) {
    if (samples.size() <= count) {
      return samples;
    }
    double step = step(samples, count);
    List<Sample> kept = new ArrayList<>();
    double passed = step / 2;
    for (Sample sample : samples) {
      if (sample.weight() >= step) {
        kept.add(sample);
        continue;
      }
      passed += sample.weight();
      if (passed >= step) {
        passed -= step;
        kept.add(new Sample(sample.values(), step));
      }
    }
    return kept;
  }

  /** The weight at which the heavier samples, and the steps through the others, are so many. */
  private static double step(List<Sample> samples, int count) {
    double[] weights = samples.stream().mapToDouble(Sample::weight).sorted().toArray();
    double light = Arrays.stream(weights).sum();
    int steps = count;
    for (int i = weights.length - 1; steps > 1 && weights[i] >= light / steps; i--, steps--) {
      light -= weights[i];
    }
    return light / steps;
  }

  private static List<Literal> start(Iterator<Literal> row, int width) {
    List<Literal> values = new ArrayList<>();
    for (int room = width; room >= VALUE_BYTES && row.hasNext(); ) {
      Literal value = row.next();
      if (bytes(value) > room) {
        // The start of a nested value is no value, so that is left out.
        if (value instanceof Literal.Text(var type, var text)) {
          values.add(new Literal.Text(type, start(text, room - VALUE_BYTES)));
        }
        break;
      }
      values.add(value);
      room -= bytes(value);
    }
    return List.copyOf(values);
  }

  private static String start(String text, int bytes) {
    CharBuffer read = CharBuffer.wrap(text);
    StandardCharsets.UTF_8.newEncoder().encode(read, ByteBuffer.allocate(bytes), true);
    return text.substring(0, read.position());
  }

  private static long totalBytes(List<Sample> samples) {
    return samples.stream().mapToLong(sample -> bytes(sample.values())).sum();
  }

  private static int bytes(Literal value) {
    String text =
        switch (value) {
          case Literal.Text each -> each.value();
          case Literal.Nested each -> each.bytes();
          case Literal.Null _, Literal.Exact _, Literal.Real _ -> "";
        };
    return VALUE_BYTES + text.getBytes(StandardCharsets.UTF_8).length;
  }
}
