package dev.daybreak.reference;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Splitter;
import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Sets;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The rules of {@code spark/random.txt}. Each {@code name := a ¦ b} adds alternatives, and {@code
 * §name} draws one. A rule that uses itself has leaves under its name and a 0. {@code @} is the
 * alias t and a dot, or within {@code §name[t u]} one of those. {@code ‹a, b›} picks a value by the
 * row's id.
 */
final class SparkGrammar {
  private static final Pattern SIGN = Pattern.compile("@|§(\\w+)(?:\\[([tu ]+)])?");
  private static final Pattern PICKED = Pattern.compile("‹(.*?)›");
  private static final String TABLE = "table ";
  private static final int DEPTH = 3;

  private final ListMultimap<String, String> rules = LinkedListMultimap.create();

  SparkGrammar() throws IOException {
    for (String line : ExpectedRows.lines("spark/random.txt").toList()) {
      List<String> sides = Splitter.on(" := ").splitToList(line);
      rules.putAll(sides.getFirst(), Splitter.on(" ¦ ").split(sides.getLast()));
    }
  }

  /** The query of each table, by name. */
  Map<String, String> tables() {
    Map<String, String> tables = new TreeMap<>();
    for (String name : Sets.filter(rules.keySet(), name -> name.startsWith(TABLE))) {
      tables.put(
          name.substring(TABLE.length()),
          PICKED
              .matcher(draw(name, "t", 0, new SplittableRandom(0)))
              .replaceAll(
                  values ->
                      "array($1)[pmod(hash(id, %d), size(array($1)))]".formatted(values.start())));
    }
    return tables;
  }

  /** The queries that are not drawn. */
  List<String> fixedQueries() {
    return rules.get("each").stream().flatMap(SparkRecord::templates).toList();
  }

  List<String> randomQueries(long seed, int count) {
    var random = new SplittableRandom(seed);
    return Stream.generate(() -> draw("query", "t", DEPTH, random.split())).limit(count).toList();
  }

  private String draw(String name, String aliases, int depth, SplittableRandom random) {
    boolean recurs = rules.containsKey(name + "0");
    boolean ends = recurs && (depth <= 0 || random.nextInt(depth + 1) == 0);
    String text = pick(rules.get(ends ? name + "0" : name), random);
    // A relation sees none of the aliases around it.
    String visible = name.matches("rel|few") ? "t" : aliases;
    return SIGN.matcher(text)
        .replaceAll(
            sign ->
                Matcher.quoteReplacement(
                    sign.group(1) == null
                        ? pick(Splitter.on(' ').splitToList(visible), random) + "."
                        : draw(
                            sign.group(1),
                            requireNonNullElse(sign.group(2), visible),
                            recurs ? depth - 1 : depth,
                            random)));
  }

  private static String pick(List<String> choices, SplittableRandom random) {
    return choices.get(random.nextInt(choices.size()));
  }
}
