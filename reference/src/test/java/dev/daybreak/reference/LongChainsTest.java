package dev.daybreak.reference;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.plan.Interrupts;
import dev.daybreak.sql.syntax.Parser;
import dev.daybreak.sql.syntax.SqlText;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class LongChainsTest {
  /** Planning that cannot be stopped after its first allowance is refused, and gets no second. */
  @Test
  void theParsingOfAChainOfLikesCanBeStopped() {
    SqlText text = new SqlText("SELECT 1 FROM t WHERE false" + " OR s LIKE 'a%'".repeat(100));
    AtomicInteger checks = new AtomicInteger();
    Interrupts.allow(checks::incrementAndGet, () -> Parser.parse(text, Map.of()));
    assertThat(checks.get()).as("looks at the budget").isGreaterThan(100);
  }
}
