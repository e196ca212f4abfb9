package dev.daybreak.engine.spark;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Bounds how long Java's matcher can backtrack without reading a character, which is the only time
 * that it can be stopped. That takes parts that match nothing in several ways, as {@code (|)} does.
 */
final class BlindSteps {
  private static final Pattern TOKEN =
      Pattern.compile(
          """
          (?sx) (?<flags> \\(\\?[a-zA-Z-]*+\\) | \\\\Q\\\\E )
          | (?<look> \\(\\?<?[=!] )
          | (?<open> \\( (?:\\?(?:>|<\\w++>|[a-zA-Z-]*+:))? )
          | (?<repeat> [?*+] | \\{(?<least>\\d++)[^}]*+} ) [?+]?
          | (?<empty> [$^] | \\\\(?:b\\{g}|[AbBGzZ]|[1-9]\\d*+|k<\\w++>) )
          | \\\\Q.*?(?:\\\\E|\\z) | \\\\[pPNx]\\{[^}]*+} | \\\\c?. | (?<class> \\[\\^?]? ) | .
          """);

  /** Matches nothing in one way, wherever it is, and looks at the text to do so. */
  private static final String GLANCE = "(?=\\b|)";

  private static final Pattern FREE_SPACING = Pattern.compile("\\(\\?[a-zA-Z]*x");
  private static final Pattern SPACING = Pattern.compile("(\\\\.)|\\s|#.*");

  /**
   * How often the matcher can get to a point, with nothing read.
   *
   * @param through since it entered the part that ends there
   * @param reached since it last read a character
   */
  private record Ways(double through, double reached) {}

  private final Matcher token;
  private boolean more;
  private double most = 1;
  private final StringBuilder sighted = new StringBuilder();

  private BlindSteps(String pattern) {
    token = TOKEN.matcher(pattern);
    advance();
  }

  /** Of a pattern that compiles. */
  static double of(String pattern) {
    var steps =
        new BlindSteps(
            FREE_SPACING.matcher(pattern).find()
                ? SPACING.matcher(pattern).replaceAll("$1")
                : pattern);
    var _ = steps.alternatives(1);
    return steps.most;
  }

  /** The same pattern, with a look at the text wherever it could go on blind. */
  static Optional<String> without(String pattern) {
    if (FREE_SPACING.matcher(pattern).find()
        || pattern.contains("\\Q\\E")
        || pattern.contains("\\b{g}")) {
      return Optional.empty();
    }
    var steps = new BlindSteps(pattern);
    var _ = steps.alternatives(1);
    return steps.more ? Optional.empty() : Optional.of(steps.sighted.toString());
  }

  private Ways alternatives(double entered) {
    double through = 0;
    double reached = 1;
    do {
      var branch = new Ways(1, entered);
      while (more && !isAt("|") && !isAt(")")) {
        Ways next = repeated(branch.reached);
        branch = new Ways(branch.through * next.through, next.reached);
      }
      through += branch.through;
      reached = Math.max(reached, branch.reached);
    } while (take("|"));
    return noted(through, Math.max(reached, entered * through));
  }

  private Ways repeated(double entered) {
    double before = most;
    most = entered;
    Ways ways = atom(entered);
    if (is("repeat")) {
      double least =
          token.group("least") instanceof String count
              ? Double.parseDouble(count)
              : "+".equals(token.group("repeat")) ? 1 : 0;
      // An empty turn ends a loop, but only once it has had its least turns.
      most *= ways.through > 0 ? Math.max(1, least) : 1;
      double through = least == 0 ? ways.through + 1 : Math.pow(ways.through, least);
      ways = noted(through, Math.max(ways.reached, entered * through));
      advance();
    }
    most = Math.max(most, before);
    return ways;
  }

  private Ways atom(double entered) {
    boolean look = is("look");
    if (look || is("open") || is("empty") || is("repeat")) {
      sighted.append(GLANCE);
    }
    if (look || is("open")) {
      advance();
      Ways inner = alternatives(entered);
      sighted.append(GLANCE);
      advance();
      return look ? new Ways(1, entered) : inner;
    }
    if (is("repeat")) {
      return new Ways(1, entered);
    }
    boolean empty = is("empty") || is("flags");
    int classes = 0;
    do {
      classes += is("class") ? 1 : isAt("]") ? -1 : 0;
      advance();
    } while (more && classes > 0);
    return empty ? new Ways(1, entered) : new Ways(0, 1);
  }

  /** They stay finite, so that no product is NaN. */
  private Ways noted(double through, double reached) {
    most = Math.max(most, reached);
    return new Ways(Math.min(through, Float.MAX_VALUE), Math.min(reached, Float.MAX_VALUE));
  }

  private boolean is(String kind) {
    return more && token.start(kind) >= 0;
  }

  private boolean isAt(String text) {
    return more && text.equals(token.group());
  }

  private boolean take(String text) {
    boolean found = isAt(text);
    if (found) {
      advance();
    }
    return found;
  }

  private void advance() {
    sighted.append(more ? token.group() : "");
    more = token.find();
  }
}
