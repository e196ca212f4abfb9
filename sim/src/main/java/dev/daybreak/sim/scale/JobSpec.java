package dev.daybreak.sim.scale;

import dev.daybreak.plan.Node;
import dev.daybreak.plan.stage.Program;
import dev.daybreak.plan.stage.Sink;
import dev.daybreak.plan.stage.Slice;
import dev.daybreak.plan.stage.Split;
import dev.daybreak.plan.stage.Stage;
import dev.daybreak.protocol.Range;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A job as its stages, each after those that it reads.
 *
 * @param estimateError the planner's estimates divided by the truth
 */
record JobSpec(
    String id,
    String team,
    long submitMicros,
    @Nullable Long deadlineMicros,
    double estimateError,
    List<StageSpec> stages) {
  static final int BUCKETS = 1 << 14;

  private static final int MAX_RANGE = 64;
  private static final Node NOTHING = new Node.Values(List.of(), List.of());

  /**
   * What a stage reads of an earlier one.
   *
   * @param inPlace whether each split needs only the runs at its own place, and not a part of all
   */
  record Input(int stage, long bytes, boolean inPlace) {}

  /**
   * Equal splits, but for one.
   *
   * @param splitMicros of a core
   * @param hotFactor how many times the others' work the middle split has
   * @param splitScanBytes read from the store
   * @param inputs null for all of the stage before, if there is one
   * @param digest if it is shared, the name that it has in every job
   */
  record StageSpec(
      int splits,
      long splitMicros,
      long splitOutputBytes,
      double hotFactor,
      long splitScanBytes,
      long splitUploadBytes,
      @Nullable List<Input> inputs,
      @Nullable String digest) {
    StageSpec(int splits, long splitMicros, long splitOutputBytes, double hotFactor) {
      this(splits, splitMicros, splitOutputBytes, hotFactor, 0, 0, null, null);
    }

    StageSpec writing(double share) {
      return moving((long) (share * splitOutputBytes), splitScanBytes, splitUploadBytes);
    }

    StageSpec scanning(long splitBytes) {
      return moving(splitOutputBytes, splitBytes, splitUploadBytes);
    }

    StageSpec uploading(long splitBytes) {
      return moving(splitOutputBytes, splitScanBytes, splitBytes);
    }

    StageSpec reading(Input... named) {
      return new StageSpec(
          splits,
          splitMicros,
          splitOutputBytes,
          hotFactor,
          splitScanBytes,
          splitUploadBytes,
          List.of(named),
          digest);
    }

    StageSpec unshared() {
      return new StageSpec(
          splits,
          splitMicros,
          splitOutputBytes,
          hotFactor,
          splitScanBytes,
          splitUploadBytes,
          inputs,
          null);
    }

    /** With so many times the work and the bytes in each split. */
    StageSpec times(double factor) {
      List<Input> scaled =
          inputs == null
              ? null
              : inputs.stream()
                  .map(in -> new Input(in.stage, (long) (factor * in.bytes), in.inPlace))
                  .toList();
      return new StageSpec(
          splits,
          (long) Math.ceil(factor * splitMicros),
          (long) (factor * splitOutputBytes),
          hotFactor,
          (long) (factor * splitScanBytes),
          (long) (factor * splitUploadBytes),
          scaled,
          digest);
    }

    private StageSpec moving(long output, long scan, long upload) {
      return new StageSpec(splits, splitMicros, output, hotFactor, scan, upload, inputs, digest);
    }

    long micros(int split) {
      return split == splits / 2 ? (long) (splitMicros * hotFactor) : splitMicros;
    }

    long totalMicros() {
      return (splits - 1) * splitMicros + micros(splits / 2);
    }

    long outputBytes() {
      return splits * splitOutputBytes;
    }
  }

  long totalMicros() {
    return stages.stream().mapToLong(StageSpec::totalMicros).sum();
  }

  long uploadBytes() {
    return stages.stream().mapToLong(stage -> stage.splits * stage.splitUploadBytes).sum();
  }

  /** The least time that it could take on this many slots. */
  long shortestMicros(int slots) {
    return stages.stream()
        .mapToLong(s -> Math.max(s.totalMicros() / slots, s.micros(s.splits / 2)))
        .sum();
  }

  JobSpec submittedAt(long micros) {
    return new JobSpec(id, team, micros, deadlineMicros, estimateError, stages);
  }

  JobSpec of(String otherId, List<StageSpec> otherStages) {
    return new JobSpec(otherId, team, submitMicros, deadlineMicros, estimateError, otherStages);
  }

  JobSpec times(double factor) {
    return of(id, stages.stream().map(stage -> stage.times(factor)).toList());
  }

  JobSpec dueAt(long micros) {
    return new JobSpec(id, team, submitMicros, micros, estimateError, stages);
  }

  List<Input> inputs(int number) {
    if (stages.get(number).inputs instanceof List<Input> named) {
      return named;
    }
    return number == 0
        ? List.of()
        : List.of(new Input(number - 1, stages.get(number - 1).outputBytes(), false));
  }

  /** The splits of an input whose runs these splits of a stage read. */
  Range producers(int number, Range splits, Input input) {
    long made = stages.get(input.stage).splits;
    int reading = stages.get(number).splits;
    return input.inPlace
        ? new Range(
            (int) (splits.start() * made / reading),
            (int) Math.ceilDiv(splits.end() * made, reading))
        : new Range(0, (int) made);
  }

  Stage plan(int number) {
    StageSpec spec = stages.get(number);
    List<Input> inputs = inputs(number);
    List<Split.TablePart> parts =
        spec.splitScanBytes() > 0 ? List.of(new Split.TablePart(0, List.of())) : List.of();
    List<Split> splits = new ArrayList<>(spec.splits);
    for (int split = 0; split < spec.splits; split++) {
      List<Slice> slices = new ArrayList<>(inputs.size());
      for (Input input : inputs) {
        Range from = producers(number, new Range(split, split + 1), input);
        long bytes = input.bytes / spec.splits;
        int first = (int) ((long) split * BUCKETS / spec.splits);
        slices.add(
            new Slice(0, input.stage, first, first + 1, from.start(), from.end(), false, bytes));
      }
      splits.add(new Split(parts, slices, 1, (long) (spec.micros(split) * estimateError), null));
    }
    boolean readInPlace =
        readers(number)
            .anyMatch(r -> inputs(r).stream().anyMatch(in -> in.stage == number && in.inPlace));
    Program program = new Program(NOTHING, new Sink.Hash(List.of(), BUCKETS), Map.of());
    return new Stage(number, "", program, splits, readInPlace ? 1 : MAX_RANGE, spec.outputBytes());
  }

  IntStream readers(int number) {
    return IntStream.range(number + 1, stages.size())
        .filter(reader -> inputs(reader).stream().anyMatch(input -> input.stage == number));
  }
}
