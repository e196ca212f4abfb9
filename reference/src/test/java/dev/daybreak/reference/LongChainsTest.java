package dev.daybreak.reference;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.plan.Interrupts;
import dev.daybreak.sql.syntax.Parser;
import dev.daybreak.sql.syntax.SqlText;
import dev.daybreak.testkit.KnownIssue;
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
    KnownIssue.shows(
        "long-like-chain-refused",
        "looks at the budget",
        () -> assertThat(checks.get()).as("looks at the budget").isPositive());
  }
}
