package dev.daybreak.engine.spark;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.daybreak.plan.Interrupts;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CancellationException;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BlindStepsTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "(|)",
        "(a?|b?)",
        "(?:a*)?",
        "^?",
        "(?=)?",
        "(|(?i))",
        "{0,1}",
        "()\\1?",
        "((?:){99999}){99999}",
        "([)|]?|[^](]*)",
        "(?<!y)?"
      })
  void aPatternThatCouldBacktrackWithoutReadingCanBeStopped(String part) {
    for (String text : List.of("", "x")) {
      var pattern = new JavaPattern("x?" + part.repeat(60) + "(?!)");
      Runnable cancel =
          () -> {
            throw new CancellationException();
          };
      assertThatThrownBy(() -> Interrupts.allow(cancel, () -> pattern.on(text).find()))
          .isInstanceOf(CancellationException.class);
    }
  }

  @Test
  void oneWithFreeSpacingIsRefused() {
    var pattern = new JavaPattern("(?x) (|) # a\n".repeat(60) + "(?!)");
    assertThatThrownBy(() -> pattern.on("")).hasMessageContaining("ways to match nothing");
  }

  /** Java looks for such a boundary from where its last look-ahead ended. */
  @Test
  void oneWithBoundariesOfGraphemesIsNotRewritten() {
    assertThat(BlindSteps.without("(a*)?\\b{g}")).isEmpty();
  }

  @Test
  void manyOptionalFieldsAreMatched() {
    assertThat(new JavaPattern("^(?:([^,]*)?(?:,|$)){30}").on("ab,".repeat(40)).find()).isTrue();
  }

  @Test
  void theAddedLooksChangeNoMatch() {
    List<String> parts =
        List.of(
            "a b , . ( ( (?: (?> (?= (?! (?<= (?<! (?i) ) ) ) ) | ? * + ?? *+ {2} {0,2} ^ $ \\b \\1 [^a(] [])] [a[|]] \\( \\Q(|\\E \\p{L}"
                .split(" "));
    var random = new Random(1);
    for (int compiled = 0; compiled < 20_000; ) {
      String pattern =
          random.ints(random.nextInt(12), 0, parts.size()).mapToObj(parts::get).collect(joining());
      List<String> expected;
      try {
        expected = matches(pattern);
      } catch (PatternSyntaxException _) {
        continue;
      }
      compiled++;
      assertThat(matches(BlindSteps.without(pattern).orElseThrow()))
          .as(pattern)
          .isEqualTo(expected);
    }
  }

  private static List<String> matches(String pattern) {
    return Pattern.compile(pattern)
        .matcher("aab,,A(|)b]a")
        .results()
        .flatMap(
            found ->
                IntStream.rangeClosed(0, found.groupCount())
                    .mapToObj(n -> found.start(n) + "-" + found.end(n)))
        .toList();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "([^ ]*) ",
        "(\\s*)?,",
        "(\"[^\"]*\"|[^,]*)?,",
        "(?: (\\S*))?",
        "(|[-0-9]*) ",
        "word|",
        "\\s*(\\d?){3}",
        "[(|)]",
        "\\Q(|)\\E",
        "\\(\\|\\)",
        "(?=.*\\d)",
        "\\p{L}*",
        "(a|b)*"
      })
  void longPatternsOfUsualPartsCanSearchTheLongestText(String part) {
    assertThat(BlindSteps.of(part.repeat(200))).isLessThanOrEqualTo(8);
  }
}
