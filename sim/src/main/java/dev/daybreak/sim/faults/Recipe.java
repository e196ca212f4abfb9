package dev.daybreak.sim.faults;

import static dev.daybreak.sim.Timeline.MILLI;
import static dev.daybreak.sim.Timeline.SECOND;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A synthetic job. Its data is one 64-bit sum for each of 16 keys, and every operator is linear in
 * its partitioned input. So the answer is the same however the work is cut, and is different if any
 * record counts twice or not at all.
 *
 * @param number its place among the seed's jobs
 * @param operators each after its inputs; the last one's rows are the output
 * @param flawedRecord of the first operator, which has the flaw
 */
record Recipe(int number, List<Operator> operators, Flaw flaw, int flawedRecord) {
  static final int KEYS = 16;

  /** Each start of a job has so many stage ids. An operator's index is its place among them. */
  static final int IDS_PER_START = 64;

  /** With fewer, moving rows would cost too little for the scheduler to have them combined. */
  private static final int COMBINED_BYTES_PER_MICRO = 400;

  /** What is wrong with one record. */
  enum Flaw {
    NONE,
    BAD_DATA,
    THROWS,
    KILLS_WORKER;

    static Flaw draw(World world) {
      boolean flawed = world.faults.contains(Fault.BAD_JOBS) && world.chance(0.3);
      return flawed ? world.pick(List.of(values())) : NONE;
    }
  }

  /**
   * A scan if it has no inputs.
   *
   * @param broadcast an operator whose whole output every split reads, or -1
   * @param micros the slot time of all its splits
   * @param table what it scans, if other jobs may too
   * @param combines whether it is a scan that suits wide tasks
   */
  record Operator(
      long salt,
      int records,
      List<Integer> inputs,
      int broadcast,
      long micros,
      long bytes,
      @Nullable InputTable table,
      boolean combines) {
    List<Integer> reads() {
      return Stream.concat(inputs.stream(), Stream.of(broadcast))
          .filter(operator -> operator >= 0)
          .distinct()
          .toList();
    }

    void scan(long record, long[] into) {
      long value =
          new SplittableRandom((table == null ? salt : table.scan().salt) + record).nextLong();
      into[(int) (value >>> 60)] += value;
    }

    /** None unless it is a scan. */
    long[] scanAll() {
      long[] rows = new long[KEYS];
      for (int record = 0; inputs.isEmpty() && record < records; record++) {
        scan(record, rows);
      }
      return rows;
    }

    /** This scan, most often of a table that others read too, and otherwise a long one. */
    Operator varied(World world) {
      if (world.chance(0.8)) {
        InputTable common = world.pick(world.inputTables);
        return new Operator(
            salt, common.scan().records, inputs, broadcast, micros, bytes, common, false);
      }
      long longer = world.between(500 * MILLI, 8 * SECOND);
      return new Operator(
          salt,
          (int) world.between(32, 256),
          inputs,
          broadcast,
          longer,
          COMBINED_BYTES_PER_MICRO * longer,
          null,
          true);
    }

    long[] transform(long[] rows, long broadcastSum) {
      long[] moved = new long[KEYS];
      for (int key = 0; key < KEYS; key++) {
        moved[(int) ((key * (salt | 1) + (salt >>> 8)) & (KEYS - 1))] =
            rows[key] * ((salt ^ broadcastSum) | 1);
      }
      return moved;
    }
  }

  static Recipe draw(World world, int number) {
    List<Operator> operators = new ArrayList<>();
    List<Integer> unread = new ArrayList<>();
    long scale = world.between(20 * MILLI, 8 * SECOND);
    for (int count = 1 + world.random.nextInt(5); count > 0 || unread.size() > 1; count--) {
      int index = operators.size();
      List<Integer> inputs = new ArrayList<>();
      if (index > 0 && (count <= 0 || world.chance(0.7))) {
        inputs.add(unread.removeLast());
        if (!unread.isEmpty() && (count <= 0 || world.chance(0.5))) {
          inputs.add(unread.removeLast());
        }
      }
      int broadcast = index > 0 && world.chance(0.25) ? world.random.nextInt(index) : -1;
      unread.remove(Integer.valueOf(broadcast));
      unread.add(index);
      var operator =
          new Operator(
              world.random.nextLong(),
              1 + world.random.nextInt(48),
              inputs,
              broadcast,
              world.between(scale / 8, scale),
              world.between(1 << 20, 16 << 20),
              null,
              false);
      operators.add(
          inputs.isEmpty() && !world.inputTables.isEmpty() ? operator.varied(world) : operator);
    }
    Flaw flaw = Flaw.draw(world);
    return new Recipe(number, operators, flaw, world.random.nextInt(operators.getFirst().records));
  }

  /** The number is written at the end of a job's SQL and of its id. */
  static int numberIn(String text) {
    return Integer.parseInt(text.split("-", -1)[1]);
  }

  /** The reference run: what one operator writes, computed in one piece. */
  long[] rowsOf(int index) {
    Operator operator = operators.get(index);
    long[] rows = operator.scanAll();
    operator.inputs.forEach(input -> add(rowsOf(input), 0, KEYS, rows));
    long broadcastSum =
        operator.broadcast < 0 ? 0 : Arrays.stream(rowsOf(operator.broadcast)).sum();
    return operator.transform(rows, broadcastSum);
  }

  byte[] answer() {
    return encode(rowsOf(operators.size() - 1), 0, KEYS);
  }

  long totalBytes() {
    return operators.stream().mapToLong(Operator::bytes).sum();
  }

  static void add(long[] rows, int fromKey, int toKey, long[] into) {
    for (int key = fromKey; key < toKey; key++) {
      into[key] += rows[key];
    }
  }

  static byte[] encode(long[] rows, int fromKey, int toKey) {
    ByteBuffer bytes = ByteBuffer.allocate((toKey - fromKey) * Long.BYTES);
    bytes.asLongBuffer().put(rows, fromKey, toKey - fromKey);
    return bytes.array();
  }
}
