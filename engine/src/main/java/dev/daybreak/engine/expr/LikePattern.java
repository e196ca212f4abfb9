package dev.daybreak.engine.expr;

import dev.daybreak.plan.Call;
import dev.daybreak.plan.ValueTooLargeException;
import java.util.ArrayList;
import java.util.List;

/**
 * A LIKE pattern, cut at each % into segments. Taking the first match of each segment in turn is
 * enough, so no pattern makes matching backtrack.
 */
final class LikePattern {
  /** Literal pieces, with one character of any kind between each two. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Segment(Text[] pieces, int codePoints) {
    static Segment of(List<String> pieces) {
      Text[] texts = pieces.stream().map(Text::of).toArray(Text[]::new);
      int literal = pieces.stream().mapToInt(s -> s.codePointCount(0, s.length())).sum();
      return new Segment(texts, literal + texts.length - 1);
    }

    /** Where a match that begins at a position ends, or -1. */
    int matchAt(Text text, int position) {
      int at = position;
      for (int i = 0; i < pieces.length; i++) {
        if (i > 0) {
          at = text.next(at);
        }
        if (at > text.end() || (pieces[i].size() > 0 && !text.hasAt(at, pieces[i]))) {
          return -1;
        }
        at += pieces[i].size();
      }
      return at;
    }

    /** Where the first match from a position ends, or -1. */
    int search(Text text, int position) {
      for (int at = position; at <= text.end(); at = text.next(at)) {
        at = text.find(pieces[0], at);
        if (at < 0) {
          break;
        }
        int end = pieces.length == 1 ? at + pieces[0].size() : matchAt(text, at);
        if (end >= 0) {
          return end;
        }
        text.spend(codePoints);
      }
      return -1;
    }
  }

  private final Segment[] segments;

  private LikePattern(Row row) {
    int[] escapes = row.size() > 2 ? row.text(2).toString().codePoints().toArray() : new int[0];
    if (escapes.length > 1) {
      throw row.invalid("the escape must be one character.");
    }
    if (row.text(1).size() > Regexes.MAX_PATTERN_BYTES) {
      throw new ValueTooLargeException(
          "A LIKE pattern may have %d bytes at most. For plain text, use contains."
              .formatted(Regexes.MAX_PATTERN_BYTES));
    }
    int[] pattern = row.text(1).toString().codePoints().toArray();
    List<Segment> found = new ArrayList<>();
    List<String> pieces = new ArrayList<>();
    StringBuilder piece = new StringBuilder();
    for (int i = 0; i <= pattern.length; i++) {
      int symbol = i < pattern.length ? pattern[i] : '%';
      if (i < pattern.length && escapes.length == 1 && symbol == escapes[0]) {
        if (++i == pattern.length) {
          throw row.invalid("the pattern ends with its escape character.");
        }
        piece.appendCodePoint(pattern[i]);
      } else if (symbol == '%' || symbol == '_') {
        pieces.add(piece.toString());
        piece.setLength(0);
        if (symbol == '%') {
          found.add(Segment.of(pieces));
          pieces.clear();
        }
      } else {
        piece.appendCodePoint(symbol);
      }
    }
    segments = found.toArray(Segment[]::new);
  }

  static Kernel kernel(Call call) {
    Recompiled<LikePattern> pattern = new Recompiled<>(call, LikePattern::new);
    return new RowWise(call, (row, out) -> out.set(pattern.of(row).matches(row.text(0))));
  }

  private boolean matches(Text text) {
    int at = segments[0].matchAt(text, text.start());
    int last = segments.length - 1;
    if (last == 0) {
      return at == text.end();
    }
    for (int i = 1; i < last && at >= 0; i++) {
      at = segments[i].search(text, at);
    }
    if (at < 0) {
      return false;
    }
    int tail = text.skip(text.end(), -segments[last].codePoints());
    return tail >= at && segments[last].matchAt(text, tail) == text.end();
  }
}
