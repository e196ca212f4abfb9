package dev.daybreak.engine.expr;

import dev.daybreak.engine.column.Int128;
import dev.daybreak.engine.text.Civil;
import dev.daybreak.plan.Call;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.table.Transform;
import java.math.BigInteger;
import java.util.Objects;
import java.util.function.LongUnaryOperator;
import org.apache.commons.codec.digest.MurmurHash3;

/** Iceberg's partition transforms, as its specification defines them. */
final class PartitionValues {
  private static final int FIRST_YEAR = 1970;
  private static final int MONTHS = 12;

  private PartitionValues() {}

  static Kernel kernel(Call call) {
    Type type = call.args().getFirst().type();
    Transform transform = Objects.requireNonNull(Transform.parse(Constants.textArgument(call, 1)));
    int width = transform.width();
    LongUnaryOperator day = type.equals(Type.DATE) ? days -> days : Civil::dateOf;
    LongUnaryOperator month = day.andThen(PartitionValues::monthOf);
    return new RowWise(
        call,
        switch (transform.kind()) {
          case YEAR -> period(month.andThen(months -> Math.floorDiv(months, MONTHS)));
          case MONTH -> period(month);
          case DAY -> period(day);
          case HOUR -> period(micros -> Math.floorDiv(micros, Civil.MICROS_PER_HOUR));
          case BUCKET -> (row, out) -> out.set((hashOf(type, row) & Integer.MAX_VALUE) % width);
          case TRUNCATE -> truncation(type, width);
          case IDENTITY, VOID -> throw new IllegalArgumentException(transform + " needs no kernel");
        });
  }

  private static RowWise.Body period(LongUnaryOperator ofValue) {
    return (row, out) -> out.set(Math.toIntExact(ofValue.applyAsLong(row.number(0))));
  }

  private static long monthOf(long days) {
    long fields = Civil.fields(days);
    return (Civil.year(fields) - FIRST_YEAR) * MONTHS + Civil.month(fields) - 1;
  }

  private static int hashOf(Type type, Row row) {
    if (type.string()) {
      Text text = row.text(0);
      return MurmurHash3.hash32x86(text.bytes(), text.start(), text.size(), 0);
    }
    // The library takes a long's highest byte first, and Iceberg its lowest.
    return type.heldAsDecimal()
        ? MurmurHash3.hash32x86(row.exact(0).toBigInteger().toByteArray())
        : MurmurHash3.hash32(Long.reverseBytes(row.number(0)), 0);
  }

  /** Just above its type's least value an integer wraps around, as in Iceberg's own library. */
  private static RowWise.Body truncation(Type type, int width) {
    if (type.string()) {
      return RowWise.writing(
          (row, out) -> {
            Text text = row.text(0);
            text.writeTo(out, text.start(), text.skip(text.start(), width));
          });
    }
    if (type.wide()) {
      var number = new Int128();
      return (row, out) -> {
        BigInteger value = row.exact(0).toBigInteger();
        out.set(number.set(value.subtract(value.mod(BigInteger.valueOf(width)))));
      };
    }
    return (row, out) -> {
      long floor = row.number(0) - Math.floorMod(row.number(0), width);
      out.set(type.equals(Type.INTEGER) ? (int) floor : floor);
    };
  }
}
