package dev.daybreak.reference;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.script.SessionState;
import dev.daybreak.script.StatementBinder;
import dev.daybreak.sql.Environment;
import dev.daybreak.sql.SqlCompiler;
import dev.daybreak.sql.syntax.Language;
import java.io.IOException;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Whatever is done to a script's words, it is bound or refused as the user's fault. {@code
 * -Dfuzz.seed} and {@code -Dfuzz.trials} try others.
 */
class DamagedScriptsTest {
  private static final Pattern TOKEN = Pattern.compile("'[^']*'|[\\w.]+|[-<=>!|:]+|\\S");

  @Test
  void damagedScriptsAreBoundOrClearlyRefused() throws IOException {
    String views =
        ExpectedRows.lines("spark/scripts.txt")
            .filter(line -> line.startsWith("given "))
            .map(line -> line.substring("given ".length()) + ";\n")
            .collect(Collectors.joining());
    List<List<String>> scripts =
        Stream.of(
                ExpectedRows.lines("spark/scripts.txt"),
                ExpectedRows.lines("spark/changes.txt"),
                SparkRecord.cases().values().stream()
                    .map(List::getLast)
                    .filter(text -> !SparkRecord.isQuery(text))
                    .map("SELECT "::concat))
            .flatMap(lines -> lines)
            .filter(line -> !line.matches("( |given ).*"))
            .map(line -> TOKEN.matcher(line).results().map(MatchResult::group).toList())
            .toList();
    var random = new Random(Long.getLong("fuzz.seed", 1));
    int trials = Integer.getInteger("fuzz.trials", 3000);
    int accepted = 0;
    for (int trial = 0; trial < trials; trial++) {
      String sql = damaged(scripts, random);
      for (Language language : Language.values()) {
        var environment = new Environment(Instant.EPOCH, ZoneOffset.UTC, Map.of(), language);
        if (accepts(sql, () -> StatementBinder.check(sql, SessionState.INITIAL, environment))) {
          accepted +=
              accepts(
                      sql,
                      () ->
                          SqlCompiler.compile(
                              (language == Language.SPARK ? views : "") + sql,
                              Map.of(),
                              environment))
                  ? 1
                  : 0;
        }
      }
    }
    assertThat(accepted).isBetween(trials / 50, trials / 2);
  }

  /** Drops, adds or replaces a few runs of tokens. What is added comes from any script. */
  private static String damaged(List<List<String>> scripts, Random random) {
    List<String> tokens = new ArrayList<>(scripts.get(random.nextInt(scripts.size())));
    for (int changes = 1 + random.nextInt(2); changes > 0; changes--) {
      List<String> run = someOf(tokens, random);
      run.clear();
      run.addAll(someOf(scripts.get(random.nextInt(scripts.size())), random));
    }
    return String.join(" ", tokens);
  }

  private static List<String> someOf(List<String> tokens, Random random) {
    int from = random.nextInt(tokens.size() + 1);
    return tokens.subList(
        from, Math.min(tokens.size(), from + (random.nextBoolean() ? 1 : random.nextInt(5))));
  }

  private static boolean accepts(String sql, Supplier<?> step) {
    Throwable failure = catchThrowable(step::get);
    if (failure != null
        && !(failure instanceof JobException e && e.code() != ErrorCode.INTERNAL_ERROR)) {
      throw new AssertionError(sql, failure);
    }
    return failure == null;
  }
}
