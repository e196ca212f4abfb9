package dev.daybreak.engine.nested;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.column.Int128;
import dev.daybreak.engine.column.Reals;
import dev.daybreak.engine.text.BlobText;
import dev.daybreak.engine.text.TextParser;
import dev.daybreak.engine.text.TextWriter;
import dev.daybreak.plan.Type;

/** Prints nested values as DuckDB does: {@code [1, NULL]}, {@code {'a': x}} or {@code {k=v}}. */
public final class NestedText {
  private static final String PUNCTUATION = "\"'(),:=[]{}";

  private final NestedReader reader = new NestedReader();
  private final TextWriter leaf = new TextWriter();
  private final TextWriter blob = new TextWriter();
  private final Int128 number = new Int128();

  /** Appends a value that is not null. */
  public void print(Type type, Column column, int row, TextWriter out) {
    reader.at(column, row);
    print(type, out);
  }

  private void print(Type type, TextWriter out) {
    if (reader.skipNull()) {
      out.append("NULL");
    } else if (type.nested()) {
      printParts(type, out);
    } else {
      readLeaf(type);
      if (needsQuotes()) {
        quoteLeaf(out);
      } else {
        out.append(leaf.bytes(), 0, leaf.size());
      }
    }
  }

  private void printParts(Type type, TextWriter out) {
    boolean named = !type.children().isEmpty() && !type.children().getFirst().name().isEmpty();
    String brackets = type.kind() == Type.Kind.ARRAY ? "[]" : named ? "{}" : "()";
    out.append((byte) brackets.charAt(0));
    reader.enter();
    for (int i = 0; reader.hasNext(); i++) {
      if (i > 0) {
        out.append(", ");
      }
      switch (type.kind()) {
        case ARRAY -> print(type.element(), out);
        case MAP -> {
          reader.enter();
          print(type.key(), out);
          out.append((byte) '=');
          print(type.value(), out);
          reader.leave();
        }
        default -> {
          if (named) {
            leaf.clear();
            leaf.append(type.children().get(i).name());
            quoteLeaf(out);
            out.append(": ");
          }
          print(type.child(i), out);
        }
      }
    }
    reader.leave();
    out.append((byte) brackets.charAt(1));
  }

  private void readLeaf(Type type) {
    leaf.clear();
    if (type.kind() == Type.Kind.BINARY) {
      blob.clear();
      reader.readBytes(blob);
      BlobText.print(blob.bytes(), 0, blob.size(), leaf);
    } else if (type.string()) {
      reader.readBytes(leaf);
    } else if (type.floating()) {
      leaf.write(type, Reals.bits(reader.readReal()));
    } else {
      leaf.write(type, reader.readWide(number));
    }
  }

  private boolean needsQuotes() {
    byte[] bytes = leaf.bytes();
    int size = leaf.size();
    if (size == 0 || TextParser.isSpace(bytes[0]) || TextParser.isSpace(bytes[size - 1])) {
      return true;
    }
    for (int at = 0; at < size; at++) {
      if (PUNCTUATION.indexOf(bytes[at]) >= 0) {
        return true;
      }
    }
    return size == 4 && new String(bytes, 0, size, ISO_8859_1).equalsIgnoreCase("null");
  }

  private void quoteLeaf(TextWriter out) {
    out.append((byte) '\'');
    for (int at = 0; at < leaf.size(); at++) {
      byte next = leaf.bytes()[at];
      if (next == '\'' || next == '\\') {
        out.append((byte) '\\');
      }
      out.append(next);
    }
    out.append((byte) '\'');
  }
}
