package dev.daybreak.engine.spark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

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
        "(?x) (|) # a\n",
        "(\\Q\\E|(?i))",
        "()\\1?",
        "((?:){99999}){99999}",
        "([)|]?|[^](]*)",
        "(?=(|){40})"
      })
  void aPatternThatCouldBacktrackWithoutReadingIsRefused(String part) {
    var pattern = new JavaPattern(part.repeat(60) + "(?!)");
    assertThatThrownBy(() -> pattern.on("")).hasMessageContaining("ways to match nothing");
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
