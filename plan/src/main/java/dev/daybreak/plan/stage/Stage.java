package dev.daybreak.plan.stage;

import dev.daybreak.plan.table.TableSchema;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A pipeline between barriers, with its work cut into splits. It is logged before it runs, and
 * never changes.
 *
 * @param id never used twice in a job, and larger than those of the stages that it reads
 * @param label what it does, in a few words
 * @param splits at least one
 * @param maxRange the most splits that one run may cover, a power of two: later stages cut this
 *     one's output at multiples of it
 * @param outputBytes an estimate of the size of all its runs
 */
public record Stage(
    int id, String label, Program program, List<Split> splits, int maxRange, long outputBytes) {
  /** The stages whose runs this one reads, in order. */
  public List<Integer> inputs() {
    return splits.stream()
        .flatMap(split -> split.slices().stream())
        .map(Slice::stage)
        .distinct()
        .sorted()
        .toList();
  }

  /** How many buckets each of its runs has. */
  public int buckets() {
    return program.sink().buckets();
  }

  /** Null unless it is one of several gatherings of a shared exchange. */
  public @Nullable Replica replica() {
    return program.sink() instanceof Sink.Refine sink ? sink.replica() : null;
  }

  /** Whether its samples are exact counts, none of which may be left out. */
  public boolean hasExactSamples() {
    return program.sink() instanceof Sink.Counted;
  }

  /** About the most counts that one holder's summary has, however little it holds. */
  public int countsPerSummary() {
    return program.sink() instanceof Sink.Counted counted && !counted.partition().isEmpty()
        ? Math.max(buckets(), Sink.Counted.MAX_PARTITIONS)
        : buckets();
  }

  /** Whether its tasks send the output to the store. */
  public boolean uploads() {
    return program.sink() instanceof Sink.Upload;
  }

  /** Whether its tasks do nothing else, since an earlier stage has encoded their bytes. */
  public boolean uploadsEncoded() {
    return program.sink() instanceof Sink.Upload upload && upload.encoded();
  }

  /** Whether it encodes or uploads the output. */
  public boolean makesOutput() {
    return uploads() || program.sink() instanceof Sink.Encode;
  }

  /** Whether one task can combine the rows of any number of its splits. */
  public boolean combinesRows() {
    return !Program.combinedKeys(program.root(), program.sink()).isEmpty();
  }

  /** A key for each table that it scans, which is the same in every job that scans that table. */
  public Set<String> scannedTables() {
    return program.tables().values().stream()
        .map(TableSchema::url)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  /** This stage, whose sink is an upload, as a new stage that writes to the target. */
  public Stage forUpload(int newId, Sink.Target target) {
    Sink.Upload upload = (Sink.Upload) program.sink();
    Sink sink = new Sink.Upload(upload.layout(), upload.encoded(), target);
    return new Stage(
        newId,
        label,
        new Program(program.root(), sink, program.tables()),
        splits,
        maxRange,
        outputBytes);
  }
}
