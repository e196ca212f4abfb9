package dev.daybreak.planner.stage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.plan.JoinKind;
import dev.daybreak.plan.Node;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReadOrderTest {
  @Test
  void theInnermostJoinComesFirstOnWhicheverSideItIs() {
    assertThat(order(join(read(0), join(join(read(1), read(2)), read(3)))))
        .containsExactly(1, 2, 3, 0);
  }

  /** Otherwise every branch would store its first stage before any went on to its second. */
  @Test
  void aUnionsBranchesKeepTheirOrder() {
    assertThat(order(new Node.Union(List.of(read(0), join(read(1), read(2))), List.of())))
        .containsExactly(0, 1, 2);
  }

  private static List<Integer> order(Node rest) {
    return ReadOrder.of(rest).reads().stream().map(Node.Read::stage).toList();
  }

  private static Node read(int stage) {
    return new Node.Read(stage, stage, false, List.of());
  }

  private static Node join(Node left, Node right) {
    return new Node.Join(JoinKind.INNER, left, right, List.of(), List.of(), List.of());
  }
}
