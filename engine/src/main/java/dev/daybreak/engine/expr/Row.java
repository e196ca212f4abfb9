package dev.daybreak.engine.expr;

import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.column.DictionaryColumn;
import dev.daybreak.engine.column.Gatherer;
import dev.daybreak.engine.column.Int128;
import dev.daybreak.engine.column.LongColumn;
import dev.daybreak.engine.column.Reals;
import dev.daybreak.engine.column.StringColumn;
import dev.daybreak.engine.column.WideColumn;
import dev.daybreak.engine.nested.NestedReader;
import dev.daybreak.engine.nested.NestedText;
import dev.daybreak.engine.nested.NestedWriter;
import dev.daybreak.engine.text.TextWriter;
import dev.daybreak.plan.Call;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Type;
import java.util.Arrays;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The arguments of a call in one row. The objects that it returns are reused for the next row. */
final class Row {
  private static final int MAX_SHOWN_CHARS = 100;

  private final Call call;
  private final long[][] numbers;
  private final Text[] texts;
  private final Int128[] exacts;
  private final Gatherer[] flatteners;
  private final NestedReader[] readers;
  private Column[] columns = {};
  private @Nullable NestedText printer;
  private long batches;
  private int row;

  Row(Call call) {
    this.call = call;
    int count = call.args().size();
    numbers = new long[count][];
    texts = new Text[count];
    exacts = new Int128[count];
    flatteners = new Gatherer[count];
    readers = new NestedReader[count];
    Arrays.setAll(readers, _ -> new NestedReader());
    Arrays.setAll(texts, _ -> new Text());
    Arrays.setAll(exacts, _ -> new Int128());
    Arrays.setAll(flatteners, _ -> new Gatherer());
  }

  void bind(Column[] args, int rows) {
    columns = args;
    batches++;
    for (int arg = 0; arg < args.length; arg++) {
      switch (args[arg]) {
        case LongColumn column -> numbers[arg] = column.values();
        case StringColumn _, DictionaryColumn _ ->
            texts[arg].bind(flatteners[arg].flatten(args[arg], rows));
        case WideColumn _ -> {}
      }
    }
  }

  /** The bytes of all arguments' strings in the first rows. */
  long textBytes(int rows) {
    long bytes = 0;
    for (Text text : texts) {
      bytes += text.total(rows);
    }
    return bytes;
  }

  Row at(int position) {
    row = position;
    return this;
  }

  int size() {
    return texts.length;
  }

  boolean isNull(int arg) {
    return columns[arg].isNull(row);
  }

  long number(int arg) {
    return numbers[arg][row];
  }

  double real(int arg) {
    return Reals.value(numbers[arg][row]);
  }

  Int128 exact(int arg) {
    return exacts[arg].set(columns[arg], row);
  }

  Text text(int arg) {
    return texts[arg].at(row);
  }

  /** A reader that is just before a nested argument. */
  NestedReader nested(int arg) {
    return readers[arg].at(texts[arg].bytes(), text(arg).start());
  }

  /** The same for two rows only if their argument is the same bytes of the same batch. */
  long identity(int arg) {
    return batches << Integer.SIZE | text(arg).start();
  }

  void encode(int arg, NestedWriter out) {
    out.add(call.args().get(arg).type(), columns[arg], row);
  }

  /** The array that holds the first argument's strings. */
  byte[] firstBytes() {
    return texts.length == 0 ? new byte[0] : texts[0].bytes();
  }

  void print(int arg, TextWriter writer) {
    Type type = call.args().get(arg).type();
    if (type.nested()) {
      printer = printer == null ? new NestedText() : printer;
      printer.print(type, columns[arg], row, writer);
    } else {
      writer.write(type, columns[arg], row);
    }
  }

  /** An argument as a message shows it. */
  String show(int arg) {
    if (isNull(arg)) {
      return "NULL";
    }
    TextWriter printed = new TextWriter();
    print(arg, printed);
    String text = printed.toString();
    if (text.codePointCount(0, text.length()) > MAX_SHOWN_CHARS) {
      text = text.substring(0, text.offsetByCodePoints(0, MAX_SHOWN_CHARS)) + "...";
    }
    return call.args().get(arg).type().string() ? "'" + text + "'" : text;
  }

  JobException badCast(int arg) {
    return new JobException(
        ErrorCode.BAD_CAST,
        "Cannot cast the "
            + call.args().get(arg).type()
            + " "
            + show(arg)
            + " to "
            + call.type()
            + ". TRY_CAST gives null for such values.");
  }

  JobException overflow() {
    return new JobException(
        ErrorCode.OVERFLOW,
        "%s overflows %s. Cast to a wider type first, or filter such rows out."
            .formatted(this, call.type()));
  }

  JobException invalid(String rule) {
    return new JobException(ErrorCode.INVALID_ARGUMENT, "Cannot compute " + this + ": " + rule);
  }

  @Override
  public String toString() {
    return IntStream.range(0, size())
        .mapToObj(this::show)
        .collect(Collectors.joining(", ", call.function() + "(", ")"));
  }
}
