package dev.daybreak.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LastScriptTest {
  /** Six statements, of 10 s each on six slots. */
  private final LastScript last =
      new LastScript(
          IntStream.range(0, 6).mapToObj(n -> new LastScript.Step(n, 60, 60, 1)).toList());

  @Test
  void whatIsLeftIsTheLaterStatementsOneAfterAnother() {
    assertThat(last.from(0, 0).chainS(6)).isEqualTo(60);
    assertThat(last.from(4, 240).chainS(2)).isEqualTo(60);
    assertThat(last.from(4, 240).chainS(6000)).isEqualTo(2);
  }

  @Test
  void aLargerFirstStatementScalesTheRest() {
    assertThat(last.from(1, 240).chainS(6)).isBetween(125.0, 200.0);
  }
}
