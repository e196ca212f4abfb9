package dev.daybreak.engine.expr;

import dev.daybreak.engine.nested.NestedReader;
import dev.daybreak.engine.nested.NestedWriter;
import dev.daybreak.engine.text.TextWriter;
import dev.daybreak.plan.Call;
import dev.daybreak.plan.NestedExprs;

/** The kernels that make nested values and take them apart, in one pass over their bytes. */
final class NestedFunctions {
  /** Writes the nested value for one row. */
  interface Body {
    void write(Row row, NestedWriter out);
  }

  private final NestedWriter sought = new NestedWriter();

  // Where the last search by position ended. A lambda that reads a[i] goes on from there.
  private long knownArray = -1;
  private long knownCount;
  private int knownOffset;

  private NestedFunctions() {}

  static Kernel kernel(Call call) {
    NestedFunctions state = new NestedFunctions();
    return switch (call.function()) {
      case MAKE_NESTED -> RowWise.ofNullsToo(call, enclosing(NestedFunctions::arguments));
      case FIELD -> field(call);
      case ELEMENT -> new RowWise(call, state::element);
      case ARRAY_LENGTH -> new RowWise(call, state::length);
      case ARRAY_POSITION -> new RowWise(call, true, state::position);
      case MAP_VALUE -> new RowWise(call, state::valueOfKey);
      case ARRAY_SLICE -> new RowWise(call, enclosing(NestedFunctions::slice));
      case ARRAY_FLATTEN -> new RowWise(call, enclosing(NestedFunctions::flatten));
      case ARRAY_ZIP -> zip(call);
      case ARRAY_RANGE -> new RowWise(call, enclosing(NestedFunctions::range));
      case ARRAY_JOIN -> new RowWise(call, RowWise.writing(NestedFunctions::join));
      case SPLIT -> new RowWise(call, enclosing(NestedFunctions::split));
      case ENCODED -> RowWise.ofNullsToo(call, writing(NestedFunctions::arguments));
      case ARRAY_OF_ENCODED ->
          new RowWise(call, enclosing((row, out) -> row.text(0).writeTo(out.buffer())));
      default -> new RowWise(call, RowWise.writing(NestedFunctions::keyWithNullsLast));
    };
  }

  /** For a body that writes the parts of an array, a map or a struct. */
  static RowWise.Body enclosing(Body parts) {
    return writing(
        (row, out) -> {
          out.open();
          parts.write(row, out);
          out.close();
        });
  }

  private static RowWise.Body writing(Body body) {
    NestedWriter writer = new NestedWriter();
    return RowWise.writing((row, out) -> body.write(row, writer.into(out)));
  }

  private static void arguments(Row row, NestedWriter out) {
    for (int arg = 0; arg < row.size(); arg++) {
      row.encode(arg, out);
    }
  }

  private static Kernel field(Call call) {
    int position = NestedExprs.fieldPosition(call);
    return new RowWise(
        call,
        true,
        (row, out) -> {
          NestedReader struct = row.nested(0).enter();
          struct.skip(position);
          out.set(struct);
        });
  }

  private void length(Row row, Result out) {
    if (knownArray != row.identity(0)) {
      knownArray = row.identity(0);
      knownCount = row.nested(0).enter().skip(Long.MAX_VALUE);
    }
    out.set(knownCount);
  }

  private void element(Row row, Result out) {
    long position = row.number(1);
    position += position < 0 ? row.nested(0).enter().skip(Long.MAX_VALUE) : 0;
    NestedReader array = row.nested(0).enter();
    if (knownArray == row.identity(0) && knownCount <= position) {
      array.at(array.bytes(), knownOffset);
    } else {
      knownArray = row.identity(0);
      knownCount = 0;
    }
    knownCount += array.skip(position - knownCount);
    knownOffset = array.position();
    if (position >= 0 && array.hasNext()) {
      out.set(array);
    } else {
      out.setNull();
    }
  }

  private void position(Row row, Result out) {
    seek(row);
    NestedReader array = row.nested(0).enter();
    for (long position = 1; array.hasNext(); position++) {
      if (passesSought(array)) {
        out.set(position);
        return;
      }
    }
    out.set(0);
  }

  private void valueOfKey(Row row, Result out) {
    seek(row);
    for (NestedReader map = row.nested(0).enter(); map.hasNext(); map.leave()) {
      if (passesSought(map.enter())) {
        out.set(map);
        return;
      }
    }
    out.setNull();
  }

  private void seek(Row row) {
    sought.buffer().clear();
    row.encode(1, sought);
  }

  /** Steps past a part, and says whether it is the one sought. */
  private boolean passesSought(NestedReader parts) {
    int from = parts.position();
    parts.skip();
    return NestedReader.compare(
            parts.bytes(),
            from,
            parts.position(),
            sought.buffer().bytes(),
            0,
            sought.buffer().size())
        == 0;
  }

  private static void slice(Row row, NestedWriter out) {
    NestedReader array = row.nested(0).enter();
    long first = array.skip(row.number(1));
    int from = array.position();
    array.skip(Math.max(0, row.number(2)) - first);
    out.addEncoded(array.bytes(), from, array.position());
  }

  private static void flatten(Row row, NestedWriter out) {
    for (NestedReader arrays = row.nested(0).enter(); arrays.hasNext(); ) {
      if (!arrays.skipNull()) {
        int from = arrays.enter().position();
        arrays.skip(Long.MAX_VALUE);
        out.addEncoded(arrays.bytes(), from, arrays.position());
        arrays.leave();
      }
    }
  }

  private static Kernel zip(Call call) {
    NestedReader[] arrays = new NestedReader[call.args().size()];
    return new RowWise(
        call,
        enclosing(
            (row, out) -> {
              boolean more = false;
              for (int arg = 0; arg < arrays.length; arg++) {
                arrays[arg] = row.nested(arg).enter();
                more |= arrays[arg].hasNext();
              }
              while (more) {
                more = false;
                out.open();
                for (NestedReader array : arrays) {
                  if (array.hasNext()) {
                    out.addNext(array);
                  } else {
                    out.addNull();
                  }
                  more |= array.hasNext();
                }
                out.close();
              }
            }));
  }

  private static void range(Row row, NestedWriter out) {
    Elements.requireFew(row.number(0));
    for (long next = 0; next < row.number(0); next++) {
      out.addLong(next);
    }
  }

  private static void join(Row row, TextWriter out) {
    boolean first = true;
    for (NestedReader array = row.nested(0).enter(); array.hasNext(); ) {
      if (!array.skipNull()) {
        if (!first) {
          row.text(1).writeTo(out);
        }
        first = false;
        array.readBytes(out);
      }
    }
  }

  private static void split(Row row, NestedWriter out) {
    Text text = row.text(0);
    Text separator = row.text(1);
    int from = text.start();
    while (from < text.end()) {
      int to = separator.size() == 0 ? text.next(from) : text.find(separator, from);
      if (to < 0 || to == text.end()) {
        break;
      }
      out.addBytes(text.bytes(), from, to - from);
      from = to + separator.size();
    }
    out.addBytes(text.bytes(), from, text.end() - from);
  }

  private static void keyWithNullsLast(Row row, TextWriter out) {
    int start = out.size();
    row.text(0).writeTo(out);
    row.nested(0).at(out.bytes(), start).clearSignsOfZeros(out.size());
    row.nested(0).at(out.bytes(), start).sortNullsLast(out.size());
  }
}
