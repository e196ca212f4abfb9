package dev.daybreak.storage.table;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.storage.store.ObjectStores;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * Matches paths against a glob, by the set of places in it that each character can lead to. Unlike
 * a regular expression it never goes back, so stars do not multiply its work. Not for two threads.
 */
public final class Glob {
  /** Some seconds of work. A million usual paths take a quarter of it. */
  static final long MAX_STEPS = 2_000_000_000L;

  private static final int STEPS_PER_TURN = 1 << 20;
  private static final int MAX_DEPTH = 16;
  private static final IntPredicate IN_NAME = c -> c != '/';

  /**
   * What a glob makes of a path.
   *
   * @param named whether it matches the path, or a folder above it
   * @param reached the length of the deepest folder of the path in which it could match anything
   */
  record Match(boolean named, int reached) {}

  /** A place in the glob. A character that it takes leads to the next place, or keeps it here. */
  private static final class Place {
    IntPredicate takes = _ -> false;
    boolean repeats;

    /** The later places that this one leads to with no character. */
    final List<Integer> skips = new ArrayList<>();
  }

  private final String text;
  private final boolean foldersOnly;
  private final boolean alsoLiteral;
  private final long maxSteps;
  private final List<Place> places = new ArrayList<>();
  private int at;
  private long steps;
  private long turnEnds = STEPS_PER_TURN;

  Glob(String glob, long maxSteps) {
    this(glob, maxSteps, false);
  }

  private Glob(String glob, long maxSteps, boolean alsoLiteral) {
    this.alsoLiteral = alsoLiteral;
    int end = glob.length();
    while (end > 0 && glob.charAt(end - 1) == '/') {
      end--;
    }
    text = glob.substring(0, end);
    foldersOnly = end < glob.length() && !("/" + text).endsWith("/**");
    this.maxSteps = maxSteps;
    readSequence(0);
    add();
  }

  /**
   * Whether the text is a glob that matches the path, or a folder above it. Each of its brackets,
   * braces and backslashes may also stand for itself.
   */
  public static boolean covers(String text, String path) {
    return ObjectStores.WILDCARD.matcher(text).find()
        && new Glob(text, MAX_STEPS, true).match(path).named();
  }

  Match match(String path) {
    int last = places.size() - 1;
    var now = new BitSet();
    var next = new BitSet();
    now.set(0);
    skip(now);
    int reached = 0;
    for (int i = 0; i < path.length() && !now.isEmpty(); ) {
      int c = path.codePointAt(i);
      i += Character.charCount(c);
      if (c == '/' && now.get(last)) {
        return new Match(true, i);
      }
      next.clear();
      for (int p = now.nextSetBit(0); p >= 0; p = now.nextSetBit(p + 1)) {
        Place place = places.get(p);
        if (place.takes.test(c)) {
          next.set(place.repeats ? p : p + 1);
        }
      }
      BitSet before = now;
      now = next;
      next = before;
      skip(now);
      reached = c == '/' && !now.isEmpty() ? i : reached;
    }
    return new Match(now.get(last) && !foldersOnly, reached);
  }

  private void skip(BitSet set) {
    for (int p = set.nextSetBit(0); p >= 0; p = set.nextSetBit(p + 1)) {
      List<Integer> skips = places.get(p).skips;
      for (int i = 0; i < skips.size(); i++) {
        set.set(skips.get(i));
      }
      steps++;
    }
    if (steps > maxSteps) {
      throw new JobException(
          ErrorCode.LIMIT_EXCEEDED,
          "The glob %s takes too long to match. Use fewer wildcards, or begin it further down."
              .formatted(text));
    }
    if (steps > turnEnds) {
      // A virtual thread keeps its core until it blocks, and requests need those cores.
      turnEnds = steps + STEPS_PER_TURN;
      Thread.yield();
    }
  }

  private Place add() {
    places.add(new Place());
    return places.getLast();
  }

  private void readSequence(int depth) {
    while (at < text.length() && (depth == 0 || ",}".indexOf(text.charAt(at)) < 0)) {
      if (alsoLiteral && "[{\\".indexOf(text.charAt(at)) >= 0) {
        readBothWays(depth);
      } else {
        readElement(depth);
      }
    }
  }

  private void readElement(int depth) {
    int c = take("");
    switch (c) {
      case '*' -> readStars();
      case '?' -> add().takes = IN_NAME;
      case '[' -> add().takes = IN_NAME.and(readClass());
      case '{' -> readChoices(depth + 1);
      default -> addLiteral(c == '\\' ? take("it ends in a backslash") : c);
    }
  }

  /** An element, or its first character and then the rest of it. Of a malformed one, just that. */
  private void readBothWays(int depth) {
    int from = at;
    Place fork = add();
    int first = places.size();
    try {
      readElement(depth);
      fork.skips.add(first);
    } catch (JobException malformed) {
      places.subList(first, places.size()).clear();
      at = from + 1;
    }
    Place end = add();
    fork.skips.add(places.size());
    addLiteral(text.charAt(from));
    if (at > from + 1) {
      // What lies within may still have wildcards. Its places only skip forward, to each other.
      Glob within = new Glob(text.substring(from + 1, at), maxSteps, true);
      int offset = places.size();
      within.places.forEach(place -> place.skips.replaceAll(to -> to + offset));
      places.addAll(within.places.subList(0, within.places.size() - 1));
    }
    end.skips.add(places.size());
  }

  private void addLiteral(int literal) {
    add().takes = other -> other == literal;
  }

  private void readStars() {
    boolean beginsName = at == 1 || "/{,".indexOf(text.charAt(at - 2)) >= 0;
    boolean crosses = accept('*');
    Place before = add();
    before.skips.add(places.size());
    Place stars = add();
    stars.takes = crosses ? _ -> true : IN_NAME;
    stars.repeats = true;
    stars.skips.add(places.size());
    if (crosses && beginsName && accept('/')) {
      add().takes = c -> c == '/';
      // As in a shell, it may stand for no folder at all.
      before.skips.add(places.size());
    }
  }

  private void readChoices(int depth) {
    if (depth > MAX_DEPTH) {
      throw invalid("its braces are nested too deeply");
    }
    Place start = add();
    List<Place> ends = new ArrayList<>();
    do {
      start.skips.add(places.size());
      readSequence(depth);
      ends.add(add());
    } while (take("a '}' is missing") == ',');
    ends.forEach(end -> end.skips.add(places.size()));
  }

  private IntPredicate readClass() {
    boolean negated = accept('!') || accept('^');
    var members = new BitSet();
    do {
      int first = take("a ']' is missing");
      int last = text.startsWith("-]", at) || !accept('-') ? first : take("a ']' is missing");
      if (first == ']' || first == '/' || last < first) {
        throw invalid("its brackets must hold characters of a name, or rising ranges of them");
      }
      members.set(first, last + 1);
    } while (!accept(']'));
    return c -> members.get(c) != negated;
  }

  private boolean accept(char c) {
    boolean found = at < text.length() && text.charAt(at) == c;
    at += found ? 1 : 0;
    return found;
  }

  private int take(String otherwise) {
    if (at == text.length()) {
      throw invalid(otherwise);
    }
    int c = text.codePointAt(at);
    at += Character.charCount(c);
    return c;
  }

  private JobException invalid(String why) {
    return new JobException(
        ErrorCode.INVALID_ARGUMENT, "Not a valid glob: %s (%s).".formatted(text, why));
  }
}
